// Package report is the one message of reconfiguration: a node's votes on a span of partitions, with digests of the key records
// that go with them. Package exchange swaps and merges them.
package report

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
	"driftwood/internal/storage/role"
	"driftwood/internal/upkeep"
)

// Report is one node's state on a span, as it is on that node's disk.
type Report struct {
	Member   quorum.Member   // its id and campus are not sent: the link proves them
	Serial   uint32          // see keyindex.Index
	Obeyed   int64           // see keyindex.Index.Obeyed
	Priority upkeep.Priority // of the pulls that the exchange needs

	AsLeader, Keeper, Draining bool
	// CatchingUp, in a reply, says that its sender is still pulling the caller's records, and has not merged the caller's history.
	CatchingUp bool

	Span          partition.Span
	Keys, Located keyset.Digest // without and with the blobs' locations
	Runs          []Run         // which cover the span, in order

	// Sought are the keepers of which a leader asks whether the follower has them in view. Seen, in the reply, has a bit for each.
	Sought []ring.ID
	Seen   uint64

	// Brief names members by their fingerprints, and asks the same of the reply. Puzzled says that the reader could not
	// place them all. Sent as a reply, it is all that is said.
	Brief, Puzzled bool
	// Outline asks for a reply that names no members.
	Outline bool
	// In a reply, these leave out what the request has too.
	sameDigests, sameRuns bool

	// The rest is not sent.
	Known          []quorum.History // the configurations whose members to leave out
	AmongStrangers bool             // the members have yet to meet, so fingerprints would be no use
	IsReply        bool
}

// A Run is neighbouring partitions on which a node has one state.
type Run = partition.Run[keyindex.State]

const (
	// MaxRuns keeps a report within a call's size. One that would be longer is cut short, and the rest
	// follows once those runs have been reconfigured into one.
	MaxRuns = 48
	// MaxSought is the bits of Seen.
	MaxSought = 64
)

// Of reads a node's state on a span, or on as much of it as fits. It will leave out the members of the known configurations.
func Of(index *keyindex.Index, own *role.Role, span partition.Span, known []quorum.History) Report {
	m := Report{Member: index.Member, Serial: index.Serial, Keeper: own.Current().Keeper, Draining: own.Draining, Known: known}
	m.Obeyed, m.Runs, m.Priority = index.Obeyed(), index.In(span), upkeep.Absence
	m.Runs = m.Runs[:min(len(m.Runs), MaxRuns)]
	for len(m.Runs) > 1 && rpc.Size(m) > rpc.MaxBody/2 {
		m.Runs = m.Runs[:len(m.Runs)/2]
	}
	m.Span = partition.Span{First: span.First, Last: m.Runs[len(m.Runs)-1].Last}
	m.Keys, m.Located = index.Digest(m.Span.Arc(), keyset.KeysAlone), index.Digest(m.Span.Arc(), keyset.WithValues)
	return m
}

// AsQuestion leaves nothing in a report to merge, so it needs nothing on disk.
func (m Report) AsQuestion() Report {
	m.Keys = keyset.Digest{}
	return m.OfKeysAlone()
}

// OfKeysAlone leaves out the histories and the locations.
func (m Report) OfKeysAlone() Report {
	m.Located, m.Runs = keyset.Digest{}, []Run{{Span: m.Span}}
	return m
}

// InReplyTo leaves out what a request has said already.
func (m Report) InReplyTo(request *Report) Report {
	if m.Brief = request.Brief; request.Outline {
		m.Known = Histories(m.Runs)
	}
	m.sameDigests = m.Keys == request.Keys && m.Located == request.Located
	m.sameRuns = slices.EqualFunc(m.Runs, request.Runs, func(a, b Run) bool { return a.Span == b.Span && a.Value.Equal(b.Value) })
	return m
}

// Sees reports whether a reply says that its sender has a keeper in view.
func (m *Report) Sees(id ring.ID) bool {
	i := slices.Index(m.Sought, id)
	return i >= 0 && m.Seen&(1<<i) != 0
}

// Vote is the sender's on a partition, if the report covers it.
func (m *Report) Vote(p partition.ID) (quorum.Vote, bool) {
	for _, run := range m.Runs {
		if run.Contains(p) {
			return quorum.Vote{Member: m.Member, History: run.Value.History, MinEpoch: run.Value.MinEpoch}, true
		}
	}
	return quorum.Vote{}, false
}

// Epoch is the highest that the report speaks of.
func (m *Report) Epoch() (highest uint32) {
	for _, run := range m.Runs {
		highest = max(highest, run.Value.MinEpoch, run.Value.History.Newest().Epoch)
	}
	return highest
}

// Source is the sender's key records, for a pull.
func (m *Report) Source(at peer.Contact) antientropy.Source {
	priority := m.Priority
	if priority != upkeep.Vital {
		priority = min(max(priority, upkeep.Puts), upkeep.Absence) // a leader's whole round waits for it
	}
	return antientropy.Source{Contact: at, Span: m.Span, Keys: m.Keys, Located: m.Located, Serial: m.Serial, Priority: priority, Shared: m.AsLeader}
}

// HasOutlived reports whether another report would be no news to this one's sender.
func (m *Report) HasOutlived(other *Report) bool {
	for _, theirs := range other.Runs {
		for _, mine := range m.Runs {
			if mine.Overlaps(theirs.Span) && !outlives(mine.Value.History, theirs.Value.History) {
				return false
			}
		}
	}
	return m.Span == other.Span
}

// outlives reports whether a history has retired every configuration of an old one, or still has it as its current one.
// It needs no members. Where either has a gap it says no.
func outlives(h, old quorum.History) bool {
	isNews := func(c quorum.Config) bool { return c.Epoch >= h.Floor && c.ConfigID != h.Current().ConfigID }
	return !h.WrittenOff && !old.WrittenOff && !h.Rivals(old) && h.HasRetiredAllOf(old) && !slices.ContainsFunc(old.Active, isNews)
}

// Histories lists those of some runs, as for Report.Known.
func Histories(runs []Run) []quorum.History {
	histories := make([]quorum.History, len(runs), len(runs)+1)
	for i := range runs {
		histories[i] = runs[i].Value.History
	}
	return histories
}

// ConfigsWhere is Histories with only the configurations that pass a test.
func ConfigsWhere(runs []Run, test func(quorum.Config) bool) []quorum.History {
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

// Replaced is Histories with only the configurations that are older than their history's current one.
func Replaced(runs []Run) []quorum.History {
	histories := Histories(runs)
	for i, h := range histories {
		histories[i].Active = h.Active[:max(0, slices.IndexFunc(h.Active, func(c quorum.Config) bool { return c.ConfigID == h.Current().ConfigID }))]
	}
	return histories
}
