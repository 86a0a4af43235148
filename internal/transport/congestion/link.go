package congestion

import (
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

const (
	// lossMemory is how many datagrams a reader's share of losses looks back.
	lossMemory = 128
	// leastShown is 40 Mbit/s. It bounds the harm of a false complaint to a node that has had no other readers yet.
	leastShown = 4000
	// A doubt about the guess lasts while there is cause, and after that twice as long each time.
	firstDoubt, longestDoubt = 2 * time.Second, 10 * time.Minute
)

// Link is the Gauge of a source's own link, or of its campus's. It learns from readers' reports, of which any may be slow for a reason at the other end,
// or be false. Trouble on this link reaches them all. So bad news counts only as far as a second
// peer bears it out, and what one peer alone has taken off the peak is put back for the next.
type Link struct {
	*Gauge
	latest [2]witness // the last two peers to report, newest first

	guess      float64 // the link's rate, until peers on this campus give reason to doubt it
	doubtUntil peer.Time
	doubtTime  time.Duration

	// cut is the peak from before one peer lowered it, and verdict the peak that the one before lowered it to.
	cut, verdict claim
	// shown is the best rates that two different peers have had, the better first.
	shown [2]claim
}

// A claim is a peak that is tied to one peer. The zero claim is none.
type claim struct {
	by   ring.ID
	peak float64
}

type witness struct {
	id            ring.ID
	near          bool
	at            peer.Time
	queue         time.Duration
	deepest       time.Duration
	lossQueue     time.Duration // at its last loss
	arrived, lost float64       // of about the last lossMemory
	seconds       float64       // that those took
	best          float64       // rate
}

func (w *witness) rate() float64 { return w.arrived / w.seconds }

func (w *witness) overflowed() bool {
	return tally{arrived: int(w.arrived), lost: int(w.lost)}.overflowed()
}

// NewLink takes over a gauge.
func NewLink(gauge *Gauge) *Link { return &Link{Gauge: gauge} }

// Guess has the link taken for so fast, where it leads to this node's own campus. Else a new node would be a slow relay.
// To other campuses it starts at far.
func (l *Link) Guess(near, far float64) { l.guess, l.peak = near, far/(1+mostHeadroom) }

// Capacity is the best guess at what the link carries. Peers on other campuses say little about that.
func (l *Link) Capacity(now peer.Time) float64 {
	if now < l.doubtUntil {
		return l.capped(l.peak)
	}
	return l.capped(max(l.peak, l.guess))
}

// InDoubt reports whether peers on this campus have shown the link to be slower than the guess.
func (l *Link) InDoubt(now peer.Time) bool { return now < l.doubtUntil }

// Near notes traffic with this node's own campus, which is paced at the Capacity at least.
func (l *Link) Near(now peer.Time) {
	if now >= l.doubtUntil {
		l.least, l.leastUntil = l.guess, now+feedbackTime
	} else if now < l.bindsUntil {
		l.doubtUntil = now + l.doubtTime
	}
}

func (l *Link) doubtGuess(now peer.Time) {
	l.doubtTime = min(max(2*l.doubtTime, firstDoubt), longestDoubt)
	l.doubtUntil, l.leastUntil = now+l.doubtTime, now
}

// AtRisk follows a Report on a copy of a blob at risk. Where others fill the link it is owed its share: see Contend.
func (l *Link) AtRisk(now peer.Time, lost int) {
	w, other := &l.latest[0], &l.latest[1]
	if l.owesUntil = now + feedbackTime; lost > 0 || other.current(now) && min(w.queue, other.queue) > 2*gaugeQueue {
		l.Contend(now)
	}
}

// Meet must come before anything is done for a peer.
func (l *Link) Meet(now peer.Time, id ring.ID) {
	g := l.Gauge
	if l.latest[0].id != id && l.latest[0].current(now) && !l.latest[1].current(now) {
		g.loweredAt = now // a second witness is about to be heard
	}
	if l.cut.by == 0 || l.cut.by == id {
		return
	}
	l.verdict = claim{l.cut.by, g.peak}
	g.peak, l.cut = max(g.peak, l.cut.peak), claim{}
	g.mark, g.queue, g.lastSwamped = g.peak, 0, false
}

// Standing is the queue that a peer's new transfer is likely to meet. See Gauge.Standing.
func (l *Link) Standing(now peer.Time, id ring.ID, near bool) time.Duration {
	oneWitness := l.latest[0].id != id && !l.latest[1].current(now)
	beyondCampus := near && !l.latest[0].near && !l.latest[1].near
	if oneWitness || beyondCampus {
		return min(l.Gauge.Standing(now), gaugeQueue/2)
	}
	return l.Gauge.Standing(now)
}

func (w *witness) current(now peer.Time) bool { return w.id != 0 && now-w.at < feedbackTime }

// Report notes what a peer says has become of its datagrams since its last report. At least one has arrived.
// Only one that is near, and has trouble itself, can put the guess in doubt.
func (l *Link) Report(now peer.Time, id ring.ID, near bool, arrived, lost int, queue time.Duration) {
	w, other := l.note(now, id, arrived, lost, queue), &l.latest[1]
	w.near = near
	if other.current(now) && now >= l.contendedUntil { // else a blob at risk bears the report out
		if queue = min(queue, other.queue); w.lost*other.arrived > other.lost*w.arrived {
			lost = int(float64(lost)*other.lost*w.arrived/(w.lost*other.arrived) + 0.5)
		}
	}
	g := l.Gauge
	before := g.peak
	g.Lost(lost)
	if g.Arrived(now, arrived, queue); g.lastRate > 2*l.verdict.peak {
		l.verdict = claim{} // the link has proved it wrong
	}
	complains := near && (queue > 2*gaugeQueue || lost > 0)
	if complains && (g.troubled || w.overflowed() && other.overflowed()) && other.current(now) && now < g.leastUntil {
		l.doubtGuess(now)
	}
	l.noteShown(claim{id, min(w.rate(), g.peak)})
	if other.current(now) || g.peak >= before {
		return
	}
	if l.cut.by != id {
		l.cut = claim{id, before}
	}
	if l.verdict.by != 0 && l.verdict.by != id { // two have said so: the milder word stands
		l.cut.peak = min(l.cut.peak, max(l.verdict.peak, g.peak))
	}
}

func (l *Link) noteShown(c claim) {
	switch best := &l.shown[0]; {
	case c.by == best.by:
		best.peak = max(best.peak, c.peak)
	case c.peak > best.peak:
		l.shown = [2]claim{c, *best}
	case c.peak > l.shown[1].peak:
		l.shown[1] = c
	}
}

// Overrun reports whether the last peer to report is being crowded out, for all one can tell on this link.
// One whose own link is slow is not: it sees its queue grow, has a small part of the traffic, and never had more.
func (l *Link) Overrun(hog ring.ID) bool {
	w := l.latest[0]
	if w.overflowed() && (w.deepest < 4*gaugeQueue || 4*w.rate() > l.lastRate) {
		return true
	}
	if w.lossQueue > 2*gaugeQueue && 4*w.rate() > l.lastRate && 2*w.rate() < l.shownWithout(hog) {
		return true
	}
	return w.queue > 4*gaugeQueue && 4*w.rate() < w.best
}

func (l *Link) shownWithout(id ring.ID) float64 {
	if l.shown[0].by == id {
		return l.shown[1].peak
	}
	return l.shown[0].peak
}

// Doubt takes back what one peer's word has added to the peak. It returns the rate that others have shown.
func (l *Link) Doubt(id ring.ID) float64 {
	g, rate := l.Gauge, max(l.shownWithout(id), leastShown)
	g.peak = min(g.peak, rate)
	g.mark = g.peak
	return rate
}

func (l *Link) note(now peer.Time, id ring.ID, arrived, lost int, queue time.Duration) *witness {
	w := &l.latest[0]
	if w.id != id {
		l.latest[0], l.latest[1] = l.latest[1], l.latest[0]
	}
	if w.id != id || !w.current(now) {
		*w = witness{id: id, at: now, seconds: sampleTime.Seconds()}
	}
	fade := lossMemory / float64(lossMemory+arrived+lost)
	w.seconds = w.seconds*fade + (now - w.at).Seconds()
	w.at, w.queue, w.arrived, w.lost = now, queue, w.arrived*fade+float64(arrived), w.lost*fade+float64(lost)
	if lost > 0 {
		w.lossQueue = queue
	}
	w.best, w.deepest = max(w.best, w.rate()), max(w.deepest, queue)
	return w
}
