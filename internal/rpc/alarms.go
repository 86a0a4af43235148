package rpc

import (
	"container/heap"

	"driftwood/internal/peer"
)

// Alarms runs functions when their time has come, those of one time in the order in which they were set.
type Alarms struct {
	queue alarmQueue
	count uint64
}

type alarm struct {
	at    peer.Time
	order uint64
	ring  func(peer.Time)
	moot  func() bool // may be nil
}

// Set has ring called at or after the given time, and never before Set returns.
func (a *Alarms) Set(at peer.Time, ring func(now peer.Time)) { a.SetUnless(at, nil, ring) }

// SetUnless is Set for a timeout, most of which are never needed. Once moot reports true it must stay so,
// and the process is not woken for the alarm.
func (a *Alarms) SetUnless(at peer.Time, moot func() bool, ring func(now peer.Time)) {
	a.count++
	heap.Push(&a.queue, alarm{at, a.count, ring, moot})
}

// Next is the time of the first alarm.
func (a *Alarms) Next() peer.Time {
	for len(a.queue) > 0 && a.queue[0].moot != nil && a.queue[0].moot() {
		heap.Pop(&a.queue)
	}
	if len(a.queue) == 0 {
		return peer.Never
	}
	return a.queue[0].at
}

// Ring runs all that are due.
func (a *Alarms) Ring(now peer.Time) {
	for a.Next() <= now {
		heap.Pop(&a.queue).(alarm).ring(now)
	}
}

type alarmQueue []alarm

func (q alarmQueue) Len() int      { return len(q) }
func (q alarmQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *alarmQueue) Push(x any)   { *q = append(*q, x.(alarm)) }

func (q alarmQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].order < q[j].order
}

func (q *alarmQueue) Pop() any {
	last := len(*q) - 1
	popped := (*q)[last]
	(*q)[last] = alarm{}
	*q = (*q)[:last]
	return popped
}
