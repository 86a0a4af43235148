package congestion

import (
	"math"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/traffic"
)

const (
	// maxHostDelay is how much longer than at first asks may wait inside the two machines, for a core or their turn, without starving the path.
	// Such waiting fills no buffer on the way. Beyond it each datagram takes hostShrink off the path's limit.
	maxHostDelay, hostShrink = 40 * time.Millisecond, 0.1
	// A window has room for usualHostDelay as it is.
	usualHostDelay = 4 * time.Millisecond
	// hostMemory is how many datagrams that delay looks back: more than a batch.
	hostMemory = 64
	// A queue is a path's own if it is ownQueue longer than the shortest of the others'. A client's path may always have pathQueue.
	ownQueue, pathQueue = 12 * time.Millisecond, 35 * time.Millisecond
	// While other nodes fill the uplinks, a get's path starts with contestedShare of the window. Its other sources get the rest,
	// so that no source's uplink is asked for a whole link's worth at once.
	contestedShare = 0.35
)

// Offer is what is known of a source before its first datagram.
type Offer struct {
	Source ring.ID
	Floor  *Floor
	RTT    time.Duration // of the offer, or zero
	Guess  time.Duration // stands in for that
	Rate   float64       // that the source can spare
	Class  traffic.Class
	// InOrder says that the pieces are played as they come. A flood would hold the first up behind later ones, so the transfer starts from what was last carried.
	InOrder bool
}

// Path is one source's part of a Window. It measures the round trip, and by the window's own rule keeps a source that is
// slower than the rest from taking more of it than it can fill.
type Path struct {
	window  *Window
	floor   *Floor
	source  ring.ID
	class   traffic.Class
	inOrder bool

	limit    float64   // on the datagrams in flight
	filledAt peer.Time // when that last held something back

	base         time.Duration // the round trip without queues; until one is measured, a guess
	least        time.Duration // of this transfer's round trips
	queue        time.Duration
	inHosts      time.Duration // which includes the queues that the asks meet on their way
	leastInHosts time.Duration
}

// Open begins a transfer.
func (w *Window) Open(now peer.Time, o Offer) Path {
	standing, unknown := w.Standing(now), o.Floor.least == peer.Never
	p := Path{window: w, floor: o.Floor, source: o.Source, class: o.Class, inOrder: o.InOrder, base: o.Floor.Least(o.Guess), least: peer.Never, leastInHosts: peer.Never, queue: standing}
	if o.RTT > 0 {
		p.queue = o.Floor.Queue(now, o.RTT, standing)
		p.base = max(o.RTT-p.queue, 0)
	}
	w.capacity.meet(o.Source, !o.InOrder)
	w.meet(now, &p, unknown)
	rate := min(o.Rate, w.Rate(now))
	if o.InOrder && w.Queues(now) && w.carried > 0 { // the link is full, whatever the peak is taken to be
		rate = min(rate, w.carried)
	} else if now < w.contestedUntil && o.Class == traffic.Client && !w.Share.Lately(now) {
		rate *= contestedShare
	} else if o.Class != traffic.Client { // it goes on where the last one left off, for a ticket promises only a client's share
		rate = min(w.Rate(now), 2*w.Carried(now))
	}
	p.resize(rate * (p.base + max(allowedQueue, min(p.queue, standing))).Seconds())
	return p
}

// RTT is the path's round trip as it is now.
func (p *Path) RTT() time.Duration { return p.base + p.queue }

// Wait is how long an ask takes to be answered, with the least time in the two machines.
func (p *Path) Wait() time.Duration { return p.RTT() + min(p.inHosts, p.leastInHosts) }

// Queue is the part of that which is spent in queues.
func (p *Path) Queue() time.Duration { return p.queue }

// Least is the shortest round trip of this transfer.
func (p *Path) Least() time.Duration { return min(p.least, p.RTT()) }

// weight is one datagram's part of the window.
func (p *Path) weight() float64 { return 1 / (max(p.base, p.floor.detoured()) + fullQueue).Seconds() }

// Load is the part of the window that so many datagrams take. Asks that wait in a machine fill no buffer.
func (p *Path) Load(datagrams int) float64 {
	rtt := float64(p.RTT() + 1)
	return float64(datagrams) * p.weight() * rtt / (rtt + float64(max(p.inHosts-usualHostDelay, 0)))
}

// Room is how many may be asked for now, with so many on their way. The window is taken to have room for least.
func (p *Path) Room(now peer.Time, outstanding, least int) int {
	if !p.window.Ready(now) || least == 0 && !p.window.mayShare(now) {
		return 0
	}
	room := max(p.window.room(now, p), float64(least))
	limit := p.limit
	if p.class != traffic.Client { // its aim is too short to last beside TCP
		limit = max(limit, p.window.fair.size)
	}
	if own := limit - float64(outstanding); own < room {
		room, p.filledAt = own, now
	}
	return int(math.Ceil(max(room, 0)))
}

// Take pays for n datagrams.
func (p *Path) Take(now peer.Time, n int) { p.window.take(now, n, p.Load(n)) }

// Lost notes the loss of a datagram, with the time of its ask and the Level just before it was due.
func (p *Path) Lost(now, askedAt peer.Time, level Level) {
	p.resize(p.limit - 1)
	p.window.lost(now, p, askedAt, level)
}

// Arrived notes datagrams with their time on the network and in the two machines.
func (p *Path) Arrived(now peer.Time, count int, rtt, inHosts time.Duration) {
	w := p.window
	if p.floor.least != peer.Never {
		p.floor.detour.note(now, rtt, rtt-p.floor.least, w.levelRounds(now))
	}
	queue := p.floor.Queue(now, rtt, w.Standing(now))
	base, first := max(rtt-queue, 0), p.least == peer.Never
	longer := base > p.base+allowedQueue && p.floor.detoured() > 0
	if longer && !p.inOrder { // so nobody else was there. A path that fills a slow link by itself keeps a level queue too
		p.resize(max(p.limit, w.Peak()*base.Seconds()))
		w.contestedUntil = now
	}
	if first || longer { // its offer may just have been slow
		p.queue = queue
		w.open(now, p)
	}
	p.base, p.least = base, min(p.least, rtt)
	p.queue, p.inHosts = smooth(p.queue, queue, count, queueMemory), smooth(p.inHosts, inHosts, count, hostMemory)

	g := gain(p.base, min(queue, p.queue), p.aim())
	if p.leastInHosts = min(p.leastInHosts, inHosts); inHosts > p.leastInHosts+maxHostDelay {
		g = min(g, -hostShrink)
	}
	if g < 0 || now-p.filledAt <= p.RTT()+inHosts+leastRound {
		p.resize(p.limit + g*float64(count))
	}
	w.arrived(now, p, count, queue)
}

// aim is above the window's, which answers for the queue that all paths meet.
func (p *Path) aim() time.Duration {
	aim := repairQueue + allowedQueue/2
	if p.class == traffic.Client {
		aim = max(pathQueue, p.window.aim(p.class)+allowedQueue/2)
	}
	return max(aim, p.window.shortest.least()+ownQueue)
}

func (p *Path) resize(limit float64) { p.limit = min(max(limit, leastWindow), MaxWindow) }
