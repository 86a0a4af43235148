package main

import (
	"fmt"
	"io"
	"runtime/metrics"
	"time"
)

// progressEvery is how often a long run shows a sign of life.
const progressEvery = 15 * time.Second

// showProgress returns a function to call often. Now and then it says how far the simulation has come, and
// what it holds: a live heap near GOMEMLIMIT means that the collector is taking the processors.
func showProgress(w io.Writer, simulated func() time.Duration) func() {
	began := time.Now()
	shown := began
	return func() {
		if time.Since(shown) < progressEvery {
			return
		}
		shown = time.Now()
		heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}}
		metrics.Read(heap)
		fmt.Fprintf(w, "%v simulated in %v; %.1f GB live after %d collections\n",
			simulated(), shown.Sub(began).Round(time.Second), float64(heap[0].Value.Uint64())/1e9, heap[1].Value.Uint64())
	}
}
