package campus

import (
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
)

// This file keeps the campus a shortcut. A get that it would make late asks the holders too, and stays where it is until one has
// answered promptly with an offer. That rules out a cut, a full uplink and a crowded access point, where leaving would do harm.

const (
	// maxLeaves is as many changes of source as a get has time for.
	maxLeaves = 3
	// maxHedges is the parts of a file that are read at once. More gets that are all behind are likely to be in each other's way.
	maxHedges = 8
)

// hedge is for a get whose transfer is behind, or that has long had none.
// It turns to the next home, and not to the holders, so that a class still shares one fetch.
func (v *Visit) hedge(now peer.Time) {
	f := v.fetch
	isSlow := f.IsBehind() || !f.Transferring() && now-f.Since >= 2*stepTime
	if v.stage != onCampus || !isSlow || v.Peers.Congested(now) {
		return
	}
	if !v.hedged && v.hedges < maxHedges {
		v.hedged, v.hedges = true, v.hedges+1
		v.askHolders(now)
		return
	}
	patience := budget.Answer
	if f.Relayed() { // the relay may be about to change its own source
		patience = 2 * stepTime
	}
	switch {
	case !f.HasBetterOffer(), now-v.askedAt < patience, f.Transferring() && !f.StaysBehind(now):
	case v.home.ID == v.Self.ID && len(f.Lenders()) == 0: // it is the one that crosses for the rest
		v.cross(now)
	case v.leaves > 0 && f.Relayed() && v.pace.servedAt >= v.askedAt: // two relays that are kept waiting point to the uplink after all
	case v.leaves == 0, v.leaves < maxLeaves && v.hedges < maxHedges:
		v.leave(now)
	}
}

// leave gives up the lenders, if those alone are at fault, and else the home. They go on sending until others take over.
func (v *Visit) leave(now peer.Time) {
	v.leaves, v.askedAt = v.leaves+1, now
	if lenders := v.fetch.Lenders(); len(lenders) > 0 && !slices.Contains(lenders, v.home.ID) {
		v.bad = append(v.bad, lenders...)
	} else {
		v.noteBad(v.home.ID)
		v.Calls.Tell(now, v.home, rpc.Have, have{lender: v.describe(), bodies: []held{{key: v.key}}})
	}
	v.Alarms.SetUnless(now+budget.Answer, v.fetch.Over, v.hedge)
	v.askHome(now, false)
}

// dropErrand ends a slow fetch that this home makes for readers who have all left it. It takes on no other for a while,
// which would hold up their readers too, and fill the link that its own user needs.
func (c *Campus) dropErrand(now peer.Time, key blob.Key, h *hall) {
	v := c.visits[key]
	if v == nil || v.release == nil || v.fetch == nil || !v.fetch.IsSlow() {
		return
	}
	if !slices.ContainsFunc(h.reading, func(s *seat) bool { return s.ID != c.Self.ID }) {
		c.slowUntil = now + budget.Settle
		v.release(now)
	}
}
