package congestion

import (
	"time"

	"driftwood/internal/peer"
)

const (
	// floorLife is how long a round trip counts as the least without being seen again, for routes change and laptops move.
	floorLife = time.Minute
	// maxFloors is far more campuses than a network has.
	maxFloors = 1024
)

// Floors remembers the least round trip to each campus. A transfer that begins in a queue would else take that for distance,
// and in a large network every source is a stranger.
type Floors map[peer.Campus]*Floor

// Floor is one campus's.
type Floor struct {
	least   time.Duration
	foundAt peer.Time     // when the campus was first heard
	queued  time.Duration // the part of it that was probably spent in a queue which still stands
	next    time.Duration // the least of those that have all been longer
	since   peer.Time     // the first of those
	detour  detour
}

// Of returns a campus's floor.
func (f Floors) Of(campus peer.Campus) *Floor {
	if len(f) >= maxFloors {
		clear(f)
	}
	if f[campus] == nil {
		f[campus] = &Floor{least: peer.Never, next: peer.Never}
	}
	return f[campus]
}

// Suppose gives a floor that no transfer has measured a round trip that was seen before, unless that is zero.
func (f *Floor) Suppose(rtt time.Duration) {
	if f.least == peer.Never && rtt > 0 {
		f.least = rtt
	}
}

// Queue notes a round trip, and returns how much of it was spent in queues. Standing is what other transfers meet.
func (f *Floor) Queue(now peer.Time, rtt, standing time.Duration) time.Duration {
	if f.least == peer.Never {
		f.foundAt = now
	}
	switch {
	case f.least == peer.Never && standing < rtt:
		f.least, f.queued = rtt, standing*3/4 // a little short, lest a wrong guess be handed on for ever
	case rtt-allowedQueue/4 < f.least:
		f.queued = max(f.queued-max(f.least-rtt, 0), 0)
		f.least, f.next = min(f.least, rtt), peer.Never
	case f.next == peer.Never:
		f.next, f.since = rtt, now
	case now-f.since < floorLife:
		f.next = min(f.next, rtt)
	default:
		f.least, f.next = min(f.next, rtt), peer.Never
	}
	f.queued = min(f.queued, standing)
	return rtt - f.least + f.queued - min(f.detour.length, rtt-f.least)
}

// detoured is the round trip by a detour, or zero if there is none.
func (f *Floor) detoured() time.Duration {
	if f.detour.length == 0 {
		return 0
	}
	return f.least + f.detour.length
}

// Least is the round trip without queues, if that is known and below a bound.
func (f *Floor) Least(bound time.Duration) time.Duration { return min(f.least, bound) }
