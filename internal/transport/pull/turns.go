package pull

import (
	"cmp"
	"math"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/traffic"
	"driftwood/internal/transport/congestion"
)

// This file decides which fetch gets the room that the windows have: the classes by their weights, and within each the fetch that is due first.

const (
	// starvedAfter gives a fetch turns ahead of the others of its class, so that none waits for ever.
	starvedAfter = 200 * time.Millisecond
	// trickle is the chunks that a repair gets then: 23 KB/s, which keeps it alive.
	// A get has servedChunks, which keep its source from closing the body.
	trickle, servedChunks = 4, 8
	// The first mostScouts gets in line may each ask for a little though the window is full, for their paths may be clear.
	// Each waits until scoutGap chunks have been asked for each fetch.
	mostScouts, scoutGap = 8, 16
	// A get of over largestGet is a long download, which gains nothing by its age.
	largestGet = 8 << 20
	// Clients that keep the downlink busy for swampedAfter are late whatever repair does.
	swampedAfter = 8 * time.Second
	// Under crawlRate, in datagrams a second, even a few chunks that nobody needs yet are too many.
	crawlRate = 500
)

// seat is where a fetch stands in line.
type seat struct {
	due         int64 // the reader's count of asks at which it would end, with the link to itself
	askedCount  int64 // that count at its last ask
	servedCount int64 // and when it was last served
	servedAt    peer.Time
	sinceServed int  // chunks
	begun       bool // it has asked for something
	scouts      bool // it may ask for a little, whatever the window says
	owed        bool // it is a repair whose class is behind its share
}

func (r *Reader) mayScout(f *Fetch) bool {
	waits := f.begun && r.asked-f.askedCount < scoutGap*int64(len(r.fetches))
	if f.class != traffic.Client || waits || !slices.Contains(r.fetches[:min(len(r.fetches), mostScouts)], f) {
		return false
	}
	return !slices.ContainsFunc(f.streams, func(s *stream) bool { return s.outstanding > 0 && s.fault == NoFault && !s.silent() })
}

// weigh tells the windows what is on the way, and what is still wanted.
func (r *Reader) weigh(now peer.Time) {
	var near, far congestion.Demand
	for _, f := range r.fetches {
		if !f.active() {
			continue
		}
		f.weigh(now, r.far, &far)
		if !f.weigh(now, r.near, &near) && f.class == traffic.Client && !near.Classes[traffic.Client] {
			near.Defers = r.far.Queues(now)
		}
	}
	r.near.SetDemand(near)
	r.far.SetDemand(far)
}

// weigh adds the fetch to a window's demand, and reports whether it has a source there.
func (f *Fetch) weigh(now peer.Time, window *congestion.Window, d *congestion.Demand) (uses bool) {
	var flying int
	for _, s := range f.streams {
		if s.window == window && s.fault == NoFault {
			n := s.flying(now)
			flying, d.Load, uses = flying+n, d.Load+s.path.Load(n), true
		}
	}
	if !uses {
		return false
	}
	d.Classes[f.class], d.Flying, d.Wanted = true, d.Flying+flying, d.Wanted+f.missing*pieceChunks
	if f.class != traffic.Client {
		d.Repairs += flying
	} else if f.size <= largestGet {
		window.AddGet(d, now-f.began, f.missing*pieceChunks)
	}
	return true
}

// A turn lets a fetch ask for so many chunks.
type turn struct {
	*Fetch
	left  int
	extra bool // it was starved, and has its usual turn as well
}

// lineUp orders each class's fetches for one tick, the starved ones first.
func (r *Reader) lineUp(now peer.Time) (lines [traffic.Classes][]turn) {
	for _, f := range r.fetches {
		if starved := r.isStarved(now, f); starved && f.class == traffic.Client {
			lines[f.class] = append(lines[f.class], turn{f, math.MaxInt, true})
		} else if starved {
			lines[f.class] = append(lines[f.class], turn{f, trickle, true})
		}
	}
	for _, line := range lines {
		slices.SortStableFunc(line, func(a, b turn) int { return cmp.Compare(a.servedCount, b.servedCount) })
	}
	slow := r.isSlow(now)
	for _, behind := range []bool{false, true} {
		for _, f := range r.fetches {
			if behind == (slow && f.ForOthers) {
				lines[f.class] = append(lines[f.class], turn{f, math.MaxInt, false})
			}
		}
	}
	return lines
}

// isSlow reports whether the way here is full at a rate at which two usual gets cannot both be in time.
func (r *Reader) isSlow(now peer.Time) bool {
	return (r.near.Queues(now) || r.far.Queues(now)) && r.near.Carried(now)+r.far.Carried(now) < busyRate
}

// share deals out what the windows have room for, a run at a time, to the class whose turn it is.
// A fetch that leaves room unused has its sources charged with the time since the last tick.
func (r *Reader) share(now peer.Time, elapsed time.Duration) {
	lines := r.lineUp(now)
	lookahead := min(max(sharedLookahead/max(len(r.fetches), 1), leastLookahead), mostLookahead)
	squeezed := r.far.Squeezed() && r.queue.Busy(now) < swampedAfter
	for r.hasRoom(now) {
		var waiting traffic.Set
		for class, line := range lines {
			waiting[class] = len(line) > 0
		}
		class, found := r.queue.Next(waiting)
		if !found {
			return
		}
		t := &lines[class][0]
		t.owed = t.extra || waiting[traffic.Client] && !squeezed
		var asked int
		if t.left > 0 && r.mayAsk(now, t.Fetch) {
			asked = r.ask(now, t.next(now, lookahead), t.left)
		}
		if asked > 0 {
			t.left -= asked
			continue
		}
		if !t.extra {
			t.chargeSources(now, min(elapsed, now-t.began))
		}
		lines[class] = lines[class][1:]
	}
}

// hedge spends what room is left on pieces that are late.
func (r *Reader) hedge(now peer.Time) {
	for _, f := range r.fetches {
		f.owed = false
		for asked := 1; asked > 0 && r.hasRoom(now) && r.mayAsk(now, f); {
			thief := f.next(now, 0)
			if thief == nil {
				thief = f.steal(now)
			}
			asked = r.ask(now, thief, math.MaxInt)
		}
	}
}

func (r *Reader) hasRoom(now peer.Time) bool { return r.backlog < maxBacklog && r.limited.Ready(now) }

func (r *Reader) mayAsk(now peer.Time, f *Fetch) bool {
	unopened := f.inLine && f.begun // more would only come in a burst
	return f.active() && !unopened && r.spare.allows(now, f)
}

// ask has a stream, which may be nil, ask for up to most chunks. It returns how many.
func (r *Reader) ask(now peer.Time, s *stream, most int) int {
	if s == nil {
		return 0
	}
	f, rate := s.fetch, min(s.window.Rate(now), r.limit)
	asked := s.askPending(now, min(most, int(math.Ceil(rate*batchTime.Seconds()))))
	f.askedCount, f.begun, f.scouts = r.asked, true, false
	if f.sinceServed += asked; f.sinceServed >= servedChunks || f.class != traffic.Client || rate < crawlRate {
		f.servedAt, f.servedCount, f.sinceServed = now, r.asked, 0
	}
	r.asked, r.backlog = r.asked+int64(asked), r.backlog+asked
	s.path.Take(now, asked)
	r.limited.Spend(now, asked, r.limit)
	r.queue.Charge(now, f.class, asked)
	r.spare.take(now, f.class, asked, s.window, r.limit)
	return asked
}
