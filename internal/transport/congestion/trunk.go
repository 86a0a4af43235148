package congestion

import (
	"math"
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
	blindWindow = 128
	// newTime is how long its further transfers share that start. Those who fill the trunk have all backed off by then.
	newTime = 500 * time.Millisecond
	// A download is long if it keeps the trunk busy for over longTime, which a get of a usual blob does not.
	longTime = 1200 * time.Millisecond
	// leastGrowth is that of the first round after a cut beside others. It doubles in each round that loses little.
	leastGrowth = 1.0 / 16
	// Once others' queue has gone, a round adds up to vacatedShare of the peak, but at most mostGrowth times the rate.
	vacatedShare, mostGrowth = 1.0 / 3, 4
	// If cuts down to leastShallow of the peak have not ended the losses, a shallow buffer must be shown anew.
	leastShallow = 1.0 / 10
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
	lostAt     float64       // the least rate at which a long download has had a loss that it did not cut for
	peak       float64       // what it has carried
	growth     float64       // in a round, up to the peak
	headroom   float64       // the same beyond it
	span       time.Duration // the mean round trip with the allowed queue, which turns rates into windows
	queue      time.Duration // just now
	trough     time.Duration // the least above the floors since it was idle, which is a queue of others' or an old floor
	deepest    time.Duration // of the queue since it was idle
	brim       brim
	dip        dip

	demand     Demand
	carried    float64       // in the last round
	unhastened float64       // the rate to go back to when the clients have left, or zero
	stood      time.Duration // for how long a queue has stood, in this patienceCycle

	queued, losers witnesses // since a datagram last met no queue; in this round
	round          tally
	roundLeast     time.Duration
	crowded        bool      // others had a queue there first, which is as good as a second witness
	blind          bool      // it was idle until it met a campus with no floor, so a queue may pass for distance
	yielded        bool      // it has given way to others since it was idle
	wasShallow     bool      // in the last round
	fullBuffer     bool      // this round has had a loss in a queue that all met
	floor          *Floor    // of the latest transfer
	metAt          peer.Time // when that began
	heardAt        peer.Time
	newUntil       peer.Time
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
		rate: rate, fair: rate, lostAt: math.Inf(1), peak: rate, growth: mostHeadroom, headroom: mostHeadroom, span: leastRound,
		heardAt: -forgetTime, filledAt: -forgetTime, cutAt: -forgetTime, drainUntil: -rivalTime,
	}
}

// Load is that of so many datagrams in flight, on a path whose round trip without queues is base.
func Load(datagrams float64, base time.Duration) float64 {
	return datagrams / (base + allowedQueue).Seconds()
}

// Rate is the most that it lets through, if no queue forms.
func (t *Trunk) Rate() float64 { return t.rate }

// Carried is what it has just carried.
func (t *Trunk) Carried(now peer.Time) float64 {
	if now-t.heardAt >= forgetTime {
		return 0
	}
	return t.carried
}

// Meet notes a new transfer, and the round trip of its offer if that is known. It tells an idle trunk whether others fill it.
func (t *Trunk) Meet(now peer.Time, floor *Floor, rtt time.Duration) {
	unknown := floor.least == peer.Never
	crowded := rtt > 0 && floor.Queue(now, rtt, t.Standing(now)) > allowedQueue
	if rtt > 0 && !crowded && (floor.foundAt < t.busySince || rtt < t.queue) { // this offer has surely met no queue
		t.blind, t.yielded = false, false
	}
	if floor != t.floor && !crowded && !t.troubled(now) { // one path's trouble may not be this one's
		t.rate = max(t.rate, t.peak)
	}
	t.crowded, t.floor, t.metAt = crowded, floor, now
	if t.load > 0 || now-t.heardAt < forgetTime {
		return
	}
	t.rate, t.growth, t.busySince = t.peak, mostHeadroom, now
	if crowded {
		t.rate, t.growth = crowdedStart*t.peak, 2*leastGrowth
	} else if t.heardAt < 0 {
		t.rate, t.newUntil = min(t.rate, Load(blindWindow, rtt)), now+newTime
	}
	t.fair, t.queued, t.cubic, t.trough = min(t.rate, crowdedStart*t.peak), witnesses{}, cubic{0, now}, peer.Never
	t.blind, t.stood = unknown && rtt > 2*allowedQueue, 0
	if t.blind { // to give way might be to starve, behind a queue that it cannot see
		t.stood = patientTime
	}
	t.yielded, t.deepest, t.dip, t.lostAt = false, 0, dip{}, math.Inf(1)
}

// troubled reports whether what holds the trunk back may be on all of its paths.
func (t *Trunk) troubled(now peer.Time) bool {
	return t.queued.two || t.shallow() || now < t.newUntil
}

// amongOthers reports whether other nodes may be filling the trunk.
func (t *Trunk) amongOthers() bool { return t.crowded || t.blind || t.yielded }

func (t *Trunk) long() bool {
	return (t.heardAt-t.busySince).Seconds()+float64(t.demand.Wanted)/t.peak > longTime.Seconds() && !t.canBeInTime(t.heardAt)
}

// shallow reports whether the trunk keeps to CUBIC, since no queue warns it of others. A get is over before that would matter.
func (t *Trunk) shallow() bool { return t.brim.shallow && t.long() }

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
	t.Spend(now, n, t.dip.limit(now, paceGain*t.rate))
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

// Queue is the one that the latest datagrams have met, even if it was there before them.
func (t *Trunk) Queue(now peer.Time) time.Duration {
	if now-t.heardAt >= forgetTime || t.trough == peer.Never {
		return 0
	}
	return t.queue + t.trough
}

// Queues reports whether that is more than is allowed.
func (t *Trunk) Queues(now peer.Time) bool { return t.Queue(now) > allowedQueue }

// Level is that of the latest datagrams.
func (t *Trunk) Level() Level { return t.brim.level }

// Lost notes the loss of a datagram, with the time of its ask and the Level just before it was due.
func (t *Trunk) Lost(transfer uint32, askedAt peer.Time, level Level) {
	t.brim.lost(t.heardAt, level)
	if askedAt >= t.cutAt {
		t.round.lost++
		t.losers.add(transfer)
		t.fullBuffer = t.fullBuffer || t.Congested() || t.long() && t.brim.full(level)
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
	elsewhere := t.queue > 2*allowedQueue && !t.amongOthers() && !t.demand.patient() && !t.demand.Defers
	if above < allowedQueue/2 && (elsewhere || first) { // the queue is on other paths, or the offer was just slow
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
	t.deepest = max(t.deepest, t.queue)
	t.brim.arrived(count, above)
	t.takeIdle(now, count, base, queue)
	if t.roundIsOver(now) {
		t.endRound(now)
		t.beginRound(now)
	}
}

func (t *Trunk) takeIdle(now peer.Time, count int, base, queue time.Duration) {
	if now-t.drainUntil < rivalTime && t.long() { // a queue that is harmless alone is a larger share beside TCP
		queue *= 2
	}
	draining := now < max(t.drainUntil, t.dip.until+t.span)
	if queue >= allowedQueue || draining || now-t.filledAt > t.span || t.shallow() || t.demand.Defers {
		return
	}
	t.rate += Load(float64(count)*t.idleGrowth(queue)*(1-float64(queue)/float64(allowedQueue)), base)
}

func (t *Trunk) idleGrowth(queue time.Duration) float64 {
	vacated := t.deepest > 2*allowedQueue && queue < allowedQueue/2
	switch {
	case t.rate >= t.peak:
		return t.headroom
	case vacated && t.growth == mostHeadroom && !t.long():
		return min(max(vacatedShare*t.peak/t.rate, t.growth), mostGrowth)
	}
	return t.growth
}

// roundIsOver does not wait out the round trip, once that has shown an overflow which no radio explains.
func (t *Trunk) roundIsOver(now peer.Time) bool {
	age := now - t.round.began
	if age >= max(t.span-allowedQueue+t.queue, leastRound) {
		return true
	}
	return age >= 2*leastRound && t.overflowed() && (t.blind || t.queue+t.trough > allowedQueue)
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
	t.carried = carried
	t.learnPeak(carried)
	used := min(t.rate, carried*(t.span+max(t.queue-allowedQueue, 0)).Seconds()/span)
	if t.round.lost > 0 && t.long() && t.filledAt >= t.round.began {
		t.lostAt = min(t.lostAt, used)
	}
	if overflowed || t.fullBuffer && !t.demand.pressing() {
		t.cut(now, used)
	} else if t.filledAt >= t.round.began {
		t.fair += t.fairGrowth(now)
	}
	if t.cutAt == now && (overflowed || t.shallow() || carried < peakFade*t.peak) {
		t.yield(now)
	} else if now > t.drainUntil && (t.round.lost <= t.round.arrived/16 || t.queue < allowedQueue/2) {
		t.growth = min(2*t.growth, mostHeadroom)
	}
	if t.round.lost > 0 && t.cutAt != now && t.long() && t.brim.needsDip() {
		t.dip.beginIfDue(now, t.span, carried)
	}
	stands := t.roundLeast > allowedQueue || t.queue > 2*allowedQueue
	if stands && t.Congested() || t.cutAt == now {
		t.rate = min(t.rate, carried)
	}
	t.giveWay(now, stands && t.Congested())
	if !t.demand.Defers {
		t.rate = max(t.rate, t.fair, t.seniorRate(now), t.overdueRate(now), t.pressingRate())
	} else if t.Queues(now) { // so the queue is on the node's own link
		t.rate = max(min(t.rate, carried)/2, leastWindow/span)
		t.fair = min(t.fair, t.rate)
	}
	if t.wasShallow && !t.brim.shallow { // so its cuts were for nothing
		t.rate, t.drainUntil = max(t.rate, t.peak), -rivalTime
	}
	t.wasShallow = t.shallow()
}

func (t *Trunk) fairGrowth(now peer.Time) float64 {
	span := t.span.Seconds()
	growth := t.cubic.growth(now, t.fair*span) / span
	if t.insists() {
		return max(lastFlows*growth, lastGrowth*t.fair*(now-t.round.began).Seconds())
	}
	return growth
}

// yield gives up what was taken as idle. Others that have met the same overflow do so too, and so none may take it back at once.
func (t *Trunk) yield(now peer.Time) {
	t.rate, t.drainUntil = t.fair, now+drainRounds*t.span
	t.yielded = t.blind || t.crowded || t.queued.two
	if t.yielded {
		t.growth = leastGrowth
	}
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
	heavy := t.round.overflowed() && (t.losers.two || t.crowded || t.blind)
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
	if t.shallow() { // those losses were the buffer's too, and TCP has cut for each
		used = min(used, t.lostAt)
		t.lostAt = math.Inf(1)
	}
	span, beta := t.span.Seconds(), pacedBeta
	if t.insists() { // only one of its flows has had the loss
		beta = 1 - (1-pacedBeta)/lastFlows
	}
	t.fair, t.cutAt = max(beta*used, leastWindow/span), now
	t.cubic.cut(now, used*span, t.fair*span)
	if t.shallow() && t.fair < leastShallow*t.peak {
		t.brim.forget()
	}
	if t.queued.two && t.demand.Clients && !t.demand.pressing() {
		t.peak = max(peakFade*t.peak, min(t.peak, used), leastPeak)
	}
}
