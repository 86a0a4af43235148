package whole

import (
	"bytes"
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/disk/schedule"
	"driftwood/internal/peer"
	"driftwood/internal/storage/env"
)

// bodies is a process's env.Bodies. A body is a few real bytes, checked by the real hasher,
// that take the time and the room of the blob's size.
type bodies struct {
	p        *Process
	spooled  []*Blob // being put from here
	arrivals map[blob.Key]*arrival
	cached   map[blob.Key]bool
	cache    []blob.Key // the same, the oldest first
	rotten   []blob.Key // those of them that will turn out bad when they are sent
	banned   []blob.Key
	queue    schedule.Queue // of a disk that is Spinning
}

// A handle is an env.Body.
type handle []byte

func (h handle) Size() int64 { return int64(len(h)) }

func newBodies(p *Process) *bodies {
	return &bodies{p: p, arrivals: map[blob.Key]*arrival{}, cached: map[blob.Key]bool{}}
}

// busyAbove is the backlog on its uplink from which a source says that it is busy.
const busyAbove = 300 * time.Millisecond

// twoReaders is the slowest link that has room for a second reader, in bytes a second.
const twoReaders = 160e6 / 8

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
	if a := s.inHand(key); a != nil && a.whole() {
		return s.p.m.w.byKey[key].body
	}
	return s.kept(key)
}

// kept is read without what is only in hand for a moment.
func (s *bodies) kept(key blob.Key) []byte {
	if slices.Contains(s.banned, key) {
		return nil
	}
	if i := slices.IndexFunc(s.spooled, func(b *Blob) bool { return b.Key == key }); i >= 0 {
		return s.spooled[i].body
	}
	if content := s.p.m.disk.store[key]; content != nil {
		return content
	}
	if s.cached[key] {
		return s.p.m.w.byKey[key].body
	}
	return nil
}

func (s *bodies) ban(keys []blob.Key) { s.banned = append(s.banned, keys...) }

func (s *bodies) keepInCache(key blob.Key) {
	if !s.cached[key] {
		s.cached[key], s.cache = true, append(s.cache, key)
	}
	for ; len(s.cache) > s.p.m.CacheSize; s.cache = s.cache[1:] {
		delete(s.cached, s.cache[0])
	}
}

// RotCache spoils all that a running machine has cached. Like a real one, it still offers those copies.
func (m *Machine) RotCache() { m.Process.bodies.rotten = slices.Clone(m.Process.bodies.cache) }

func (s *bodies) dropIfRotten(key blob.Key) {
	if i := slices.Index(s.rotten, key); i >= 0 {
		s.rotten = slices.Delete(s.rotten, i, i+1)
		s.cache = slices.DeleteFunc(s.cache, func(other blob.Key) bool { return other == key })
		delete(s.cached, key)
	}
}

func (s *bodies) Offer(key blob.Key, _ peer.Identity) (env.Offer, bool) {
	s.keepForTicket(key)
	return s.describe(key)
}

func (s *bodies) keepForTicket(key blob.Key) {
	if a := s.inHand(key); a != nil && !a.discarded {
		s.keep(key, a)
	}
}

func (s *bodies) describe(key blob.Key) (env.Offer, bool) {
	const ticketSize = 32
	m := s.p.m
	held, ok := s.Holds(key)
	if b := m.w.byKey[key]; b != nil && m.Conduct.boasts() {
		held, ok = env.Holding{Size: b.Size, Proven: b.Size}, true
	}
	if !ok {
		return env.Offer{}, false
	}
	offer := env.Offer{Size: held.Size, Ticket: make([]byte, ticketSize), Busy: m.uplink.freeAt-m.w.now > busyAbove, Arriving: !held.Whole()}
	offer.Busy = offer.Busy || s.p.Storage.Role.Resting
	offer.Engaged = m.uplink.freeAt > m.w.now && m.uplink.rate < twoReaders
	if s.isOnDisk(m.w.byKey[key]) {
		backlog := s.queue.Backlog(m.w.now)
		offer.Wait, offer.Swamped = backlog+s.queue.ReadTime(held.Size), backlog > schedule.Swamped
		offer.Busy = offer.Busy || offer.Swamped
	}
	if m.Conduct.boasts() && m.w.Chance(0.25) {
		offer.Size = blob.MaxSize
	}
	return offer, true
}

func (s *bodies) Enclose(now peer.Time, key blob.Key, _ peer.Identity, most int64, done func(peer.Time, env.Offer, bool)) {
	offer, ok := s.describe(key)
	m := s.p.m
	if m.uplink.freeAt > m.w.now {
		most = min(most, env.MaxEnclosed)
	}
	if ok && offer.Size <= most && s.p.m.Conduct != Drips {
		if slices.Contains(s.rotten, key) && offer.Size <= env.MaxEnclosed { // it is checked as it is read
			s.dropIfRotten(key)
			done(now, env.Offer{}, false)
			return
		}
		b := s.p.m.w.byKey[key]
		if content := s.serve(b); content != nil {
			offer.Ticket, offer.Body = nil, enclosed(b, content)
		}
	}
	if len(offer.Body) > env.MaxEnclosed {
		m.uplink.carry(m.w.now, offer.Size)
	}
	if offer.Ticket != nil {
		s.keepForTicket(key)
	}
	done(now, offer, ok)
}

// enclosed pads a body to the room that it takes in a message.
func enclosed(b *Blob, content []byte) []byte {
	return append(bytes.Clone(content), make([]byte, max(0, int(b.Size)-len(content)))...)
}

func (s *bodies) Holds(key blob.Key) (env.Holding, bool) {
	if s.read(key) != nil {
		return env.Holding{Size: s.Size(key), Proven: s.Size(key)}, true
	}
	if a := s.inHand(key); a != nil {
		return a.holding(), true
	}
	return env.Holding{}, false
}

func (s *bodies) Discard(key blob.Key) {
	if a := s.inHand(key); a != nil && !a.whole() {
		a.keepUntil, a.discarded = 0, true
		s.tidy(key)
	}
}

func (s *bodies) UploadRate() int64 { return s.p.m.uplink.rate + s.p.m.unnoticed }

func (s *bodies) Size(key blob.Key) int64 { return s.p.m.w.byKey[key].Size }

func (s *bodies) Touch(key blob.Key, done func(peer.Time, bool)) {
	s.p.later(0, func(now peer.Time) { done(now, s.p.m.disk.store[key] != nil) })
}

func (s *bodies) Check(key blob.Key, done func(peer.Time, bool)) { s.check(key, schedule.Put, done) }

func (s *bodies) Scrub(key blob.Key, done func(peer.Time, bool)) { s.check(key, schedule.Scrub, done) }

func (s *bodies) check(key blob.Key, class schedule.Class, done func(peer.Time, bool)) {
	if b := s.p.m.w.byKey[key]; b != nil && s.p.m.Stores(b) {
		s.inTurn(&schedule.Job{Class: class, Size: b.Size}, func() { s.hash(key, done) })
	} else {
		s.hash(key, done)
	}
}

func (s *bodies) hash(key blob.Key, done func(peer.Time, bool)) {
	m := s.p.m
	s.p.later(m.w.syncTime(), func(now peer.Time) {
		content := m.disk.store[key]
		sound := content != nil && matches(key, content)
		if b := m.w.byKey[key]; sound {
			b.noteSynced(m)
		} else if content != nil {
			m.strike(b)
			s.p.Storage.Inventory.Lost(key)
		}
		done(now, sound)
	})
}

func (s *bodies) Delete(key blob.Key) {
	m, b := s.p.m, s.p.m.w.byKey[key]
	m.w.Tell("%v deletes %v", m, b)
	wasSound := m.hasSound(b)
	m.erase(b)
	m.w.judgeDeletion(s.p, b, wasSound)
}

func (s *bodies) Cached() int64 { return 0 }

func (s *bodies) Space() (used, limit int64) { return s.p.m.disk.used, s.p.m.storeLimit() }

func (s *bodies) Writable() bool { return !s.p.m.DiskFails && !s.p.m.StoreFails }

func (s *bodies) Fetch(key blob.Key, size int64, purpose env.Purpose, first env.Source, done func(peer.Time, env.Fetched)) env.Transfer {
	m, b, own := s.p.m, s.p.m.w.byKey[key], s.read(key)
	t := &transfer{p: s.p, blob: b, purpose: purpose, cause: label{Cause: Bodies, repairs: purpose.IsRepair()}, done: done}
	if purpose == env.ForClient {
		s.deliverToClient(t, s.expect(key, size))
	} else {
		s.deliverToStore(t, newArrival(size, mostPiece), purpose)
	}
	switch {
	case purpose != env.ForClient && !s.accepts(b):
		t.end(env.ErrNoRoom)
	case t.body == nil:
		t.end(errOtherSize)
	case own != nil && t.body.proves(b, own):
		t.takeAll(m.ID)
	default:
		t.Add(first)
	}
	return t
}

func (s *bodies) deliverToClient(t *transfer, a *arrival) {
	if a == nil {
		return
	}
	b, done := t.blob, t.done
	t.body, a.fetches, a.discarded = a, a.fetches+1, false
	t.done = func(now peer.Time, result env.Fetched) {
		if result.Err == nil {
			result.Body = handle(a.content(b))
			s.keepInCache(b.Key)
		} else if !a.discarded {
			s.keep(b.Key, a)
		}
		done(now, result)
		a.fetches--
		s.tidy(b.Key)
	}
}

func (s *bodies) deliverToStore(t *transfer, a *arrival, purpose env.Purpose) {
	done := t.done
	t.body = a
	t.done = func(now peer.Time, result env.Fetched) {
		if result.Err == nil {
			job := &schedule.Job{Class: schedule.OfWrite(purpose.Class()), Write: true, Size: t.blob.Size}
			s.inTurn(job, func() { s.commit(t.blob, a.content(t.blob), purpose, result, done) })
		} else {
			done(now, result)
		}
	}
	if purpose == env.ForPut {
		s.p.m.w.After(transferGrace+timeFor(a.size, slowestRate), t.Cancel)
	}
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
				if share.Bytes > 0 {
					senders = append(senders, m.w.byID[share.ID])
				}
			}
			if purpose.IsRepair() && !slices.Contains(senders, m) { // or nothing crossed the wire
				m.noteRepair(b, senders)
			}
			if delete(m.disk.stranded, b.Key); purpose == env.ForStrandedCopy {
				m.disk.stranded[b.Key] = true
			}
			m.write(b, content)
			b.noteSynced(m)
		} else {
			result.Err = env.ErrNoRoom
		}
		done(now, result)
	})
}
