package blobs

import (
	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/tag"
	"driftwood/internal/wire"
	"slices"
)

const (
	// maxConfigs keeps the histories of one reply well within a message. Keys beyond it get no vote.
	maxConfigs = 64
	// rehashTime is how long a holder works on one call. It leaves the caller time for a second round.
	rehashTime = 3 * budget.Call / 2
)

// ballots is a keeper's reply to a Survey: the records that it has, each with its vote on that key's partition.
type ballots struct {
	disk, incarnation uint32
	records           keyindex.Records
	states            []keyindex.State
	// grown has a bit for each record that lacked the want. It is an optional last field.
	grown keyset.Bits
}

func (m ballots) Write(w *wire.Writer) {
	w.U32(m.disk)
	w.U32(m.incarnation)
	m.records.Write(w)
	for i, state := range m.states {
		same := i > 0 && state.Equal(m.states[i-1])
		w.Flags(same)
		if !same {
			state.Write(w, new(quorum.Known))
		}
	}
	if len(m.grown) > 0 {
		m.grown.Write(w)
	}
}

func (m *ballots) Read(r *wire.Reader) {
	m.disk, m.incarnation = r.U32(), r.U32()
	m.records.Read(r)
	var state keyindex.State
	for range m.records {
		var same bool
		r.Flags(&same)
		if !same {
			state = keyindex.ReadState(r, new(quorum.Known))
		}
		if !state.History.Complete() {
			r.Fail()
		}
		m.states = append(m.states, state)
	}
	if r.More() {
		m.grown.Read(r)
	}
}

// A survey asks for votes on some keys, and adds a want to their records.
type survey struct {
	keys     keyset.Keys
	untagged bool       // it adds none
	unheeded bool       // the caller has its votes already
	claim    *tag.Claim // as in a write
}

func (m survey) Write(w *wire.Writer) {
	m.keys.Write(w)
	w.Flags(m.untagged, m.unheeded)
	m.claim.WriteInFull(w)
}

func (m *survey) Read(r *wire.Reader) {
	if m.keys.Read(r); r.More() {
		r.Flags(&m.untagged, &m.unheeded)
		m.claim = readClaim(r)
	}
}

// serveSurvey is serveWrite for records that this node has already.
func (s *Service) serveSurvey(now peer.Time, from peer.Identity, request survey, respond rpc.Respond) {
	var voted keyindex.Records
	grown := map[blob.Key]bool{}
	for _, key := range request.keys {
		record, has := s.Index.Get(key)
		if has = has && !key.IsNote(); has && !request.untagged {
			grown[key], has = s.addWant(now, from.ID, record, wantOf(key, from.ID, request.claim))
		}
		if has && !request.unheeded {
			voted = append(voted, record)
		}
	}
	m := s.ballotsOn(voted)
	if hasGrown := func(r keyindex.Record) bool { return grown[r.Key] }; slices.ContainsFunc(m.records, hasGrown) {
		m.grown = keyset.BitsOf(m.records, hasGrown)
	}
	if request.unheeded {
		respond(now, m)
		return
	}
	s.Log.Durably(now, func(now peer.Time, synced bool) {
		if !synced {
			m = ballots{}
		}
		respond(now, m)
	})
}

func (s *Service) ballotsOn(records keyindex.Records) (m ballots) {
	configs := 0
	for _, record := range records {
		v := s.Index.Vote(partition.Of(record.Key))
		state := keyindex.State{History: v.History, MinEpoch: v.MinEpoch}
		if len(m.states) == 0 || !state.Equal(m.states[len(m.states)-1]) {
			configs += len(v.History.Active) + len(v.History.Retired)
		}
		if configs > maxConfigs {
			break
		}
		m = ballots{disk: v.Disk, incarnation: v.Incarnation, records: append(m.records, record), states: append(m.states, state)}
	}
	return m
}

// A rehashRequest has all but its keys as optional last fields.
type rehashRequest struct {
	keys  keyset.Keys
	toTag keyset.Keys // are only given the tag
	Aim
}

func (m rehashRequest) Write(w *wire.Writer) {
	if m.keys.Write(w); m.Aim != (Aim{}) || len(m.toTag) > 0 {
		m.toTag.Write(w)
		w.Flags(m.Unread, m.Untagged)
		m.Claim.Write(w)
	}
}

func (m *rehashRequest) Read(r *wire.Reader) {
	if m.keys.Read(r); r.More() {
		m.toTag.Read(r)
		r.Flags(&m.Unread, &m.Untagged)
		m.Claim.Read(r)
	}
}

// serveRehash tags first, so that the sync goes on beside the hashing.
func (s *Service) serveRehash(now peer.Time, from peer.Identity, m rehashRequest, respond rpc.Respond) {
	tags := tag.Of(from.ID, m.Claim)
	if m.Untagged {
		tags = tag.Nothing
	}
	var tagged, sound keyset.Bits
	stays := func(key blob.Key) bool { return s.keeps(key) && !(m.Untagged && s.IsDead(key)) } // one who looks for damage goes on to ask why not
	one := rpc.Countdown(now, 2, func(now peer.Time) { respond(now, tagged.And(sound).And(m.keys.Where(stays))) })
	keep := func(now peer.Time) {
		s.Inventory.Claim(now, slices.Concat(m.keys, m.toTag), tags, func(now peer.Time, kept keyset.Bits) {
			tagged = kept
			one(now)
		})
	}
	unopened := len(m.toTag) // hashCopies charges for the rest
	if m.Unread {
		unopened += len(m.keys)
	}
	if wait := s.Budget.Reserve(now, from.ID, budget.Checks, unopened); wait > 0 {
		s.Alarms.Set(now+wait, keep)
	} else {
		keep(now)
	}
	if m.Unread {
		sound = m.keys.Where(s.keeps)
		one(now)
		return
	}
	respond(now, s.hashCopies(now, from, m.keys, func(now peer.Time, hashed keyset.Bits) {
		sound = hashed
		one(now)
	}))
}

// hashCopies hashes copies one after another, at the pace of the caller's quotas, for as long as it has time.
func (s *Service) hashCopies(now peer.Time, from peer.Identity, keys keyset.Keys, done func(peer.Time, keyset.Bits)) rpc.Progress {
	sound, until, next := map[blob.Key]bool{}, now+rehashTime, 0
	var hashNext func(peer.Time)
	hashNext = func(now peer.Time) {
		for next < len(keys) && !s.keeps(keys[next]) {
			next++
		}
		if next == len(keys) || now >= until {
			done(now, keys.Where(func(key blob.Key) bool { return sound[key] }))
			return
		}
		key := keys[next]
		next++
		hash := func(now peer.Time) {
			s.Inventory.CheckForPeer(now, key, func(now peer.Time, isSound bool) {
				sound[key] = isSound
				hashNext(now)
			})
		}
		toOpen := s.Budget.Reserve(now, from.ID, budget.Checks, 1)
		toHash := s.Budget.Reserve(now, from.ID, budget.Rehashes, int(s.Bodies.Size(key)))
		if wait := max(toOpen, toHash); wait > 0 {
			s.Alarms.Set(now+wait, hash)
		} else {
			hash(now)
		}
	}
	hashNext(now)
	return func() int64 { return int64(next) }
}

// keeps reports whether this node has a copy that a put could count on.
func (s *Service) keeps(key blob.Key) bool {
	return s.Intake.Role.TakesCopies() && s.Inventory.Has(key) && !s.Inventory.Leaving(key) && !s.Inventory.Banned(key)
}

// readCopy hashes this node's copy for a member that counts copies. It reports false if it cannot do so soon.
func (s *Service) readCopy(now peer.Time, asker ring.ID, key blob.Key, done func(now peer.Time, sound bool)) {
	if !s.Inventory.Has(key) || !s.Intake.Role.CopiesCount() {
		done(now, false)
		return
	}
	size := int(s.Bodies.Size(key))
	wait := s.Budget.Reserve(now, asker, budget.Readings, size)
	if wait > budget.Call {
		s.Budget.Charge(now, asker, budget.Readings, -size)
		done(now, false)
		return
	}
	s.Alarms.Set(now+wait, func(now peer.Time) { s.Inventory.CheckForPeer(now, key, done) })
}
