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
	doors     []netip.AddrPort
	newcomers uint64 // who were given the doors, and pick one at random
	readings  map[*fleet.Node]*minute
	referred  map[*fleet.Node]*minute // newcomers, by each door
}

// minute is a node's latest readings, oldest first. A newcomer's are zeros, so its joining counts.
type minute [time.Minute / watchStep]uint64

func newWatch(nodes []*fleet.Node) *watch {
	w := &watch{readings: make(map[*fleet.Node]*minute, len(nodes)), referred: map[*fleet.Node]*minute{}}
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
		bytes := m.advance(n.Maintenance())
		worst := &w.Other
		if slices.Contains(w.doors, n.Host.Addr()) {
			if worst = &w.Door; w.referred[n] == nil {
				w.referred[n] = new(minute)
			}
			w.DoorOver = max(w.DoorOver, bytes-newcomerAllowance*w.referred[n].advance(w.newcomers/uint64(len(w.doors))))
		} else if n.Role.Keeper {
			worst = &w.Keeper
		}
		*worst = max(*worst, bytes)
	}
}

// advance takes a reading, and returns the rate a second over the minute that ends with it.
func (m *minute) advance(reading uint64) float64 {
	rate := float64(reading-m[0]) / time.Minute.Seconds()
	copy(m[:], m[1:])
	m[len(m)-1] = reading
	return rate
}
