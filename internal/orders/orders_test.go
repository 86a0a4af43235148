package orders

import (
	"bytes"
	"crypto/ed25519"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/link"
	"driftwood/internal/link/fake"
	"driftwood/internal/member"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/sim/shift"
	"driftwood/internal/upkeep"
)

// step is the one-way delay, and how finely the fleet keeps time.
const step = 25 * time.Millisecond

// issuer has a fixed key, since signatures decide where the orders of one date stand.
var issuer = member.Issuer(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))

// somewhere is every node's address, as letters go by id.
var somewhere = netip.MustParseAddrPort("192.0.2.1:7471")

// fleet is nodes that can each draw any other as a partner, dead or alive.
type fleet struct {
	now    peer.Time
	dice   *rand.Rand
	loss   float64
	nodes  []*node
	flying []letter
}

type letter struct {
	from, to *node
	message  []byte
	dueAt    peer.Time
}

type node struct {
	*Gossip
	fleet          *fleet
	id             ring.ID
	campus         peer.Campus
	asleep, cutOff bool
	calling        bool
	delay          time.Duration // of its link, each way
	kept, obeyed   []member.Order
	sheets         []member.Sheet
	bytes          int // sent and received, with the headers of IPv4 and of a session
}

func newFleet(size int) *fleet {
	f := &fleet{dice: rand.New(rand.NewPCG(shift.Seed(1), 2))}
	for range size {
		f.add()
	}
	f.run(10 * time.Second)
	return f
}

func (f *fleet) add() *node {
	n := &node{fleet: f, id: ring.ID(len(f.nodes)), campus: peer.Campus(len(f.nodes))}
	f.nodes = append(f.nodes, n)
	n.start(false)
	return n
}

func (n *node) start(founder bool) {
	f := n.fleet
	n.obeyed = nil
	n.Gossip = New(f.now, Config{
		Self: n.id, Network: issuer.Network(), Sender: n, Rand: f.dice, Ceiling: new(upkeep.Ceiling), Founder: founder,
		Partner: func() (peer.Info, bool) {
			others := len(f.nodes) - 1
			id := (int(n.id) + 1 + f.dice.IntN(max(others, 1))) % len(f.nodes)
			return peer.Info{Contact: peer.Contact{ID: ring.ID(id)}}, others > 0
		},
		Calling:   func(peer.Time) (bool, bool) { return n.calling, false },
		Keep:      func(o member.Order) { n.kept = append(n.kept, o) },
		KeepSheet: func(s member.Sheet) { n.sheets = append(n.sheets, s) },
		Obey:      func(_ peer.Time, o member.Order) { n.obeyed = append(n.obeyed, o) },
	})
	for _, o := range n.kept {
		n.Restore(f.now, o)
	}
	for _, s := range n.sheets {
		n.RestoreSheet(f.now, s)
	}
}

func (n *node) Send(_ peer.Time, to peer.Contact, message []byte) int {
	if len(message) > peer.MaxMessage {
		panic("the message is too long")
	}
	receiver, cost := n.fleet.nodes[to.ID], 28+link.Overhead+1+len(message)
	n.bytes, receiver.bytes = n.bytes+cost, receiver.bytes+cost
	n.fleet.flying = append(n.fleet.flying, letter{n, receiver, bytes.Clone(message), n.fleet.now + max(n.delay, receiver.delay)})
	return cost
}

func (f *fleet) step() {
	f.now += step
	letters := f.flying
	f.flying = nil
	for _, l := range letters {
		if l.dueAt > f.now {
			f.flying = append(f.flying, l)
		} else if !l.to.asleep && !l.to.cutOff && !l.from.cutOff && f.dice.Float64() >= f.loss {
			l.to.Receive(f.now, peer.Identity{Contact: peer.Contact{ID: l.from.id, Addr: somewhere}, Campus: l.from.campus, Cost: 28 + link.Overhead + 1 + len(l.message)}, l.message)
		}
	}
	for _, n := range f.nodes {
		if !n.asleep && n.Deadline() <= f.now {
			n.Tick(f.now)
		}
	}
}

func (f *fleet) run(d time.Duration) {
	for range d / step {
		f.step()
	}
}

// await returns how long it took for every node that is awake to meet a condition.
func (f *fleet) await(t *testing.T, limit time.Duration, met func(*node) bool) time.Duration {
	t.Helper()
	start := f.now
	for slices.ContainsFunc(f.nodes, func(n *node) bool { return !n.asleep && !met(n) }) {
		if f.step(); f.now-start > limit {
			t.Fatalf("not within %v", limit)
		}
	}
	return f.now - start
}

func (f *fleet) informed(n *node) bool { return n.Informed(f.now) }

func obeyed(count int) func(*node) bool { return func(n *node) bool { return len(n.obeyed) == count } }

func (f *fleet) sign(o member.Order) member.Order { return issuer.Order(o, fake.Wall(f.now)) }

// takedowns are dated a millisecond apart, from the given one on.
func takedowns(first, count int) (orders []member.Order) {
	for i := first; i < first+count; i++ {
		orders = append(orders, issuer.Order(member.TakedownOf(blob.Key{byte(i), byte(i >> 8)}), time.UnixMilli(int64(i))))
	}
	return orders
}

func (f *fleet) restoreEverywhere(orders []member.Order) {
	for _, n := range f.nodes {
		for _, o := range orders {
			n.Restore(f.now, o)
		}
	}
}

func TestAnOrderReachesEveryNodeDespiteLossAndDeadPartners(t *testing.T) {
	f := newFleet(2000)
	f.loss = 0.05
	for _, n := range f.nodes[1800:] {
		n.asleep = true
	}
	f.nodes[0].Submit(f.now, f.sign(member.Revocation(7)))
	t.Log("took", f.await(t, 20*time.Second, obeyed(1)))
}

func TestAgreementCostsLittleHoweverManyOrdersThereAre(t *testing.T) {
	const minute = 60
	f := newFleet(20)
	f.restoreEverywhere(takedowns(0, 4000))
	total := 0
	for _, n := range f.nodes {
		n.bytes = 0
	}
	f.run(minute * time.Second)
	for _, n := range f.nodes {
		total += n.bytes
	}
	rate := total / len(f.nodes) / minute
	if t.Log(rate, "B/s"); rate > 100 {
		t.Error("that is over the budget")
	}
}

func TestANodeIsNotInformedUntilItHasWhatItMissed(t *testing.T) {
	for name, away := range map[string]struct {
		length      time.Duration
		leave, back func(*node)
	}{
		"short sleep": {4 * time.Second, func(n *node) { n.asleep = true }, func(n *node) { n.asleep = false }},
		"cut":         {time.Minute, func(n *node) { n.cutOff = true }, func(n *node) { n.cutOff = false }},
		"restart":     {time.Second, func(n *node) { n.asleep = true }, func(n *node) { n.asleep = false; n.start(false) }},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(40)
			absent := f.nodes[20:] // Half of their partners are as much behind as they are.
			for _, n := range absent {
				away.leave(n)
			}
			for _, o := range takedowns(0, 20) {
				for _, n := range f.nodes[:20] {
					n.Submit(f.now, o)
				}
			}
			f.run(away.length)
			for _, n := range absent {
				away.back(n)
			}
			f.await(t, 5*time.Second, func(n *node) bool {
				if f.informed(n) && len(n.obeyed) < 20 {
					t.Fatalf("node %d would serve with %d of 20 orders", n.id, len(n.obeyed))
				}
				return f.informed(n)
			})
		})
	}
}

// A member that was expelled hears no more orders, yet believes itself informed, and a sleeper does not
// know to shun it.
func TestOnePartnerThatWithholdsOrdersCannotFoolASleeper(t *testing.T) {
	f := newFleet(5)
	sleeper, withholder := f.nodes[0], f.nodes[1]
	withholder.config.Network = member.Network{1}
	for i, order := range takedowns(0, 50) {
		sleeper.asleep = true
		for _, n := range f.nodes[2:] {
			n.Submit(f.now, order)
		}
		f.run(4 * time.Second)
		sleeper.asleep, withholder.catchUp.stage, withholder.reach.heardAt = false, informed, f.now
		f.await(t, 5*time.Second, func(n *node) bool { return n != sleeper || f.informed(n) })
		if sleeper.Len() <= i {
			t.Fatalf("it would serve without order %d", i)
		}
	}
}

type listener struct {
	peer.Layer
	heard int
}

func (l *listener) Receive(peer.Time, peer.Identity, []byte) { l.heard++ }

func TestAGuardedLayerHearsNothingUntilTheSpeakersHaveGivenTheNews(t *testing.T) {
	f := newFleet(1 + witnesses)
	n := f.nodes[0]
	n.start(false)
	n.config.Partner = func() (peer.Info, bool) { return peer.Info{}, false }
	var layer listener
	for _, want := range []int{0, witnesses} {
		for _, speaker := range f.nodes[1:] {
			n.Guard(&layer).Receive(f.now, peer.Identity{Contact: peer.Contact{ID: speaker.id}}, nil)
		}
		if layer.heard != want {
			t.Fatalf("heard %d messages, want %d", layer.heard, want)
		}
		f.run(2 * step)
	}
}

func TestAfterAPowerCutOfEverybodyTheNodesSettle(t *testing.T) {
	f := newFleet(10)
	f.nodes[3].Submit(f.now, f.sign(member.Revocation(7)))
	for _, n := range f.nodes {
		n.start(false)
	}
	f.await(t, 3*time.Second, f.informed)
	f.await(t, 0, obeyed(1))
}

func TestAFounderNeverWaitsAndALonerServesItsOwnUserInTheEnd(t *testing.T) {
	f := newFleet(1)
	if loner := f.nodes[0]; f.informed(loner) || !loner.Offline(f.now) {
		t.Error("a node that has found nobody should be offline")
	}
	f.nodes[0].start(true)
	f.run(time.Minute)
	f.await(t, 0, f.informed)
	f.add()
	f.await(t, time.Second, f.informed)
}

func TestBooksThatDifferAnywhereBecomeOne(t *testing.T) {
	all := takedowns(0, 100)
	for gap := range 20 {
		f := newFleet(2)
		for i, o := range all {
			for j, n := range f.nodes {
				if i != [2]int{5 * gap, 99 - 3*gap}[j] {
					n.Restore(f.now, o)
				}
			}
		}
		f.await(t, 15*time.Second, obeyed(len(all)))
	}
}

func TestANewcomerFetchesALongBookAboutOnce(t *testing.T) {
	const count = 1000
	f := newFleet(10)
	f.restoreEverywhere(takedowns(0, count))
	f.loss = 0.01
	newcomer := f.add()
	took := f.await(t, 20*time.Second, f.informed)
	if t.Log(newcomer.bytes, "bytes in", took); newcomer.Len() != count || newcomer.bytes > 2*count*len(newcomer.kept[0].Marshal()) {
		t.Errorf("it has %d orders", newcomer.Len())
	}
}

func TestAVeryLongBookIsFetchedUnderTheCeilingAndToItsEnd(t *testing.T) {
	const count = 5000
	f := newFleet(3)
	f.restoreEverywhere(takedowns(0, count))
	newcomer := f.add()
	for !newcomer.Informed(f.now) && f.now < 10*time.Minute {
		before := newcomer.bytes
		if f.run(time.Minute); newcomer.bytes-before > 60*upkeep.Limit {
			t.Errorf("it spent %d bytes in a minute", newcomer.bytes-before)
		}
	}
	if !newcomer.Informed(f.now) || newcomer.Len() != count {
		t.Errorf("it has %d orders", newcomer.Len())
	}
}

func TestOnlyTheAuthorityCanGiveAnOrder(t *testing.T) {
	f := newFleet(5)
	genuine := f.sign(member.Revocation(7))
	retargeted, redated := member.Revocation(8), genuine
	retargeted.Issued, retargeted.Signature = genuine.Issued, genuine.Signature
	redated.Issued++
	f.nodes[0].Submit(f.now, genuine)
	for _, forged := range []member.Order{retargeted, redated, member.NewIssuer().Order(member.Revocation(9), fake.Wall(0))} {
		if f.nodes[0].Submit(f.now, forged) {
			t.Errorf("took %v", forged)
		}
		f.nodes[4].book.add(forged) // and this member offers it to all
	}
	f.run(time.Minute)
	for _, n := range f.nodes[:4] {
		if !slices.Equal(n.obeyed, []member.Order{genuine}) {
			t.Errorf("obeyed %v", n.obeyed)
		}
	}
}

func TestACampusIsWrittenOffEverywhereInSecondsAndAgainAfterARestart(t *testing.T) {
	f := newFleet(1000)
	f.loss = 0.01
	sleeper := f.nodes[3]
	sleeper.asleep = true
	var gone []ring.ID
	for id := range ring.ID(750) {
		gone = append(gone, 5000+id)
	}
	orders := member.WriteOffsOf(gone)
	for _, order := range orders {
		f.nodes[0].Submit(f.now, f.sign(order))
	}
	t.Log("after", f.await(t, 15*time.Second, obeyed(len(orders))))
	f.run(10 * time.Minute)
	sleeper.asleep = false
	f.nodes[4].start(false)
	f.await(t, 10*time.Second, obeyed(len(orders)))
	for _, n := range f.nodes {
		var named []ring.ID
		for _, order := range n.obeyed {
			named = append(named, order.Nodes()...)
		}
		if slices.Sort(named); !slices.Equal(named, gone) {
			t.Fatalf("node %d wrote off %d machines", n.id, len(named))
		}
	}
}

func FuzzReceive(f *testing.F) {
	known := takedowns(0, 12)
	f.Add(ask{ladder: ladder{{span{middle, top}, 2, digest{1}}, {span: span{bottom, middle}}}}.encode())
	f.Add(encodeKey(kindWant, blob.Key{1}))
	f.Add([]byte{kindSheet, 0, 1})
	f.Add(query{tag: tag{3}}.encode())
	f.Add(memberQuery{members: []ring.ID{7}, has: []mark{{1}}}.encode())
	f.Add(ask{isShort: true, ladder: new(book).ladder()}.encode())
	f.Add(page{more: true, rung: 1, orders: known[:2]}.encode())
	f.Fuzz(func(t *testing.T, message []byte) {
		fleet := newFleet(2)
		fleet.restoreEverywhere(known)
		n := fleet.nodes[0]
		n.asks = []pendingAsk{{to: peer.Contact{ID: 1}, sentAt: fleet.now, ladder: n.book.ladder(), whole: true}}
		n.Receive(fleet.now, peer.Identity{Contact: peer.Contact{ID: 1}}, message)
		if len(n.kept) > 0 || len(fleet.flying) > 4 {
			t.Errorf("kept %v and sent %d messages", n.kept, len(fleet.flying))
		}
	})
}

// impostor plays a partner by hand. It answers each ask of its victim's with the page that next makes, after a pause.
func (f *fleet) impostor(victim *node, pause time.Duration, next func(ask) page) (act func()) {
	self := f.add()
	self.asleep = true
	from, lastNonce := peer.Identity{Contact: peer.Contact{ID: self.id}}, uint32(0)
	return func() {
		i := slices.IndexFunc(victim.asks, func(a pendingAsk) bool { return a.to.ID == self.id })
		if i < 0 { // it claims to have news, and so is asked
			victim.Receive(f.now, from, ask{ladder: ladder{{span{bottom, top}, MaxOrders, digest{1}}}}.encode())
		} else if a := victim.asks[i]; f.now-a.sentAt >= pause && a.nonce != lastNonce {
			p := next(ask{ladder: a.ladder})
			p.nonce = a.nonce
			victim.Receive(f.now, from, p.encode())
			if i < len(victim.asks) && victim.asks[i].to.ID == self.id && victim.asks[i].sentAt == a.sentAt {
				lastNonce = victim.asks[i].nonce // which was never sent to it
			}
		}
	}
}

func TestAPartnerThatDripsOrdersCannotKeepANodeBehind(t *testing.T) {
	f, all := newFleet(10), takedowns(0, 600)
	f.restoreEverywhere(all)
	victim, dripped := f.add(), 0
	drip := f.impostor(victim, step, func(a ask) page {
		dripped++
		return page{more: true, rung: slices.IndexFunc(a.ladder, func(r rung) bool { return r.count == 0 && r.ofTakedowns() }) & 0xff, orders: all[len(all)-dripped:][:1]}
	})
	for began := f.now; !victim.Informed(f.now); f.step() {
		if drip(); f.now-began > 8*time.Second {
			t.Fatalf("it is still behind, with %d orders", victim.Len())
		}
	}
	if victim.Len() != len(all) {
		t.Errorf("it stopped at %d orders", victim.Len())
	}
}

func TestAForgerOfOrdersIsSeldomAsked(t *testing.T) {
	f, forgeries := newFleet(3), 0
	forge := f.impostor(f.nodes[0], 0, func(ask) page {
		forgeries++
		return page{orders: []member.Order{member.NewIssuer().Order(member.Revocation(1), fake.Wall(f.now))}}
	})
	for range 10 * time.Second / step {
		forge()
		f.step()
	}
	if forgeries == 0 || forgeries > 10 {
		t.Errorf("in ten seconds it checked %d forgeries", forgeries)
	}
}

func TestAWaitingClientHasANewcomerBriefedInRoundTrips(t *testing.T) {
	f := newFleet(20)
	f.nodes[0].Submit(f.now, issuer.Order(member.Order{Kind: member.Found}, time.UnixMilli(1)))
	f.run(10 * time.Second)
	newcomer, began := f.add(), f.now
	for !newcomer.Briefed(f.now) {
		newcomer.Hasten(f.now)
		if f.step(); f.now-began > eagerPeriod {
			t.Fatal("it waited for its next round")
		}
	}
}

func TestTheFoundersIDTravelsWithItsOrder(t *testing.T) {
	f, founding := newFleet(20), issuer.Order(member.Order{Kind: member.Found, Founder: 7}, time.UnixMilli(1))
	f.nodes[0].Submit(f.now, founding)
	f.run(20 * time.Second)
	founding.Founder = 0 // as the authority has it
	for i, node := range f.nodes {
		taken := node.Submit(f.now, founding)
		if kept, _ := issuer.Network().ParseOrder(node.Orders()[0].Marshal()); !taken || kept.Founder != 7 {
			t.Errorf("node %d takes %v for the founder, and takes the order again: %t", i, kept.Founder, taken)
		}
	}
}
