package pull

import (
	"net/netip"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/sim/luck"
	"driftwood/internal/traffic"
)

// A flow is some fetches at once, each of which is followed by another.
type flow struct{ all []*transfer }

func (f *flow) add(reader, source *node, class traffic.Class) {
	f.addFrom(reader, class, func() *node { return source })
}

func (f *flow) addFrom(reader *node, class traffic.Class, source func() *node) {
	t := reader.start(twoMB, class, source())
	f.all = append(f.all, t)
	var look func()
	look = func() {
		if t.most = max(t.most, t.Shares()[0].Bytes); t.over {
			f.addFrom(reader, class, source)
		} else {
			reader.after(10*ms, look)
		}
	}
	look()
}

func (f *flow) bytes() (sum float64) {
	for _, t := range f.all {
		sum += float64(max(t.most, t.Shares()[0].Bytes))
	}
	return sum
}

// A bottleneck is a node with one slow direction. It returns the reader and the source of one more flow through that.
type bottleneck func(n *network) func() (reader, source *node)

const slowRate = 2_000_000 // bytes a second

// slowPort is a wired node that is not as fast as it thinks. Every third of its peers is on its campus, and all are close by.
func slowPort(reads bool, firstNear int) bottleneck {
	return func(n *network) func() (*node, *node) {
		site, count := n.campus(10*lab), 0
		h := site.add(lab)
		h.up.rate, h.down.rate, h.rtt = 8*slowRate, 8*slowRate, 0
		return func() (*node, *node) {
			other := n.add(lab, 0)
			if count++; count%3 == firstNear {
				other.site = site
			}
			if reads {
				return h, other
			}
			return other, h
		}
	}
}

var bottlenecks = map[string]bottleneck{
	"slow port, sending near": slowPort(false, 2), "slow port, sending far": slowPort(false, 1),
	"slow port, reading near": slowPort(true, 2), "slow port, reading far": slowPort(true, 1),
	"upload limit": func(n *network) func() (*node, *node) {
		h := n.add(lab, 10*ms)
		h.server = NewServer(h, h.server.random, slowRate)
		return func() (*node, *node) { return n.add(lab, 10*ms), h }
	},
	"download limit": func(n *network) func() (*node, *node) {
		h := n.add(lab, 10*ms)
		h.reader.limit = float64(slowRate) / peer.MaxDatagram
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

func TestABlobAtRiskHasItsShareOfALinkThatACrowdFills(t *testing.T) {
	t.Parallel()
	const clients = 40
	for name, link := range bottlenecks {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// Where the link's rate has first to be found, that takes some of the time.
			for class, want := range map[traffic.Class]float64{traffic.ThirdCopy: 0.5, traffic.LastCopy: 0.8} {
				share := shareOf(link, class, traffic.Client, clients, false)
				if share < 0.4*want {
					t.Errorf("class %d has only %.2f of it, and is due %.2f", class, share, want)
				} else if share > 1.1*want {
					t.Errorf("class %d takes %.2f of it, and is due %.2f", class, share, want)
				}
			}
		})
	}
}

func demandShares(t *testing.T, links ...string) {
	for _, name := range links {
		for _, clients := range []int{2, 40} {
			third := shareOf(bottlenecks[name], traffic.ThirdCopy, traffic.Client, clients, false)
			last := shareOf(bottlenecks[name], traffic.LastCopy, traffic.Client, clients, false)
			if third < 0.3 || third > 0.6 || last < 0.55 || last > 0.9 {
				t.Errorf("%s with %d clients: a third copy has %.2f, and a last one %.2f", name, clients, third, last)
			}
		}
	}
}

func TestABlobAtRiskHasItsShareOfALinkHoweverManyClientsFillIt(t *testing.T) {
	if luck.Rated(t, luck.Baseline{At: "51aabf68", Missed: 1, Of: 20, Issue: true},
		luck.DownTo(0.27, `slow \w+ with 40 clients: a third copy has (0\.[0-5]\d), and a last one 0\.[5-8]`)) {
		return
	}
	t.Parallel()
	demandShares(t, "upload limit", "download limit", "slow uplink", "slow downlink")
}

func TestABlobAtRiskHasItsShareOfALinkThatHasJustBecomeSlow(t *testing.T) {
	t.Parallel()
	demandShares(t, "uplink that has become slow", "downlink that has become slow")
}

func TestALastCopyHasItsShareOfALinkBesideTCP(t *testing.T) {
	t.Parallel()
	for _, buffer := range []time.Duration{50 * ms, 200 * ms} {
		n := newNetwork(1)
		reader, source := n.add(8*slowRate, 0), n.add(lab, 40*ms)
		reader.down.depth = buffer
		tcp := &cubic{from: n.add(lab, 40*ms), to: reader, window: 10, cutAt: n.now}
		tcp.send()
		n.runFor(20 * time.Second)
		tcp.bytes = 0
		var repair flow
		repair.add(reader, source, traffic.LastCopy)
		n.runFor(20 * time.Second)
		if share := repair.bytes() / (repair.bytes() + float64(tcp.bytes)); share < 0.4 {
			t.Errorf("behind a buffer of %v, a last copy has %.2f of the link", buffer, share)
		}
	}
}

func TestALastCopyGoesAheadOfManyThirdOnes(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"upload limit", "download limit"} {
		if share := shareOf(bottlenecks[name], traffic.LastCopy, traffic.ThirdCopy, 16, false); share < 0.7 {
			t.Errorf("%s: it has %.2f", name, share)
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
		source.receive(sealedPull(ticket, 1, encode(pull{runs: []run{{0, 1, false}}})))
	}
	n.runFor(uploadIdle / 4)
	if n.add(lab, 10*ms).get(ChunkSize, source).wait().whole() {
		t.Fatal("the source is not full")
	}
	if !n.add(lab, 10*ms).start(ChunkSize, traffic.ThirdCopy, source).wait().whole() {
		t.Error("the copy is refused")
	}
}

// A source says nothing to a ticket that it has forgotten.
func TestARepairGivesUpOnSilenceThoughItsProcessKeepsPausing(t *testing.T) {
	r := NewReader(func(netip.AddrPort, []byte) {}, 0)
	f := r.Start(0, 1, traffic.ThirdCopy, func() {})
	r.AddSource(0, f, Source{Ticket: ticket{rate: 1000, pieces: 1}.bytes(), RTT: ms})
	for now := peer.Time(0); now < 3*ofARepair.stall; now += tickEvery {
		if now%time.Second < time.Second/2 {
			r.Tick(now)
		}
	}
	if !f.Stalled() {
		t.Error("it still waits")
	}
}

func TestABusyReadersNewestTicketIsNotTheFirstToLapse(t *testing.T) {
	n := newNetwork(1)
	source := n.add(lab, ms)
	grant := func(to *node) uint64 {
		ticket, _ := parseTicket(source.server.Grant(0, blob.Key{}, 1, to.contact()))
		return ticket.name
	}
	var readers []*node
	for range maxGrants / maxGrantsEach {
		reader := n.add(lab, ms)
		readers = append(readers, reader)
		for range maxGrantsEach - min(len(readers)-1, 1) {
			grant(reader)
		}
	}
	newest, other := grant(readers[0]), n.add(lab, ms)
	for range 100 {
		grant(other)
	}
	if source.server.grants[newest] == nil {
		t.Error("it has lapsed")
	}
}

// All of a source's readers then report a queue, and none is on its own link.
func TestKeepersWhoseDownlinksAreAllFullRepairEachOther(t *testing.T) {
	t.Parallel()
	const keepers, span = 4, 20 * time.Second
	n := newNetwork(1)
	var labs []*node
	var puts, copies flow
	for range keepers {
		h := n.warm(lab, 0)
		h.down.rate, labs = 8*slowRate, append(labs, h)
	}
	for range 3 {
		publisher := n.add(lab, 0)
		for i := range 5 * keepers {
			puts.add(labs[i%keepers], publisher, traffic.Client)
		}
	}
	n.runFor(3 * time.Second)
	before := puts.bytes()
	for i := range 3 * keepers {
		copies.add(labs[i%keepers], labs[(i+1+i/keepers)%keepers], traffic.ThirdCopy)
	}
	n.runFor(span)
	links := keepers * slowRate * span.Seconds()
	t.Logf("copies had %.2f of the links, and puts %.2f", copies.bytes()/links, (puts.bytes()-before)/links)
	if copies.bytes() < 0.4*links || puts.bytes()-before < 0.4*links {
		t.Fail()
	}
	for _, put := range puts.all {
		if put.Stalled() {
			t.Fatalf("a put was given up after %v", put.took)
		}
	}
}

func TestAStrandedCopyHasATenthOfALinkThatClientsFill(t *testing.T) {
	t.Parallel()
	if share := shareOf(bottlenecks["download limit"], traffic.Stranded, traffic.Client, 40, false); share < 0.08 || share > 0.13 {
		t.Errorf("it has %.2f", share)
	}
}
