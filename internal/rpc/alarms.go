package rpc

import (
	"slices"

	"driftwood/internal/peer"
)

// Alarms runs functions when their time has come, those of one time in the order in which they were set.
type Alarms struct {
	queue []alarm // a binary heap. Package heap would allocate for each push and each pop
	count uint64
	live  int // how many the last weeding left
}

type alarm struct {
	at    peer.Time
	order uint64
	ring  func(peer.Time)
	moot  func() bool // may be nil
}

func (a alarm) isMoot() bool { return a.moot != nil && a.moot() }

func (a alarm) before(b alarm) bool { return a.at < b.at || a.at == b.at && a.order < b.order }

// Set has ring called at or after the given time, and never before Set returns.
func (a *Alarms) Set(at peer.Time, ring func(now peer.Time)) { a.SetUnless(at, nil, ring) }

// SetUnless is Set for a timeout, most of which are never needed. Once moot reports true it must stay so,
// and the process is not woken for the alarm. It may be asked during any later call.
func (a *Alarms) SetUnless(at peer.Time, moot func() bool, ring func(now peer.Time)) {
	const few = 256
	if len(a.queue) > 2*a.live+few {
		a.weed()
	}
	a.count++
	a.queue = append(a.queue, alarm{at, a.count, ring, moot})
	for q, i := a.queue, len(a.queue)-1; i > 0 && q[i].before(q[(i-1)/2]); i = (i - 1) / 2 {
		q[i], q[(i-1)/2] = q[(i-1)/2], q[i]
	}
}

// weed drops the moot. Each holds on to all the state of a call that is over, and a busy node ends thousands a second.
func (a *Alarms) weed() {
	a.queue = slices.DeleteFunc(a.queue, alarm.isMoot)
	a.live = len(a.queue)
	for i := a.live/2 - 1; i >= 0; i-- {
		a.sink(i)
	}
}

// Next is the time of the first alarm.
func (a *Alarms) Next() peer.Time {
	for len(a.queue) > 0 && a.queue[0].isMoot() {
		a.pop()
	}
	if len(a.queue) == 0 {
		return peer.Never
	}
	return a.queue[0].at
}

// Ring runs all that are due.
func (a *Alarms) Ring(now peer.Time) {
	for a.Next() <= now {
		a.pop().ring(now)
	}
}

func (a *Alarms) pop() alarm {
	first, last := a.queue[0], len(a.queue)-1
	a.queue[0] = a.queue[last]
	a.queue[last] = alarm{}
	a.queue = a.queue[:last]
	a.sink(0)
	return first
}

func (a *Alarms) sink(i int) {
	q := a.queue
	for child := 2*i + 1; child < len(q); i, child = child, 2*child+1 {
		if child+1 < len(q) && q[child+1].before(q[child]) {
			child++
		}
		if !q[child].before(q[i]) {
			return
		}
		q[i], q[child] = q[child], q[i]
	}
}
