package pull

import (
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"driftwood/internal/sim/luck"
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
		"calm":     func(*consortium) {},
		"ask-one":  func(c *consortium) { c.asked = 1 },
		"split":    func(c *consortium) { c.campuses, c.holders = 4, 2 },
		"third":    func(c *consortium) { c.campuses, c.holders, c.copies, c.class = 4, 2, 4, traffic.ThirdCopy },
		"spare":    func(c *consortium) { c.campuses, c.holders, c.copies, c.class = 4, 2, 4, traffic.Background },
		"stranded": func(c *consortium) { c.campuses, c.holders, c.copies, c.class = 4, 2, 4, traffic.Stranded },
		"labs":     func(c *consortium) { c.campuses, c.labs, c.uneven = 5, 10, true },
		"deep":     func(c *consortium) { c.campuses, c.buffer = 5, 200*ms },
		"shallow":  func(c *consortium) { c.campuses, c.buffer = 5, 15*ms },
		"lossy":    func(c *consortium) { c.campuses, c.loss = 5, 0.01 },
		"tcp":      func(c *consortium) { c.campuses, c.load, c.tcp = 5, 0.25, 5 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fmt.Printf("%-8s %v\n", name, busiestHour.with(change).runOn(3, 15*time.Second))
		})
	}
}

func TestGetsAreInTimeWithUplinksSixtyPercentFull(t *testing.T) {
	t.Parallel()
	h := busiestHour.runOn(2, 15*time.Second)
	if t.Log(h); h.inTime() < 0.99 { // as many gets again do not cross, and are all in time
		t.Error("too many gets were late")
	}
}

func TestALinkThatDropsItsExcessIsNotFlooded(t *testing.T) {
	t.Parallel()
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

func TestALongDownloadGoesOnWhenItsRouteBecomesLonger(t *testing.T) {
	if luck.Rated(t, luck.Baseline{At: "b0df8154", Missed: 1, Of: 40, Logs: shares}, luck.UpTo(6, lateLong)) {
		return
	}
	t.Parallel()
	const size = 32 << 20
	n := newNetwork(1)
	reader, source := n.warm(laptop, 0), n.warm(lab, 10*ms)
	n.loss = 0.01
	n.after(1500*ms, func() { source.rtt = 70 * ms })
	endsWithin(t, reader.get(size, source), 2*floor(size, 70*ms))
}

// The campus sends as much as it can, so the reader's pulls wait in a queue which none of its bodies meets.
func TestAQueueThatOnlyThePullsMeetSlowsNoDownload(t *testing.T) {
	t.Parallel()
	const size = 16 << 20
	n := newNetwork(1)
	site, source := n.campus(laptop), n.warm(lab, 30*ms)
	site.out = &queue{rate: laptop, depth: 100 * ms}
	reader := site.add(lab)
	reader.get(twoMB, source).wait()
	upload := &cubic{from: site.add(lab), to: n.add(lab, 30*ms), window: 10}
	upload.send()
	n.runFor(12 * time.Second)
	endsWithin(t, reader.get(size, source), floor(size, 130*ms)*3/2)
}

// strandedShare is what the stranded copies of ten labs have of their campus's uplink, beside so many endless clients.
func strandedShare(clients int) float64 {
	const span = 8 * time.Second
	n := newNetwork(1)
	site, holders := n.campus(laptop), n.holders()
	var copies, gets flow
	for i := range 10 + clients {
		h := site.add(lab)
		h.gossips = true
		if i < 10 {
			copies.add(h, holders[i], traffic.Stranded)
			continue
		}
		n.after(5*time.Second, func() {
			for _, holder := range holders[i%4*3:][:3] {
				gets.add(h, holder, traffic.Client)
			}
		})
	}
	n.runFor(10 * time.Second)
	before := copies.bytes()
	n.runFor(span)
	return (copies.bytes() - before) * 8 / laptop / span.Seconds()
}

func TestStrandedCopiesTakeWhatIsIdleOfAnUplinkAndATenthWhileClientsWait(t *testing.T) {
	t.Parallel()
	alone, beside := strandedShare(0), strandedShare(4)
	if t.Logf("they have %.2f alone, and %.2f beside clients", alone, beside); alone < 0.85 || beside < 0.05 || beside > 0.15 {
		t.Fail()
	}
}

func TestASlowedLabsOwnGetDoesNotWaitBehindWhatItRelays(t *testing.T) {
	t.Parallel()
	n := newNetwork(1)
	site, holders := n.campus(lab), n.holders()
	home := site.add(lab)
	home.down.rate = laptop / 10
	for _, holder := range holders[:3] {
		home.get(twoMB/2, holder).ForOthers = true
	}
	n.runFor(500 * ms)
	endsWithin(t, home.get(twoMB/2, holders[3]), wireTime(twoMB/2, home.down.rate)*2)
}

// A released node's pull ends before the stamp, and it reads no further in ours.
func TestPullsAreUnderstoodAcrossReleases(t *testing.T) {
	const added = 5 // bytes
	for class, released := range map[traffic.Class]uint8{traffic.Client: 0, traffic.Background: 1, traffic.Stranded: 1, traffic.ThirdCopy: 2, traffic.LastCopy: 3} {
		plain := encode(pull{class: class, runs: []run{{1, 2, false}}, sent: 7})
		if p, ok := parsePull(plain); !ok || plain[0] != released || p.class != class || p.sent != 7 {
			t.Errorf("class %d is sent as %d, and read as %+v", class, plain[0], p)
		}
		if p, ok := parsePull(plain[:len(plain)-added]); !ok || wireClasses[p.class] != released || p.class == traffic.Stranded || len(p.runs) != 1 {
			t.Errorf("a released node's class %d is read as %+v", released, p)
		}
	}
}
