package replica

import (
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/replica/ledger"
	"driftwood/internal/replica/placement"
)

// forgetter drops the names of the slices that this node has left, or it would in time have those of every
// arc that it ever stood near. Not-found stays safe whenever that is done, for three reasons:
//
//   - Names and ledger go together, in one record of the journal, so no ledger is shown without its names.
//   - A fence stays behind: the node is cold there until its ledger is past every roster that it has sat in.
//   - The node takes a new life, so whoever was still copying the names does not adopt the ledger.
type forgetter struct {
	idle     placement.Map[idleness] // at the last look
	ran      time.Duration           // since then, in beats: a sleep gives nobody a chance to ask
	lookedAt peer.Time               // however short the write-off, a clerk needs a refresh to come round
}

type idleness bool

func (i idleness) Equal(other idleness) bool { return i == other }

// looksPerWriteOff makes a slice go six hours or more after it was left. Until then the window may swing back.
// And the clerk must hear this node's sign-offs first, or to those rosters it is as good as a lost disk.
const looksPerWriteOff = 4

// forgetIdleSlices forgets those that were idle at the last look, and are so now.
func (n *Node) forgetIdleSlices(now peer.Time) {
	f := &n.forgetter
	if f.ran += beatPeriod; f.ran < n.WriteOffAfter/looksPerWriteOff || now < f.lookedAt+refresh {
		return
	}
	before := f.idle
	f.idle, f.ran, f.lookedAt = placement.Map[idleness]{}, 0, now
	for _, span := range n.piecesAlike() {
		fence, idle := n.idleOn(span)
		if !idle {
			continue
		}
		f.idle.Set(span, true)
		for _, run := range before.In(span) {
			if run.Value {
				n.forget(run.Span, fence)
			}
		}
	}
}

// piecesAlike cuts the ring wherever the node's standing, its fence or its stretch changes.
func (n *Node) piecesAlike() []placement.Span {
	var starts []placement.Slice
	for _, run := range n.standings.In(placement.Everything) {
		starts = append(starts, run.First)
	}
	for _, run := range n.fences.In(placement.Everything) {
		starts = append(starts, run.First)
	}
	for _, s := range n.duty.stretches {
		starts = append(starts, s.First, s.Last+1)
	}
	return placement.Pieces(placement.Everything, starts)
}

// idleOn reports whether the node knows something of a piece in which it has no seat, window, copy or merge.
func (n *Node) idleOn(span placement.Span) (fence ledger.Fence, idle bool) {
	l := n.standings.At(span.First).Ledger
	fence, free := l.Release(n.seat())
	idle = free && n.duty.stretches.At(span.First) == nil && n.held.Digest(span.Arc()).Count == 0 &&
		!slices.ContainsFunc(n.merges, func(m *merge) bool { return m.report.span.Overlaps(span) }) &&
		(!l.Empty() || n.names.Digest(span.Arc()).Count > 0)
	return max(fence, n.fences.At(span.First)), idle
}

func (n *Node) forget(span placement.Span, fence ledger.Fence) {
	n.record(fenceRecord(span, fence))
	n.fenceOff(span, fence)
	n.life++
	n.revision++
}

// fenceAgainst is the highest fence that keeps the node cold on any of its runs, or zero.
func (b *book) fenceAgainst(runs []placement.Run[ledger.Standing]) (highest ledger.Fence) {
	for _, run := range runs {
		for _, fence := range b.fences.In(run.Span) {
			if !fence.Value.Admits(run.Value.Ledger) {
				highest = max(highest, fence.Value)
			}
		}
	}
	return highest
}

func (b *book) fenceOff(span placement.Span, fence ledger.Fence) {
	b.names.RemoveArc(span.Arc())
	b.standings.Set(span, ledger.Standing{})
	b.fences.Set(span, fence)
}
