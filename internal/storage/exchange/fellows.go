package exchange

import (
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/neighbours"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/storage/report"
)

// Whoever has a key can read its blob. So a node lists its keys only to its fellows: those that keep, or kept, the keys around it.
// A member that may store can then learn the keys near its own place, and no others.

// maxFellows is twenty views.
const maxFellows = 1024

// NoteFellow remembers a keeper for the rest of this run, since it may have to hear that it is retired after it has left every list.
func (x *Exchanger) NoteFellow(id ring.ID) {
	if len(x.fellows) == maxFellows && !x.fellows[id] {
		clear(x.fellows)
	}
	x.fellows[id] = true
}

func (x *Exchanger) mayList(_ peer.Time, id ring.ID, p partition.ID) bool {
	if x.InView(id) || x.fellows[id] {
		return true
	}
	// Where its view does not have the whole list, the partition's keepers are nearer to it than this node is.
	_, seesList := placement.BlockList(x.Overlay.Keepers(), p)
	if start := p.Start(); !seesList && !x.Keeps(p) && start.DistanceTo(id) < start.DistanceTo(x.Self.ID) {
		return true
	}
	isMember := func(h quorum.History) bool {
		return slices.ContainsFunc(h.Active, func(c quorum.Config) bool { return neighbours.HasID(c.Members, id) })
	}
	for _, own := range x.Role.Ranges() {
		if x.AnyHistory(own.Span, isMember) {
			x.NoteFellow(id)
			return true
		}
	}
	return false
}

// withdraw is for a node that was retired so long ago that the leader takes it for a stranger. Without the leader's keys it
// cannot take over the leader's history. But it can do what it would do a day after that: forget both its keys and its own history.
func (x *Exchanger) withdraw(now peer.Time, theirs *report.Report) {
	if x.judge.RumourIn(now, theirs) != nil {
		return
	}
	for _, told := range theirs.Runs {
		kept := false
		for _, own := range x.Role.Ranges() {
			kept = kept || own.Overlaps(told.Span)
		}
		if h := told.Value.History; !kept && len(h.Active) == 1 && h.Complete() {
			x.Index.Forget(told.Span, h)
			x.noteUntold(told)
		}
	}
}
