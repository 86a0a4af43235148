package trial

import (
	"time"

	"driftwood/internal/sim/whole"
)

// usage is bytes of maintenance: as the node's two layers count them, and all that crossed its wire.
// No client is active, so the wire adds only the messages that arrange repairs, and the link's own.
type usage struct{ overlay, storage, wire float64 }

func (u usage) counted() float64 { return u.overlay + u.storage }

// upkeep checks promise T4.
func (f *fleet) upkeep() {
	f.assemble()
	f.churn()
	f.meter(8 * time.Minute)
}

// boot starts everybody at once. Laptops store until enough labs have arrived, so rosters are made and
// given up by the hundred, and all that must be over soon.
func (f *fleet) boot() {
	const within, grace = 3 * time.Second, 10 * time.Second
	for i := range f.Nodes {
		f.newcomer(f.isLab(i))
		f.Run(within / time.Duration(f.Nodes))
	}
	var puts, absent tally
	for _, call := range []func(){f.put(&puts), f.getAbsent(&absent)} {
		f.After(grace/2, f.Poisson(40, call))
	}
	f.Run(grace)
	f.say("  in the first %v: puts %v\n    404s %v", grace/2, &puts, &absent)
	f.meter(3 * time.Minute)
}

// meter reads every node, over every minute that starts on a multiple of ten seconds.
func (f *fleet) meter(length time.Duration) {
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
		f.say("  %-20s %5.0f B/s (overlay %4.0f, storage %4.0f); on its wire %5.0f", who, u.counted(), u.overlay, u.storage, u.wire)
	}
	show("mean", usage{sum.overlay / minutes, sum.storage / minutes, sum.wire / minutes})
	show("busiest minute", busiest)
	show("busiest by the wire", busiestWire)
	f.say("  %d of %.0f node-minutes were over %d B/s", over, minutes, budget)
	f.require(over == 0, "maintenance stays under 5,000 B/s on every node")
}
