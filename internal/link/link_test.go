package link_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"driftwood/internal/link"
	"driftwood/internal/link/fake"
	"driftwood/internal/member"
	"driftwood/internal/peer"
)

// One-way trips from a question to its answer.
const (
	direct     = 2
	handshaken = 4
	challenged = 4
	bounced    = 6
)

func TestFirstContactCostsNoExtraRoundTrip(t *testing.T) {
	w := newWorld(t)
	a, b := w.start(w.issue(member.Terms{Campus: "north", MayPublish: true, MayStore: true})), w.add("south")
	w.now += time.Minute
	a.ask(b, direct)
	want := peer.Identity{
		Contact: a.contact(), Campus: peer.CampusOf("north"), CampusName: "north", MayPublish: true, MayStore: true,
		Cost: 28 + len(w.record[0].bytes),
	}
	if b.lastFrom != want || a.lastFrom.MayPublish || a.lastFrom.MayStore || a.lastFrom.Contact != b.contact() {
		t.Errorf("the senders were %+v and %+v", b.lastFrom, a.lastFrom)
	}
}

func TestTheLongestMessageGoesBesideTheHandshake(t *testing.T) {
	w := newWorld(t)
	a, b := w.pair()
	longest := strings.Repeat("x", link.MaxSealed)
	a.say(b, longest)
	a.say(b, strings.Repeat("y", link.MaxMessage)) // which pays for what follows
	w.bring(w.take()...)
	b.inbox = nil
	b.say(a, longest)
	w.settle()
	a.expect(longest)
	b.expect(longest)
}

func TestOnlyAPublicFirstMessageCanBeOverheard(t *testing.T) {
	w := newWorld(t)
	a, b := w.pair()
	a.say(b, "first?")
	a.say(b, "secret?")
	w.settle()
	a.say(b, "second?")
	b.say(a, "third?")
	w.settle()
	b.expect("first?", "secret?", "second?", "third!")
	if !w.overheard("first?") || w.overheard("first!") || w.overheard("sec") || w.overheard("third") {
		t.Error("wrong messages went in the clear")
	}
}

func TestABurstOfSecretsWaitsForOneHandshake(t *testing.T) {
	const burst = 64
	w := newWorld(t)
	a, b := w.pair()
	for range burst {
		a.say(b, "secret"+strings.Repeat(".", 800))
	}
	if hellos, trips := len(w.flying), w.settle(); hellos > 2 || trips != handshaken-1 || len(b.inbox) != burst {
		t.Errorf("%d hellos and %d trips brought %d messages", hellos, trips, len(b.inbox))
	}
}

func TestACallerIsToldWhenItsWaitForTheHandshakeEnded(t *testing.T) {
	w := newWorld(t)
	a, b := w.pair()
	began := w.now
	for a.say(b, "secret?"); len(w.flying) > 0; w.bring(w.take()...) {
		w.now += time.Millisecond
	}
	if a.expect("secret!"); a.lastFrom.Welcomed != began+2*time.Millisecond || b.lastFrom.Welcomed != 0 {
		t.Errorf("the caller was welcomed after %v, and the callee at %v", a.lastFrom.Welcomed-began, b.lastFrom.Welcomed)
	}
}

func TestACalleeMayAnswerFromAnotherOfItsAddresses(t *testing.T) {
	w := newWorld(t)
	a, b := w.pair()
	dialled := peer.Contact{ID: b.credential.ID, Addr: stranger}
	w.nodes[stranger] = b
	b.SetAddresses([]netip.AddrPort{b.addr, stranger})
	for range 3 {
		a.Send(w.now, dialled, []byte("there?"), a)
		if trips := w.settle(); trips != direct || a.lastFrom.Contact != dialled {
			t.Fatalf("after %d trips the answer came from %v", trips, a.lastFrom.Contact)
		}
		a.expect("there!")
		b.expect("there?")
		b.ask(a, direct)
	}
}

func TestSizesAreAsDocumentedAndTheFakeAgrees(t *testing.T) {
	for _, w := range []*world{newWorld(t), newFakeWorld(t)} {
		a, b := w.pair()
		b.restart()
		for range 2 {
			a.say(b, "?")
			w.settle()
		}
		var sizes []int
		for _, p := range w.record {
			sizes = append(sizes, len(p.bytes))
		}
		// hello, challenge, response, welcome, data, data
		if want := []int{245, 26, 74, 246, 23, 23}; !slices.Equal(sizes, want) {
			t.Errorf("%T: datagrams of %v bytes, want %v", w.suite, sizes, want)
		}
	}
}

func TestTheLargestMessageFitsTheLargestHello(t *testing.T) {
	w := newWorld(t)
	campus := strings.Repeat("c", member.MaxCampusName)
	a, b := w.add(campus), w.add(campus) // They have just started, so the hello needs a cookie too.
	text := strings.Repeat("x", link.MaxMessage-1)
	a.say(b, text+"?")
	w.settle()
	a.expect(text + "!")
}

func TestAMessageWithNoReplyStillOpensASession(t *testing.T) {
	w := newWorld(t)
	a, b := w.pair()
	a.say(b, "one")
	w.settle()
	if cost := a.say(b, "two"); cost != 28+link.Overhead-3+len("two") { // its counter has one byte of four
		t.Errorf("the second message cost %d bytes", cost)
	}
}

func TestBothSidesCallAtOnce(t *testing.T) {
	w := newWorld(t)
	a, b := w.pair()
	a.say(b, "a?")
	b.say(a, "b?")
	w.settle()
	a.expect("b?", "a!")
	b.expect("a?", "b!")
	a.ask(b, direct)
	b.ask(a, direct)
}

func TestAnyOneOfSeveralWelcomesIsEnough(t *testing.T) {
	w := newWorld(t)
	a, b := w.pair()
	for _, text := range []string{"1?", "2?", "3?", "4?"} {
		a.say(b, text)
	}
	hellos := w.take()
	w.bring(hellos[3], hellos[1], hellos[2])
	b.expect("4?", "2?", "3?")
	welcomes := w.take()
	w.bring(welcomes[2], welcomes[1])
	a.expect("3!", "2!")
	if n := b.Stats().Handshakes; n != 1 {
		t.Errorf("%d handshakes for one call", n)
	}
}

func TestACalleeWhoseWelcomeWasLostCanStillSpeakFirst(t *testing.T) {
	w := newWorld(t)
	a, b := w.pair()
	a.say(b, "hello")
	w.bring(w.take()...)
	b.expect("hello")
	w.take()
	w.now += time.Minute
	b.ask(a, bounced)
}

func TestARestartedPeerGetsTheMessageWithoutARetryAndInSecret(t *testing.T) {
	w := newWorld(t)
	a, b := w.pair()
	a.ask(b, direct)
	b.restart()
	w.now += 10 * time.Second
	w.record = nil
	a.ask(b, bounced)
	if w.overheard("question") {
		t.Error("a bounce brought a message into the clear")
	}
	a.ask(b, direct)
}

func TestARestartedPeerThatSpeaksFirstIsAnsweredAtOnce(t *testing.T) {
	w := newWorld(t)
	a, b := w.pair()
	for range 5 {
		a.ask(b, direct)
		a.restart()
		w.now += time.Second
	}
	if n := b.Stats().Sessions; n > 2 {
		t.Errorf("one member holds %d sessions", n)
	}
}

func TestAPeerMovesToAnotherAddress(t *testing.T) {
	w := newWorld(t)
	a, b := w.pair()
	a.ask(b, direct)
	delete(w.nodes, a.addr)
	a.addr = stranger
	w.nodes[a.addr] = a
	a.ask(b, bounced)
	b.ask(a, direct)
}

func TestTwoProcessesWithOneCredentialAreBothServed(t *testing.T) {
	w := newWorld(t)
	a, b := w.pair()
	twin := w.start(a.credential)
	w.now += time.Minute
	for range 3 {
		a.ask(b, direct)
		twin.ask(b, direct)
	}
	b.ask(a, direct)
}

func TestALabOfClonesKeepsItsSessions(t *testing.T) {
	w := newWorld(t)
	a, b := w.pair()
	lab := []*node{a}
	for range 20 {
		lab = append(lab, w.start(a.credential))
	}
	w.now += time.Minute
	for _, clone := range lab {
		clone.say(b, "hello?")
		w.settle()
		clone.expect("hello!")
		b.expect("hello?")
	}
	for _, clone := range lab {
		b.ask(clone, direct)
	}
	if s := b.Stats(); s.Bounces > 0 || s.Handshakes != uint64(len(lab)) {
		t.Errorf("%d clones cost %+v", len(lab), s)
	}
	lab[1].ask(a, direct)
}

func TestOnePeerAtManyAddressesCannotFillTheTable(t *testing.T) {
	w := newFakeWorld(t)
	a, b := w.pair()
	for range 300 {
		w.now += time.Second / 4
		w.start(a.credential).say(b, "hello")
		w.settle()
	}
	if s := b.Stats(); s.Handshakes != 300 || s.Sessions > 128 {
		t.Errorf("it has cost %+v", s)
	}
}

func TestAMessageReachesOnlyTheMemberItIsFor(t *testing.T) {
	w := newWorld(t)
	a, b := w.pair()
	c := w.add("east")
	for range 2 { // without a session with b, and with one
		a.Send(w.now, peer.Contact{ID: b.credential.ID, Addr: c.addr}, []byte("for b"), a)
		w.settle()
		c.expect()
		a.say(b, "hello")
		w.settle()
	}
}

func TestANewcomerLearnsWhoIsAtAnAddress(t *testing.T) {
	w := newWorld(t)
	a, b := w.pair()
	a.Send(w.now, peer.Contact{Addr: b.addr}, []byte("who?"), a)
	a.Send(w.now, peer.Contact{Addr: a.addr}, []byte("me?"), a)
	w.settle()
	a.expect("who!")
	b.expect("who?")
	a.ask(b, direct)
}

func TestWrongAndJumpingClocksCostOneRoundTrip(t *testing.T) {
	const year = 365 * 24 * time.Hour
	w := newWorld(t)
	a, b := w.pair()
	for _, skew := range []time.Duration{time.Minute, -time.Minute, 20 * year, -56 * year} {
		b.skew = skew
		a.ask(b, challenged)
		b.ask(a, direct)
		w.now += time.Hour
		b.ask(a, challenged)
		w.now += time.Hour
	}
}

func TestIdleSessionsEndWithoutABounce(t *testing.T) {
	for pause := 100 * time.Second; pause < 150*time.Second; pause += time.Second {
		w := newFakeWorld(t)
		a, b := w.pair()
		a.ask(b, direct)
		w.now += pause
		b.ask(a, direct)
		if n := a.Stats().Sessions; pause > 140*time.Second && n != 1 {
			t.Fatalf("%d sessions after %v", n, pause)
		}
	}
}

func TestAFullTableForgetsOldPeersButStillServesThem(t *testing.T) {
	const callers = 40_000
	w := newFakeWorld(t)
	first, busy := w.pair()
	first.ask(busy, direct)
	for range callers {
		w.now += time.Millisecond
		caller := w.add("crowd")
		caller.say(busy, "?")
		w.settle()
		caller.expect("!")
		w.record, busy.inbox, caller.Link = nil, nil, nil
	}
	if n := busy.Stats().Sessions; n >= callers {
		t.Errorf("%d sessions", n)
	}
	first.ask(busy, bounced)
}

func TestTheOperatorIsToldWhyPeersRefuse(t *testing.T) {
	w := newWorld(t)
	a, b := w.pair()
	for want, credential := range map[link.Refusal]member.Credential{
		link.Foreign: member.NewIssuer().Issue(member.Terms{Campus: "north"}),
		link.Expired: w.issue(member.Terms{Campus: "north", Expires: member.ExpiryAt(fake.Wall(0))}),
	} {
		a.credential = credential
		a.restart()
		a.say(b, "hello?")
		w.settle()
		b.expect()
		if stats := a.Stats(); stats.Refusals != 1 || !errors.Is(stats.Refusal, want) {
			t.Errorf("%+v, want %v", stats, want)
		}
	}
}

func TestASessionEndsWithItsCertificate(t *testing.T) {
	w := newWorld(t)
	a := w.start(w.issue(member.Terms{Campus: "north", Expires: member.ExpiryAt(fake.Wall(90 * time.Second))}))
	_, b := w.pair()
	a.ask(b, direct)
	w.now += 40 * time.Second
	a.say(b, "still here?")
	w.settle()
	b.expect()
}

func TestARenewedMemberCarriesOnPastItsFirstExpiry(t *testing.T) {
	w, issuer := newWorld(t), member.NewIssuer()
	w.issue = issuer.Issue
	a := w.start(w.issue(member.Terms{Campus: "north", Expires: member.ExpiryAt(fake.Wall(90 * time.Second))}))
	_, b := w.pair()
	a.ask(b, direct)
	a.Renew(issuer.Certify(a.credential.ID, a.credential.Key, member.Terms{Campus: "north"}))
	w.now += 40 * time.Second
	a.ask(b, bounced)
}

func TestARevokedMemberIsCutOffAtOnceAndToldWhy(t *testing.T) {
	w := newWorld(t)
	a, b := w.pair()
	a.ask(b, direct)
	b.Revoke(a.credential.ID)
	a.say(b, "still here?")
	b.say(a, "anything")
	b.Send(w.now, peer.Contact{Addr: a.addr}, []byte("who?"), b)
	w.settle()
	a.expect("who?")
	b.expect()
	if why := a.Stats().Refusal; why != link.Revoked {
		t.Errorf("it was told: %v", why)
	}
}

// Whatever loss, reordering, copies, restarts and clock jumps came before, a few retries get through.
func TestNoStormLeavesAPairStuck(t *testing.T) {
	for seed := range uint64(2000) {
		w, dice := newFakeWorld(t), rand.New(rand.NewPCG(seed, 0))
		a, b := w.pair()
		for step := range 60 {
			from, to := a, b
			if dice.IntN(2) == 0 {
				from, to = b, a
			}
			switch dice.IntN(12) {
			case 0:
				from.restart()
			case 1:
				from.skew = time.Duration(dice.IntN(20)-10) * time.Second
			case 2:
				w.now += time.Duration(dice.IntN(1<<dice.IntN(18))) * time.Millisecond
			case 3, 4, 5:
				from.say(to, fmt.Sprint(step, "?"))
			default:
				if n := len(w.record); n > 0 {
					w.bring(w.record[n-1-dice.IntN(min(n, 4))])
				}
			}
		}
		w.take()
		for try := 0; !slices.Contains(a.inbox, "calm!"); try++ {
			if try == 16 {
				t.Fatalf("seed %d: no answer in 4 s", seed)
			}
			a.say(b, "calm?")
			w.settle()
			w.now += 250 * time.Millisecond
		}
	}
}

func BenchmarkQuestionAndAnswer(b *testing.B) {
	for name, newWorld := range map[string]func(testing.TB) *world{"standard": newWorld, "fake": newFakeWorld} {
		for state, pause := range map[string]time.Duration{"first": time.Hour, "later": 0} {
			b.Run(name+"/"+state, func(b *testing.B) {
				w := newWorld(b)
				x, y := w.pair()
				for b.Loop() {
					w.now += pause
					x.say(y, "question?")
					w.settle()
					w.record, x.inbox, y.inbox = nil, nil, nil
				}
			})
		}
	}
}

// crowd returns a node, and some hundred members that it has never met.
func (w *world) crowd() (victim *node, members []*node) {
	victim = w.add("north")
	for range 300 {
		members = append(members, w.add("south"))
	}
	w.now += time.Minute
	return victim, members
}

func TestHundredsOfMembersCannotPushOthersSessionsOut(t *testing.T) {
	w := newFakeWorld(t)
	victim, members := w.crowd()
	friend := members[0]
	friend.ask(victim, 2)
	for port := range uint16(128) {
		w.now += time.Second / 2
		for _, m := range members[1:] {
			delete(w.nodes, m.addr)
			m.addr = netip.AddrPortFrom(m.addr.Addr(), 1+port)
			m.restart()
			m.say(victim, "hello")
		}
		w.settle()
	}
	if sessions := victim.Stats().Sessions; sessions > 20_000 {
		t.Errorf("it has %d sessions", sessions)
	}
	victim.inbox = nil
	friend.ask(victim, 2)
}

func TestHundredsOfMembersHaveFewOfTheirHellosChecked(t *testing.T) {
	w := newFakeWorld(t)
	victim, members := w.crowd()
	for _, m := range members[1:] {
		for range 50 {
			m.say(victim, "hello")
		}
	}
	if w.settle(); len(victim.inbox) > 2000 {
		t.Errorf("it has checked %d in a second", len(victim.inbox))
	}
	victim.inbox = nil
	members[0].ask(victim, 2)
}

func TestAMessageForKeepersReachesNoOtherMember(t *testing.T) {
	w := newWorld(t)
	a, reader := w.pair()
	keeper := w.start(w.issue(member.Terms{Campus: "east", MayStore: true}))
	for range 2 { // without a session, and with one
		a.say(reader, "secret for keepers")
		a.say(keeper, "secret for keepers")
		w.settle()
		reader.expect()
		keeper.expect("secret for keepers")
	}
}
