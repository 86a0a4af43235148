package bulk

import (
	"sync"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/pool"
	"driftwood/internal/transport/pull"
)

const (
	// lanes is how many goroutines may decrypt at once.
	lanes = 8
	// A run that has waited behindAfter shows that the socket's goroutine cannot decrypt them all.
	behindAfter = 500 * time.Microsecond
	// leastRun bytes are worth handing to another goroutine.
	leastRun = 16 * peer.MaxDatagram
	// maxQueued is more runs than the reader asks for at once. Beyond it they are lost.
	maxQueued = 128
)

// A lane takes the runs of some streams, in order, while the socket is being read late.
type lane struct {
	mu    sync.Mutex
	queue []*run // the first few are being worked on
}

type run struct {
	datagrams []byte
	size      int
	arrived   peer.Time
}

var runPool pool.Of[run]

func (d *downloads) receive(waited time.Duration, datagrams []byte, size int) {
	if !d.handOver(waited, datagrams, size) {
		d.deliver(func(now peer.Time) { d.reader.Receive(now, waited, datagrams, size) })
	}
}

// handOver reports whether a lane has taken the datagrams.
func (d *downloads) handOver(waited time.Duration, datagrams []byte, size int) bool {
	l := &d.lanes[pull.Lane(datagrams)%lanes]
	l.mu.Lock()
	defer l.mu.Unlock()
	idle := len(l.queue) == 0
	if idle && (waited < behindAfter || len(datagrams) < leastRun || d.calls.Load() < 2) {
		return false
	}
	if len(l.queue) < maxQueued {
		r := runPool.Get()
		*r = run{append(r.datagrams[:0], datagrams...), size, d.now() - waited}
		l.queue = append(l.queue, r)
	}
	if idle {
		go d.work(l)
	}
	return true
}

// work takes several runs at a time, or the lanes would spend their time waking each other at the reader's lock.
func (d *downloads) work(l *lane) {
	var opener pull.Opener
	var opened [mostAtOnce]pull.Opened
	for runs := l.next(0); len(runs) > 0; runs = l.next(len(runs)) {
		for i, r := range runs {
			if !opener.Fits(r.datagrams) {
				d.do(func(peer.Time) { opener = d.reader.Opener(r.datagrams) })
			}
			opened[i] = opener.Open(r.datagrams, r.size)
		}
		d.deliver(func(now peer.Time) {
			for i, r := range runs {
				d.reader.ReceiveOpened(now, now-r.arrived, opened[i])
				runPool.Put(r)
			}
			d.reader.TickIfDue(now)
		})
	}
}

// next drops the runs that are done, and returns the next few.
func (l *lane) next(done int) []*run {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.queue = l.queue[done:]
	return l.queue[:min(len(l.queue), mostAtOnce)]
}
