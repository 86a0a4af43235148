package trial

import (
	"time"

	"driftwood/internal/sim/whole"
)

// crowd measures first reads under churn: of cold blobs, and of one hot blob with and without caches
// that other readers can draw on.
func (f *fleet) crowd() {
	// hottest is the gets a second of the consortium's most popular blob.
	const hottest, coldRate, coldTime = 515, 200, 30 * time.Second
	f.assemble()
	f.churn()
	f.Run(30 * time.Second)

	var cold tally
	f.load(coldTime, min(coldRate, float64(f.Nodes)/2), f.get(&cold, f.stored))
	f.say("  cold blobs: %v; %.2f hops a get", &cold, float64(cold.hops)/float64(max(1, cold.good)))
	f.require(cold.percent(inTime) >= 99, "99% of cold gets within 2 s")

	// The rush ends when half of the fleet has the blob.
	rush := min(time.Duration(f.Nodes/2)*time.Second/hottest, 30*time.Second)
	for cacheSize, sources := range []string{"holders alone", "readers as sources"} {
		for _, m := range f.Machines {
			m.CacheSize = cacheSize
		}
		var hot tally
		f.load(rush, hottest, f.get(&hot, []*whole.Blob{f.stored[cacheSize]}))
		f.Run(time.Minute) // for the backlog
		f.say("  one blob, %d gets a second for %.1f s, %s: %v", hottest, rush.Seconds(), sources, &hot)
		f.require(cacheSize == 0 || hot.percent(inTime) >= 99, "99% of a hot blob's gets within 2 s")
	}
}
