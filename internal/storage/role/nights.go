package role

import (
	"cmp"
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/quorum"
)

// A lab that is switched off hands nothing off, and comes back without its votes. So one that closes at night keeps
// nothing where those that stay on suffice. Elsewhere it keeps by day, and resigns before it closes, with its copies in place.

// nights is what its hours make of a lab.
type nights struct {
	spared      bool      // those that stay on suffice, so its copies go to them
	judged      bool      // in this run
	doubtedFrom peer.Time // since when the view has said otherwise, or zero

	handedOver  bool
	hadRelief   bool      // enough labs stay on. If some of them then die, it is no help for the few minutes left
	closingFrom peer.Time // or zero
}

// Spared reports whether the node is a lab that closes at night, and is not needed.
func (r *Role) Spared() bool { return r.nights.spared }

// HandedOver reports whether the node has resigned until it opens again.
func (r *Role) HandedOver() bool { return r.nights.handedOver }

// judgeSparing changes its mind only slowly, since copies move each time.
func (r *Role) judgeSparing(now peer.Time) {
	n, view := &r.nights, r.env.Overlay.Keepers()
	if !r.Stable || r.Off == 0 {
		n.spared, n.judged, n.doubtedFrom = false, true, 0
		return
	}
	used, limit := r.env.Bodies.Space()
	if !n.judged { // an empty store is the memory of yesterday's verdict
		n.spared = used == 0 && now >= r.draft.stayUntil
	}
	fill := max(placement.Fill(used, limit), r.IndexFill)
	verdict := placement.StayersSuffice(view, r.env.Overlay.Population(), r.env.Self.Campus, fill, n.spared)
	if verdict == n.spared {
		n.judged, n.doubtedFrom = true, 0
		return
	}
	patience := r.patience() / 2 // so that it is back before laptops are drafted
	switch {
	case verdict && used > 0:
		patience = mostPatience
	case verdict, !n.judged:
		patience = budget.Settle / 2
	}
	n.doubtedFrom = cmp.Or(n.doubtedFrom, now)
	if now-n.doubtedFrom >= patience {
		n.spared, n.judged, n.doubtedFrom = verdict, true, 0
	}
}

// judgeClosing resigns if enough labs stay on to take the votes. It first lets the others hear that this one does not.
func (r *Role) judgeClosing(now peer.Time) {
	n := &r.nights
	if !r.Closing || !r.Stable || n.spared {
		n.handedOver, n.hadRelief, n.closingFrom = false, false, 0
		return
	}
	if n.closingFrom == 0 { // a process that starts in the closed hours takes no votes, unless it is the founder's
		n.closingFrom, n.handedOver = now, !r.current.Keeper && now >= r.draft.stayUntil
	}
	if now-n.closingFrom >= budget.Settle {
		stayers := slices.DeleteFunc(slices.Clone(r.env.Overlay.Keepers().List), func(k peer.Info) bool { return !placement.StaysOn(k.Role) || k.Failing })
		n.hadRelief = n.hadRelief || len(stayers) >= quorum.MinMembers
		n.handedOver = n.hadRelief
	}
}
