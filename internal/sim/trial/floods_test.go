package trial

import (
	"fmt"
	"io"
	"testing"
	"time"

	"driftwood/internal/known"
	"driftwood/internal/sim/whole"
)

// The hosts are a third busy with gets. The fill leaves each about a sixth idle, and the flood is four times what they can take.
func TestAFloodOfPutsCostsGetsNothingAndAFillIsNotRefused(t *testing.T) {
	misses := fillAndFlood(t, func(s *strained) {
		const coresEach, moreForALab = 0.0017, 0.023
		for _, m := range s.Machines {
			if m.Host.Cores += coresEach; m.AlwaysOn {
				m.Host.Cores += moreForALab
			}
		}
	})
	for _, miss := range misses {
		t.Errorf("%s: %.1f", miss.What, miss.Figure)
	}
}

// The fill leaves the hosts a seventh idle between them, but those with more labs have less.
func TestAFillIsNotRefusedWhereHostsAreSizedByTheirNodes(t *testing.T) {
	known.Bounded(t, "known issue", false, fillAndFlood(t, func(s *strained) {
		const coresEach = 0.004
		for _, hosts := range s.hosts {
			hosts[0].Cores = coresEach * float64(len(s.Select(func(m *whole.Machine) bool { return m.Host == hosts[0] })))
		}
	}))
}

func fillAndFlood(t *testing.T, sizeHosts func(*strained)) (misses []known.Miss) {
	const fill, flood, length = 0.25, 1.5, 20 * time.Second
	if testing.Short() {
		t.Skip("it simulates minutes")
	}
	t.Parallel()
	f := &fleet{World: whole.New(1), Config: Config{Nodes: 200, AlwaysOn: 0.1, Blobs: 50}, out: io.Discard}
	f.begin("cold start")
	s := f.strain()
	s.calm((*strained).processors, false)
	sizeHosts(s)
	for _, load := range []struct{ perNode, leastTaken float64 }{{fill, 99}, {flood, 100 * 0.8 * fill / flood}} {
		var taken tally
		s.repeat(length, load.perNode*float64(s.Nodes), func() { s.Pick((*whole.Machine).Running).Put(s.NewBlob(s.blobSize), taken.expect(nil)) })
		s.phase("puts", length)
		gets := s.current
		s.Run(lastAnswer)
		at := fmt.Sprintf("at %g puts a node and second, the percentage of ", load.perNode)
		if share := taken.percent(forEver); share < load.leastTaken {
			misses = append(misses, known.Miss{What: at + "those due that are refused", Figure: 100 - 100*share/load.leastTaken, Bound: 35})
		}
		if 1000*gets.inTime < 995*gets.due {
			misses = append(misses, known.Miss{What: at + "gets that are late", Figure: 100 - 100*float64(gets.inTime)/float64(gets.due), Bound: 15})
		}
	}
	if s.Broken != nil {
		t.Fatal(s.Broken)
	}
	return misses
}
