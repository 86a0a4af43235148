package budget

import "driftwood/internal/peer"

// A Floor is what one line of work on configurations may spend though the ceiling on upkeep has no room. Its zero value is ready.
type Floor struct{ used peer.Allowance }

// A Width is a floor's bytes a second, and its bytes at once.
type Width struct{ rate, burst float64 }

var (
	// Narrow hears from every follower, and begins a change.
	Narrow = Width{400, 15_000}
	// Deep obeys a write-off at once, though the deaths that it names have used up the Narrow floor.
	Deep = Width{400, 60_000}
	// Wide is a change in every ten seconds or so.
	Wide = Width{1500, 30_000}
)

// Draw reports whether any of the floor is left, and then takes the bytes from it.
func (f *Floor) Draw(now peer.Time, w Width, bytes int) bool {
	f.used.Rate, f.used.Burst = w.rate, w.burst
	lasts := f.used.Allows(now)
	if lasts {
		f.used.Spend(now, bytes)
	}
	return lasts
}
