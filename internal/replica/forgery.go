package replica

import (
	"driftwood/internal/peer"
	"driftwood/internal/replica/ledger"
	"driftwood/internal/replica/placement"
	"driftwood/internal/ring"
)

// Ledgers are not signed, so a member can forge one. The rules here keep the harm to the slices that it
// keeps, and leave a write-off able to undo it. They only ever ignore what was said, as the network might
// have lost it, so they cannot make a not-found wrong.

// believableGeneration is beyond any honest ledger's, and is allowed even by a clock that has been reset.
const believableGeneration = 1 << 30

// premature reports whether a ledger has more generations than there have been seconds since 1970.
// A fixed limit could be claimed, leaving no number for the roster that overrules the claim.
func (n *Node) premature(now peer.Time, l ledger.Ledger) bool {
	generation := int64(l.Newest().Generation)
	return generation > believableGeneration && generation > n.Wall(now).Unix()
}

// heed cuts the ledgers of a report that came unasked down to the slices in which its sender has a say.
func (n *Node) heed(from ring.ID, theirs report) report {
	var starts []placement.Slice
	for _, s := range n.duty.stretches {
		starts = append(starts, s.First, s.Last+1)
	}
	for _, run := range n.standings.In(theirs.span) {
		starts = append(starts, run.First)
	}
	var rosters []ledger.Roster // a roster's seats come only with the first run that has it
	var heeded []placement.Run[ledger.Standing]
	for _, run := range theirs.runs {
		rosters = append(rosters, run.Value.Ledger.Rosters...)
		run.Value.Ledger = run.Value.Ledger.Filled(rosters)
		for _, span := range placement.Pieces(run.Span, starts) {
			if n.hasSay(ledger.Seat{ID: from, Tag: theirs.tag}, span.First) {
				heeded = append(heeded, placement.Run[ledger.Standing]{Span: span, Value: run.Value})
			}
		}
	}
	theirs.runs = heeded
	return theirs
}

// hasSay is true of a slice's seats and its window. A keeper that is still cold must listen to anybody,
// for the window may have moved away from all who know the ledger.
func (n *Node) hasSay(sender ledger.Seat, slice placement.Slice) bool {
	mine, kept := n.standings.At(slice), n.duty.stretchAt(slice)
	return mine.Ledger.Seats(sender) || kept != nil && (!mine.Warm || placement.Includes(kept.Window, sender.ID))
}
