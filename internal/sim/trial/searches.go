package trial

import (
	"fmt"
	"time"

	"driftwood/internal/sim/whole"
)

// searches makes the listings that readers of the catalogue do. They all go to the keepers of the same few labels.
func (f *fleet) searches() {
	// Each of 60,000 students searches twice an hour, and each time needs all four levels of the tree, two of them in halves, and two batches.
	const consortiumRate, labels, length = 33, 8, 2 * time.Minute
	f.assemble()
	f.churn()
	f.begin("churn")
	f.Run(length)

	f.begin("searches")
	var listings, gets tally
	search := func() {
		m := f.Pick((*whole.Machine).Serving)
		for label := range labels {
			m.List(fmt.Sprint("catalogue/", label), listings.expect(nil))
		}
	}
	f.load(length, min(consortiumRate, float64(f.Nodes)/60), search, f.get(&gets, f.stored))
	f.say("  listings: %v\n  gets beside them: %v", &listings, &gets)
	f.require(listings.percent(inTime) >= 99, "99% of the listings are complete within 2 s")
	f.require(gets.percent(inTime) >= 99, "99% of gets within 2 s")
}
