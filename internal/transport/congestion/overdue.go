package congestion

import (
	"time"

	"driftwood/internal/peer"
)

// When a class opens several files, as many homes share the campus's uplink. One that has yielded at the wrong moment
// would be left with a sliver, and end long after the rest. So a get is due more of the trunk the older it is.
const (
	// usualRate is a laptop's link, which a get is due from the age of overdueAfter until it is late anyway.
	usualRate             = 10_000
	overdueAfter, lateAge = time.Second, 2 * time.Second
	// mostOverCarried bounds the queue that this builds on a slow link.
	mostOverCarried = 3
)

// canBeInTime reports whether the trunk carries only gets, which could still be in time if it pressed on.
// Among over ten rivals, that would only fill the buffer.
func (t *Trunk) canBeInTime(now peer.Time) bool {
	if !t.demand.Clients || t.demand.Copies || t.carried < usualRate/10 {
		return false
	}
	left := min(lateAge-(now-t.busySince), longTime)
	return float64(t.demand.Wanted) < min(usualRate, mostOverCarried*t.carried)*left.Seconds()
}

// overdueRate is the least for such a trunk. One with Seniority has that instead.
func (t *Trunk) overdueRate(now peer.Time) float64 {
	if t.Seniority || !t.canBeInTime(now) || now-t.overflowedAt < drainRounds*t.span {
		return 0
	}
	share := min(float64(now-t.busySince)/float64(overdueAfter), 1)
	return min(share*share*usualRate, mostOverCarried*t.carried)
}
