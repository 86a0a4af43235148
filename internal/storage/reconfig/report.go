package reconfig

import (
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/antientropy"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/upkeep"
	"driftwood/internal/wire"
)

// report is a node's votes on a span, with digests of the records that go with them.
type report struct {
	member        quorum.Member // its id and campus are not sent: the link proves them
	serial        uint32
	obeyed        int64           // see keyindex.Index.Obeyed
	priority      upkeep.Priority // of the pulls that the exchange needs
	asLeader      bool
	keeper        bool
	draining      bool
	catchingUp    bool // in a reply: it is still pulling the caller's records, and has not merged the caller's history
	span          partition.Span
	keys, located keyset.Digest
	runs          []partition.Run[keyindex.State]

	sought []ring.ID // a leader asks which of these the follower has in view
	seen   uint64    // in a reply: a bit for each

	known          []quorum.History // not sent: the configurations whose members to leave out
	amongStrangers bool             // not sent: the members have yet to meet
	isReply        bool             // not sent
	// In a reply, these leave out what the request has too.
	sameDigests, sameRuns bool
	// brief names members by their fingerprints, and asks the same of the reply. puzzled is set if the reader could not
	// place them all. Sent as a reply, it is all that is said.
	brief, puzzled bool
	// outline asks for a reply that names no members.
	outline bool
}

// A run is partitions on which a node has one state.
type run = partition.Run[keyindex.State]

const (
	// maxRuns keeps a report within a call's size. One that would be longer is cut short, and the rest
	// follows once those runs have been reconfigured into one.
	maxRuns   = 48
	maxSought = 64
	// A priority and outlineBit share a number with a date that is nearly always zero.
	outlineBit, dateShift = 1 << 3, 4
)

func (m report) Write(w *wire.Writer) {
	w.U32(m.member.Disk)
	w.U32(m.member.Incarnation)
	w.U32(m.serial)
	shared := uint64(m.obeyed)<<dateShift | uint64(m.priority)
	if m.outline {
		shared |= outlineBit
	}
	w.Uvarint(shared)
	w.Flags(m.asLeader, m.keeper, m.catchingUp, m.draining, m.sameDigests, m.sameRuns, m.brief, m.puzzled)
	if m.puzzled {
		return
	}
	if !m.sameDigests {
		m.keys.Write(w)
		m.located.Write(w)
	}
	if !m.sameRuns {
		w.Uvarint(uint64(len(m.runs)))
		known := quorum.Known{Histories: slices.Clip(m.known), Brief: m.brief, ShortIDs: true}
		for _, run := range m.runs {
			run.Span.Write(w)
			run.Value.Write(w, &known)
		}
	}
	if m.seen != 0 {
		w.Uvarint(m.seen)
	}
	for _, id := range m.sought {
		w.U64(uint64(id))
	}
}

// readReport fills in the members that were left out, as far as they are known. For a reply it takes the request too.
func readReport(body rpc.Raw, from peer.Identity, knownNear func(partition.ID) *quorum.Known, request *report) (m report, ok bool) {
	r := wire.NewReader(body)
	m.member = quorum.Member{ID: from.ID, Campus: from.Campus, Disk: r.U32(), Incarnation: r.U32()}
	m.serial = r.U32()
	shared := r.Uvarint()
	m.obeyed, m.outline, m.priority = int64(shared>>dateShift), shared&outlineBit != 0, upkeep.Priority(shared%outlineBit)
	if request != nil {
		m.priority, m.isReply = request.priority, true
	}
	r.Flags(&m.asLeader, &m.keeper, &m.catchingUp, &m.draining, &m.sameDigests, &m.sameRuns, &m.brief, &m.puzzled)
	if m.puzzled || (m.sameDigests || m.sameRuns) && request == nil {
		return m, false
	}
	if m.sameDigests {
		m.keys, m.located = request.keys, request.located
	} else {
		m.keys.Read(r)
		m.located.Read(r)
	}
	if m.sameRuns {
		m.span, m.runs = request.span, slices.Clone(request.runs)
	} else {
		m.readRuns(r, knownNear)
	}
	if request != nil {
		if m.sought = request.sought; r.More() {
			m.seen = r.Uvarint()
		}
	}
	for request == nil && r.More() && len(m.sought) < maxSought {
		m.sought = append(m.sought, ring.ID(r.U64()))
	}
	return m, r.OK() && len(m.runs) > 0 && !m.puzzled
}

func (m *report) readRuns(r *wire.Reader, knownNear func(partition.ID) *quorum.Known) {
	var known *quorum.Known
	for i := range r.Count(maxRuns) {
		span := partition.ReadSpan(r)
		if i == 0 {
			m.span, known = span, knownNear(span.First)
			known.ShortIDs = true
		} else if int(span.First) != int(m.span.Last)+1 {
			r.Fail()
		}
		m.span.Last, m.runs = span.Last, append(m.runs, run{Span: span, Value: keyindex.ReadState(r, known)})
		m.puzzled = known.Puzzled
	}
}

// sees reports whether a reply says that its sender has a keeper in view.
func (m *report) sees(id ring.ID) bool {
	i := slices.Index(m.sought, id)
	return i >= 0 && m.seen&(1<<i) != 0
}

// inReplyTo leaves out what a request has said already.
func (m report) inReplyTo(request *report) report {
	if m.brief = request.brief; request.outline {
		m.known = historiesOf(m.runs)
	}
	m.sameDigests = m.keys == request.keys && m.located == request.located
	m.sameRuns = slices.EqualFunc(m.runs, request.runs, func(a, b run) bool { return a.Span == b.Span && a.Value.Equal(b.Value) })
	return m
}

// hasOutlived reports whether another report would be no news to this one's sender.
func (m *report) hasOutlived(other *report) bool {
	for _, theirs := range other.runs {
		for _, mine := range m.runs {
			if mine.Overlaps(theirs.Span) && !outlives(mine.Value.History, theirs.Value.History) {
				return false
			}
		}
	}
	return m.span == other.span
}

// outlives reports whether a history has retired every configuration of an old one, or still has it as its current one.
// It needs no members. Where either has a gap it says no.
func outlives(h, old quorum.History) bool {
	isNews := func(c quorum.Config) bool { return c.Epoch >= h.Floor && c.ConfigID != h.Current().ConfigID }
	return !h.WrittenOff && !old.WrittenOff && !h.Rivals(old) && h.HasRetiredAllOf(old) && !slices.ContainsFunc(old.Active, isNews)
}

// vote is the reporter's on a partition, if the report covers it.
func (m *report) vote(p partition.ID) (quorum.Vote, bool) {
	for _, run := range m.runs {
		if run.Contains(p) {
			return quorum.Vote{Member: m.member, History: run.Value.History, MinEpoch: run.Value.MinEpoch}, true
		}
	}
	return quorum.Vote{}, false
}

// epoch is the highest that the report speaks of.
func (m *report) epoch() (highest uint32) {
	for _, run := range m.runs {
		highest = max(highest, run.Value.MinEpoch, run.Value.History.Newest().Epoch)
	}
	return highest
}

func (m *report) source(at peer.Contact) antientropy.Source {
	priority := m.priority
	if priority != upkeep.Vital {
		priority = min(max(priority, upkeep.Puts), upkeep.Absence) // a leader's whole round waits for it
	}
	return antientropy.Source{Contact: at, Span: m.span, Keys: m.keys, Located: m.located, Serial: m.serial, Priority: priority, Shared: m.asLeader}
}

func historiesOf(runs []run) []quorum.History {
	histories := make([]quorum.History, len(runs), len(runs)+1)
	for i := range runs {
		histories[i] = runs[i].Value.History
	}
	return histories
}

// configsWhere is historiesOf with only the configurations that pass a test.
func configsWhere(runs []run, test func(quorum.Config) bool) []quorum.History {
	var h quorum.History
	for i := range runs {
		for _, c := range runs[i].Value.History.Active {
			if test(c) {
				h.Active = append(h.Active, c)
			}
		}
	}
	return []quorum.History{h}
}

// replacedIn is historiesOf with only the configurations that are older than their history's current one.
func replacedIn(runs []run) []quorum.History {
	histories := historiesOf(runs)
	for i, h := range histories {
		histories[i].Active = h.Active[:max(0, slices.IndexFunc(h.Active, func(c quorum.Config) bool { return c.ConfigID == h.Current().ConfigID }))]
	}
	return histories
}
