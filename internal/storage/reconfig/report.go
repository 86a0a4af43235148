package reconfig

import (
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/antientropy"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/wire"
)

// report is a node's votes on a span, with digests of the records that go with them.
type report struct {
	member        quorum.Member // only the disk and the incarnation are sent: the link proves the rest
	serial        uint32
	asLeader      bool
	keeper        bool
	draining      bool
	catchingUp    bool // in a reply: it is still pulling the caller's records, and has not merged the caller's history
	span          partition.Span
	keys, located keyset.Digest
	runs          []partition.Run[keyindex.State]

	known []quorum.History // not sent: the configurations whose members to leave out
}

// A run is partitions on which a node has one state.
type run = partition.Run[keyindex.State]

// maxRuns keeps a report within a call's size. One that would be longer is cut short, and the rest
// follows once those runs have been reconfigured into one.
const maxRuns = 48

func (m report) Write(w *wire.Writer) {
	w.U32(m.member.Disk)
	w.U32(m.member.Incarnation)
	w.U32(m.serial)
	w.Flags(m.asLeader, m.keeper, m.catchingUp, m.draining)
	m.keys.Write(w)
	m.located.Write(w)
	w.Uvarint(uint64(len(m.runs)))
	known := quorum.Known{Histories: slices.Clip(m.known)}
	for _, run := range m.runs {
		run.Span.Write(w)
		run.Value.Write(w, &known)
	}
}

// readReport fills in the members that were left out, as far as known has them.
func readReport(body rpc.Raw, from peer.Identity, had []quorum.History) (m report, ok bool) {
	r, known := wire.NewReader(body), &quorum.Known{Histories: had}
	m.member = quorum.Member{ID: from.ID, Campus: from.Campus, Disk: r.U32(), Incarnation: r.U32()}
	m.serial = r.U32()
	r.Flags(&m.asLeader, &m.keeper, &m.catchingUp, &m.draining)
	m.keys.Read(r)
	m.located.Read(r)
	for i := range r.Count(maxRuns) {
		run := partition.Run[keyindex.State]{Span: partition.ReadSpan(r), Value: keyindex.ReadState(r, known)}
		if i == 0 {
			m.span = run.Span
		} else if int(run.First) != int(m.span.Last)+1 {
			r.Fail()
		}
		m.span.Last, m.runs = run.Last, append(m.runs, run)
	}
	return m, r.OK() && len(m.runs) > 0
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
	return antientropy.Source{Contact: at, Span: m.span, Keys: m.keys, Located: m.located, Serial: m.serial}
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
