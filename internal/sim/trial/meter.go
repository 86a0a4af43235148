package trial

import (
	"time"

	"driftwood/internal/sim/whole"
)

// budget is the maintenance that promise T4 allows a node, in bytes a second.
const budget = 5000

// usage is bytes of maintenance: as the node's two layers count them, and all that crossed its wire.
// Where no client is active, the wire adds only the messages that arrange repairs, and the link's own.
type usage struct {
	overlay, storage, wire float64
	repair                 float64 // the messages of repair, without the bodies
}

func usageOf(m *whole.Machine) usage {
	overlay, storage := m.Process.Maintenance()
	return usage{float64(overlay), float64(storage), float64(m.WireBytes), float64(m.Process.Storage.Stats().RepairBytes)}
}

func (u usage) counted() float64 { return u.overlay + u.storage }

// plus adds a multiple of another usage.
func (u usage) plus(times float64, v usage) usage {
	return usage{u.overlay + times*v.overlay, u.storage + times*v.storage, u.wire + times*v.wire, u.repair + times*v.repair}
}

// minutes sums up node-minutes, each given in bytes a second.
type minutes struct {
	count, over                         int
	sum, busiest, mostStorage, mostWire usage
}

func (m *minutes) add(rate usage) {
	m.count, m.sum = m.count+1, m.sum.plus(1, rate)
	if rate.counted() > budget {
		m.over++
	}
	if rate.counted() > m.busiest.counted() {
		m.busiest = rate
	}
	if rate.storage > m.mostStorage.storage {
		m.mostStorage = rate
	}
	if rate.wire > m.mostWire.wire {
		m.mostWire = rate
	}
}

// meter lets time pass, and reads every node over every minute that starts on a multiple of ten seconds.
// It returns how many of those minutes were over the budget.
func (f *fleet) meter(length time.Duration) (over int) {
	const step, stepsAMinute = 10 * time.Second, 6
	var seen minutes
	readings := make(map[*whole.Machine][]usage)
	for at := time.Duration(0); at <= length; at += step {
		if at > 0 {
			f.Run(step)
		}
		for _, m := range f.Select(func(m *whole.Machine) bool { return !m.Destroyed }) {
			if m.Process == nil { // the next one counts from zero
				readings[m] = []usage{{wire: float64(m.WireBytes)}}
				continue
			}
			if readings[m] == nil && at > 0 {
				readings[m] = []usage{{}} // a newcomer's first minute has its joining too
			}
			list := append(readings[m], usageOf(m))
			if readings[m] = list; len(list) > stepsAMinute {
				used := list[len(list)-1].plus(-1, list[len(list)-1-stepsAMinute])
				seen.add(usage{}.plus(1/time.Minute.Seconds(), used))
			}
		}
	}
	show := func(who string, u usage) {
		f.say("  %-20s %5.0f B/s (overlay %4.0f, storage %4.0f); repair %4.0f; on its wire %5.0f",
			who, u.counted(), u.overlay, u.storage, u.repair, u.wire)
	}
	show("mean", usage{}.plus(1/float64(seen.count), seen.sum))
	show("busiest minute", seen.busiest)
	show("busiest by storage", seen.mostStorage)
	show("busiest by the wire", seen.mostWire)
	f.say("  %d of %d node-minutes were over %d B/s", seen.over, seen.count, budget)
	return seen.over
}

func (f *fleet) requireBudget(minutesOver int) {
	f.require(minutesOver == 0, "maintenance stays under 5,000 B/s on every node")
}
