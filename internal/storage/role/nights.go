package role

import (
	"cmp"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/upkeep"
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
	search      *search   // nil until it closes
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
		n.search = &search{last: r.env.Self.ID}
	}
	if now-n.closingFrom >= budget.Settle {
		view := r.env.Overlay.Keepers()
		n.hadRelief = n.hadRelief || len(withStayers(n.search.stayers, view.List)) >= quorum.MinMembers
		if n.handedOver = n.hadRelief; !n.hadRelief && view.Arc.Share() < 1 {
			r.searchOn(now, n.search)
		}
	}
}

// A search goes once round the ring for labs that stay on, since they may be too far apart for any one view.
type search struct {
	stayers []peer.Info
	last    ring.ID   // the keeper that it has come to
	nextAt  peer.Time // never, while a lookup is under way and once it is round
}

// searchOn takes one step in budget.Call, which passes ten thousand labs in the time of a hand-over.
func (r *Role) searchOn(now peer.Time, s *search) {
	if now < s.nextAt || !r.env.Ceiling.Fits(now, upkeep.Routine, budget.LookupBytes) {
		return
	}
	s.nextAt = peer.Never
	take := func(now peer.Time, found peer.Found) {
		if s.nextAt = now + budget.Call; found.Hearsay || len(found.Window) == 0 {
			return
		}
		self, last := r.env.Self.ID, found.Window[len(found.Window)-1].ID
		if self.DistanceTo(last) <= self.DistanceTo(s.last) {
			s.nextAt = peer.Never
		}
		s.stayers, s.last = withStayers(s.stayers, found.Window), last
	}
	r.env.Ceiling.Bill(func() { r.env.Overlay.Lookup(now, s.last+1, true, take) })
}

// withStayers adds those of the keepers that can take votes for the night.
func withStayers(stayers, keepers []peer.Info) []peer.Info {
	stayers = slices.Clip(stayers)
	for _, k := range keepers {
		if placement.StaysOn(k.Role) && !k.Failing && !placement.Includes(stayers, k.ID) {
			stayers = append(stayers, k)
		}
	}
	return stayers
}

// labs counts the stable keepers of a view.
type labs struct {
	staying, nightly int
	closedAt         peer.Time // when those that close were first missed, or zero
}

func labsIn(view peer.Keepers) (l labs) {
	for _, k := range view.List {
		if placement.StaysOn(k.Role) {
			l.staying++
		} else if k.Stable {
			l.nightly++
		}
	}
	return l
}

// onlyClosed reports whether labs are scarce just because some have closed, and the rest can do without them.
// Laptops are then not all drafted: they would outvote those that stay on, and go home together as the building closes.
func (r *Role) onlyClosed(now peer.Time) bool {
	view, day := r.env.Overlay.Keepers(), &r.draft.byDay
	if left := labsIn(view); left.nightly >= day.nightly || left.staying < day.staying {
		return false
	}
	day.closedAt = cmp.Or(day.closedAt, now)
	return now-day.closedAt < placement.LongestWeekend && placement.StayersBearANight(view, r.env.Overlay.Population())
}

// hearsOfNight is onlyClosed for a node that has started since.
func (r *Role) hearsOfNight() bool {
	view := r.env.Overlay.Keepers()
	return slices.ContainsFunc(view.List, func(k peer.Info) bool { return k.LeftOn }) && placement.StayersBearANight(view, r.env.Overlay.Population())
}

// fillIn has just so many laptops keep for the night that the keepers bear two crashes. That is two at most, who may
// therefore also go home together. Each waits for a time of its own, and if too many come, those with the lowest ids stay.
func (r *Role) fillIn(now peer.Time) {
	d, self, others := &r.draft, r.env.Self.ID, 0
	for _, k := range r.env.Overlay.Keepers().List {
		if k.ID != self && !k.Nightly && (k.Stable || !d.fillsIn || k.ID < self) {
			others++
		}
	}
	wait := time.Duration(uint64(self) % uint64(time.Duration(1+r.env.Overlay.Population())*time.Second))
	switch {
	case r.Stable || others >= quorum.BearsTwoCrashes:
		d.fillsIn, d.scarceFrom = false, 0
	case d.fillsIn || d.scarceFrom != 0 && now-d.scarceFrom >= wait:
		d.fillsIn, d.scarceFrom = true, 0
	default:
		d.scarceFrom = cmp.Or(d.scarceFrom, now)
	}
}
