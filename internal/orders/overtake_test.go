package orders

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/known"
	"driftwood/internal/member"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/sim/luck"
	"driftwood/internal/sim/shift"
	"driftwood/internal/upkeep"
)

func TestSmallTakedownsOvertakeALargeOne(t *testing.T) {
	for seed := range uint64(2) {
		f := amidTakedowns(seed)
		var small []member.Order
		for i := range 5 {
			small = append(small, f.sign(member.TakedownOf(blob.Key{1, 2, 3, byte(i)})))
			f.nodes[0].Submit(f.now, small[i])
			f.run(100 * time.Millisecond)
		}
		for i := range 3 {
			f.nodes[0].Submit(f.now, f.sign(member.Revocation(100+f.nodes[i].id)))
			f.run(100 * time.Millisecond)
		}
		t.Log("took", f.await(t, 5*time.Second, func(n *node) bool {
			return !slices.ContainsFunc(small, func(o member.Order) bool { return !n.book.has(o) })
		}))
	}
}

// The keys arrive at the pace of upkeep. From the time at which they were promised, nodes ask about those that they lack.
func TestALargeTakedownArrivesWithinTheLimitAndNoKeyIsServedMeanwhile(t *testing.T) {
	t.Parallel()
	for _, size := range []int{9, 30} {
		f, all := newFleet(size), largeTakedown(3000)
		f.loss = 0.01
		for _, order := range all {
			f.nodes[0].Submit(f.now, order)
		}
		spent := make([][]int, size) // by each second, without the queries
		for second := 0; slices.Min(f.counts()) < len(all); second++ {
			if second > 240 {
				t.Fatalf("after four minutes the nodes have %v of %d orders", f.counts(), len(all))
			}
			for i, n := range f.nodes {
				spent[i] = append(spent[i], n.bytes-int(n.ClientBytes()))
				if rate := (spent[i][second] - spent[i][max(0, second-60)]) / 60; rate > upkeep.Limit {
					t.Fatalf("node %d of %d spends %d B/s", i, size, rate)
				}
			}
			order := all[f.dice.IntN(len(all))]
			for range time.Second / step {
				if f.step(); second < 10 {
					continue
				}
				for _, n := range f.nodes {
					// Only some seconds have gets, or the queries would bring all the orders.
					if !n.book.has(order) && (n.Informed(f.now) || second%10 < 2 && n.InformedOf(f.now, order.Keys()[1])) {
						t.Fatalf("after %d s node %d of %d would serve a key that is down", second, n.id, size)
					}
				}
			}
		}
		f.await(t, 20*time.Second, f.informed)
	}
}

func TestAReaderCannotDrawALargeTakedownBeyondTheCeiling(t *testing.T) {
	f := newFleet(2)
	f.restoreEverywhere(largeTakedown(3000))
	n, reader := f.nodes[0], f.nodes[1]
	reader.asleep = true
	drawn := 0
	for range time.Minute / step {
		reader.Send(f.now, peer.Contact{ID: n.id}, ask{follows: true, ladder: ladder{{span: span{bottom, middle}}}}.encode())
		f.step()
		for _, l := range f.flying {
			if len(l.message) > pageRoom/2 {
				drawn += len(l.message)
			}
		}
	}
	if drawn == 0 || drawn > 60*upkeep.Limit {
		t.Errorf("it draws %d B/s of pages", drawn/60)
	}
}

// largeTakedown is that many keys in orders that each fill a page.
func largeTakedown(keys int) []member.Order { return fullOrders(someKeys(keys)) }

func fullOrders(keys []blob.Key) (all []member.Order) {
	for some := range slices.Chunk(keys, 25) {
		all = append(all, issuer.Order(member.TakedownOf(some...), time.UnixMilli(int64(len(all)))))
	}
	return all
}

// They go at the pace of upkeep, so this takes minutes.
func TestThousandsOfSeparateTakedownsReachEveryNodeInTheEnd(t *testing.T) {
	t.Parallel()
	amidTakedowns(0).awaitCount(t, len(backlog()))
}

func TestThousandsOfSeparateTakedownsReachEveryNodeInSeconds(t *testing.T) {
	known.Issue(t, "seconds after the last takedown")
	if f := amidTakedowns(0); slices.Min(f.counts()) < f.nodes[0].Len() {
		t.Errorf("15 seconds after the last takedown the nodes have %v of them", f.counts())
	}
}

func TestNoNodeServesAKeyWhileThousandsOfSeparateTakedownsSpread(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		f := amidTakedowns(seed)
		for i := 0; i < len(backlog()); i += 100 {
			order := backlog()[i]
			for began, waiting := f.now, slices.Clone(f.nodes); len(waiting) > 0; f.step() {
				if f.now-began > time.Second {
					t.Fatalf("seed %d: key %d waits for over a second", seed, i)
				}
				waiting = slices.DeleteFunc(waiting, func(n *node) bool {
					knows := n.InformedOf(f.now, order.Key())
					if knows && !n.book.has(order) {
						t.Fatalf("seed %d: node %d would serve key %d, which is down", seed, n.id, i)
					}
					return knows
				})
			}
			f.run(time.Second)
		}
	}
}

// Queries bring single orders from all over a large takedown, and so leave as many holes between them.
func TestTheHolesInALargeTakedownAreFilledCheaply(t *testing.T) {
	f, all := newFleet(5), largeTakedown(10_000)
	f.restoreEverywhere(all)
	n := f.add()
	for _, order := range all {
		if f.dice.IntN(3) == 0 {
			n.Restore(f.now, order)
		}
	}
	f.loss = 0.03
	took := f.await(t, 100*time.Second, obeyed(len(all)))
	if n.bytes > 400_000 { // the pages alone are 250,000
		t.Errorf("it spent %d bytes in %v", n.bytes, took)
	}
}

// Each order is a page, and the keys of twenty start alike.
func TestAKeyIsSettledThoughItsTagIsInManyLargeTakedowns(t *testing.T) {
	f, keys := newFleet(5), someKeys(30_000)
	for i := range 20 {
		keys[i*25][0], keys[i*25][1] = 7, 7
	}
	all := fullOrders(keys)
	f.restoreEverywhere(all)
	n := f.add()
	f.await(t, 3*time.Second, func(m *node) bool { return m != n || n.InformedOf(f.now, keys[0]) })
	if !n.book.has(all[0]) || f.informed(n) {
		t.Errorf("it has %d of %d orders, and should have that key's", n.Len(), len(all))
	}
}

func TestAClaimToALongBookHoldsANodeUpOnlyForAWhile(t *testing.T) {
	if luck.Rated(t, luck.Baseline{At: "51aabf68", Missed: 2, Of: 40}, luck.UpTo(3, `it served a key after (\S+)`)) {
		return
	}
	f := newFleet(5)
	victim := f.add()
	boast := f.impostor(victim, 0, func(a ask) page { return page{informed: true, has: MaxOrders, rung: len(a.ladder)} })
	var served peer.Time
	began := f.now
	for ; !victim.Informed(f.now); f.step() {
		if boast(); served == 0 && victim.InformedOf(f.now, blob.Key{}) {
			served = f.now - began
		}
		if f.now-began > promiseLife+time.Second {
			t.Fatalf("after %v it is still behind", f.now-began)
		}
	}
	if served = cmp.Or(served, f.now-began); served > 2*time.Second {
		t.Errorf("it served a key after %v", served)
	}
}

// Three members claim the longest books, and answer each query at once.
func TestLeadsAreNoWitnesses(t *testing.T) {
	f, all := newFleet(6), takedowns(0, 3000)
	f.restoreEverywhere(all)
	victim := f.add()
	f.await(t, 2*time.Second, func(n *node) bool { return n.Briefed(f.now) })
	var liars []peer.Identity
	for range maxLeads {
		liar := f.add()
		liar.asleep, liars = true, append(liars, peer.Identity{Contact: peer.Contact{ID: liar.id}})
		victim.noteLeads(f.now, peer.Contact{ID: liar.id}, page{has: MaxOrders})
	}
	victim.config.Partner = func() (peer.Info, bool) { return peer.Info{Contact: peer.Contact{ID: ring.ID(f.dice.IntN(6))}}, true }
	victim.InformedOf(f.now, all[0].Key())
	for _, liar := range liars {
		victim.Receive(f.now, liar, page{nonce: victim.catchUp.keys[tagOf(all[0].Key())].nonce, informed: true, has: MaxOrders}.encode())
	}
	f.await(t, time.Second, func(n *node) bool { return n != victim || n.InformedOf(f.now, all[0].Key()) })
	if !victim.book.has(all[0]) {
		t.Error("it would serve a blob that is down")
	}
}

func someKeys(count int) (keys []blob.Key) {
	for i := range count {
		keys = append(keys, blob.KeyOf([]byte{byte(i), byte(i >> 8)}))
	}
	return keys
}

func TestNodesThatReturnTogetherServeNothingThatWasTakenDown(t *testing.T) {
	t.Parallel()
	for seed, size := range []int{20, 9} {
		returnTogether(t, uint64(seed), size)
	}
}

func returnTogether(t *testing.T, seed uint64, size int) {
	f := newFleet(size)
	if seed > 0 {
		*f.dice, f.loss = *rand.New(rand.NewPCG(shift.Seed(seed), 0)), 0.01
	}
	away := f.nodes[2:]
	for _, n := range away {
		n.asleep = true
	}
	var all []member.Order
	for i, key := range someKeys(1000) {
		all = append(all, f.sign(member.TakedownOf(key)))
		f.nodes[0].Submit(f.now, all[i])
		f.step()
	}
	f.run(time.Minute)
	for _, n := range away {
		n.asleep = false
		n.start(false)
	}
	for range 20 * time.Second / step {
		f.step()
		for _, n := range away {
			for _, order := range all[:200] {
				if n.InformedOf(f.now, order.Key()) && !n.book.has(order) {
					t.Fatalf("node %v would serve a blob that is down", n.id)
				}
			}
		}
	}
}

// It alone has the whole book, so the others can settle no key quickly without its word.
func TestTheNodeThatTookALargeTakedownIsInformedSoonAfterASleep(t *testing.T) {
	if luck.Rated(t, luck.Baseline{At: "51aabf68", Missed: 9, Of: 40}, luck.UpTo(3, `a key was settled after (\S+)`)) {
		return
	}
	f := newFleet(9)
	first := f.nodes[0]
	for _, order := range largeTakedown(3000) {
		first.Submit(f.now, order)
	}
	f.run(12 * time.Second)
	first.asleep = true
	f.run(5 * time.Second)
	first.asleep = false
	f.await(t, 10*time.Second, func(n *node) bool { return n != first || n.Informed(f.now) })
	f.run(10 * time.Second)
	if took := f.await(t, time.Minute, func(n *node) bool { return n.InformedOf(f.now, blob.Key{}) }); took > inquiryPatience-step {
		t.Errorf("a key was settled after %v", took)
	}
}
