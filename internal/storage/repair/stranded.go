package repair

import (
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/intake"
	"driftwood/internal/storage/placement"
)

// A stranded blob has lost no disk, so its copies are only a convenience for this side of a cut. A split strands two thirds of all blobs.
// So they take what clients leave, each store bounds their room, and the store that took one deletes it when the others are back.

// lastsHeadStart leaves the stores' room to the blobs with one live copy while other holders are still finding out about the cut.
const lastsHeadStart = budget.Settle / 2

func (r *Repairer) strandedPriority(need placement.Need, primary bool) priority {
	switch {
	case primary && r.Role.Draining: // an operator waits, and the copy is no extra one
		return spreading
	case !primary:
		return strandedBackingUp
	case need.Last:
		return strandedLast
	}
	return stranded
}

// mayPlaceStranded spares the search for each blob's keeper through all the hours in which every store has had its share.
func (r *Repairer) mayPlaceStranded(now peer.Time) bool {
	request := intake.Request{Reason: placement.Stranded}
	return slices.ContainsFunc(r.Overlay.Keepers().List, func(k peer.Info) bool {
		return k.ID != r.Self.ID && !r.Peers.Silent(now, k.ID) && r.mayAsk(now, k, request)
	})
}

// reviewExtra makes an ordinary copy of one that was taken for a stranded blob, and has proved to be needed. It reports whether it is surplus instead.
func (r *Repairer) reviewExtra(key blob.Key, a assessment) (isSpent bool) {
	if !a.sure || !r.Inventory.IsExtra(key) {
		return false
	}
	if r.wouldShed(key, a.copies) != placement.None {
		return true
	}
	if !slices.ContainsFunc(a.copies, placement.Copy.IsAway) {
		r.Inventory.SetExtra(key, false)
	}
	return false
}
