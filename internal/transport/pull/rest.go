package pull

import (
	"time"

	"driftwood/internal/peer"
)

// longestRest is within what a window has in flight beyond the round trip, so the link stays full. It holds some sixty chunks at 100 Mbit/s.
const longestRest = 6 * time.Millisecond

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

// rest is short near the fetch's end, if others or a player wait for its pieces, and if a burst of asks might overflow a buffer.
func (f *Fetch) rest() time.Duration {
	rest := longestRest
	if f.ForOthers || f.order != nil {
		rest = tickEvery
	}
	for _, s := range f.streams {
		if s.outstanding > 0 && !s.window.TakesBursts() {
			rest = min(rest, tickEvery)
		}
		if s.outstanding > 0 && f.fresh == f.pieces {
			rest = min(rest, max(time.Duration(s.owed())*s.gap, tickEvery/2))
		}
	}
	return rest
}
