package budget

import "driftwood/internal/peer"

// A Floor is what one line of work on configurations may spend though the ceiling on upkeep has no room. What it has spent with room
// counts too, so a floor adds nothing to a minute that its own work has filled. The zero value is ready.
type Floor struct{ used peer.Allowance }

// A Depth is how many bytes a Floor may be drawn ahead.
type Depth int

const (
	floorRate = 1500 // bytes a second: a change in every ten seconds or so
	// Deep hears from every follower, and pays for a change.
	Deep Depth = 30_000
	// Deepest obeys a write-off at once, though the deaths that it names have cost a change. No more is remembered.
	Deepest Depth = 90_000
)

// Lasts reports whether any is left of a depth.
func (f *Floor) Lasts(now peer.Time, d Depth) bool {
	f.used.Rate, f.used.Burst = floorRate, float64(d)
	return f.used.Allows(now)
}

// Spend takes what some work will cost.
func (f *Floor) Spend(now peer.Time, bytes int) {
	if f.Lasts(now, Deepest) {
		f.used.Spend(now, bytes)
	}
}
