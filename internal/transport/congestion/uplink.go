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
)

// Uplink is a Gauge that learns from readers' reports, of which any may be false, or about the reader's
// own link. Trouble on this node's link reaches every reader. So bad news counts only as far as a second
// reader bears it out, and what one reader alone has taken off the peak is put back for the next.
type Uplink struct {
	*Gauge
	latest [2]witness // the last two readers to report, newest first

	// cut is the peak from before one reader lowered it, and verdict the peak that the one before lowered it to.
	cut, verdict claim
	// shown is the best rates that two different readers have had, the better first.
	shown [2]claim
}

// A claim is a peak that is tied to one reader. The zero claim is none.
type claim struct {
	by   ring.ID
	peak float64
}

type witness struct {
	reader        ring.ID
	at            peer.Time
	queue         time.Duration
	arrived, lost float64 // of about the last lossMemory
	seconds       float64 // that those took
	best          float64 // rate
}

func (w *witness) rate() float64 { return w.arrived / w.seconds }

// NewUplink takes over a gauge.
func NewUplink(gauge *Gauge) *Uplink { return &Uplink{Gauge: gauge} }

// Meet must come before anything is done for a reader.
func (u *Uplink) Meet(reader ring.ID) {
	g := u.Gauge
	if u.cut.by == 0 || u.cut.by == reader {
		return
	}
	u.verdict = claim{u.cut.by, g.peak}
	g.peak, u.cut = max(g.peak, u.cut.peak), claim{}
	g.mark, g.queue, g.lastSwamped = g.peak, 0, false
}

// Standing is the queue that a reader's new transfer is likely to meet. See Gauge.Standing.
func (u *Uplink) Standing(now peer.Time, reader ring.ID) time.Duration {
	if u.latest[0].reader != reader && !u.latest[1].current(now) {
		return min(u.Gauge.Standing(now), gaugeQueue/2)
	}
	return u.Gauge.Standing(now)
}

func (w *witness) current(now peer.Time) bool { return w.reader != 0 && now-w.at < feedbackTime }

// Report notes what a reader says has become of its datagrams since its last report. At least one has arrived.
func (u *Uplink) Report(now peer.Time, reader ring.ID, arrived, lost int, queue time.Duration) {
	w, other := u.note(now, reader, arrived, lost, queue), &u.latest[1]
	if other.current(now) && now >= u.contendedUntil { // else a blob at risk bears the report out
		if queue = min(queue, other.queue); w.lost*other.arrived > other.lost*w.arrived {
			lost = int(float64(lost)*other.lost*w.arrived/(w.lost*other.arrived) + 0.5)
		}
	}
	g := u.Gauge
	before := g.peak
	g.Lost(lost)
	if g.Arrived(now, arrived, queue); g.lastRate > 2*u.verdict.peak {
		u.verdict = claim{} // the link has proved it wrong
	}
	u.noteShown(claim{reader, min(w.rate(), g.peak)})
	if other.current(now) || g.peak >= before {
		return
	}
	if u.cut.by != reader {
		u.cut = claim{reader, before}
	}
	if u.verdict.by != 0 && u.verdict.by != reader { // two have said so: the milder word stands
		u.cut.peak = min(u.cut.peak, max(u.verdict.peak, g.peak))
	}
}

func (u *Uplink) noteShown(c claim) {
	switch best := &u.shown[0]; {
	case c.by == best.by:
		best.peak = max(best.peak, c.peak)
	case c.peak > best.peak:
		u.shown = [2]claim{c, *best}
	case c.peak > u.shown[1].peak:
		u.shown[1] = c
	}
}

// Overrun reports whether the last reader to report is being crowded out, for all one can tell on this link.
// One whose own link is slow is not: it sees its queue grow, has a small part of the traffic, and never had more.
func (u *Uplink) Overrun() bool {
	w := u.latest[0]
	overflowed := tally{arrived: int(w.arrived), lost: int(w.lost)}.overflowed()
	if overflowed && (w.queue < gaugeQueue || 4*w.rate() > u.lastRate) {
		return true
	}
	return w.queue > 4*gaugeQueue && 4*w.rate() < w.best
}

// Doubt takes back what one reader's word has added to the peak. It returns the rate that others have shown.
func (u *Uplink) Doubt(reader ring.ID) float64 {
	other := u.shown[0]
	if other.by == reader {
		other = u.shown[1]
	}
	g, rate := u.Gauge, max(other.peak, leastShown)
	g.peak = min(g.peak, rate)
	g.mark = g.peak
	return rate
}

func (u *Uplink) note(now peer.Time, reader ring.ID, arrived, lost int, queue time.Duration) *witness {
	w := &u.latest[0]
	if w.reader != reader {
		u.latest[0], u.latest[1] = u.latest[1], u.latest[0]
	}
	if w.reader != reader || !w.current(now) {
		*w = witness{reader: reader, at: now, seconds: sampleTime.Seconds()}
	}
	fade := lossMemory / float64(lossMemory+arrived+lost)
	w.seconds = w.seconds*fade + (now - w.at).Seconds()
	w.at, w.queue, w.arrived, w.lost = now, queue, w.arrived*fade+float64(arrived), w.lost*fade+float64(lost)
	w.best = max(w.best, w.rate())
	return w
}
