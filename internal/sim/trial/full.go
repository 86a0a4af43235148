package trial

import (
	"time"

	"driftwood/internal/sim/whole"
)

// fullStores checks promise T4 where it is hardest for storage: keepers have as many names as --blobs
// makes them, laptops churn, and now and then a lab machine reboots or is replaced.
func (f *fleet) fullStores() {
	const settling, phase = 2 * time.Minute, 5 * time.Minute
	stock := f.Config.Blobs
	f.Config.Blobs = 0
	f.assemble()
	f.begin("the keepers restart with full stores")
	f.stored = f.Stock(stock, usualBlobSize)
	f.Run(settling)
	f.churn()
	measure := func(when string) {
		f.begin(when)
		f.Run(phase)
	}
	lab := func(m *whole.Machine) bool { return m.AlwaysOn && m.Running() }

	measure("laptops come and go")

	away := f.Pick(lab)
	away.CutPower()
	f.After(phase/2, away.Start)
	measure("a lab machine is away for a while")

	f.Pick(lab).Destroy()
	f.newcomer(true)
	newest := f.Machines[len(f.Machines)-1]
	measure("one is replaced")
	node := newest.Process.Storage
	f.say("  the replacement has %d records and %d copies", node.Index.Len(), node.Inventory.Len())

	var puts, gets, absent tally
	f.repeat(phase, 2, f.put(&puts), f.get(&gets, f.stored), f.getAbsent(&absent))
	measure("meanwhile clients put and get, which the wire carries too")
	f.say("  puts %v\n  gets %v\n  404s %v", &puts, &gets, &absent)
	f.require(min(puts.percent(forEver), gets.percent(inTime), absent.percent(forEver)) >= 99, "99% of calls work")
}
