// Package reach finds out whether others can dial a node, and at which address.
//
// The node asks a helper, which has a third member send a probe from a socket that the node has never
// sent to, and from another campus, since a firewall at a campus's border stops nothing from within.
// One probe that arrives makes it a member. But laptops visit other campuses than their credentials name, so a node
// stays one only if members of several campuses reach it too, as soon as it knows of them.
//
// A node is a guest only on positive evidence: helpers keep confirming that probes were sent, so the path works,
// and yet none arrives. Silence proves nothing, and so a cut cannot make a guest of a member.
package reach

import (
	"net/netip"
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

const (
	// probeMark is a probe's first byte. The link's datagrams never start with it.
	probeMark = 0x7f
	// probeCopies go out for each request.
	probeCopies = 3

	// How many confirmations without a probe settle the matter. At 20% loss a newcomer is misjudged once in
	// two million starts, and tests again in a moment; for a member it takes 24 lost probes, and two helpers.
	newcomerEvidence, guestEvidence, memberEvidence = 3, 1, 8

	// enoughCampuses allows for one that is within the node's border, and for one prober that is a visitor there.
	enoughCampuses = 3

	// grace is how long after a confirmation its probes may still arrive. They had a shorter way to go.
	grace = 50 * time.Millisecond
	// askPatience is how long a helper has to confirm. A request takes two round trips.
	askPatience = 300 * time.Millisecond
	// lonelyAfter is how many requests may go unconfirmed before helpers are asked to do without a third member.
	lonelyAfter = 6

	// A guest tests again at intervals that grow from the first of these to the second, and a member at the last.
	firstRetest, guestRetest, memberRetest = time.Second, time.Minute, 5 * time.Minute
	// hintPause limits the tests that peers can set off by claiming to see another address.
	hintPause = 15 * time.Second
)

// Host is what the test needs of the rest of the node.
type Host interface {
	// Helper picks somebody to ask. It should vary from call to call.
	Helper() (peer.Contact, bool)
	// Keeper picks a helper that may store.
	Keeper() (peer.Contact, bool)
	// Prober picks a member that shares no campus with some others.
	Prober(others []peer.Info) (peer.Info, bool)
	// Owns reports whether the link answers calls to an address.
	Owns(netip.AddrPort) bool
	// Third picks a live member to send a probe for somebody else: one outside that node's campus, if it knows any.
	Third(outside peer.Campus) (peer.Info, bool)
	// SendProbe sends from the second socket.
	SendProbe(to netip.AddrPort, datagram []byte)
	// Judged gives the outcome of each test. For a member, addr is where the probe reached it.
	Judged(now peer.Time, standing gossip.Standing, addr netip.AddrPort)
}

// Tester tests its own node, and helps others with theirs.
type Tester struct {
	port    *gossip.Port
	host    Host
	relayed []relayed // others' tests
	outlet  outlet

	reachedAt    netip.AddrPort
	reachedBy    []peer.Info // there, each from another campus, since it was last a guest
	crossCheckAt peer.Time

	nextAt      peer.Time // of the next request, or the next test
	testAt      peer.Time // of a member's next test
	retest      time.Duration
	hintsFrom   peer.Time
	doubtsFrom  peer.Time
	currentTest // zero between tests
}

type currentTest struct {
	nonce       uint64
	unconfirmed int // requests since the last confirmation
	evidence    int
	witness     ring.ID
	seconded    bool // the evidence is from more than one helper
	stage       stage
	asked       map[uint64]peer.Info // for probes of their own, by a nonce each, since one may come after the next was asked for
}

// A stage says who helps. Each but the first repeats a test that was passed.
type stage uint8

const (
	byAnybody stage = iota
	byKeepers
	byCampuses // whose members send the probes themselves
)

// New makes a tester. A node of unknown standing starts its first test at the first tick.
func New(now peer.Time, port *gossip.Port, host Host) *Tester {
	t := &Tester{port: port, host: host, nextAt: now, retest: firstRetest, hintsFrom: now, doubtsFrom: now}
	if port.Standing == gossip.Member {
		t.nextAt += memberRetest
	}
	return t
}

// Retest starts a test now, unless one is running.
func (t *Tester) Retest(now peer.Time) {
	if t.nonce == 0 || t.stage == byCampuses {
		t.currentTest, t.retest, t.nextAt = currentTest{}, firstRetest, now
		t.port.WakeAt(now)
	}
}

// Doubt has a member repeat its test with a keeper, since its last helper may have lied. It is for when a lookup's answer has not come.
func (t *Tester) Doubt(now peer.Time) {
	if t.port.Standing == gossip.Member && t.nonce == 0 && now >= t.doubtsFrom {
		t.stage, t.nextAt, t.doubtsFrom = byKeepers, now, now+hintPause
		t.port.WakeAt(now)
	}
}

// Hurry has a newcomer that is waiting for a helper ask the next one now.
func (t *Tester) Hurry(now peer.Time) {
	if t.port.Standing == gossip.Untested && t.unconfirmed > 0 {
		t.nextAt = now
		t.port.WakeAt(now)
	}
}

// Heard looks for a sign that the node's address has changed: a message that was sent to another one.
func (t *Tester) Heard(now peer.Time, m *gossip.Message) {
	if t.port.Standing == gossip.Untested || t.port.Advertise.IsValid() || now < t.hintsFrom {
		return
	}
	if m.SentTo != gossip.AddrHash(t.port.Self.Addr, m.Stamp) {
		t.hintsFrom = now + hintPause
		if t.nonce == 0 {
			t.nextAt = now
			t.port.WakeAt(now)
		}
	}
}

// Tick sends the next request, or gives the verdict.
func (t *Tester) Tick(now peer.Time) {
	if t.port.Standing == gossip.Member && t.nonce == 0 && now < t.nextAt && now >= t.crossCheckAt && t.reachedAt.IsValid() {
		t.crossCheck(now)
	}
	if now >= t.nextAt {
		switch {
		case t.convinced():
			t.conclude(now, gossip.Guest, t.port.Self.Addr)
		case t.stage == byCampuses && t.unconfirmed > 2*lonelyAfter:
			wasMember, due := t.port.Standing == gossip.Member, t.testAt
			if t.conclude(now, gossip.Member, t.reachedAt); wasMember { // silence puts off no test
				t.nextAt, t.testAt = due, due
			}
		default:
			t.ask(now)
		}
	}
	t.port.WakeAt(t.nextAt)
}

func (t *Tester) convinced() bool {
	switch t.port.Standing {
	case gossip.Member:
		return t.evidence >= memberEvidence && t.seconded
	case gossip.Guest:
		return t.evidence >= guestEvidence
	}
	return t.evidence >= newcomerEvidence
}

func (t *Tester) ask(now peer.Time) {
	if t.nonce == 0 {
		t.nonce = t.port.Rand.Uint64() | 1
	}
	t.unconfirmed++
	t.nextAt = now + min(askPatience*time.Duration(1+t.unconfirmed/lonelyAfter), t.port.Round)
	if t.stage != byCampuses {
		if helper, ok := t.helper(now); ok {
			if t.AskAlso(now, helper); t.port.Spares(now, helper.ID) { // which may not answer
				t.nextAt = now + min(t.retest<<min(t.unconfirmed-1, lonelyAfter), guestRetest/2) // a new verdict is the likeliest to be wrong
			}
		}
	} else if prober, ok := t.host.Prober(t.reachedBy); ok {
		nonce := t.nonce + 2*uint64(len(t.asked))
		t.asked[nonce] = prober
		t.request(now, prober.Contact, errand{nonce: nonce, alone: true})
	}
}

// AskAlso sends the request that is under way to one more helper.
func (t *Tester) AskAlso(now peer.Time, helper peer.Contact) {
	if t.unconfirmed > 0 && t.stage != byCampuses {
		t.request(now, helper, errand{nonce: t.nonce, alone: t.unconfirmed > lonelyAfter && t.port.Rand.IntN(2) == 0})
	}
}

func (t *Tester) request(now peer.Time, helper peer.Contact, e errand) {
	e.first = t.evidence == 0 && t.port.Standing != gossip.Guest
	t.port.Send(now, helper, gossip.DialAsk, e.write)
}

func (t *currentTest) has(nonce uint64) bool {
	_, isProbers := t.asked[nonce]
	return isProbers || t.nonce != 0 && nonce == t.nonce
}

// helper picks whom to ask. A guest may have one finger, and seeks no more while that is short of room, so it repeats a request elsewhere.
func (t *Tester) helper(now peer.Time) (peer.Contact, bool) {
	if t.stage == byKeepers && t.unconfirmed <= lonelyAfter {
		if keeper, ok := t.host.Keeper(); ok {
			return keeper, true
		}
	}
	helper, ok := t.host.Helper()
	if ok && t.unconfirmed > 1 && t.port.Spares(now, helper.ID) {
		if keeper, ok := t.host.Keeper(); ok {
			return keeper, true
		}
	}
	return helper, ok
}

func (t *Tester) conclude(now peer.Time, standing gossip.Standing, addr netip.AddrPort) {
	t.currentTest = currentTest{}
	if standing == gossip.Member {
		t.retest, t.nextAt = firstRetest, now+memberRetest/2+time.Duration(t.port.Rand.Int64N(int64(memberRetest)))
		t.testAt = t.nextAt
	} else {
		t.retest, t.nextAt, t.reachedBy = min(4*t.retest, guestRetest), now+t.retest, nil
	}
	t.port.WakeAt(t.nextAt)
	t.host.Judged(now, standing, addr)
}

// IsProbe reports whether a datagram is a probe.
func IsProbe(datagram []byte) bool { return len(datagram) > 0 && datagram[0] == probeMark }

// ReceiveProbe takes a datagram from anybody. Only one with the test's secret nonce counts for the test.
// The helper knows the nonce, and may be any member. So the address must be one that the link vouches for, and
// a guest wants a second opinion: its firewall lets in a probe that the helper sends from its usual port.
func (t *Tester) ReceiveProbe(now peer.Time, datagram []byte) {
	r := wire.NewReader(datagram)
	mark, nonce, addr := r.U8(), r.U64(), r.Addr()
	switch {
	case !r.OK() || mark != probeMark:
	case !t.has(nonce):
		t.outlet.noteStray(nonce)
	case !gossip.Dialable(addr) || !t.host.Owns(addr):
	case t.port.Standing == gossip.Guest && t.stage == byAnybody:
		t.repeat(now, byKeepers)
	case t.stage == byCampuses:
		if t.reachedBy = append(t.reachedBy, t.asked[nonce]); !t.crossCheck(now) {
			t.conclude(now, gossip.Member, t.reachedAt)
		}
	default:
		if addr != t.reachedAt {
			t.reachedAt, t.reachedBy = addr, nil
		}
		t.crossCheckAt = now + t.port.Round // a newcomer learns of other campuses only once it has a standing
		if t.port.Standing != gossip.Guest || !t.crossCheck(now) {
			t.conclude(now, gossip.Member, addr)
		}
	}
}

// crossCheck asks for a probe from one more campus, and reports whether one is needed and known.
func (t *Tester) crossCheck(now peer.Time) bool {
	t.crossCheckAt = now + hintPause
	if len(t.reachedBy) == enoughCampuses {
		return false
	}
	_, ok := t.host.Prober(t.reachedBy)
	if ok {
		t.repeat(now, byCampuses)
	}
	return ok
}

func (t *Tester) repeat(now peer.Time, by stage) {
	t.currentTest = currentTest{stage: by, asked: map[uint64]peer.Info{}}
	t.ask(now)
	t.port.WakeAt(t.nextAt)
}

func (t *Tester) confirmed(now peer.Time, m *gossip.Message, e *errand) {
	if !t.has(e.nonce) || t.unconfirmed == 0 {
		return
	}
	t.seconded = t.seconded || t.evidence > 0 && m.From.ID != t.witness
	t.unconfirmed, t.witness = 0, m.From.ID
	t.evidence++
	t.nextAt = now + grace
	if t.port.Standing == gossip.Member {
		t.nextAt = now + askPatience // spread out, so that no one burst of loss can take all the probes
		if t.evidence > 4*memberEvidence {
			t.currentTest, t.nextAt = currentTest{}, now+guestRetest // there is nobody to second it
		}
	} else if gossip.Dialable(e.dial) {
		t.port.Self.Addr = e.dial
	}
	t.port.WakeAt(t.nextAt)
}
