package pull

import (
	"slices"
	"testing"
	"time"

	"driftwood/internal/sim/luck"
	"driftwood/internal/traffic"
)

// A split has the labs of one campus copy blobs at risk from another without end, while their students go on reading.
type split struct {
	depth    time.Duration // of the buffers on the way
	bySender bool          // each source has an equal part of the link, and a queue of its own
	load     float64       // the part of the link that the gets need
}

// run returns the gets' times in order, and the copies' part of the link.
func (c split) run(seed uint64, span time.Duration) (times []time.Duration, copied float64) {
	const link, readers, senders, copiesEach = 200e6, 20, 10, 4
	n := newNetwork(seed)
	site := n.campus(link)
	site.trunk.depth = c.depth
	var labs, sources []*node
	for range senders {
		sources = append(sources, n.add(lab, 30*ms))
	}
	if c.bySender {
		n.divide(link, c.depth, sources)
	}
	var copies flow
	for i := range readers {
		labs = append(labs, site.add(lab))
		labs[i].gossips = true
		for j := range copiesEach {
			copies.add(labs[i], sources[(i+j)%senders], traffic.LastCopy)
		}
	}
	n.runFor(3 * time.Second)
	var gets []*transfer
	began, before := n.now, copies.bytes()
	for n.now < began+span {
		gets = append(gets, labs[n.random.IntN(readers)].get(twoMB/2+n.random.IntN(twoMB), n.twoOf(sources)...))
		n.runFor(time.Duration(n.random.ExpFloat64() * float64(wireTime(twoMB, c.load*link))))
	}
	copied = (copies.bytes() - before) * 8 / link / (n.now - began).Seconds()
	for _, get := range gets {
		if !get.wait().whole() {
			get.took = time.Hour
		}
		times = append(times, get.took)
	}
	slices.Sort(times)
	return times, copied
}

// divide shares a rate among sources, which go on taking their links for as fast as their own campus finds them.
func (n *network) divide(rate float64, depth time.Duration, sources []*node) {
	near, _ := firstRates(true)
	for _, s := range sources {
		s.up.rate, s.up.depth = rate/float64(len(sources)), depth
		s.server.beyond.Guess(near, near)
	}
	n.after(20*ms, func() { n.divide(rate, depth, sources) })
}

func TestGetsAreInTimeWhileLastCopiesFillTheirTrunk(t *testing.T) {
	if luck.Rated(t, luck.Baseline{At: "51aabf68", Missed: 2, Of: 20, Issue: true}, luck.UpTo(7, `true 0.25\}: 99 gets in 100 took up to (\S+)`)) {
		return
	}
	t.Parallel()
	for _, c := range []split{{depth: 50 * ms, load: 0.4}, {depth: 200 * ms, bySender: true, load: 0.25}} {
		c.check(t, 10*time.Second, 0.4)
	}
}

// A node whose gets have once been late must catch up, however long the split lasts.
func TestGetsStayInTimeThroughALongSplit(t *testing.T) {
	if luck.Rated(t, luck.Baseline{At: "ff820281", Missed: 6, Of: 40, Issue: true}, luck.UpTo(6, `99 gets in 100 took up to (\S+)`)) {
		return
	}
	if testing.Short() {
		t.Skip("moves a gigabyte")
	}
	t.Parallel()
	split{depth: 50 * ms, load: 0.55}.check(t, 40*time.Second, 0.3)
}

func (c split) check(t *testing.T, span time.Duration, leastCopied float64) {
	times, copied := c.run(1, span)
	most := times[len(times)*99/100]
	if most > 2*time.Second {
		t.Errorf("%v: 99 gets in 100 took up to %v", c, most)
	}
	if copied < leastCopied {
		t.Errorf("%v: copies had %.2f", c, copied)
	}
}

func TestLastCopiesDoNotGiveWayToTCPForEver(t *testing.T) {
	t.Parallel()
	const link, span = laptop / 5, 80 * time.Second
	n := newNetwork(1)
	site := n.campus(link)
	tcp := &cubic{from: n.add(lab, 30*ms), to: site.add(lab), window: 10}
	tcp.send()
	n.runFor(10 * time.Second)
	var copies flow
	keeper := site.add(lab)
	keeper.gossips = true
	for range 3 {
		copies.add(keeper, n.add(lab, 30*ms), traffic.LastCopy)
	}
	n.runFor(span)
	share := copies.bytes() * 8 / link / span.Seconds()
	t.Logf("they had %.2f of the link", share)
	if share < 0.25 {
		t.Fail()
	}
}
