package pull

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/traffic"
)

// A consortium is campuses whose uplinks are limited in both directions, at their busiest hour.
// Gets arrive whether or not the earlier ones have ended. Only those that must cross are played: a lab of the reader's campus
// fetches the body from its holders, and relays it if the reader is a laptop.
type consortium struct {
	campuses, labs int     // labs on each
	uplink         float64 // bits a second
	buffer         time.Duration
	load           float64 // the part of the uplinks that the gets' bodies need
	size           int
	uneven         bool // bodies have from a quarter to seven quarters of that size
	holders        int  // of each body
	away           int  // further campuses, which have their part of the holders and are out of reach
	asked          int  // of those at first. The rest are asked once the get is slow
	loss           float64
	lag            time.Duration // the mean wait of each node for a core
	jitter         time.Duration // of the network, beyond the usual
	narrowed       bool          // the uplinks had no limit until the hour began
	apart          bool          // the labs have no usher
	random         *rand.Rand    // of the workload, which is thus the same whatever the transport does

	tcp    int           // campuses that have an endless TCP download
	copies int           // that each lab fetches at once, without end
	class  traffic.Class // of those
}

// busiestHour has the links and the load of eight campuses whose uplinks are 60% full.
var busiestHour = consortium{campuses: 8, labs: 2, uplink: 80e6, buffer: 50 * ms, load: 0.576, size: twoMB, holders: 4, asked: 2, loss: 0.001}

// An hour is what came of it.
type hour struct {
	times            []time.Duration // in order; a get that failed counts as an hour
	crossed, dropped float64         // bytes that entered campuses, and that uplinks dropped, for each byte of bodies
	copied, tcp      float64         // parts of the uplinks
}

func (h hour) percentile(p int) time.Duration { return h.times[len(h.times)*p/100] }

func (h hour) inTime() float64 {
	n, _ := slices.BinarySearch(h.times, 2*time.Second)
	return float64(n) / float64(len(h.times))
}

func (h hour) String() string {
	return fmt.Sprintf("%.1f%% of %d in time, p50 %v, p90 %v, p99 %v; %.2f crossed, %.3f dropped; copies had %.2f, TCP %.2f", 100*h.inTime(), len(h.times),
		h.percentile(50).Round(ms), h.percentile(90).Round(ms), h.percentile(99).Round(ms), h.crossed, h.dropped, h.copied, h.tcp)
}

// A member is a campus of the consortium.
type member struct {
	*campus
	labs, laptops []*node
}

func (c consortium) build(n *network) (members []*member) {
	const laptops = 6
	for i := range c.campuses {
		m := &member{campus: n.campus(c.uplink)}
		m.id, m.rtt, m.trunk.depth = onSite+peer.Campus(i), 3*ms+time.Duration(c.random.IntN(26))*ms, c.buffer
		m.out = &queue{rate: c.uplink, depth: c.buffer}
		for range c.labs {
			m.labs = append(m.labs, m.add(lab))
			m.labs[len(m.labs)-1].gossips = true
			m.labs[len(m.labs)-1].reader.Among(c.labs)
		}
		if !c.apart {
			m.usher = m.labs[0]
		}
		for range laptops {
			m.laptops = append(m.laptops, m.add(laptop))
		}
		for _, h := range slices.Concat(m.labs, m.laptops) {
			h.starved = c.lag
		}
		members = append(members, m)
	}
	return members
}

// holdersFor picks a lab on each of some other campuses, the nearest first.
func (c consortium) holdersFor(home *node, members []*member) (holders []*node) {
	others := slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return m.campus == home.site })
	for len(holders) == 0 {
		for _, i := range c.random.Perm(len(others) + c.away)[:c.holders] {
			if i < len(others) {
				holders = append(holders, others[i].labs[c.random.IntN(c.labs)])
			}
		}
	}
	slices.SortStableFunc(holders, func(a, b *node) int { return cmp.Compare(home.distance(a), home.distance(b)) })
	return holders
}

// call passes on the round trip of a question to another node, which is zero if it had to be repeated.
func (h *node) call(to *node, answered func(rtt time.Duration)) {
	const size, repeatAfter = 150, 150 * ms
	began, over := h.now, false
	var try func()
	try = func() {
		if over {
			return
		}
		first := h.now == began
		h.after(repeatAfter, try)
		h.carry(to, size, func() {
			to.carry(h, size, func() {
				if rtt := h.now - began; !over && first {
					answered(rtt)
				} else if !over {
					answered(0)
				}
				over = true
			})
		})
	}
	try()
}

// get passes on the reader's transfer once that has begun.
func (c consortium) get(m *member, members []*member, size int, begun func(*transfer)) {
	const slowAfter = 350 * ms
	home, reader := m.labs[c.random.IntN(len(m.labs))], c.random.IntN(len(m.labs)+len(m.laptops))
	holders := c.holdersFor(home, members)
	var crossing *transfer
	ask := func(holders []*node) {
		for _, holder := range holders {
			home.call(holder, func(rtt time.Duration) {
				if crossing == nil {
					crossing = home.get(size)
					if reader < len(m.laptops) {
						begun(crossing.relay()(m.laptops[reader]))
					} else {
						begun(crossing)
					}
				}
				if !crossing.over {
					home.reader.AddSource(home.now, crossing.Fetch, home.offerOf(holder, int64(size), rtt))
					crossing.add()
				}
			})
		}
	}
	asked := min(c.asked, len(holders))
	ask(holders[:asked])
	m.after(slowAfter, func() {
		if crossing == nil || !crossing.over {
			ask(holders[asked:])
		}
	})
}

// run counts what happens in a span of time, after a while at half the load.
func (c consortium) run(seed uint64, span time.Duration) (h hour) {
	const warmUp, grace = 4 * time.Second, 10 * time.Second
	n := newNetwork(seed)
	n.loss, n.jitter, c.random = c.loss, ms+c.jitter, rand.New(rand.NewPCG(seed, 1))
	members := c.build(n)
	var bytes float64
	var gets []*time.Duration
	offer := func(load float64, until peer.Time) {
		for gap := float64(wireTime(c.size, load*c.uplink)) / float64(c.campuses); n.now < until; n.runFor(time.Duration(c.random.ExpFloat64() * gap)) {
			size, began, took := c.size, n.now, new(time.Hour)
			if c.uneven {
				size = c.size/4 + c.random.IntN(3*c.size/2)
			}
			bytes, gets = bytes+float64(size), append(gets, took)
			c.get(members[c.random.IntN(len(members))], members, size, func(t *transfer) {
				t.ended = func() {
					if t.whole() {
						*took = n.now - began
					}
				}
			})
		}
	}
	if c.narrowed {
		setUplinks(members, lab)
		offer(2*c.load, time.Second)
		setUplinks(members, c.uplink)
	}
	offer(c.load/2, n.now+warmUp)
	copies, downloads := c.addRivals(members)
	n.runFor(time.Second)
	for _, m := range members {
		m.trunk.passed, m.trunk.drops, m.out.drops = 0, 0, 0
	}
	bytes, gets = 0, nil
	began, copied := n.now, copies.bytes()
	offer(c.load, began+span)

	copied, whole := copies.bytes()-copied, c.uplink/8*(n.now-began).Seconds()
	h.copied, bytes = copied/whole/float64(c.campuses), bytes+copied
	for _, d := range downloads {
		h.tcp, bytes = h.tcp+float64(d.bytes)/whole/float64(c.tcp), bytes+float64(d.bytes)
	}
	for _, m := range members {
		h.crossed += float64(m.trunk.passed) / bytes
		h.dropped += float64((m.trunk.drops+m.out.drops)*ChunkSize) / bytes
	}
	for until := n.now + grace; n.now < until && slices.ContainsFunc(gets, func(took *time.Duration) bool { return *took == time.Hour }); {
		n.runFor(100 * ms)
	}
	for _, took := range gets {
		h.times = append(h.times, *took)
	}
	slices.Sort(h.times)
	return h
}

func setUplinks(members []*member, rate float64) {
	for _, m := range members {
		m.trunk.rate, m.out.rate = rate, rate
	}
}

func (c consortium) addRivals(members []*member) (copies *flow, downloads []*cubic) {
	copies, c.random = new(flow), members[0].random
	for i, m := range members {
		for _, keeper := range m.labs {
			for range c.copies {
				copies.addFrom(keeper, c.class, func() *node {
					holders := c.holdersFor(keeper, members)
					return holders[c.random.IntN(len(holders))]
				})
			}
		}
		if i < c.tcp {
			downloads = append(downloads, &cubic{from: m.network.add(lab, 30*ms), to: m.add(lab), window: 10, cutAt: m.now})
			downloads[i].send()
		}
	}
	return copies, downloads
}
