package blobs

import (
	"cmp"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/intake"
	"driftwood/internal/storage/placement"
)

// window bounds the bytes that small puts have yet to send. Such a body is seldom seen partway, so the uplink cannot time it,
// and its wait may as well be for round trips or syncs. So, as in TCP, the window is wide until transfers fail:
// keepers say that they gave a body up, and none had it quickly. That put then waits in line again.
type window struct {
	waiting, sending []*put
	size             int64
	turns            int           // that have been given
	quickTurn        int           // the latest of which a keeper has had the body quickly
	narrowedTurn     int           // the last that was given before it was narrowed
	movedAt          peer.Time     // when a body last arrived, or it was narrowed
	crawledAt        peer.Time     // the same, for one that was slow
	fullAt           peer.Time     // when it was last the link that puts waited for
	quickest         time.Duration // that a body has taken since the link was idle, or zero
}

// turn is a small put's part in the window.
type turn struct {
	number int
	beside int64 // the most bytes of other puts that have been under way with it
	quick  bool
	count  int // of its turns
}

const (
	// Puts of up to tinySize, such as notes, never wait.
	tinySize = 4 << 10
	// firstWindow holds dozens of puts back only for as long as the first take.
	firstWindow = 2 << 20
	// slowUplink is what a megabit carries, in bytes a second.
	slowUplink = 100_000
	// quickBody is how long a transfer may take, however small, before its keeper gives it up.
	quickBody = 3 * time.Second
	mostTurns = 4
	// mostPuts is under what a keeper takes from one sender at once.
	mostPuts = 40
	// Lost datagrams make a body slow now and then. A full link makes manyBodies slow at once.
	manyBodies = 4
)

func (p *put) isSmall() bool { return p.size > tinySize && p.size <= chainAbove }

// unsent counts whole bodies until the keepers have been asked.
func (p *put) unsent() int64 {
	switch {
	case p.stores.Closed():
		return 0
	case p.stores.Count() == 0:
		return p.size * int64(max(0, placement.SafeCopies-len(p.holders)))
	}
	return p.stores.Lacking(uint64(p.size))
}

// advance starts the puts that there is room for, and any that is far smaller than all that are being sent.
func (w *window) advance(now peer.Time) {
	if w.size == 0 || len(w.sending) == 0 && now-w.movedAt > timeLimit {
		w.size, w.quickest = firstWindow, 0
	}
	for {
		var unsent, puts int64
		for _, p := range w.sending {
			unsent, puts = unsent+p.unsent(), puts+min(p.unsent(), 1)
		}
		for _, p := range w.sending {
			p.turn.beside = max(p.turn.beside, unsent-p.unsent())
		}
		i := slices.IndexFunc(w.waiting, func(p *put) bool {
			return unsent < w.size && puts < mostPuts || !slices.ContainsFunc(w.sending, func(other *put) bool { return other.size < overtakes*p.size })
		})
		if i < 0 {
			return
		}
		p := w.waiting[i]
		w.turns++
		w.waiting, w.sending, p.turn = slices.Delete(w.waiting, i, i+1), append(w.sending, p), turn{number: w.turns, count: p.turn.count + 1}
		p.start(now)
	}
}

// stored takes another node's word that it has a body, so long after it asked for it.
func (w *window) stored(now peer.Time, p *put, took time.Duration) {
	// mostPuts keeps each body quick on a full link. But not even the first of a put then comes as it would on an idle one.
	// Round trips and syncs delay all bodies alike, and a queue spares the first.
	w.quickest = min(cmp.Or(w.quickest, took), took)
	queued := took >= max(quickBody/3, 2*w.quickest)
	if len(w.waiting) > 0 && (w.isFull(now) || len(w.sending) >= mostPuts && !p.turn.quick && queued) {
		w.fullAt = now
	}
	if w.movedAt = now; took < quickBody {
		if len(p.holders) > 1 { // the nearest keeper asks first, and so is quick even on a full link
			w.size, w.quickTurn, p.turn.quick = min(w.size+2*p.size, 128*firstWindow), max(w.quickTurn, p.turn.number), true
		}
	} else if !p.turn.quick { // else it is that keeper which is slow
		if w.crawled(now); took > 2*quickBody && w.size > firstWindow/4 { // too long for round trips and syncs
			w.size -= p.size
		}
	}
}

// crawled takes note of a body that was slow, or was given up. Only keepers that have asked for theirs,
// and say seconds later that they lack some of it, speak against the link.
func (w *window) crawled(now peer.Time) {
	bodies := 0
	for _, p := range w.sending {
		for _, keeper := range p.stores.Waiting() {
			if at, lent := p.lentAt[keeper.ID]; lent && !p.stores.Closed() && p.stores.ShortAt(keeper.ID, uint64(p.size)) >= at+budget.Call {
				bodies++
			}
		}
	}
	if w.crawledAt = now; bodies >= manyBodies {
		w.fullAt = now
	}
}

// isFull reports whether the link has lately been seen to hold small puts up. Only then is their wait the time of bytes on the wire.
func (w *window) isFull(now peer.Time) bool { return w.fullAt > 0 && now-w.fullAt < timeLimit }

// share is how long the bytes beside a put take on a slow link. It is zero if they are few.
func (t turn) share() time.Duration { return time.Duration(t.beside/slowUplink) * time.Second }

// crawlTime is twice that, with the put's own bytes, for a link that has shown itself slow.
func (p *put) crawlTime() time.Duration {
	return 2 * (p.turn.share() + placement.SafeCopies*p.timeAt(slowUplink))
}

// holds reports whether a put's keepers may be late only because of the link, so that to ask others would add to that.
// Unless bodies have lately been slow, they are not if a put that began no sooner has been quick.
func (w *window) holds(now peer.Time, p *put) bool {
	switch waited := now - p.began; {
	case !p.isSmall() || p.unsent() == 0:
		return false
	case w.crawledAt == 0 || now-w.crawledAt > timeLimit:
		return w.quickTurn < p.turn.number && waited < min(p.turn.share(), 2*quickBody)
	case p.turn.quick:
		return waited < min(p.crawlTime(), 2*quickBody)
	default:
		return waited < p.crawlTime()
	}
}

// overflowed reports whether a put has failed for want of its share of the link. One keeper's word is not enough.
func (p *put) overflowed() bool {
	return p.refusals[intake.NoBody] > 1 && !p.turn.quick && p.turn.share() > 0 && p.turn.count < mostTurns
}

// narrow puts a put back at the head of the line.
func (w *window) narrow(now peer.Time, p *put) {
	if p.turn.number > w.narrowedTurn { // those that fail together count once
		w.size, w.narrowedTurn = max(min(w.size, p.turn.beside)/4, p.size), w.turns
		w.movedAt = now
		w.crawled(now)
	}
	w.sending = slices.DeleteFunc(w.sending, func(other *put) bool { return other == p })
	w.waiting, p.stores, p.held = slices.Insert(w.waiting, 0, p), nil, false
	w.advance(now)
}

func (w *window) leave(now peer.Time, p *put) {
	same := func(other *put) bool { return other == p }
	w.waiting, w.sending = slices.DeleteFunc(w.waiting, same), slices.DeleteFunc(w.sending, same)
	w.advance(now)
}
