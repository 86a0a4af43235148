package trial

import (
	"io"
	"testing"
	"time"

	"driftwood/internal/sim/whole"
)

// The hosts are a third busy with gets. The fill leaves each about a sixth idle, and the flood is four times what they can take.
func TestAFloodOfPutsCostsGetsNothingAndAFillIsNotRefused(t *testing.T) {
	const fill, flood, length = 0.25, 1.5, 20 * time.Second
	const coresEach, moreForALab = 0.0017, 0.023
	if testing.Short() {
		t.Skip("it simulates minutes")
	}
	t.Parallel()
	f := &fleet{World: whole.New(1), Config: Config{Nodes: 200, AlwaysOn: 0.1, Blobs: 50}, out: io.Discard}
	f.begin("cold start")
	s := f.strain()
	s.calm((*strained).processors, false)
	for _, m := range s.Machines {
		if m.Host.Cores += coresEach; m.AlwaysOn {
			m.Host.Cores += moreForALab
		}
	}
	for _, load := range []struct{ perNode, leastTaken float64 }{{fill, 99}, {flood, 100 * 0.8 * fill / flood}} {
		var taken tally
		s.repeat(length, load.perNode*float64(s.Nodes), func() { s.Pick((*whole.Machine).Running).Put(s.NewBlob(s.blobSize), taken.expect(nil)) })
		s.phase("puts", length)
		gets := s.current
		s.Run(lastAnswer)
		t.Logf("at %g puts a node and second, %.1f%% are taken, and %s of the gets are in time", load.perNode, taken.percent(forEver), percentOf(gets.inTime, gets.due))
		if taken.percent(forEver) < load.leastTaken || 1000*gets.inTime < 995*gets.due || s.Broken != nil {
			t.Errorf("that is too few: %v", s.Broken)
		}
	}
}
