package upkeep

import (
	"slices"
	"time"

	"driftwood/internal/peer"
)

// A Statement is what a node has spent in one minute. The promise is the machine's, so a process that follows
// a busy one must start with less room.
type Statement struct {
	Ends    time.Time `json:"ends"`
	Seconds []int32   `json:"bytes"` // the latest first
}

// untold is how much a node that is using up its room may spend before it needs a new Statement.
const untold = MaxExchange

// Statement returns the last minute, which ends at the given date, unless the previous Statement will do.
func (c *Ceiling) Statement(now peer.Time, date time.Time) (s Statement, isNews bool) {
	calm := c.Room(now, Ring)+leaves[Ring] > perMinute-60*Rate-2*untold
	if calm || c.total-c.told < untold {
		return s, false
	}
	c.told = c.total
	return Statement{date, slices.Clone(c.seconds[:])}, true
}

// Resume charges a new Ceiling with an earlier process's Statement, and with a calm since.
func (c *Ceiling) Resume(now peer.Time, date time.Time, s Statement) {
	since := date.Sub(s.Ends)
	if since < 0 || since >= time.Minute {
		return
	}
	c.refill(now)
	passed := int(since/time.Second) + 1
	for age := 1; age < len(c.seconds) && age-passed < len(s.Seconds); age++ {
		c.seconds[age] = calmRate
		if age >= passed {
			c.seconds[age] = min(max(0, s.Seconds[age-passed]), perMinute)
		}
	}
	c.reckon()
}
