package reconfig

import (
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/storage/quorum"
)

// An honest keeper can be alone with a write-off's gap: it gave up a configuration that the others went on to retire by
// its members' own word. Nobody can tell it from a forger, yet it must go on voting, and perhaps leading.
//
// A gap says only that its teller may lack the keys of what it has retired. So a node that has retired all of that
// without a gap takes the rest of the report, and leaves the gap out. One that has not first catches up with the other keepers.
// The gap of an abandoned partition says more, so its teller is refused until the order or a witness confirms it.

// withoutNeedlessGaps returns a copy of a report that has gaps only where it retires something new to this node,
// and whether that leaves any out.
func (x *exchanger) withoutNeedlessGaps(theirs *report) (*report, bool) {
	rest, fewer := *theirs, false
	rest.runs = slices.Clone(theirs.runs)
	for i, told := range theirs.runs {
		if h := told.Value.History; h.WrittenOff && !h.Abandoned && !x.needsGap(told) {
			rest.runs[i].Value.History.WrittenOff, fewer = false, true
		}
	}
	return &rest, fewer
}

// needsGap reports whether this node could deny a recorded key if it took a run without its gap.
func (x *exchanger) needsGap(told run) bool {
	return x.anyHistory(told.Span, func(h quorum.History) bool { return !h.WrittenOff && !h.HasRetiredAllOf(told.Value.History) })
}

// catchUp exchanges reports with one keeper after another, until this node has no need of a run's gap. It calls done once.
func (x *exchanger) catchUp(now peer.Time, told run, keepers []witness, done func(peer.Time)) {
	if len(keepers) == 0 || !x.needsGap(told) {
		done(now)
		return
	}
	x.exchange(now, keepers[0].Contact, x.compose(told.Span, nil), func(now peer.Time, _ *report) {
		x.catchUp(now, told, keepers[1:], done)
	})
}
