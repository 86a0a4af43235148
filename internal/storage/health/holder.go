package health

import (
	"encoding/binary"
	"maps"
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/presence"
	"driftwood/internal/wire"
)

const (
	// maxHolders is those that one audit asks. A leader's blobs are on some 75 machines.
	maxHolders = 256
	// maxTags fit one reply.
	maxTags = 8192
	// A scan of over longScan copies may outlast a call on a busy machine.
	longScan = 1 << 15
	// tagCost is what a tag in a reply takes, in copies scanned.
	tagCost = 4
)

// detail is how much a holder is to say of its copies on an arc.
type detail uint8

const (
	inAll       detail = iota // one tally
	withFellows               // and who else holds them
	byPart                    // a tally for each part of the arc
	byKey                     // a tag for each
)

// An inquiry asks a holder about its copies.
type inquiry struct {
	detail
	arc    ring.Arc
	seats  ring.Arc  // on which it is to name the machines that it misses
	silent []ring.ID // their copies do not count
	// With either of these the caller asks nothing. It says whether it is empty, and whether it is no lab machine.
	leaves, isLaptop bool
	told             placement.Closure // if it is set, the caller is a lab that says only this
	compares         bool              // it asks only for words and survivors
}

func (q inquiry) parts() []ring.Arc {
	if q.detail == byPart {
		return keyset.Arc(q.arc).Split()
	}
	return []ring.Arc{q.arc}
}

// A tally stands for the copies on an arc, of one holder or of several.
type tally struct {
	// Each blob is counted by the holder with the least id, and keys is the sum of those blobs' tags.
	// Unsure counts the copies of puts that are under way, which are otherwise left out.
	Blobs
	keys uint64
	// Two holders of a blob add opposite numbers to discord. So over all holders it is zero, unless one is wrong about another.
	discord uint64
}

func (t *tally) add(other tally) {
	addNumbers(t.numbers(), other.numbers())
	t.keys, t.discord = t.keys+other.keys, t.discord+other.discord
}

// A statement is the answer to an inquiry.
type statement struct {
	refused           bool // the caller has asked too much
	holds             bool // any copy on the arc
	unreadable        bool // its copies do not count, so it refuses to list them
	isLab, handedOver bool
	hasResigned       bool // it is neither a lab machine nor a keeper, but may have copies
	hasHiddenDisk     bool
	tallies           []tally
	tags              []uint64
	fellows           []peer.Contact
	missed            []presence.Missed
	away              []uint64 // the tags of the copies that are only out of reach
	troubles          Groups   // if it is a lab, and no keeper
	words             []presence.Lab
	survivors         map[ring.ID]int64 // see keyindex.Index.Survivors
}

// tagOf is a key's short name, which does not give the key away.
func tagOf(key blob.Key) (tag uint64) {
	for at := 0; at < len(key); at += 8 {
		tag = keyset.Mix(tag ^ binary.BigEndian.Uint64(key[at:]))
	}
	return tag
}

func (s *Service) serveTally(now peer.Time, from peer.Identity, q inquiry, respond rpc.Respond) {
	if q.leaves || q.isLaptop || q.compares || q.told.Until != 0 { // no operator has asked
		respond = s.Calls.AsUpkeep(from, respond)
	}
	if q.told.Until != 0 {
		respond(now, statement{refused: !s.Directory.Labs.NoteClosure(from.ID, q.told)}) // it is not in view yet
		return
	}
	if q.leaves || q.isLaptop {
		lab, known := s.Directory.Labs.Find(from.ID)
		if staysLab := known && !lab.Laptop && !lab.Empty && !q.leaves; from.MayStore && !staysLab {
			s.Directory.Labs.Note(presence.Lab{Contact: from.Contact, Campus: from.Campus, Laptop: q.isLaptop, Word: presence.Word{At: s.Wall(now).Unix(), Empty: q.leaves}})
		}
		var m statement
		if view := s.Overlay.Keepers(); !q.isLaptop && slices.ContainsFunc(view.From(from.ID, 2), func(k peer.Info) bool { return k.ID == s.Self.ID }) {
			for _, k := range view.List {
				m.fellows = append(m.fellows, k.Contact)
			}
		}
		respond(now, m)
		return
	}
	role := s.Role.Current()
	m := statement{isLab: role.Stable, handedOver: s.Role.HandedOver(), unreadable: !s.Role.CopiesCount()}
	m.hasResigned = !role.Stable && !role.Keeper && (!s.IsEmpty() || s.Role.Draining && !s.HasLeft()) // a copy may be on its way
	m.hasHiddenDisk = s.HasHiddenDisk != nil && s.HasHiddenDisk()
	if m.isLab && !role.Keeper {
		m.troubles = s.troubles(s.Machine(now).Troubles)
	}
	copies := s.Inventory.Count(q.arc)
	cost := budget.ScansPerCall + copies
	if q.detail == byKey {
		cost += copies * tagCost
	}
	m.refused = m.unreadable || q.detail == byKey && copies > maxTags || !s.Budget.Grant(now, from.ID, budget.Scans, cost)
	if m.refused {
		respond(now, m)
		return
	}
	m.holds = copies > 0
	m.missed, m.words = s.missedOn(now, q.seats)
	if q.compares {
		m.missed, m.survivors = nil, s.Index.Survivors(s.Overlay.Keepers().Arc, presence.MaxLabs)
	}
	visit := func(key blob.Key, _ []ring.ID) { m.tags = append(m.tags, tagOf(key)) }
	if q.detail != byKey {
		visit = s.tallier(q, &m)
	} else {
		away := s.Inventory.Away(q.arc)
		if s.Away != nil {
			away = append(away, slices.DeleteFunc(s.Away(), func(key blob.Key) bool { return !q.arc.Contains(key.Position()) })...)
		}
		m.hasHiddenDisk = m.hasHiddenDisk || len(away) > maxTags-copies // it cannot name them all
		for _, key := range away[:min(len(away), maxTags-copies)] {
			m.away = append(m.away, tagOf(key))
		}
	}
	var seen int64
	if copies > longScan { // or else the caller would take this node for silent, and its copies for out of reach
		respond(now, rpc.Progress(func() int64 { return seen }))
	}
	count := func(key blob.Key, others []ring.ID) {
		seen++
		visit(key, others)
	}
	env.Scan(s.Env, now, s.Inventory.From, q.arc, count, func(now peer.Time) { respond(now, m) })
}

// tallier returns what adds each copy to a statement, in the order of their keys.
func (s *Service) tallier(q inquiry, m *statement) func(blob.Key, []ring.ID) {
	parts, part, self := q.parts(), 0, s.Self.ID
	m.tallies = make([]tally, len(parts))
	counting := map[ring.ID]bool{}
	counts := func(id ring.ID) bool {
		if does, known := counting[id]; known {
			return does
		}
		absent, _ := s.Partners.Absent(id)
		_, inView := s.Directory.InView(id)
		counting[id] = (inView || !absent) && !slices.Contains(q.silent, id)
		if counting[id] && q.detail == withFellows && len(m.fellows) < maxHolders {
			m.fellows = append(m.fellows, s.Partners.Contact(id))
		}
		return counting[id]
	}
	return func(key blob.Key, others []ring.ID) {
		for key.Position() > parts[part].Last {
			part++
		}
		t, tag := &m.tallies[part], tagOf(key)
		if s.Inventory.Putting(key) { // it has yet to hear of the other holders, and may have no record
			t.Unsure++
			return
		}
		copies, least := 1, true
		for _, id := range others {
			if counts(id) {
				copies, least = copies+1, least && self < id
				t.discord += keyset.Mix(tag+uint64(self-3*id)) - keyset.Mix(tag+uint64(id-3*self))
			}
		}
		if least {
			t.count(copies)
			t.keys += tag
		}
	}
}

func (q inquiry) Write(w *wire.Writer) {
	w.U8(uint8(q.detail))
	keyset.Arc(q.arc).Write(w)
	keyset.Arc(q.seats).Write(w)
	writeTags(w, q.silent)
	if w.Flags(q.leaves, q.isLaptop, q.compares); q.told.Until != 0 {
		w.U32(q.told.From)
		w.U32(q.told.Until)
	}
}

func (q *inquiry) Read(r *wire.Reader) {
	q.detail = min(detail(r.U8()), byKey)
	(*keyset.Arc)(&q.arc).Read(r)
	q.seats = ring.Arc{First: ring.ID(r.U64()), Last: ring.ID(r.U64())}
	q.silent = readTags[ring.ID](r, maxHolders)
	if r.More() {
		r.Flags(&q.leaves, &q.isLaptop, &q.compares)
	}
	if r.More() {
		q.told = placement.Closure{From: r.U32(), Until: r.U32()}
	}
}

func (m statement) Write(w *wire.Writer) {
	w.Flags(m.refused, m.holds, m.unreadable, m.isLab, m.handedOver, m.hasResigned, m.hasHiddenDisk)
	w.Uvarint(uint64(len(m.tallies)))
	for _, t := range m.tallies {
		writeNumbers(w, &t.One, &t.Two, &t.More, &t.Unsure)
		w.Uvarint(t.keys)
		w.Uvarint(t.discord)
	}
	writeTags(w, m.tags)
	w.Uvarint(uint64(len(m.fellows)))
	for _, f := range m.fellows {
		w.U64(uint64(f.ID))
		w.Addr(f.Addr)
	}
	w.Uvarint(uint64(len(m.missed)))
	for _, lab := range m.missed {
		peer.Info{Contact: lab.Contact, Campus: lab.Campus, Role: peer.Role{
			Nightly: lab.State == presence.Resting, LeftOn: lab.State == presence.Away, Stable: !lab.Guess, Keeper: lab.Laptop,
		}}.Write(w)
	}
	if len(m.away)+len(m.troubles)+len(m.words)+len(m.survivors) == 0 {
		return
	}
	writeTags(w, m.away)
	m.troubles.write(w)
	w.Uvarint(uint64(len(m.words)))
	for _, lab := range m.words {
		peer.Info{Contact: lab.Contact, Campus: lab.Campus, Role: peer.Role{Nightly: lab.Nightly, Stable: !lab.Laptop, Keeper: !lab.Empty}}.Write(w)
		writeNumbers(w, &lab.At)
	}
	w.Uvarint(uint64(len(m.survivors)))
	for _, id := range slices.Sorted(maps.Keys(m.survivors)) {
		w.U64(uint64(id))
		w.Uvarint(uint64(m.survivors[id]))
	}
}

func (m *statement) Read(r *wire.Reader) {
	const maxParts = 16
	r.Flags(&m.refused, &m.holds, &m.unreadable, &m.isLab, &m.handedOver, &m.hasResigned, &m.hasHiddenDisk)
	m.tallies = make([]tally, r.Count(maxParts))
	for i := range m.tallies {
		t := &m.tallies[i]
		readNumbers(r, &t.One, &t.Two, &t.More, &t.Unsure)
		t.keys, t.discord = r.Uvarint(), r.Uvarint()
	}
	m.tags = readTags[uint64](r, maxTags)
	for range r.Count(maxHolders) {
		m.fellows = append(m.fellows, peer.Contact{ID: ring.ID(r.U64()), Addr: r.Addr()})
	}
	for range r.Count(maxMissed) {
		lab := peer.ReadInfo(r)
		state := presence.RestingIf(lab.Nightly)
		if lab.LeftOn {
			state = presence.Away
		}
		m.missed = append(m.missed, presence.Missed{Contact: lab.Contact, Campus: lab.Campus, State: state, Guess: !lab.Stable, Laptop: lab.Keeper})
	}
	if !r.More() {
		return
	}
	m.away, m.troubles, m.survivors = readTags[uint64](r, maxTags), readGroups(r), map[ring.ID]int64{}
	for range r.Count(presence.MaxLabs) {
		info := peer.ReadInfo(r)
		lab := presence.Lab{Contact: info.Contact, Campus: info.Campus, Nightly: info.Nightly, Laptop: !info.Stable, Word: presence.Word{Empty: !info.Keeper}}
		readNumbers(r, &lab.At)
		m.words = append(m.words, lab)
	}
	for range r.Count(presence.MaxLabs) {
		id := ring.ID(r.U64())
		m.survivors[id] = int64(r.Uvarint())
	}
}
