package congestion

import (
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/traffic"
	"driftwood/internal/uplink"
)

const (
	// leastRound keeps a LAN's rounds long enough to measure in.
	leastRound = 10 * time.Millisecond
	// leastWindow keeps enough in flight for a later datagram to reveal a loss.
	leastWindow = 4
	// MaxWindow fills 1 Gbit/s at 80 ms.
	MaxWindow = 8192
	// fullQueue is what a window as large as its peak builds if it has the link to itself. It grows no further into a queue:
	// that would gain nothing, and overflow the buffer as soon as another node began.
	fullQueue = 7 * time.Millisecond
	// A get that finds a queue starts at crowdedStart of the peak, less as that queue nears crowdedQueue, and with CUBIC's window at fairStart.
	crowdedStart, crowdedQueue, fairStart = 0.8, 60 * time.Millisecond, 0.2
	// contestedTime outlasts the gaps between the gets of a busy hour.
	contestedTime = 3 * time.Second
	// blindWindow bounds a new node's first for blindTime, since it cannot tell a queue from distance yet.
	blindWindow, blindTime = 128, 500 * time.Millisecond
	// An overflow leaves overflowBeta of what was carried. The next round adds leastGrowth at most, which doubles in each that loses little.
	overflowBeta, leastGrowth = 0.7, 1.0 / 16
	// Gets are over before that has healed, and most overflows that they meet are of a moment. So they are cut less, unless the window is blind or the link has no queue.
	getsBeta, getsGrowth = 0.9, 1.0 / 4
	// Once others' queue has gone, a get's window is back at vacatedShare of the peak within vacatedCount datagrams.
	vacatedShare, vacatedCount = 0.25, 16
	// policedLoss is more than the worst radio's. Without a queue it shows a link that drops its excess, whose rate is learnt policedHaste times as fast.
	policedLoss, policedHaste = 0.31, 8
	// A download is long if it keeps the window busy for over longTime, which a get of a usual blob does not.
	longTime = 1200 * time.Millisecond
)

// Window bounds what a node has asked for and not yet had, from all its sources in one direction: on its campus, or beyond.
// It grows while the queue that they all meet is under its aim (aim.go), and shrinks while that is longer.
//
// Its sources are at different distances, so its size is a rate. Each datagram in flight is a load on that, by its round trip.
type Window struct {
	// Share is the node's part of its campus's uplink.
	Share uplink.Limit

	Pacer
	meter
	patience
	near     bool
	capacity capacity
	demand   Demand

	size     float64
	filledAt peer.Time // when it last held something back
	growth   float64   // the most gain
	grownAt  peer.Time
	cutAt    peer.Time // what was asked for before is no reason for another cut
	cutFor   ring.ID   // the one source that overflowed then, or zero

	wokeAt         peer.Time // when it was last idle
	blind          bool      // it then met a campus with no floor, so a queue may pass for distance
	blindUntil     peer.Time
	blindRate      float64
	contestedUntil peer.Time // other nodes have lately filled the way
	busyUntil      peer.Time // see Spared

	fair       cubic
	long       bool
	depth      time.Duration // the queue at the last overflow
	rivalUntil peer.Time
	brim       brim
	dip        dip
	shallow    bool // it keeps to fair
}

// NewWindow starts at a rate. One that is near takes that for its link's, and one that is not for a cautious guess.
func NewWindow(rate float64, near bool) *Window {
	const longAgo = -time.Hour
	w := &Window{meter: meter{heardAt: longAgo}, near: near, capacity: capacity{peak: rate, headroom: mostHeadroom}, wokeAt: longAgo, cutAt: longAgo}
	if near {
		w.capacity.headroom = leastHeadroom
	}
	return w
}

// Reopen is for when the datagrams are to take another way. What was lost on the old one says nothing of it, and it may carry at least a rate.
func (w *Window) Reopen(now peer.Time, rate float64) {
	w.capacity = capacity{peak: max(w.capacity.peak, rate), headroom: mostHeadroom}
	w.size, w.growth, w.loss, w.cutAt = max(w.size, rate), 1, 0, now
}

// SetDemand must be called whenever that has changed.
func (w *Window) SetDemand(d Demand) {
	if w.demand.clients() && !d.clients() && d.Wanted > 0 { // repair does not inherit what was opened for clients
		w.size = min(w.size, w.repairSize)
	}
	w.demand = d
	w.long = w.long || float64(d.Wanted) > w.capacity.peak*longTime.Seconds()
}

// Peak is the most that it has lately carried.
func (w *Window) Peak() float64 { return w.capacity.peak }

// Rate is the pace. It goes no further above the peak than it must until something has come.
func (w *Window) Rate(now peer.Time) float64 {
	switch {
	case w.heardAt >= w.wokeAt:
		return w.capacity.pace()
	case now < w.blindUntil:
		return w.blindRate
	}
	return w.capacity.peak * (1 + leastHeadroom)
}

// Contested reports whether others have lately wanted the way too, or are likely to just now.
func (w *Window) Contested(now peer.Time) bool { return now < w.contestedUntil || w.Share.Lately(now) }

// TakesBursts reports whether no buffer has overflowed since it was idle.
func (w *Window) TakesBursts() bool { return w.cutAt < w.wokeAt && !w.brim.shallow }

// Level is that of the latest datagrams.
func (w *Window) Level() Level { return w.brim.level }

// HasRoom reports whether the link could carry more now. Behind a bloated queue it cannot, whatever CUBIC allows.
func (w *Window) HasRoom(now peer.Time) bool {
	return w.Ready(now) && w.mayShare(now) && w.Queue(now) < bloatedQueue && (w.demand.Load < w.size || float64(w.demand.Flying) < w.fair.size)
}

func (w *Window) mayShare(now peer.Time) bool { return w.Share.ReadyAt() <= now }

// meet notes a new transfer, whose campus may have had no floor.
func (w *Window) meet(now peer.Time, p *Path, unknown bool) {
	if w.idle(now) && now-w.wokeAt >= forgetTime {
		w.wake(now, p, unknown)
	}
	if p.queue < allowedQueue && p.floor.foundAt < w.wokeAt { // this offer has surely met no queue
		w.blind = false
	}
	if p.class == traffic.Client && !w.demand.clients() && w.demand.Wanted > 0 { // nor does a client inherit repair's troubles
		w.repairSize, w.growth = min(w.size, w.demand.Load), 1
		w.usual, w.loss, w.capacity.short, w.capacity.headroom = w.capacity.peak, 0, 0, mostHeadroom
	}
	w.open(now, p)
	w.demand.Classes[p.class] = true
}

func (w *Window) wake(now peer.Time, p *Path, unknown bool) {
	if w.heardAt < 0 && p.base > allowedQueue {
		w.blindUntil, w.blindRate = now+blindTime, min(w.capacity.peak, blindWindow*p.weight())
	}
	w.wokeAt, w.demand, w.patience, w.usual, w.best = now, Demand{}, patience{}, w.capacity.peak, 0
	w.size, w.growth, w.fair = 0, 1, newCubic(now, 0)
	w.long, w.shallow, w.depth, w.dip = false, false, time.Hour, dip{}
	if w.blind = unknown && p.base > 2*allowedQueue; w.blind { // to give way might be to starve, behind a queue that it cannot see
		w.stood = briefPatience
	}
}

// open widens the window for a client's path whose queue has just become known. One source's overflow is no reason to hold back another.
func (w *Window) open(now peer.Time, p *Path) {
	if recovers := w.growth < 1 && (w.cutFor == 0 || w.cutFor == p.source || w.blind && p.RTT() > w.rtt); recovers || p.class != traffic.Client {
		return
	}
	start := min(w.Rate(now), w.capacity.peak)
	if now < w.blindUntil {
		start = min(start, blindWindow*p.weight())
	}
	if size := fairStart * start * p.RTT().Seconds(); size > w.fair.size && !w.demand.clients() {
		w.fair = newCubic(now, size)
	}
	switch {
	case w.demand.clients() && now < w.contestedUntil: // or all who share the queue would take each gap in it at once
	case p.queue <= allowedQueue:
		w.size, w.growth = max(w.size, start), 1
	case !w.demand.clients():
		share := crowdedStart * max(1-float64(p.queue)/float64(crowdedQueue), fairStart)
		w.size, w.contestedUntil = max(w.size, share*start), now+contestedTime
	}
}

// room is in datagrams on a path.
func (w *Window) room(now peer.Time, p *Path) float64 {
	room := w.fair.size - float64(w.demand.Flying)
	if !w.shallow {
		room = max(room, (max(w.size, w.due())-w.demand.Load)/p.weight())
	}
	if room <= 0 {
		w.filledAt = now
	}
	return room
}

func (w *Window) take(now peer.Time, n int, load float64) {
	w.Share.Take(now, n)
	w.demand.Flying += n
	w.demand.Load += load
	w.Spend(now, n, w.dip.limit(now, w.Rate(now)))
}

func (w *Window) arrived(now peer.Time, p *Path, count int, queue time.Duration) {
	w.measure(now, p, count, queue)
	w.brim.arrived(count, queue)
	g, n := min(gain(p.base, min(queue, p.queue), w.aim(p.class)), w.growth), float64(count)
	if g < 0 && p.queue <= w.shortest.least()+ownQueue {
		w.size = max(w.size+g*n*p.weight(), 0)
	}
	if now-w.filledAt <= p.Wait()+leastRound {
		w.grow(now, p, g, n)
	}
	if w.size = min(w.size, w.Rate(now)); w.queue > fullQueue {
		w.size = min(w.size, w.capacity.peak)
	}
	if s, from, ended := w.endSample(now, p.source); ended {
		w.learn(now, s, from)
	}
}

func (w *Window) grow(now peer.Time, p *Path, gain, n float64) {
	w.fair.grow(now, n/max(w.fair.size, float64(w.demand.Flying)), w.flows())
	if gain <= 0 {
		return
	}
	w.size = max(w.size, min(w.demand.Load, w.fair.size*p.weight())) + gain*n*p.weight()
	if p.queue < allowedQueue/2 && w.growth == 1 && !w.blind && p.class == traffic.Client {
		vacated := vacatedShare * w.capacity.peak
		w.size = max(w.size, min(vacated, w.size+vacated*n/vacatedCount))
	}
}

func (w *Window) lost(now peer.Time, p *Path, askedAt peer.Time, level Level) {
	w.brim.lost(w.heardAt, level)
	if w.sample.lost++; askedAt < w.cutAt {
		w.sample.answered++
	}
	if noise := w.growth < 1 && p.queue < allowedQueue/2; askedAt >= w.cutAt && !noise {
		w.size = max(w.size-p.weight(), 0)
	}
	switch {
	case askedAt < w.fair.cutAt:
	case p.queue > allowedQueue, w.long && w.brim.full(level):
		w.compete(now, p)
	case w.long && w.demand.Oldest == 0 && w.brim.needsDip():
		w.dip.beginIfDue(now, w.rtt+allowedQueue, max(w.carried, w.usual))
	}
}

// learn ends a sample, which came from one source or else from zero.
func (w *Window) learn(now peer.Time, s tally, from ring.ID) {
	took, filled := now-s.began, w.filledAt >= s.began
	policed := w.loss > policedLoss && s.lost > s.arrived/8
	overflowed := policed || s.lost > s.arrived/2+leastWindow || s.overflowed() && w.queue > allowedQueue
	if policed && w.queue < allowedQueue {
		w.learnCapacity(now, s, from, policedHaste*took, true)
	} else {
		w.learnCapacity(now, s, from, took, overflowed)
	}
	w.learnGrowth(now, s, from, overflowed)
	w.wait(took, filled)
	w.heedBrim(now)
}

func (w *Window) learnCapacity(now peer.Time, s tally, from ring.ID, took time.Duration, overflowed bool) {
	c, queued, lossy := &w.capacity, overflowed || w.queue > allowedQueue/2, s.lost > s.arrived/8+1
	c.rise(min(w.carried, w.Rate(now)), from, queued, lossy)
	if w.demand.clients() { // repair may be holding back
		c.heedProof(w.carried, took, overflowed && from == 0)
	}
	if (overflowed || queued && w.demand.clients() && w.strains()) && (w.carried < c.peak || lossy) {
		c.fall(took, lossy)
	}
	if w.Standing(now) > 2*allowedQueue && max(w.carried, w.last) < cubicBeta*c.peak {
		w.contestedUntil = now + contestedTime
	} else if min(w.carried, w.last) > c.peak/(1+leastHeadroom) {
		w.contestedUntil = now
	}
}

// strains reports whether the window asks for its peak. One that has given way to others shows nothing of that.
func (w *Window) strains() bool {
	return w.size > w.capacity.peak/(1+leastHeadroom) && w.heardAt-w.filledAt < w.rtt+leastRound || w.queue > bloatedQueue
}

func (w *Window) learnGrowth(now peer.Time, s tally, from ring.ID, overflowed bool) {
	switch {
	case now-w.cutAt < w.rtt, overflowed && 2*s.answered > s.lost:
	case overflowed:
		drained := w.carried * w.rtt.Seconds() / (w.rtt - w.queue + allowedQueue).Seconds()
		if w.demand.Oldest > 0 && !w.blind && w.queue > allowedQueue {
			w.cut(now, getsBeta*drained, from)
			w.growth = getsGrowth
		} else {
			w.cut(now, overflowBeta*drained, from)
		}
		w.depth = w.queue
		if now-w.fair.cutAt > drainRounds*w.rtt {
			w.fair.cut(now, min(w.fair.size, float64(w.demand.Flying)), pacedBeta)
		}
	case now-w.grownAt >= w.rtt && (s.lost <= s.arrived/16 || w.queue < allowedQueue/2):
		w.growth, w.grownAt = min(2*w.growth, 1), now
	}
}

// cut has the window grow only slowly at first, since others that have met the same overflow are about to grow too.
func (w *Window) cut(now peer.Time, size float64, source ring.ID) {
	w.size, w.growth, w.cutAt, w.cutFor = min(w.size, size), leastGrowth, now, source
}
