package pull

import (
	"fmt"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/traffic"
)

// A flow is some fetches at once, each of which is followed by another.
type flow struct{ all []*transfer }

func (f *flow) add(reader, source *node, class traffic.Class) {
	t := reader.start(twoMB, class, source)
	f.all = append(f.all, t)
	var look func()
	look = func() {
		if t.over {
			f.add(reader, source, class)
		} else {
			reader.after(10*ms, look)
		}
	}
	look()
}

func (f *flow) bytes() (sum float64) {
	for _, t := range f.all {
		sum += float64(t.Shares()[0].Bytes)
	}
	return sum
}

// A bottleneck is a node with one slow direction. It returns the reader and the source of one more flow through that.
type bottleneck func(n *network) func() (reader, source *node)

const slowRate = 2_000_000 // bytes a second

var bottlenecks = map[string]bottleneck{
	"upload limit": func(n *network) func() (*node, *node) {
		h := n.add(lab, 10*ms)
		h.server = NewServer(h, h.server.random, slowRate)
		return func() (*node, *node) { return n.add(lab, 10*ms), h }
	},
	"download limit": func(n *network) func() (*node, *node) {
		h := n.add(lab, 10*ms)
		h.reader.downlink = newGauge(slowRate)
		return func() (*node, *node) { return h, n.add(lab, 10*ms) }
	},
	"slow uplink": func(n *network) func() (*node, *node) {
		h := n.add(8*slowRate, 10*ms)
		return func() (*node, *node) { return n.add(lab, 10*ms), h }
	},
	"slow downlink": func(n *network) func() (*node, *node) {
		h := n.add(8*slowRate, 10*ms)
		return func() (*node, *node) { return h, n.add(lab, 10*ms) }
	},
	"uplink that has become slow": func(n *network) func() (*node, *node) {
		h := n.warm(lab, 10*ms)
		h.up.rate = 8 * slowRate
		return func() (*node, *node) { return n.add(lab, 10*ms), h }
	},
	"downlink that has become slow": func(n *network) func() (*node, *node) {
		h := n.warm(lab, 10*ms)
		h.down.rate = 8 * slowRate
		return func() (*node, *node) { return h, n.add(lab, 10*ms) }
	},
}

// shareOf is the part of a full link that one fetch of a class gets beside so many of another.
func shareOf(link bottleneck, class, rival traffic.Class, rivals int, readOnly bool) float64 {
	n := newNetwork(1)
	ends := link(n)
	var crowd, one flow
	for range rivals {
		reader, source := ends()
		crowd.add(reader, source, rival)
	}
	n.runFor(2 * time.Second)
	before := crowd.bytes()
	reader, source := ends()
	reader.readOnly = readOnly
	one.add(reader, source, class)
	n.runFor(8 * time.Second)
	return one.bytes() / (one.bytes() + crowd.bytes() - before)
}

func TestABlobAtRiskHasItsShareOfALinkHoweverManyClientsFillIt(t *testing.T) {
	for name, link := range bottlenecks {
		for _, clients := range []int{2, 40} {
			t.Run(fmt.Sprint(name, " with ", clients), func(t *testing.T) {
				t.Parallel()
				third, last := shareOf(link, traffic.ThirdCopy, traffic.Client, clients, false), shareOf(link, traffic.LastCopy, traffic.Client, clients, false)
				t.Logf("a third copy has %.2f, and a last one %.2f; spare %.3f, as put %.3f", third, last, shareOf(link, traffic.SpareCopy, traffic.Client, clients, false), shareOf(link, traffic.Client, traffic.Client, clients, false))
				if third < 0.3 || third > 0.6 || last < 0.55 || last > 0.9 {
					t.Fail()
				}
			})
		}
	}
}

func TestALastCopyGoesAheadOfManyThirdOnes(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"upload limit", "download limit"} {
		if share := shareOf(bottlenecks[name], traffic.LastCopy, traffic.ThirdCopy, 16, false); share < 0.7 {
			t.Errorf("under an %s it has %.2f", name, share)
		}
	}
}

func TestAReaderThatMayNotStoreGainsNothingByClaimingALastCopy(t *testing.T) {
	t.Parallel()
	if share := shareOf(bottlenecks["upload limit"], traffic.LastCopy, traffic.Client, 9, true); share > 0.15 {
		t.Errorf("as one of ten it has %.2f", share)
	}
}

func TestABlobAtRiskFindsAPlaceAtASourceThatACrowdHasFilled(t *testing.T) {
	t.Parallel()
	n := newNetwork(1)
	source := n.add(lab, 10*ms)
	for range maxUploads {
		ticket, _ := parseTicket(source.server.Grant(n.now, blob.Key{}, twoMB, n.add(lab, 10*ms).contact()))
		source.receive(sealedPull(ticket, 1, encode(pull{runs: []run{{0, 1}}})))
	}
	n.runFor(uploadIdle / 4)
	if n.add(lab, 10*ms).get(ChunkSize, source).wait().whole() {
		t.Fatal("the source is not full")
	}
	if !n.add(lab, 10*ms).start(ChunkSize, traffic.ThirdCopy, source).wait().whole() {
		t.Error("the copy is refused")
	}
}
