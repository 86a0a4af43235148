package bulk

import (
	"context"
	"flag"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"driftwood/internal/traffic"
)

// measureRepair runs the experiment of journal/decisions/transport.md. It gains only those figures, and is off because it asserts nothing. Turn it on after changing the pace of repair.
var measureRepair = flag.Bool("repair", false, "measure a fresh keeper's repair")

// TestExperimentRepair has a node that has never moved a body fetch 32 at once in the background, on loopback.
func TestExperimentRepair(t *testing.T) {
	if !*measureRepair {
		t.Skip("an experiment: run it with -repair")
	}
	const span = 5 * time.Second
	for _, size := range []int{2_000_000, 64} {
		keeper, body := startNode(t, nil, 0), randomBody(size)
		sources := []testNode{startNode(t, body, size), startNode(t, body, size), startNode(t, body, size)}
		ctx, cancel := context.WithTimeout(t.Context(), span)
		var bodies atomic.Int64
		var group sync.WaitGroup
		for i := range 32 {
			group.Go(func() {
				for ctx.Err() == nil {
					r := request(size, sources[i%len(sources)].offer(size, keeper))
					r.Class = traffic.Background
					if _, err := keeper.Fetch(ctx, r, io.Discard); err == nil {
						bodies.Add(1)
					}
				}
			})
		}
		group.Wait()
		cancel()
		t.Logf("%d bytes each: %.0f bodies and %.1f MB a second",
			size, float64(bodies.Load())/span.Seconds(), float64(keeper.Stats().Received)/1e6/span.Seconds())
	}
}
