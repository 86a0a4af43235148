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
	// Homes that begin together overflow the buffer until startTime. If it does so later, they are too many to be helped.
	startTime = 350 * time.Millisecond
)

// overdueRate is the least for a trunk whose gets could still be in time. One with Seniority has that instead.
func (t *Trunk) overdueRate(now peer.Time) float64 {
	age := now - t.busySince
	mayBeInTime := float64(t.demand.Wanted) < usualRate*(lateAge-age).Seconds()
	// Among over ten rivals, to press would only fill the buffer.
	overloaded := t.carried < usualRate/10 || t.overflowedAt >= min(now, t.busySince+startTime)
	if t.Seniority || !t.demand.Clients || !mayBeInTime || overloaded {
		return 0
	}
	share := min(float64(age)/float64(overdueAfter), 1)
	return min(share*share*usualRate, mostOverCarried*t.carried)
}
