package orders

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/member"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/sim/luck"
	"driftwood/internal/sim/shift"
	"driftwood/internal/upkeep"
)

// counts is how many orders each node has.
func (f *fleet) counts() (counts []int) {
	for _, n := range f.nodes {
		counts = append(counts, n.Len())
	}
	return counts
}

// busiest runs the fleet for a minute, and returns the most bytes a second that a node spent.
func (f *fleet) busiest() (rate int) {
	for _, n := range f.nodes {
		n.bytes = 0
	}
	f.run(time.Minute)
	for _, n := range f.nodes {
		rate = max(rate, n.bytes/60)
	}
	return rate
}

// Each seed deals out runs and single orders of every kind and date to some nodes, and then has loss, sleep and restarts.
func TestAnyBooksBecomeOneUnderTheCeilingAndThenRest(t *testing.T) {
	if luck.Rated(t, luck.Baseline{At: "51aabf68", Missed: 3, Of: 40, Issue: true}, luck.UpTo(6000, `orders, and one spends (\d+) B/s`)) {
		return
	}
	pool := takedowns(0, 900)
	for i := 0; i < len(pool); i += 15 {
		order := []member.Order{member.Revocation(ring.ID(i)), member.WriteOffsOf(make([]ring.ID, 1+i%100))[0], member.TakedownOf(blob.Key{9, byte(i)})}[i/15%3]
		pool[i] = issuer.Order(order, time.UnixMilli(int64(i/200*200))) // many share a date
	}
	for seed := range uint64(30) {
		dice := rand.New(rand.NewPCG(shift.Seed(seed), 0))
		f, given := newFleet(2+dice.IntN(9)), map[member.Order]bool{}
		f.loss = []float64{0, 0.02, 0.2}[dice.IntN(3)]
		for range 1 + dice.IntN(12) {
			first := dice.IntN(len(pool))
			run, share, reach := pool[first:min(len(pool), first+1<<dice.IntN(11))], []float64{1, 1, 0.9, 0.3}[dice.IntN(4)], dice.Float64()
			for i, n := range f.nodes {
				if i != first%len(f.nodes) && dice.Float64() > reach {
					continue
				}
				for _, order := range run {
					if dice.Float64() < share && !n.book.has(order) {
						n.Restore(f.now, order)
						n.kept, given[order] = append(n.kept, order), true
					}
				}
			}
		}
		began := f.now
		for slices.ContainsFunc(f.nodes, func(n *node) bool { return n.Len() < len(given) || n.asleep }) {
			// The fleet also counts lost datagrams at their receivers.
			if rate := int(float64(f.busiest()) * (1 - f.loss/2)); rate > upkeep.Limit {
				t.Errorf("seed %d: after %v the nodes have %v of %d orders, and one spends %d B/s", seed, f.now-began, f.counts(), len(given), rate)
			}
			if f.now-began > 20*time.Minute {
				t.Fatalf("seed %d: the nodes still have %v of %d orders", seed, f.counts(), len(given))
			}
			n := f.nodes[dice.IntN(len(f.nodes))]
			for _, n := range f.nodes {
				n.asleep = false
			}
			if n.asleep = dice.IntN(4) == 0; dice.IntN(4) == 0 {
				n.start(false)
			}
		}
		f.loss = 0
		f.run(time.Minute)
		if rate := f.busiest(); rate > 200 || slices.ContainsFunc(f.nodes, func(n *node) bool { return !f.informed(n) }) {
			t.Fatalf("seed %d: the nodes agree, but one spends %d B/s, or is not informed", seed, rate)
		}
	}
}

func TestNewOrdersDoNotWaitBehindThousandsOfTakedowns(t *testing.T) {
	f := newFleet(6)
	for _, order := range takedowns(0, 5000) {
		f.nodes[0].Submit(f.now, order)
	}
	f.run(20 * time.Second)
	for i, order := range []member.Order{member.Revocation(7), member.WriteOffsOf(make([]ring.ID, 100))[0], member.TakedownOf(blob.Key{1, 2, 3})} {
		order = f.sign(order)
		f.nodes[i%2].Submit(f.now, order)
		t.Log("took", f.await(t, 10*time.Second, func(n *node) bool { return n.book.has(order) }))
	}
	if slices.Min(f.counts()) >= 5000 {
		t.Error("the takedowns were through already")
	}
}

// A reader asks each node for its whole book forty times a second, and so takes all the room that it can.
func TestAFloodOfAsksNeitherOverdrawsTheCeilingNorStopsOrders(t *testing.T) {
	f := newFleet(6)
	f.restoreEverywhere(takedowns(0, 100))
	reader, honest := f.add(), f.nodes[:6]
	reader.asleep = true
	flood := func(d time.Duration) {
		for range d / step {
			for _, n := range honest {
				reader.Send(f.now, peer.Contact{ID: n.id}, ask{ladder: new(book).ladder()}.encode())
			}
			f.step()
		}
	}
	flood(2 * time.Minute)
	order := f.sign(member.Revocation(reader.id))
	honest[0].Submit(f.now, order)
	flood(10 * time.Second)
	for _, n := range honest {
		if room := n.config.Ceiling.Room(f.now, upkeep.Ring); !n.book.has(order) || room < 0 {
			t.Errorf("node %d has %d orders, and room for %d bytes", n.id, n.Len(), room)
		}
	}
}

func TestANewcomerServesItsUserWhileItFetchesTakedownsButNoKeyThatIsDown(t *testing.T) {
	f, all := newFleet(6), takedowns(0, 5000)
	revocation := issuer.Order(member.Revocation(7), time.UnixMilli(1))
	f.restoreEverywhere(append(all, revocation))
	f.nodes[1].book = book{} // it withholds them all
	f.nodes[1].config.Network = member.Network{1}
	n := f.add()
	for i, key := range []blob.Key{{0, 200}, all[0].Key(), all[700].Key(), all[2000].Key()} {
		f.await(t, 2*time.Second, func(m *node) bool { return m != n || n.InformedOf(f.now, key) })
		down := slices.ContainsFunc(n.obeyed, func(o member.Order) bool { return o.Kind == member.Takedown && o.Key() == key })
		if down != (i > 0) || !n.book.has(revocation) {
			t.Errorf("it would serve key %d without an order", i)
		}
	}
	var layer listener
	n.Guard(&layer).Receive(f.now, peer.Identity{}, nil)
	if f.informed(n) || layer.heard != 1 {
		t.Errorf("with %d orders it heard %d messages, and should hear other nodes", n.Len(), layer.heard)
	}
	f.await(t, 10*time.Minute, func(m *node) bool { return m != n || f.informed(n) })
	if n.Len() != len(all)+1 {
		t.Errorf("it would serve any key with %d orders", n.Len())
	}
}
