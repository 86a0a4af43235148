package congestion

import (
	"time"

	"driftwood/internal/peer"
)

const (
	// paceGain lets the window, and not the pace, set the rate once datagrams come back.
	paceGain = 1.125
	// queueMemory is how many datagrams the present queue looks back.
	queueMemory = 16
	// forgetTime without traffic, and the trunk starts afresh.
	forgetTime = 250 * time.Millisecond
	// loneTime is how long a lone transfer is left to its Window.
	loneTime = 500 * time.Millisecond
	// crowdedStart is the part of its peak that it starts at, if there seems to be a queue already.
	crowdedStart = 0.2
	// blindWindow bounds a new node's first, since it cannot tell a queue from distance yet.
	blindWindow = 160
	// pacedBeta cuts deeper than CUBIC, for a paced flow meets fewer of a buffer's overflows than TCP's bursts do.
	pacedBeta = 0.6
	// rivalTime is longer than TCP takes from one loss to the next.
	rivalTime = 10 * time.Second
	// drainRounds is how long a cut takes to show in full.
	drainRounds = 2
	// peakFade is what a full buffer leaves of the peak, for the link may have become slower.
	peakFade = 0.9
	// A trunk with Seniority has a window for its whole peak at seniorAfter, and later up to twice that.
	// After seniorUntil nobody waits for it as for a get.
	seniorAfter, seniorUntil = 700 * time.Millisecond, 3 * time.Second
)

// Trunk is the one window that all of a node's transfers from some direction share: from its campus, or from beyond.
// It answers for a queue that all of them meet, and there they are together one TCP flow.
//
// Its sources are at different distances, so its size is a rate. Each datagram in flight is a Load on that, by its round trip.
type Trunk struct {
	Pacer
	// Seniority has it give way less the longer it has been busy, until it meets a full buffer. Laptops that share
	// an access point are then served more nearly in turn, and a large get is not halved by each small one that comes.
	Seniority               bool
	busySince, overflowedAt peer.Time

	rate, load float64
	fair       float64 // CUBIC's rate. What is above that was idle, and is given back when a queue forms
	cubic      cubic
	peak       float64       // what it has carried
	headroom   float64       // its growth in a round, beyond the peak
	span       time.Duration // the mean round trip with the allowed queue, which turns rates into windows
	queue      time.Duration // just now
	trough     time.Duration // the least above the floors since it was idle, which is a queue of others' or an old floor

	queued, losers witnesses // since a datagram last met no queue; in this round
	round          tally
	roundLeast     time.Duration
	crowded        bool      // others had a queue there first, which is as good as a second witness
	fullBuffer     bool      // this round has had a loss in a queue that all met
	floor          *Floor    // of the latest transfer
	metAt          peer.Time // when that began
	heardAt        peer.Time
	filledAt       peer.Time // when it last held something back
	cutAt          peer.Time // what was asked for before is no reason for another cut
	drainUntil     peer.Time // it lets a queue that it shares with others run down, which shows the true floors
}

// witnesses counts different transfers, up to two.
type witnesses struct {
	first uint32
	two   bool
}

func (w *witnesses) add(transfer uint32) {
	if w.first == 0 {
		w.first = transfer
	}
	w.two = w.two || w.first != transfer
}

// NewTrunk starts at a rate.
func NewTrunk(rate float64) *Trunk {
	return &Trunk{
		rate: rate, fair: rate, peak: rate, headroom: mostHeadroom, span: leastRound,
		heardAt: -forgetTime, filledAt: -forgetTime, cutAt: -forgetTime, drainUntil: -rivalTime,
	}
}

// Load is that of so many datagrams in flight, on a path whose round trip without queues is base.
func Load(datagrams float64, base time.Duration) float64 {
	return datagrams / (base + allowedQueue).Seconds()
}

// Rate is the most that it lets through, if no queue forms.
func (t *Trunk) Rate() float64 { return t.rate }

// Meet notes a new transfer, and the round trip of its offer if that is known. It tells an idle trunk whether others fill it.
func (t *Trunk) Meet(now peer.Time, floor *Floor, rtt time.Duration) {
	blind := floor.least == peer.Never && t.heardAt < 0
	crowded := rtt > 0 && floor.Queue(now, rtt, t.Standing(now)) > allowedQueue
	if floor != t.floor && !crowded && !t.queued.two { // one path's trouble may not be this one's
		t.rate = max(t.rate, t.peak)
	}
	t.crowded, t.floor, t.metAt = crowded, floor, now
	if t.load > 0 || now-t.heardAt < forgetTime {
		return
	}
	t.rate, t.busySince = t.peak, now
	if crowded {
		t.rate *= crowdedStart
	} else if blind {
		t.rate = min(t.rate, Load(blindWindow, rtt))
	}
	t.fair, t.queued, t.cubic, t.trough = min(t.rate, crowdedStart*t.peak), witnesses{}, cubic{0, now}, peer.Never
}

// SetLoad takes the sum over all transfers.
func (t *Trunk) SetLoad(load float64) { t.load = load }

// HasRoom reports whether more may be asked for now.
func (t *Trunk) HasRoom(now peer.Time) bool { return t.load < t.rate && t.Ready(now) }

// Admits is HasRoom for a transfer that wants more, and notes when it is held back.
func (t *Trunk) Admits(now peer.Time) bool {
	room := t.HasRoom(now)
	if !room {
		t.filledAt = now
	}
	return room
}

// Take pays for n datagrams.
func (t *Trunk) Take(now peer.Time, n int, base time.Duration) {
	t.load += Load(float64(n), base)
	t.Spend(now, n, paceGain*t.rate)
}

// Congested reports whether all transfers meet a queue, and there is more than a short one's word for that.
func (t *Trunk) Congested() bool {
	return t.queue > allowedQueue && (t.queued.two || t.crowded || t.heardAt-t.metAt > loneTime)
}

// Standing is that queue.
func (t *Trunk) Standing(now peer.Time) time.Duration {
	if !t.Congested() || now-t.heardAt >= forgetTime {
		return 0
	}
	return t.queue
}

// Lost notes the loss of a datagram that was asked for at some time.
func (t *Trunk) Lost(transfer uint32, askedAt peer.Time) {
	if askedAt >= t.cutAt {
		t.round.lost++
		t.losers.add(transfer)
		t.fullBuffer = t.fullBuffer || t.Congested()
	}
}

// Base is a path's round trip without the queues that the trunk believes in.
func (t *Trunk) Base(floor *Floor, least time.Duration) time.Duration {
	return floor.Least(least) + min(t.trough, least-floor.Least(least))
}

// Arrived notes some datagrams' round trip, and how far that is above its campus's Floor.
func (t *Trunk) Arrived(now peer.Time, transfer uint32, count int, rtt, above time.Duration) {
	first := t.trough == peer.Never && t.crowded
	t.trough = min(t.trough, above)
	queue := above - t.trough
	base := rtt - queue
	if now-t.heardAt > max(rtt, leastRound) {
		t.beginRound(now)
		t.queue, t.span = queue, base+allowedQueue
	}
	if above < allowedQueue/2 && (t.queue > 2*allowedQueue || first) { // the queue is on other paths, or the offer was just slow
		t.rate = max(t.rate, t.peak)
	}
	if queue < allowedQueue {
		t.queued = witnesses{}
	} else {
		t.queued.add(transfer)
	}
	n := time.Duration(count)
	t.queue += (queue - t.queue) * n / (queueMemory + n)
	t.span += (base + allowedQueue - t.span) * n / (queueMemory + n)
	t.heardAt, t.roundLeast = now, min(t.roundLeast, queue)
	t.round.arrived += count
	t.takeIdle(now, count, base, queue)
	if now-t.round.began >= max(t.span-allowedQueue+t.queue, leastRound) {
		t.endRound(now)
		t.beginRound(now)
	}
}

func (t *Trunk) takeIdle(now peer.Time, count int, base, queue time.Duration) {
	if now-t.drainUntil < rivalTime { // a queue that is harmless alone is a larger share beside TCP
		queue *= 2
	}
	if queue >= allowedQueue || now < t.drainUntil || now-t.filledAt > t.span {
		return
	}
	growth := t.headroom
	if t.rate < t.peak {
		growth = mostHeadroom
	}
	t.rate += Load(float64(count)*growth*(1-float64(queue)/float64(allowedQueue)), base)
}

func (t *Trunk) beginRound(now peer.Time) {
	t.round, t.roundLeast, t.losers, t.fullBuffer = tally{began: now}, peer.Never, witnesses{}, false
}

func (t *Trunk) endRound(now peer.Time) {
	overflowed := t.overflowed()
	if overflowed { // so the floors are right
		t.overflowedAt = now
		t.queue, t.span, t.trough = t.queue+t.trough, max(t.span-t.trough, allowedQueue), 0
	}
	carried, span := t.round.rate(now), t.span.Seconds()
	t.learnPeak(carried)
	used := min(t.rate, carried*(t.span+max(t.queue-allowedQueue, 0)).Seconds()/span)
	if overflowed || t.fullBuffer {
		t.cut(now, used)
	} else if t.filledAt >= t.round.began {
		t.fair += t.cubic.growth(now, t.fair*span) / span
	}
	if t.cutAt == now && (overflowed || carried < peakFade*t.peak) {
		t.rate, t.drainUntil = t.fair, now+drainRounds*t.span
	}
	stands := t.roundLeast > allowedQueue || t.queue > 2*allowedQueue
	if stands && t.Congested() || t.cutAt == now {
		t.rate = min(t.rate, carried)
	}
	t.rate = max(t.rate, t.fair, t.seniorRate(now))
}

func (t *Trunk) seniorRate(now peer.Time) float64 {
	age := now - t.busySince
	if !t.Seniority || age > seniorUntil || t.overflowedAt >= t.busySince {
		return 0
	}
	return t.peak * min(float64(age)/float64(seniorAfter), 2)
}

// overflowed reports heavy loss in this round. With no sign of a queue it must be a third, or one bad link would hold all transfers to a crawl.
func (t *Trunk) overflowed() bool {
	heavy := t.round.overflowed() && (t.losers.two || t.crowded)
	return heavy && (t.queue+t.trough > allowedQueue || t.round.lost > t.round.arrived/2+leastWindow)
}

func (t *Trunk) learnPeak(carried float64) {
	switch {
	case t.queue > allowedQueue/2 && carried > t.peak*cubicBeta:
		t.headroom = leastHeadroom
	case carried > t.peak*(1+t.headroom/2):
		t.headroom = min(2*t.headroom, mostHeadroom)
	}
	t.peak = max(t.peak, min(carried, t.rate*paceGain))
}

func (t *Trunk) cut(now peer.Time, used float64) {
	span := t.span.Seconds()
	t.fair, t.cutAt = max(pacedBeta*used, leastWindow/span), now
	t.cubic.cut(now, used*span, t.fair*span)
	if t.queued.two {
		t.peak = max(peakFade*t.peak, min(t.peak, used), leastPeak)
	}
}
