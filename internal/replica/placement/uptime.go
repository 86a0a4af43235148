package placement

import (
	"math"
	"time"
)

const (
	// uptimeMemory is the average's time constant: a laptop that sleeps at night never looks stable.
	uptimeMemory = 24 * time.Hour
	// A node is stable from above one level until below the other, so that a reboot moves no copies.
	stableAbove   = 0.8
	unstableBelow = 0.6
)

// Uptime is a moving average of the share of time that the node has been running.
type Uptime struct {
	Average float64 `json:"average"`
	Stable  bool    `json:"stable"`
	Hinted  bool    `json:"hinted"` // the operator's --always-on has been taken into account
}

// Hint believes the operator once. If the machine then proves to be a laptop, the average wins.
func (u *Uptime) Hint(alwaysOn bool) {
	if alwaysOn && !u.Hinted {
		u.Average, u.Stable = 1, true
	}
	u.Hinted = alwaysOn
}

// Pass accounts for a stretch of time in which the node was running, or was not.
func (u *Uptime) Pass(d time.Duration, running bool) {
	kept := math.Exp(-max(0, d.Seconds()) / uptimeMemory.Seconds())
	u.Average *= kept
	if running {
		u.Average += 1 - kept
	}
	u.Stable = u.Average > stableAbove || u.Stable && u.Average >= unstableBelow
}
