package report

import (
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/upkeep"
	"driftwood/internal/wire"
)

// A priority and outlineBit share a number with a date that is nearly always zero.
const outlineBit, dateShift = 1 << 3, 4

func (m Report) Write(w *wire.Writer) {
	w.U32(m.Member.Disk)
	w.U32(m.Member.Incarnation)
	w.U32(m.Serial)
	shared := uint64(m.Obeyed)<<dateShift | uint64(m.Priority)
	if m.Outline {
		shared |= outlineBit
	}
	w.Uvarint(shared)
	w.Flags(m.AsLeader, m.Keeper, m.CatchingUp, m.Draining, m.sameDigests, m.sameRuns, m.Brief, m.Puzzled)
	if m.Puzzled {
		return
	}
	if !m.sameDigests {
		m.Keys.Write(w)
		m.Located.Write(w)
	}
	if !m.sameRuns {
		w.Uvarint(uint64(len(m.Runs)))
		known := quorum.Known{Histories: slices.Clip(m.Known), Brief: m.Brief, ShortIDs: true}
		for _, run := range m.Runs {
			run.Span.Write(w)
			run.Value.Write(w, &known)
		}
	}
	if m.Seen != 0 {
		w.Uvarint(m.Seen)
	}
	for _, id := range m.Sought {
		w.U64(uint64(id))
	}
}

// KnownNear returns what the reader knows of the members that a report may leave out, if it begins at a partition.
type KnownNear func(partition.ID) *quorum.Known

// Read decodes a report, and fills in the members that were left out, as far as they are known. For a reply it takes the request too.
func Read(body rpc.Raw, from peer.Identity, knownNear KnownNear, request *Report) (m Report, ok bool) {
	r := wire.NewReader(body)
	m.Member = quorum.Member{ID: from.ID, Campus: from.Campus, Disk: r.U32(), Incarnation: r.U32()}
	m.Serial = r.U32()
	shared := r.Uvarint()
	m.Obeyed, m.Outline, m.Priority = int64(shared>>dateShift), shared&outlineBit != 0, upkeep.Priority(shared%outlineBit)
	if request != nil {
		m.Priority, m.IsReply = request.Priority, true
	}
	r.Flags(&m.AsLeader, &m.Keeper, &m.CatchingUp, &m.Draining, &m.sameDigests, &m.sameRuns, &m.Brief, &m.Puzzled)
	if m.Puzzled || (m.sameDigests || m.sameRuns) && request == nil {
		return m, false
	}
	if m.sameDigests {
		m.Keys, m.Located = request.Keys, request.Located
	} else {
		m.Keys.Read(r)
		m.Located.Read(r)
	}
	if m.sameRuns {
		m.Span, m.Runs = request.Span, slices.Clone(request.Runs)
	} else {
		m.readRuns(r, knownNear)
	}
	m.readSought(r, request)
	return m, r.OK() && len(m.Runs) > 0 && !m.Puzzled
}

func (m *Report) readRuns(r *wire.Reader, knownNear KnownNear) {
	var known *quorum.Known
	for i := range r.Count(MaxRuns) {
		span := partition.ReadSpan(r)
		if i == 0 {
			m.Span, known = span, knownNear(span.First)
			known.ShortIDs = true
		} else if int(span.First) != int(m.Span.Last)+1 {
			r.Fail()
		}
		m.Span.Last, m.Runs = span.Last, append(m.Runs, Run{Span: span, Value: keyindex.ReadState(r, known)})
		m.Puzzled = known.Puzzled
	}
}

func (m *Report) readSought(r *wire.Reader, request *Report) {
	if request != nil {
		if m.Sought = request.Sought; r.More() {
			m.Seen = r.Uvarint()
		}
		return
	}
	for r.More() && len(m.Sought) < MaxSought {
		m.Sought = append(m.Sought, ring.ID(r.U64()))
	}
}
