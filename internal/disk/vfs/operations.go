package vfs

import (
	"container/list"
	"sync"
	"time"

	"driftwood/internal/host"
)

// threadsOfAKind shares the spare threads among reads, writes, lookups and reads from memory.
var threadsOfAKind = sync.OnceValue(func() int { return min(maxThreads, max(2, host.SpareThreads()/4)) })

// An operation is one call to the disk, from when it was asked for.
type operation struct {
	began time.Time
	file  string // if it is on one
}

// operations are those of one kind that are under way.
type operations struct {
	mu       sync.Mutex
	began    list.List     // of operation, the oldest in front
	endedAt  time.Time     // of the latest to end
	workedAt time.Time     // the same, of those that took leastDiskTime
	threads  chan struct{} // has one element for each that is in the kernel
}

func (o *operations) begin(file string) *list.Element {
	o.mu.Lock()
	if o.threads == nil {
		o.threads = make(chan struct{}, threadsOfAKind())
	}
	begun := o.began.PushBack(operation{time.Now(), file})
	o.mu.Unlock()
	o.threads <- struct{}{}
	return begun
}

func (o *operations) end(begun *list.Element) {
	<-o.threads
	o.mu.Lock()
	defer o.mu.Unlock()
	began := o.began.Remove(begun).(operation).began
	if o.endedAt = time.Now(); o.endedAt.Sub(began) >= leastDiskTime {
		o.workedAt = o.endedAt
	}
}

func (o *operations) sinceProgress() time.Duration {
	o.mu.Lock()
	defer o.mu.Unlock()
	return time.Since(o.workedAt)
}

// longest is how long the oldest has taken so far.
func (o *operations) longest() time.Duration {
	o.mu.Lock()
	defer o.mu.Unlock()
	if oldest := o.began.Front(); oldest != nil {
		return time.Since(oldest.Value.(operation).began)
	}
	return 0
}

// isOverdue reports whether one on that file is. The next would only wait behind it.
func (o *operations) isOverdue(file string) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	for e := o.began.Front(); e != nil && time.Since(e.Value.(operation).began) >= Patience; e = e.Next() {
		if e.Value.(operation).file == file {
			return true
		}
	}
	return false
}

// swallowsSince reports whether the disk has done no work for Patience, and has kept one more operation, begun since then, for shortPatience.
func (o *operations) swallowsSince(then time.Time) bool {
	if min(o.longest(), o.sinceProgress()) < Patience {
		return false
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	for e := o.began.Back(); e != nil && !e.Value.(operation).began.Before(then); e = e.Prev() {
		if time.Since(e.Value.(operation).began) >= shortPatience {
			return true
		}
	}
	return false
}

// stuck tells a disk that would swallow more work from one that is slow, and still gets some done.
func (o *operations) stuck() bool {
	if o.longest() < Patience {
		return false
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	return time.Since(o.endedAt) >= Patience || o.began.Len() >= maxStuck
}
