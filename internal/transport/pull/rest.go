package pull

import (
	"time"

	"driftwood/internal/peer"
)

// longestRest is within what a window has in flight beyond the round trip, so the link stays full. It holds some sixty chunks at 100 Mbit/s.
const longestRest = 6 * time.Millisecond

// lateTimer is how long a rest may outlast its time.
const lateTimer = 1500 * time.Microsecond

// Rest is for a host that has read all there is, and is about to leave its socket alone so as to wake less often. It ticks, and returns for how long that
// costs the fetches nothing. The reader needs no other tick until the host is back.
func (r *Reader) Rest(now peer.Time) time.Duration {
	if r.arrivals > 0 || now >= r.tickedAt+tickEvery {
		r.Tick(now)
	}
	rest := longestRest
	for _, f := range r.fetches {
		if f.active() {
			rest = min(rest, f.rest())
		}
	}
	r.tickBy = now + rest + tickEvery
	return rest
}

// rest ends before the fetch does, or before a relay has run dry. It is short if others or a player wait for its pieces, and if a burst of asks might overflow a buffer.
func (f *Fetch) rest() time.Duration {
	rest, least := longestRest, tickEvery/2
	if f.missing == 1 {
		least = 0
	}
	if f.ForOthers || f.order != nil {
		rest = tickEvery
	}
	for _, s := range f.streams {
		if s.outstanding > 0 && !s.window.TakesBursts() {
			rest = min(rest, tickEvery)
		}
		if s.awaited() && !s.has(f.fresh) { // it has been asked for all that it has
			rest = min(rest, max(time.Duration(s.owed())*s.gap-lateTimer, least))
		}
	}
	return rest
}
