package whole

import (
	"bytes"
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/storage/env"
)

// bodies is a process's env.Bodies. A body is a few real bytes, checked by the real hasher,
// that take the time and the room of the blob's size.
type bodies struct {
	p       *Process
	spooled []*Blob // being put from here
	cache   []cached
	banned  []blob.Key
}

// A handle is an env.Body.
type handle []byte

func (h handle) Size() int64 { return int64(len(h)) }

type cached struct {
	key     blob.Key
	content []byte
}

// busyAbove is the backlog on its uplink from which a source says that it is busy.
const busyAbove = 300 * time.Millisecond

func matches(key blob.Key, content []byte) bool {
	h := blob.NewHasher()
	h.Write(content)
	return h.Matches(key)
}

func garble(content []byte) []byte {
	content = bytes.Clone(content)
	content[0]++
	return content
}

// read returns what the node has for a key, unchecked, or nil.
func (s *bodies) read(key blob.Key) []byte {
	if slices.Contains(s.banned, key) {
		return nil
	}
	if i := slices.IndexFunc(s.spooled, func(b *Blob) bool { return b.Key == key }); i >= 0 {
		return s.spooled[i].body
	}
	if content := s.p.m.disk.store[key]; content != nil {
		return content
	}
	if i := slices.IndexFunc(s.cache, func(c cached) bool { return c.key == key }); i >= 0 {
		return s.cache[i].content
	}
	return nil
}

func (s *bodies) ban(keys []blob.Key) { s.banned = append(s.banned, keys...) }

func (s *bodies) keepInCache(key blob.Key, content []byte) {
	s.cache = append(s.cache, cached{key, content})
	s.cache = s.cache[max(0, len(s.cache)-s.p.m.CacheSize):]
}

func (s *bodies) Offer(key blob.Key, _ peer.Identity) (env.Offer, bool) {
	m := s.p.m
	b := m.w.byKey[key]
	if b == nil || s.read(key) == nil && !m.Conduct.boasts() {
		return env.Offer{}, false
	}
	const ticketSize = 32
	offer := env.Offer{Size: b.Size, Ticket: make([]byte, ticketSize), Busy: m.uplink.freeAt-m.w.now > busyAbove}
	if m.Conduct.boasts() && m.w.Chance(0.25) {
		offer.Size = blob.MaxSize
	}
	return offer, true
}

func (s *bodies) Enclose(now peer.Time, key blob.Key, reader peer.Identity, done func(peer.Time, env.Offer, bool)) {
	offer, ok := s.Offer(key, reader)
	done(now, offer, ok)
}

func (s *bodies) Holds(key blob.Key) (env.Holding, bool) {
	if s.read(key) == nil {
		return env.Holding{}, false
	}
	return env.Holding{Size: s.Size(key), Proven: s.Size(key)}, true
}

func (s *bodies) Discard(blob.Key) {}

func (s *bodies) UploadRate() int64 { return s.p.m.uplink.rate }

func (s *bodies) Size(key blob.Key) int64 { return s.p.m.w.byKey[key].Size }

func (s *bodies) Touch(key blob.Key, done func(peer.Time, bool)) {
	s.p.later(0, func(now peer.Time) { done(now, s.p.m.disk.store[key] != nil) })
}

func (s *bodies) Check(key blob.Key, done func(peer.Time, bool)) {
	m := s.p.m
	s.p.later(m.w.syncTime(), func(now peer.Time) {
		s.cache = slices.DeleteFunc(s.cache, func(c cached) bool { return c.key == key && !matches(key, c.content) })
		content := m.disk.store[key]
		sound := content != nil && matches(key, content)
		if b := m.w.byKey[key]; sound {
			b.noteSynced(m)
		} else if content != nil {
			m.erase(b)
			s.p.Storage.Inventory.Lost(key)
		}
		done(now, sound)
	})
}

func (s *bodies) Delete(key blob.Key) {
	m, b := s.p.m, s.p.m.w.byKey[key]
	m.w.Tell("%v deletes %v", m, b)
	m.erase(b)
	m.w.judgeDeletion(s.p, b)
}

func (s *bodies) Space() (used, limit int64) { return s.p.m.disk.used, s.p.m.storeLimit() }

func (s *bodies) Writable() bool { return !s.p.m.DiskFails && !s.p.m.StoreFails }

func (s *bodies) Fetch(key blob.Key, size int64, purpose env.Purpose, first env.Source, done func(peer.Time, env.Fetched)) env.Transfer {
	m, b := s.p.m, s.p.m.w.byKey[key]
	t := newTransfer(s.p, b, size, func(now peer.Time, content []byte, result env.Fetched) {
		switch {
		case result.Err != nil:
		case !matches(key, content):
			result.Err = env.ErrWrongBytes
		case purpose == env.ForClient:
			result.Body = handle(content)
			s.keepInCache(key, content)
		default:
			s.commit(b, content, purpose, result, done)
			return
		}
		done(now, result)
	})
	t.cause = label{Cause: Bodies, repairs: purpose.IsRepair()}
	switch own := s.read(key); {
	case purpose != env.ForClient && !s.accepts(b):
		t.end(nil, env.ErrNoRoom)
	case own != nil && matches(key, own):
		t.share(m.ID).Bytes = size
		t.end(own, nil)
	default:
		t.begin(first, purpose)
	}
	return t
}

func (s *bodies) accepts(b *Blob) bool {
	m := s.p.m
	return s.Writable() && (m.Stores(b) || m.HasRoomFor(b))
}

// commit syncs a body. A crash before then leaves nothing of it.
func (s *bodies) commit(b *Blob, content []byte, purpose env.Purpose, result env.Fetched, done func(peer.Time, env.Fetched)) {
	m := s.p.m
	m.chargeFor(label{Cause: Syncs, repairs: purpose.IsRepair()}, syncCost)
	s.p.later(m.w.syncTime(), func(now peer.Time) {
		if s.accepts(b) {
			m.w.Tell("%v stores %v", m, b)
			var senders []*Machine
			for _, share := range result.Shares {
				senders = append(senders, m.w.byID[share.ID])
			}
			if purpose.IsRepair() && !slices.Contains(senders, m) { // or nothing crossed the wire
				m.noteRepair(b, senders)
			}
			m.write(b, content)
			b.noteSynced(m)
		} else {
			result.Err = env.ErrNoRoom
		}
		done(now, result)
	})
}
