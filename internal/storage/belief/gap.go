package belief

import (
	"slices"

	"driftwood/internal/storage/quorum"
	"driftwood/internal/storage/report"
)

// An honest keeper can be alone with a write-off's gap: it gave up a configuration that the others went on to retire by
// its members' own word. Nobody can tell it from a forger, yet it must go on voting, and perhaps leading.
//
// A gap says only that its teller may lack the keys of what it has retired. So a node that has retired all of that
// without a gap takes the rest of the report, and leaves the gap out. One that has not first catches up with the other keepers.
// The gap of an abandoned partition says more, so its teller is refused until the order or a witness confirms it.

// believesGap reports whether a write-off's gap needs no witness. A node that cannot do without the teller asks less of the orders.
func (j *Judge) believesGap(r *Rumour) bool {
	needsTeller := r.needy || r.had.HeirsNeedMoreThan(r.present)
	return j.WriteOffs.Explain(r.had) || needsTeller && j.WriteOffs.MayExplain(r.had, j.Overlay.Keepers())
}

// WithoutNeedlessGaps returns a copy of a report that has gaps only where it retires something new to this node,
// and whether that leaves any out.
func (j *Judge) WithoutNeedlessGaps(theirs *report.Report) (*report.Report, bool) {
	rest, fewer := *theirs, false
	rest.Runs = slices.Clone(theirs.Runs)
	for i, told := range theirs.Runs {
		if h := told.Value.History; h.WrittenOff && !h.Abandoned && !j.NeedsGap(told) {
			rest.Runs[i].Value.History.WrittenOff, fewer = false, true
		}
	}
	return &rest, fewer
}

// NeedsGap reports whether this node could deny a recorded key if it took a run without its gap.
func (j *Judge) NeedsGap(told report.Run) bool {
	return j.AnyHistory(told.Span, func(h quorum.History) bool { return !h.WrittenOff && !h.HasRetiredAllOf(told.Value.History) })
}
