// Package orders brings the authority's signed orders to every node, by anti-entropy with a burst of
// rumour when there is news (Demers et al., "Epidemic algorithms for replicated database maintenance").
//
// The orders are a set that only grows, but for those whose place a Lapse takes, and each proves itself. So a member can withhold an order
// from one partner for one exchange, and can neither forge nor undo any. A node that has started,
// slept or been cut off knows that it may have missed some: see Informed.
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
	// witnesses is how many informed partners must have nothing more before a node has caught up. One is
	// not enough: it may be the very member that the missing order expels.
	witnesses = 3
	// witnessTime is how long a node looks for the others after the first, as there may be none.
	witnessTime = 2 * eagerPeriod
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
	// Calling is link.Link.Calling.
	Calling func(peer.Time) (waiting, challenged bool)
	// Pongs, if set, is datagram.Socket.Pongs.
	Pongs func() int64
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

// Gossip is one node's set of orders. It is a peer.Layer.
type Gossip struct {
	config  Config
	book    book
	general book // the book's general orders
	lists   lists
	asks    []pendingAsk

	overdue  []pendingAsk  // nothing waits for these any more
	trip     time.Duration // the longest that an answer has lately taken, at tripAt
	tripAt   peer.Time
	owing    map[ring.ID]peer.Time // when each last spoke, of the members that were asked and are not among the answered
	answered map[ring.ID]bool      // while it was not briefed
	spokenAt peer.Time             // when any member last spoke, likewise

	freezingSince peer.Time // when the latest row of short sleeps began
	comparedAt    peer.Time // when it last asked a partner that had nothing more

	missing  span           // of the download, or zero
	resumeAt peer.Time      // when to go on with it, unless a page comes
	haste    peer.Allowance // bytes of asks that the ceiling has no room for
	trickle  peer.Allowance // bytes of large takedowns that it sends though either side has no room
	hashing  peer.Allowance // orders that are hashed for others

	notices peer.Allowance // signatures that are checked unasked

	short       shortcut
	vetting     vetting
	inquiries   map[tag]*inquiry
	leads       leads
	clientBytes int64

	nextPulse peer.Time
	nextAsk   peer.Time
	askedAt   peer.Time
	peekedAt  peer.Time
	rumours   int // partners yet to be told
	hastened  int // asks, since it last fell behind
	// neededAt is when IsPoor was first asked since then, or zero.
	neededAt peer.Time

	alone        bool // a founder that has never had a partner
	informed     bool
	hadAll       bool      // it has been informed, with every list, at some time since awakeSince
	briefed      bool      // it has caught up with all but the takedowns
	briefers     tally     // the informed partners that had nothing more but takedowns, while it was behind
	briefAt      peer.Time // when to make do without them
	learntAt     peer.Time // when it last got a new order, or fell behind
	slowUntil    peer.Time // a large takedown may be on its way until then, though no order comes
	backlogUntil peer.Time // and so may a long row of separate ones
	heardAt      peer.Time // when it last had a sign that it is not cut off
	behindAt     peer.Time // when it was last not informed
	awakeSince   peer.Time
	calledAt     peer.Time // when it was first seen to have called anybody since then, if hasCalled
	hasCalled    bool
	oldPongs     int64     // those from before awakeSince
	witnessed    []ring.ID // the informed partners that had nothing more, while it was behind
	settleAt     peer.Time // when to make do with the answers so far
}

// New returns a Gossip that knows no orders.
func New(now peer.Time, config Config) *Gossip {
	g := &Gossip{config: config, lists: newLists(), nextPulse: now, awakeSince: now, calledAt: now, freezingSince: peer.Never, alone: config.Founder}
	g.haste = peer.Allowance{Rate: 100, Burst: 4000}                      // a rumour at once, and a quarter of what the ceiling leaves over
	g.trickle = peer.Allowance{Rate: 250, Burst: 2000}                    // an order every few seconds, so that they never stop
	g.hashing = peer.Allowance{Rate: 8 * MaxOrders, Burst: 8 * MaxOrders} // a few hundredths of a core
	g.notices = peer.Allowance{Rate: 10, Burst: 10}
	g.fallBehind(now)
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
	if order.Kind == member.TakedownList && g.informed {
		g.lists.newUntil = now + newFor
	} else if order.Kind == member.TakedownList {
		g.lists.catchUp(now + g.stretch(listPatience))
	}
	if !order.IsTakedown() { // there may be more
		g.briefAt = now + settleTime
	}
	if g.learntAt = now; tell && (g.informed || g.alone) { // What a node learns in catching up is news to nobody else.
		g.rumours, g.nextAsk = rumourLength, min(g.nextAsk, max(now, g.askedAt+eagerPeriod))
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
	return g.informed || g.alone
}

// notice comes first in every call, since any of them may be the first after a sleep.
func (g *Gossip) notice(now peer.Time) {
	switch {
	case now > g.nextPulse+oversleep:
		g.wake(now)
	case (g.informed || g.isBriefed()) && now-g.heardAt > staleAfter:
		g.fallBehind(now)
	case !g.informed:
		if g.reviewShortcut(now); !g.isBriefed() {
			g.lists.hurry(now)
			g.lists.catchUp(now + g.stretch(listPatience))
		}
		owed := g.isOwed(now)
		settled := g.briefers.enough(now) || now >= g.briefAt && g.expects(bottom) && !owed
		g.briefed = g.briefed || len(g.briefers.ids) == witnesses || settled && !g.expects(middle)
		g.behindAt = now
		// Amid a large takedown all partners may be behind alike, and the rest still to come.
		settled = now >= g.settleAt && !g.expects(bottom) && (len(g.witnessed) > 0 || now >= g.slowUntil && !owed)
		g.informed = !g.hasLeads(now) && !g.downloading() && (len(g.witnessed) == witnesses || settled)
	}
	g.hadAll = g.hadAll || !g.alone && g.hasTakedowns(now)
}

// believes reports whether a partner's mere word that it has more takedowns still holds the node up.
func (g *Gossip) believes(now peer.Time) bool {
	return g.isPatient(now) || now < g.slowUntil || now < g.backlogUntil
}

// lacks reports whether the node knows that there are orders which it has yet to fetch.
func (g *Gossip) lacks() bool { return g.downloading() || len(g.leads.all()) > 0 }

// canWait reports whether the node's asks can wait for room. One with leads is safe meanwhile, as it asks them about each key.
func (g *Gossip) canWait() bool { return g.informed || g.briefed && len(g.leads.proved) > 0 }

// expects reports whether orders above a place are on their way.
func (g *Gossip) expects(above place) bool {
	return g.missing.high.compare(above) > 0 || slices.ContainsFunc(g.asks, func(a pendingAsk) bool {
		return a.promised && a.ladder[0].high.compare(above) > 0
	})
}

// heard notes that there is a network to ask.
func (g *Gossip) heard(now peer.Time) {
	g.heardAt, g.settleAt, g.briefAt = now, min(g.settleAt, now+settleTime), min(g.briefAt, now+settleTime)
}

func (g *Gossip) fallBehind(now peer.Time) {
	g.short, g.vetting = shortcut{}, vetting{}
	g.hastened, g.neededAt, g.owing, g.answered = 0, 0, map[ring.ID]peer.Time{}, map[ring.ID]bool{}
	g.informed, g.witnessed, g.settleAt, g.nextAsk = false, nil, peer.Never, now
	g.briefed, g.briefers, g.briefAt, g.inquiries, g.learntAt = false, tally{}, peer.Never, map[tag]*inquiry{}, now
}

// Deadline implements peer.Layer.
func (g *Gossip) Deadline() peer.Time {
	return min(g.nextPulse, g.nextAsk, g.lists.deadline(), g.short.deadline(), g.vetting.deadline())
}

// Tick implements peer.Layer.
func (g *Gossip) Tick(now peer.Time) {
	g.notice(now)
	g.nextPulse = now + pulse
	g.expire(now)
	g.forgetInquiries(now)
	g.seekSheets(now)
	g.takeShortcut(now)
	g.vet(now)
	if g.resume(now); now < g.nextAsk {
		return
	}
	behind, partners := !g.informed && !g.hearsNobody(now) && !(g.isBriefed() && g.lacks()), 1
	if behind && !g.downloading() && g.mayHurry(now) {
		partners = witnesses + 1 // one to spare
	}
	if !g.mayHurry(now) && g.canWait() && now-g.askedAt < calmPeriod && now-g.heardAt <= 2*calmPeriod {
		g.nextAsk = now + pulse
		return
	}
	for range partners {
		g.askAnybody(now)
	}
	switch g.askedAt = now; {
	case (g.rumours > 0 || behind) && g.mayHurry(now):
		g.nextAsk = now + max(eagerPeriod, g.trip/4)
	case g.rumours > 0 || !g.informed || now-g.heardAt > 2*calmPeriod:
		g.nextAsk = now + pulse
	default:
		g.nextAsk = now + calmPeriod
	}
}

// Hasten is for a client that waits until the node is briefed. It asks for the witnesses that are missing, without
// waiting for the next round: a newcomer knows nobody in its first, and in its second it only fetches what it lacks.
func (g *Gossip) Hasten(now peer.Time) {
	for range witnesses + 1 - len(g.witnessed) - len(g.asks) {
		if g.Briefed(now) || g.downloading() || g.hastened == maxHastened || !g.mayHurry(now) {
			return
		}
		partner, ok := g.partner(now)
		if ok && !g.awaits(partner.ID) && !slices.Contains(g.witnessed, partner.ID) {
			g.hastened++
			g.ask(now, pendingAsk{to: partner})
		}
	}
}

func (g *Gossip) askAnybody(now peer.Time) {
	partner, ok := g.partner(now)
	if !ok {
		return
	}
	if g.alone {
		g.alone, g.informed, g.heardAt = false, true, now
	}
	g.rumours = max(0, g.rumours-1)
	g.ask(now, pendingAsk{to: partner})
}

// witness notes how much of the whole book an informed partner has just the same.
func (g *Gossip) witness(now peer.Time, asked pendingAsk, p page) {
	id := asked.to.ID
	if asked.agreesOnOthers(p) {
		g.briefers.add(now, id)
	}
	if p.agreed >= len(asked.ladder) && len(g.witnessed) < witnesses && !slices.Contains(g.witnessed, id) {
		g.witnessed, g.settleAt = append(g.witnessed, id), min(g.settleAt, now+witnessTime)
	}
}
