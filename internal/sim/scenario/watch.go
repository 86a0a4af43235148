package scenario

import (
	"net/netip"
	"slices"
	"time"

	"driftwood/internal/sim/fleet"
)

// watchStep is how far apart the minutes start.
const watchStep = 5 * time.Second

// watch finds the busiest minutes. A mean from a fixed start would hide a burst, or cut it in two.
type watch struct {
	Minutes
	doors    []netip.AddrPort
	readings map[*fleet.Node]*minute
}

// minute is a node's latest readings, oldest first. A newcomer's are zeros, so its joining counts.
type minute [time.Minute / watchStep]uint64

func newWatch(nodes []*fleet.Node) *watch {
	w := &watch{readings: make(map[*fleet.Node]*minute, len(nodes))}
	for _, n := range nodes {
		m := new(minute)
		for i := range m {
			m[i] = n.Maintenance()
		}
		w.readings[n] = m
	}
	return w
}

func (w *watch) read(nodes []*fleet.Node) {
	for _, n := range nodes {
		m := w.readings[n]
		if m == nil {
			m = new(minute)
			w.readings[n] = m
		}
		worst := &w.Other
		if slices.Contains(w.doors, n.Host.Addr()) {
			worst = &w.Door
		} else if n.Role.Keeper {
			worst = &w.Keeper
		}
		*worst = max(*worst, float64(n.Maintenance()-m[0])/time.Minute.Seconds())
		copy(m[:], m[1:])
		m[len(m)-1] = n.Maintenance()
	}
}
