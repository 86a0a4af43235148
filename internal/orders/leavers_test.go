package orders

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/member"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/upkeep"
)

// yearGroup is one year's graduates.
const yearGroup = 12_500

// leavers are the revocations of the members from 1000 on, so many to an order. The lowest ids are the oldest, and so travel last.
func leavers(count, each int) (orders []member.Order) {
	for first := 0; first < count; first += each {
		var ids []ring.ID
		for i := range each {
			ids = append(ids, ring.ID(1000+first+i))
		}
		orders = append(orders, issuer.Order(member.RevocationsOf(ids, member.NeverExpires)[0], time.UnixMilli(int64(1000+first))))
	}
	return orders
}

// amongLeavers are general orders and takedowns that are older than all leavers, or stand among them.
func amongLeavers() (orders []member.Order) {
	for i, order := range []member.Order{{Kind: member.Found}, {Kind: member.StandingVouch}, member.WriteOffsOf([]ring.ID{90})[0], member.WithdrawalOf(1)} {
		orders = append(orders, issuer.Order(order, time.UnixMilli(int64(1+i*2000))))
	}
	return append(orders, takedowns(0, 3)...)
}

func (f *fleet) awaitNode(t *testing.T, n *node, limit time.Duration, met func() bool) time.Duration {
	t.Helper()
	return f.await(t, limit, func(m *node) bool { return m != n || met() })
}

// awaitEach is await for a question that makes a node inquire, so it is put to all of them at once.
func (f *fleet) awaitEach(t *testing.T, limit time.Duration, met func(*node) bool) time.Duration {
	t.Helper()
	waiting := slices.Clone(f.nodes)
	return f.awaitNode(t, f.nodes[0], limit, func() bool {
		waiting = slices.DeleteFunc(waiting, met)
		return len(waiting) == 0
	})
}

func TestANewcomerWaitsForNoRevocationAndHearsNobodyWhoIsRevoked(t *testing.T) {
	for _, c := range []struct{ count, each int }{{yearGroup, 100}, {yearGroup, 1}, {5 * yearGroup, 100}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			f, needed, all := newFleet(8), amongLeavers(), leavers(c.count, c.each)
			f.restoreEverywhere(slices.Concat(needed, all))
			f.loss = 0.01
			n := f.add()
			t.Log("serves after", f.awaitNode(t, n, 2*time.Second, func() bool { return n.InformedOf(f.now, blob.Key{0, 200}) && n.InformedAbout(f.now, 1) }))
			for _, order := range needed {
				if n.InformedOf(f.now, order.Key()) && !n.book.has(order) {
					t.Errorf("it serves without the order %q", order)
				}
			}
			var layer listener
			for _, id := range []ring.ID{1000, 2, 1700, 3} {
				n.Guard(&layer).Receive(f.now, peer.Identity{Contact: peer.Contact{ID: id}}, nil)
			}
			if f.run(time.Second); layer.heard != 2 || !n.isRevoked(1000) || n.Len() > len(all)/2+len(needed)+100 {
				t.Errorf("with %d orders it has heard %d members, of which two are in good standing", n.Len(), layer.heard)
			}

			began, next, worst := f.now, ring.ID(1001), 0
			for !f.informed(n) {
				for _, m := range f.nodes {
					m.bytes = 0
				}
				for i := range time.Minute / step {
					if f.step(); n.hasMembers() && n.Len() < len(all)+len(needed) {
						t.Fatalf("with %d orders it takes itself to have all revocations", n.Len())
					}
					if i < 50 && i%25 == 0 && n.InformedAbout(f.now, next) {
						if !n.isRevoked(next) {
							t.Fatalf("it would deal with %d, who is revoked", next)
						}
						next += 100
					}
				}
				for _, m := range f.nodes {
					worst = max(worst, m.bytes/60)
				}
				if worst > upkeep.Limit || f.now-began > 10*time.Minute {
					t.Fatalf("after %v it has %d orders, and a node has spent %d B/s", f.now-began, n.Len(), worst)
				}
			}
			t.Logf("has all within %v, at %d B/s or less", f.now-began, worst)
		})
	}
}

// The revocations have yet to reach most of the newcomer's partners.
func TestANewcomerServesWhileRevocationsSpread(t *testing.T) {
	for _, each := range []int{100, 1} {
		t.Run(fmt.Sprint(each), func(t *testing.T) {
			t.Parallel()
			f, all := newFleet(5), leavers(yearGroup, each)
			f.restoreEverywhere(amongLeavers())
			for _, order := range all {
				f.nodes[0].Submit(f.now, order)
			}
			f.run(3 * time.Second)
			n := f.add()
			t.Log("serves after", f.awaitNode(t, n, 2*time.Second, func() bool { return n.InformedAbout(f.now, 1) }))
			f.awaitNode(t, n, time.Second, func() bool { return n.InformedOf(f.now, blob.Key{0, 200}) })
			if !n.InformedOf(f.now, blob.Key{0, 201}) {
				t.Error("it has every takedown, and still asks about each key")
			}

			// New orders of the other kinds pass the backlog, also once more revocations have covered them.
			news := []member.Order{f.sign(member.WriteOffsOf([]ring.ID{91})[0]), f.sign(member.TakedownOf(blob.Key{7, 7}))}
			for _, order := range news {
				f.nodes[0].Submit(f.now, order)
			}
			f.now += step
			for id := range ring.ID(500) {
				f.nodes[0].Submit(f.now, f.sign(member.Revocation(100_000+id)))
			}
			t.Log("news after", f.await(t, 30*time.Second, func(m *node) bool { return m.book.has(news[0]) && m.book.has(news[1]) }))
			if each > 1 {
				t.Log("all after", f.await(t, 10*time.Minute, func(m *node) bool { return m.Len() == f.nodes[0].Len() }))
			}
		})
	}
}

func TestANewcomerHearsNothingThatAReplacedKeySentBeforeItKnew(t *testing.T) {
	t.Parallel()
	f := newFleet(8)
	f.restoreEverywhere(append(leavers(yearGroup, 100), issuer.Order(member.RekeyOf(500, 1, member.PublicKey{1}), time.UnixMilli(1))))
	n := f.add()
	f.awaitNode(t, n, 2*time.Second, func() bool { return n.InformedAbout(f.now, 1) })
	var layer listener
	for _, id := range []ring.ID{500, 501} {
		n.Guard(&layer).Receive(f.now, peer.Identity{Contact: peer.Contact{ID: id}}, nil)
	}
	if f.run(time.Second); layer.heard != 1 {
		t.Errorf("it has heard %d members, of which one has a new key", layer.heard)
	}
}

// The few nodes that have the revocations have no room to send them, and most partners of a newcomer are newcomers.
func TestAClassOfNewcomersDealsWithNobodyWhoIsRevoked(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		classJoins(t, seed)
	}
}

func classJoins(t *testing.T, seed uint64) {
	f, all := newFleet(3), leavers(yearGroup, 100)
	*f.dice = *rand.New(rand.NewPCG(seed, 0))
	f.restoreEverywhere(slices.Concat(amongLeavers(), all))
	for range 100 {
		f.add()
	}
	class := f.nodes[3:]
	t.Log("they serve after", f.awaitEach(t, 4*time.Second, func(n *node) bool { return n.InformedAbout(f.now, 1) }))
	if slices.ContainsFunc(class, func(n *node) bool { return len(n.General()) < len(f.nodes[0].General()) }) {
		t.Error("one serves without a general order")
	}
	for minute := range ring.ID(2) {
		leaver := func(n *node) ring.ID { return 1000 + 100*((n.id+50*minute)%100) } // each in an order of its own
		f.awaitEach(t, 2*time.Second, func(n *node) bool { return n.InformedAbout(f.now, leaver(n)) })
		if fooled := len(slices.DeleteFunc(slices.Clone(class), func(n *node) bool { return n.isRevoked(leaver(n)) })); fooled > 0 {
			t.Errorf("in minute %d, %d of them would deal with a member that is revoked", minute, fooled)
		}
		f.run(time.Minute)
	}
	t.Log("all after", f.await(t, 20*time.Minute, func(n *node) bool { return n.Len() == f.nodes[0].Len() && n.HasAll(f.now) }))
}

// A reader takes all that the others may send, so the newcomer gets no revocation for minutes.
func TestANewcomerThatIsSentNoRevocationsKeepsAskingAboutMembers(t *testing.T) {
	t.Parallel()
	f := newFleet(4)
	f.restoreEverywhere(slices.Concat(amongLeavers(), leavers(yearGroup, 100)))
	reader := f.add()
	reader.asleep = true
	flood := func(d time.Duration) {
		for range d / step {
			for _, n := range f.nodes[:4] {
				reader.Send(f.now, peer.Contact{ID: n.id}, ask{follows: true, ladder: new(book).ladder()}.encode())
				n.pace.trickle.Spend(f.now, pageRoom) // as if it were always first
			}
			f.step()
		}
	}
	flood(time.Minute)
	n := f.add()
	for leaver := ring.ID(1000); leaver < 1500; leaver += 100 {
		for flood(time.Minute); !n.InformedAbout(f.now, leaver); {
			if flood(step); f.now > 10*time.Minute {
				t.Fatal("it never serves")
			}
		}
		if !n.isRevoked(leaver) {
			t.Fatalf("with %d orders it would deal with %d, who is revoked", n.Len(), leaver)
		}
	}
}

func TestNodesServeSoonAfterAPowerCutAmidRevocations(t *testing.T) {
	t.Parallel()
	f := newFleet(9)
	for _, order := range slices.Concat(amongLeavers(), leavers(3000, 1)) {
		f.nodes[0].Submit(f.now, order)
	}
	f.run(15 * time.Second)
	for _, n := range f.nodes {
		n.start(false)
	}
	t.Log(f.awaitEach(t, 5*time.Second, func(n *node) bool { return n.InformedAbout(f.now, 1) && n.InformedOf(f.now, blob.Key{0, 200}) }))
	f.nodes[0].asleep = true // and with it the only whole book
	f.await(t, 10*time.Minute, func(n *node) bool { return n.HasAll(f.now) })
}

func TestANodeThatWakesAmidItsBacklogVetsMembersAnew(t *testing.T) {
	t.Parallel()
	f := newFleet(6)
	f.restoreEverywhere(leavers(yearGroup, 1))
	n := f.add()
	f.awaitNode(t, n, 2*time.Second, func() bool { return n.InformedAbout(f.now, 77) })
	n.asleep = true
	missed := []member.Order{issuer.Order(member.Revocation(77), time.UnixMilli(5)), takedowns(0, 1)[0]} // by a clock that is behind
	f.restoreEverywhereBut(n, missed)
	f.run(time.Minute)
	n.asleep = false
	f.awaitNode(t, n, 2*time.Second, func() bool { return n.InformedAbout(f.now, 77) && n.MayServeCached(f.now, missed[1].Key()) })
	if !n.isRevoked(77) || !n.book.has(missed[1]) {
		t.Error("it serves without an order that it has missed")
	}
}

func (f *fleet) restoreEverywhereBut(absent *node, orders []member.Order) {
	for _, n := range f.nodes {
		for _, order := range orders {
			if n != absent {
				n.Restore(f.now, order)
			}
		}
	}
}

func TestANewKindAboutAMemberIsAskedForLikeARevocation(t *testing.T) {
	f, order := newFleet(6), member.Revocation(77)
	order.Kind = member.FirstOfMember
	order = issuer.Order(order, time.UnixMilli(1))
	f.restoreEverywhere(append(leavers(3000, 1), order))
	n := f.add()
	if f.awaitNode(t, n, 2*time.Second, func() bool { return n.Briefed(f.now) }); n.book.has(order) {
		t.Error("it has waited for the order")
	}
	if f.awaitNode(t, n, time.Second, func() bool { return n.InformedAbout(f.now, 77) }); !n.book.has(order) || n.isRevoked(77) {
		t.Error("it lacks the order, or takes it for a revocation")
	}
}

func TestALapseEndsOnlyTheRevocationsThatItCoversAndTheyNeverComeBack(t *testing.T) {
	f := newFleet(6)
	ending := func(id ring.ID, end member.Expiry) member.Order {
		return f.sign(member.RevocationsOf([]ring.ID{id}, end)[0])
	}
	stay := append(takedowns(0, 2), ending(1001, 201), ending(1002, member.NeverExpires), f.sign(member.WriteOffsOf([]ring.ID{90})[0]))
	end := []member.Order{f.sign(member.LapseAt(100))}
	for id := range ring.ID(300) {
		end = append(end, ending(2000+id, 200-member.Expiry(id%50)))
	}
	for _, order := range slices.Concat(stay, end) {
		f.nodes[0].Submit(f.now, order)
	}
	f.await(t, time.Minute, func(n *node) bool { return n.Len() == len(stay)+len(end) })
	if early, late := f.nodes[0].Ended(time.Unix(150, 0)), f.nodes[0].Ended(time.Unix(200, 0)); early != member.NeverExpires || late != 200 {
		t.Errorf("it calls the revocations up to %d and %d ended", early, late)
	}
	sleeper := f.nodes[5]
	sleeper.asleep = true
	stay = append(stay, f.sign(member.LapseAt(200)))
	f.nodes[1].Submit(f.now, stay[len(stay)-1])
	f.run(time.Minute)
	sleeper.asleep = false
	f.nodes[2].start(false)
	f.nodes[3].Submit(f.now, end[7])
	f.add()
	f.run(time.Minute)
	for _, n := range f.nodes {
		if slices.ContainsFunc(stay, func(o member.Order) bool { return !slices.Contains(n.Orders(), o) }) || n.Len() != len(stay) || !f.informed(n) {
			t.Errorf("node %d has %d orders, and not the %d that stay", n.id, n.Len(), len(stay))
		}
	}
	if rate, room := f.busiest(), f.nodes[0].Room(member.Revoke); rate > 200 || room != MaxOrders-2 {
		t.Errorf("a node spends %d B/s, and there is room for %d revocations", rate, room)
	}
}

func TestNoKindOfOrderTakesRoomFromAnother(t *testing.T) {
	f := newFleet(1)
	n := f.nodes[0]
	for i := range MaxOrders {
		order := member.Revocation(ring.ID(1000 + i))
		order.Issued = int64(i)
		n.Restore(f.now, order)
	}
	if n.Submit(f.now, f.sign(member.Revocation(7))) || n.Room(member.Revoke) != 0 {
		t.Error("it takes a revocation past the limit")
	}
	for _, order := range amongLeavers() {
		if !n.Submit(f.now, order) {
			t.Errorf("it has no room for %q", order)
		}
	}
}
