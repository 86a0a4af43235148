// Package orders brings the authority's signed orders to every node, by anti-entropy with a burst of
// rumour when there is news (Demers et al., "Epidemic algorithms for replicated database maintenance").
//
// The orders are a set that only grows, but for those whose place a Lapse takes, and each proves itself. So a member can withhold an order
// from one partner for one exchange, and can neither forge nor undo any. A node that has started,
// slept or been cut off knows that it may have missed some: see stage, and panel.go for whose word it takes.
//
// It waits only for the general orders, which are few. Those about certain keys or members come by the thousand, at the pace of upkeep,
// and meanwhile it asks its partners about each key (query.go) and each member (vetting.go) that it deals with.
package orders

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"driftwood/internal/member"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/upkeep"
)

const (
	// calmPeriod is the time between exchanges when there is no news.
	calmPeriod = 5 * time.Second
	// eagerPeriod is the same with news to tell, or while catching up.
	eagerPeriod = 250 * time.Millisecond
	// rumourLength is how many partners hear of news at once. That misses about e^-6 of the nodes,
	// which find out in their next calm exchange.
	rumourLength = 6
	// pulse is how often the layer looks at the clock, and oversleep how late it must be to have slept.
	pulse     = time.Second
	oversleep = 2 * time.Second
	// staleAfter is how long without a word from anybody counts as being cut off.
	staleAfter = 30 * time.Second
	// maxHastened is the asks of three eager rounds.
	maxHastened = 3 * (witnesses + 1)
	// settleTime is how long a node looks for an informed partner once it hears anybody at all.
	// There is none after a power cut of everybody.
	settleTime = 2 * time.Second
	// offlineAfter is how long a node tries to catch up before it concludes that it has no network.
	offlineAfter = 3 * time.Second

	// promiseLife is how long a node stays behind on partners' mere word that they have more.
	promiseLife = 10 * time.Second
	// slowLife is the same after an order of a large takedown, since the next may wait long for room.
	slowLife = 2 * time.Minute
	// resumeAfter is the pause of a download for which either side has no room.
	resumeAfter = 2 * time.Second

	// askLife and maxAsks bound the exchanges under way. A node seldom has more than two.
	askLife = 2 * time.Second
	maxAsks = 16
	// maxOverdue bounds those whose answers are still taken, for staleAfter. It is eight seconds of eager rounds.
	maxOverdue = 8 * maxAsks
)

// Config joins a Gossip to its surroundings.
type Config struct {
	Self    ring.ID
	Network member.Network
	Sender  peer.Sender
	Rand    *rand.Rand
	Ceiling *upkeep.Ceiling
	// Partner draws a live member. It is cheapest if the link has a session with it.
	Partner func() (peer.Info, bool)
	// Acquaintances lists the members that the node has heard from or of, dead or alive.
	Acquaintances func() []ring.ID
	// Calling reports whether a first word to somebody may yet be answered, and whether a handshake has got halfway.
	Calling func(peer.Time) (waiting, challenged bool)
	// Signs, if set, counts what has come before any session: pongs by TCP, and taps or their answers.
	Signs func() int64
	// Unread, if set, is told the IP bytes of each message that Guard keeps from its layer.
	Unread func(bytes int)
	// Founder says that the node starts a new network, so there is nothing that it can have missed.
	Founder bool

	// Keep is given each new order, to hand to Restore after a restart. If it is lost it is learnt again.
	Keep func(member.Order)
	// KeepSheet is the same for the sheets of lists, and RestoreSheet.
	KeepSheet func(member.Sheet)
	// Obey is called once in each run for each order, however old. The keys of a list come as takedowns of their own.
	Obey func(now peer.Time, order member.Order)
}

// A stage is which orders a node has compared since it last started, slept or was cut off.
type stage uint8

const (
	behind   stage = iota
	vetting        // the general ones, by the shortcut
	briefed        // all but the takedowns
	informed       // all
	alone          // it has founded a network and never had a partner, so there are none to miss
)

// Gossip is one node's set of orders. It is a peer.Layer.
type Gossip struct {
	config  Config
	book    book
	general book // the book's general orders
	lists   lists

	reach    reach
	catchUp  catchUp
	fetch    fetch
	pace     pace
	leads    leads
	behindAt peer.Time // when it was last not informed

	asks    []pendingAsk
	overdue []pendingAsk // nothing waits for these any more

	clientBytes int64
}

// catchUp is all that a node forgets when it falls behind.
type catchUp struct {
	stage       stage
	all, others panel // on the whole book, and on all but its takedowns
	debts       map[ring.ID]memberDebt
	hastened    int       // asks
	neededAt    peer.Time // when IsPoor was first asked, or zero

	short   shortcut
	members members
	keys    map[tag]*keyInquiry
}

// fetch is the orders that a node knows to be on their way.
type fetch struct {
	missing      span      // of the download, or zero
	resumeAt     peer.Time // when to go on with it, unless a page comes
	learntAt     peer.Time // when it last got a new order, or fell behind
	slowUntil    peer.Time // a large takedown may be on its way until then, though no order comes
	backlogUntil peer.Time // and so may a long row of separate ones
}

// pace is when a node speaks, and how much.
type pace struct {
	nextAsk, askedAt, peekedAt peer.Time
	rumours                    int // partners yet to be told

	haste   peer.Allowance // bytes of asks that the ceiling has no room for
	trickle peer.Allowance // bytes of large takedowns that it sends though either side has no room
	hashing peer.Allowance // orders that are hashed for others
	notices peer.Allowance // signatures that are checked unasked
}

// New returns a Gossip that knows no orders.
func New(now peer.Time, config Config) *Gossip {
	g := &Gossip{config: config, lists: newLists(), reach: reach{nextPulse: now, awakeSince: now, calledAt: now, freezingSince: peer.Never}}
	g.pace = pace{
		haste:   peer.Allowance{Rate: 100, Burst: 4000},                    // a rumour at once, and a quarter of what the ceiling leaves over
		trickle: peer.Allowance{Rate: 250, Burst: 2000},                    // an order every few seconds, so that they never stop
		hashing: peer.Allowance{Rate: 8 * MaxOrders, Burst: 8 * MaxOrders}, // a few hundredths of a core
		notices: peer.Allowance{Rate: 10, Burst: 10},
	}
	if g.fallBehind(now); config.Founder {
		g.catchUp.stage = alone
	}
	return g
}

// Restore takes back a genuine order from an earlier run.
func (g *Gossip) Restore(now peer.Time, order member.Order) {
	if g.book.add(order) {
		g.obey(now, order)
	}
}

// Submit takes an order from anywhere, and reports whether the node now has it.
func (g *Gossip) Submit(now peer.Time, order member.Order) bool {
	return g.book.has(order) || g.learn(now, order, true)
}

func (g *Gossip) learn(now peer.Time, order member.Order, tell bool) bool {
	if !g.config.Network.Ordered(order) || !g.book.add(order) {
		return false
	}
	g.config.Keep(order)
	g.obey(now, order)
	if order.Kind == member.TakedownList && g.isAt(informed) {
		g.lists.newUntil = now + newFor
	} else if order.Kind == member.TakedownList {
		g.lists.catchUp(now + g.stretch(listPatience))
	}
	if !order.IsTakedown() { // there may be more
		g.catchUp.others.lookOn(now)
	}
	if g.fetch.learntAt = now; tell && g.isAt(informed) { // What a node learns in catching up is news to nobody else.
		g.pace.rumours, g.pace.nextAsk = rumourLength, min(g.pace.nextAsk, max(now, g.pace.askedAt+eagerPeriod))
	}
	return true
}

func (g *Gossip) obey(now peer.Time, order member.Order) {
	if order.IsGeneral() {
		g.general.add(order)
	}
	if order.Kind == member.Rekey { // those may be the old key's, and the new one sends its own again
		g.dropHeld(order.Node())
	}
	if order.Kind == member.TakedownList {
		g.beginList(now, order.Key())
	} else {
		g.config.Obey(now, order)
	}
}

// Orders returns all that the node has, oldest first.
func (g *Gossip) Orders() []member.Order {
	all := slices.Clone(g.book.orders)
	slices.SortStableFunc(all, func(a, b member.Order) int { return cmp.Compare(a.Issued, b.Issued) })
	return all
}

// General returns the general orders, oldest first. The caller must not change them.
func (g *Gossip) General() []member.Order { return g.general.orders }

// Room is how many more orders of a kind the node takes. For revocations it counts the members.
func (g *Gossip) Room(kind member.OrderKind) int {
	if kind == member.Revoke {
		return max(0, MaxOrders-g.book.counts[kind]-g.book.named)
	}
	return MaxOrders - g.book.counts[kind]
}

// Ended is the latest end of a revocation that has passed by some time, or NeverExpires. A Lapse that names it drops them all.
func (g *Gossip) Ended(by time.Time) (end member.Expiry) {
	for _, order := range g.book.in(span{middle, top}) {
		if order.Kind == member.Revoke && order.Ends().Passed(by) {
			end = max(end, order.Ends())
		}
	}
	return end
}

// Len is how many orders the node has.
func (g *Gossip) Len() int { return len(g.book.orders) }

// Subjects is Len, but counts an order once for each key that it takes down, or each member that it expels.
func (g *Gossip) Subjects() int {
	return g.Len() + g.book.extra + g.book.named + g.lists.keys - len(g.lists.all)
}

// Informed reports whether the node has caught up since it last started, slept or was cut off.
func (g *Gossip) Informed(now peer.Time) bool {
	g.notice(now)
	return g.isAt(informed)
}

// Briefed reports whether the node has caught up with the general orders. See InformedOf and InformedAbout for the others.
func (g *Gossip) Briefed(now peer.Time) bool {
	g.notice(now)
	return g.isAt(vetting)
}

// IsAlone reports whether the node has founded a network, and has never had a partner.
func (g *Gossip) IsAlone() bool { return g.isAt(alone) }

// isAt reports whether the node has come to a stage, or past it.
func (g *Gossip) isAt(s stage) bool { return g.catchUp.stage >= s }

// notice comes first in every call, since any of them may be the first after a sleep.
func (g *Gossip) notice(now peer.Time) {
	switch {
	case now > g.reach.nextPulse+oversleep:
		g.wake(now)
	case g.isAt(alone):
	case g.isAt(vetting) && now-g.reach.heardAt > staleAfter:
		g.fallBehind(now)
	case !g.isAt(informed):
		g.advance(now)
	}
	g.reach.hadAll = g.reach.hadAll || !g.isAt(alone) && g.hasTakedowns(now)
}

// advance moves a node to the stage that its partners' answers allow.
func (g *Gossip) advance(now peer.Time) {
	c := &g.catchUp
	if g.reviewShortcut(now); !g.isAt(vetting) {
		g.lists.hurry(now)
		g.lists.catchUp(now + g.stretch(listPatience))
	}
	if g.agrees(now, &c.others, g.expects(middle)) {
		c.stage = max(c.stage, briefed)
	}
	// Amid a large takedown all partners may be behind alike, and the rest still to come.
	expectsMore := g.expects(bottom) || len(c.all.witnesses) == 0 && now < g.fetch.slowUntil
	if g.behindAt = now; !g.hasLeads(now) && !g.downloading() && g.agrees(now, &c.all, expectsMore) {
		c.stage = informed
	}
}

// agrees reports whether a comparison of books is over. A partner that has promised more is awaited like one that speaks.
func (g *Gossip) agrees(now peer.Time, p *panel, expectsMore bool) bool {
	owed := speaking
	if !expectsMore {
		owed = g.owed(now, p)
	}
	return g.judge(now, p, owed, reachTime) == answered
}

// believes reports whether a partner's mere word that it has more takedowns still holds the node up.
func (g *Gossip) believes(now peer.Time) bool {
	return g.isPatient(now) || now < g.fetch.slowUntil || now < g.fetch.backlogUntil
}

// lacks reports whether the node knows that there are orders which it has yet to fetch.
func (g *Gossip) lacks() bool { return g.downloading() || len(g.leads.all()) > 0 }

// canWait reports whether the node's asks can wait for room. One with leads is safe meanwhile, as it asks them about each key.
func (g *Gossip) canWait() bool {
	return g.isAt(informed) || g.isAt(briefed) && len(g.leads.proved) > 0
}

// expects reports whether orders above a place are on their way.
func (g *Gossip) expects(above place) bool {
	return g.fetch.missing.high.compare(above) > 0 || slices.ContainsFunc(g.asks, func(a pendingAsk) bool {
		return a.promised && a.ladder[0].high.compare(above) > 0
	})
}

// heard notes that there is a network to ask.
func (g *Gossip) heard(now peer.Time) {
	g.reach.heardAt = now
	g.catchUp.all.hear(now, settleTime)
	g.catchUp.others.hear(now, settleTime)
}

func (g *Gossip) fallBehind(now peer.Time) {
	g.pace.nextAsk, g.fetch.learntAt = now, now
	if !g.isAt(alone) {
		g.catchUp = catchUp{debts: map[ring.ID]memberDebt{}, keys: map[tag]*keyInquiry{}}
	}
}

// Deadline implements peer.Layer.
func (g *Gossip) Deadline() peer.Time {
	return min(g.reach.nextPulse, g.pace.nextAsk, g.lists.deadline(), g.catchUp.short.deadline(), g.catchUp.members.deadline())
}

// Tick implements peer.Layer.
func (g *Gossip) Tick(now peer.Time) {
	g.notice(now)
	g.reach.nextPulse = now + pulse
	g.noteAcquaintances()
	g.expire(now)
	g.forgetInquiries(now)
	g.seekSheets(now)
	g.takeShortcut(now)
	g.vet(now)
	if g.resume(now); now < g.pace.nextAsk {
		return
	}
	isEager, partners := !g.hearsNobody(now) && !g.isAt(informed) && !(g.isAt(vetting) && g.lacks()), 1
	if isEager && !g.downloading() && g.mayHurry(now) {
		partners = witnesses + 1 // one to spare
	}
	if !g.mayHurry(now) && g.canWait() && now-g.pace.askedAt < calmPeriod && now-g.reach.heardAt <= 2*calmPeriod {
		g.pace.nextAsk = now + pulse
		return
	}
	for range partners {
		g.askAnybody(now, isEager)
	}
	switch g.pace.askedAt = now; {
	case (g.pace.rumours > 0 || isEager || g.isAt(alone)) && g.mayHurry(now):
		g.pace.nextAsk = now + max(eagerPeriod, g.reach.trip/4)
	case g.pace.rumours > 0 || g.catchUp.stage != informed || now-g.reach.heardAt > 2*calmPeriod:
		g.pace.nextAsk = now + pulse
	default:
		g.pace.nextAsk = now + calmPeriod
	}
}

// Hasten is for a client that waits until the node is briefed. It asks for the witnesses that are missing, without
// waiting for the next round: a newcomer knows nobody in its first, and in its second it only fetches what it lacks.
func (g *Gossip) Hasten(now peer.Time) {
	for range witnesses + 1 - len(g.catchUp.all.witnesses) - len(g.asks) {
		if g.Briefed(now) || g.downloading() || g.catchUp.hastened == maxHastened || !g.mayHurry(now) {
			return
		}
		partner, ok := g.partner(now)
		if ok && !g.awaits(partner.ID) && !slices.Contains(g.catchUp.all.witnesses, partner.ID) {
			g.catchUp.hastened++
			g.ask(now, pendingAsk{to: partner})
		}
	}
}

// askAnybody spares the witnesses of a node that only looks for more of them.
func (g *Gossip) askAnybody(now peer.Time, isEager bool) {
	partner, ok := g.partner(now)
	if !ok || isEager && slices.Contains(g.catchUp.all.witnesses, partner.ID) {
		return
	}
	if g.isAt(alone) {
		g.catchUp.stage, g.reach.heardAt = informed, now
	}
	g.pace.rumours = max(0, g.pace.rumours-1)
	g.ask(now, pendingAsk{to: partner})
}
