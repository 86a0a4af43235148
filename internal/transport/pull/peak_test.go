package pull

import (
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"driftwood/internal/known"
	"driftwood/internal/traffic"
)

var survey = flag.Bool("survey", false, "play the busiest hour in many ways")

// runOn sums up several seeds.
func (c consortium) runOn(seeds int, span time.Duration) (all hour) {
	hours := make([]hour, seeds)
	var running sync.WaitGroup
	for seed := range hours {
		running.Go(func() { hours[seed] = c.run(uint64(seed+1), span) })
	}
	running.Wait()
	for _, h := range hours {
		n := float64(seeds)
		all = hour{append(all.times, h.times...), all.crossed + h.crossed/n, all.dropped + h.dropped/n, all.copied + h.copied/n, all.tcp + h.tcp/n}
	}
	slices.Sort(all.times)
	return all
}

func (c consortium) with(change func(*consortium)) consortium {
	change(&c)
	return c
}

// TestSurvey is for comparing designs: go test -run Survey -survey -v
func TestSurvey(t *testing.T) {
	if !*survey {
		t.Skip("needs -survey")
	}
	for name, change := range map[string]func(*consortium){
		"calm":    func(*consortium) {},
		"ask-two": func(c *consortium) { c.asked = 2 },
		"split":   func(c *consortium) { c.campuses, c.holders = 4, 2 },
		"third":   func(c *consortium) { c.campuses, c.holders, c.copies, c.class = 4, 2, 4, traffic.ThirdCopy },
		"spare":   func(c *consortium) { c.campuses, c.holders, c.copies, c.class = 4, 2, 4, traffic.Background },
		"labs":    func(c *consortium) { c.campuses, c.labs, c.uneven = 5, 10, true },
		"deep":    func(c *consortium) { c.campuses, c.buffer = 5, 200*ms },
		"shallow": func(c *consortium) { c.campuses, c.buffer = 5, 15*ms },
		"lossy":   func(c *consortium) { c.campuses, c.loss = 5, 0.01 },
		"tcp":     func(c *consortium) { c.campuses, c.load, c.tcp = 5, 0.25, 5 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fmt.Printf("%-8s %v\n", name, busiestHour.with(change).runOn(3, 15*time.Second))
		})
	}
}

func TestGetsAreInTimeWithUplinksSixtyPercentFull(t *testing.T) {
	t.Parallel()
	known.Issue(t, `too many gets were late`)
	h := busiestHour.runOn(2, 15*time.Second)
	if t.Log(h); h.inTime() < 0.99 {
		t.Error("too many gets were late")
	}
}

func TestALinkThatDropsItsExcessIsNotFlooded(t *testing.T) {
	t.Parallel()
	known.Issue(t, `it is flooded`)
	for _, rate := range []float64{512e3, 1e6, 10e6} {
		for _, rtt := range []time.Duration{0, 30 * ms} {
			n := newNetwork(1)
			reader, a, b := n.add(rate, 0), n.add(lab, rtt), n.add(lab, rtt)
			reader.down.polices, reader.down.depth = true, 100*ms
			for range 2 {
				endsWithin(t, reader.get(twoMB, a, b), wireTime(twoMB, rate)*3/2)
			}
			sent := float64(a.server.BytesSent()+b.server.BytesSent()) / (2 * twoMB)
			if t.Logf("at %.1f Mbit/s and %v the sources sent %.2f times the bodies", rate/1e6, rtt, sent); sent > 1.5 {
				t.Error("it is flooded")
			}
		}
	}
}

// Its readers elsewhere are behind narrow links, and one of them makes copies.
func TestQueuesOnOtherCampusesDoNotSlowALabForItsOwn(t *testing.T) {
	t.Parallel()
	known.Issue(t, `got 2000000 of 2000000 bytes in`)
	n := newNetwork(1)
	n.loss = 0.001
	site := n.campus(lab)
	site.out = &queue{rate: laptop / 5, depth: 50 * ms}
	home := site.add(lab)
	var far flow
	for i := range 8 {
		far.add(n.add(lab, 30*ms), home, []traffic.Class{traffic.ThirdCopy, traffic.Client}[min(i, 1)])
	}
	for range 12 {
		n.runFor(time.Second)
		class := []*transfer{site.add(laptop).get(twoMB, home), site.add(laptop).get(twoMB, home), site.add(laptop).get(twoMB, home)}
		for _, get := range class {
			endsWithin(t, get, floor(twoMB, 2*ms)*3/2)
		}
	}
}
