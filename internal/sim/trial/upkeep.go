package trial

import (
	"time"

	"driftwood/internal/sim/whole"
)

// usage is bytes of maintenance: as the node's two layers count them, and all that crossed its wire.
// No client is active, so the wire adds only the messages that arrange repairs, and the link's own.
type usage struct{ overlay, storage, wire float64 }

func (u usage) counted() float64 { return u.overlay + u.storage }

// upkeep checks promise T4. The first minutes are shown but not judged: a fleet that has grown a
// hundredfold within seconds is still handing its rosters on.
func (f *fleet) upkeep() {
	f.assemble()
	f.churn()
	f.say("  just after the fleet was made")
	f.meter(3 * time.Minute)
	f.say("  in steady churn")
	f.require(f.meter(5*time.Minute), "maintenance stays under 5,000 B/s on every node")
}

// meter reads every node, over every minute that starts on a multiple of ten seconds.
func (f *fleet) meter(length time.Duration) (withinBudget bool) {
	const step, window, budget = 10 * time.Second, time.Minute, 5000
	var sum, busiest, busiestWire usage
	minutes, over := 0.0, 0
	readings := make(map[*whole.Machine][]usage)
	for range length / step {
		for _, m := range f.Machines {
			if m.Destroyed {
				continue
			}
			if readings[m] == nil && len(readings) >= f.Nodes {
				readings[m] = []usage{{}} // a newcomer's first minute has its joining too
			}
			overlay, storage := m.Process.Maintenance()
			list := append(readings[m], usage{float64(overlay), float64(storage), float64(m.WireBytes)})
			if readings[m] = list; len(list) <= int(window/step) {
				continue
			}
			from, to, s := list[len(list)-1-int(window/step)], list[len(list)-1], window.Seconds()
			rate := usage{(to.overlay - from.overlay) / s, (to.storage - from.storage) / s, (to.wire - from.wire) / s}
			sum, minutes = usage{sum.overlay + rate.overlay, sum.storage + rate.storage, sum.wire + rate.wire}, minutes+1
			if rate.counted() > busiest.counted() {
				busiest = rate
			}
			if rate.wire > busiestWire.wire {
				busiestWire = rate
			}
			if rate.counted() > budget {
				over++
			}
		}
		f.Run(step)
	}
	show := func(who string, u usage) {
		f.say("    %-20s %5.0f B/s (overlay %4.0f, storage %4.0f); on its wire %5.0f", who, u.counted(), u.overlay, u.storage, u.wire)
	}
	show("mean", usage{sum.overlay / minutes, sum.storage / minutes, sum.wire / minutes})
	show("busiest minute", busiest)
	show("busiest by the wire", busiestWire)
	f.say("    %d of %.0f node-minutes were over %d B/s", over, minutes, budget)
	return over == 0
}
