package neighbours

import (
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/placement"
)

const (
	// GrowthStep is how long the leaders take to act on one batch of newcomers.
	GrowthStep = 2 * budget.Call
	// GrowthTime is how long after growth the keepers may have yet to meet.
	GrowthTime = 3 * budget.Settle
)

// Growth tells whether the keepers after this node are multiplying, by over a hundredth each second.
type Growth struct {
	// Until is when growth last ended, or will if nobody else comes. It is zero if there has been none.
	Until peer.Time
	// Small says that the network has less than one list, so that changes are cheap.
	Small bool

	list    []peer.Info
	level   peer.Time // each newcomer raises it, and growth lasts while it is ahead of the clock
	wasFull bool      // its own list, at some time
}

// Note counts the newcomers of a view. Keepers that are back, or that fill the end of the list after deaths, are none.
func (g *Growth) Note(now peer.Time, view peer.Keepers, self ring.ID, isBack func(peer.Info) bool) {
	const perNewcomer, ignored, longest = 4 * time.Second, 3, 2 * GrowthStep
	list := view.From(self, peer.WindowSize)
	for _, k := range list {
		fillsUp := g.wasFull && len(g.list) > 0 && self.DistanceTo(k.ID) > self.DistanceTo(g.list[len(g.list)-1].ID)
		if !placement.Includes(g.list, k.ID) && !fillsUp && !isBack(k) {
			g.level = min(max(g.level, now-ignored*perNewcomer)+perNewcomer, now+longest)
		}
	}
	if g.level > now {
		g.Until = g.level
	}
	g.wasFull = g.wasFull || len(list) == peer.WindowSize && !view.Copied
	g.list, g.Small = slices.Clone(list), view.Arc.IsWhole() && len(list) < peer.WindowSize
}

// Lately reports whether it has gone on within some time.
func (g *Growth) Lately(now peer.Time, within time.Duration) bool {
	return !g.Small && g.Until > 0 && now < g.Until+within
}
