package bulk

import (
	"sync"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/transport/pull"
)

const (
	// lanes is how many goroutines may decrypt at once.
	lanes = 4
	// A run that has waited behindAfter shows that the socket's goroutine cannot decrypt them all.
	behindAfter = 500 * time.Microsecond
	// leastRun bytes are worth handing to another goroutine.
	leastRun = 16 * peer.MaxDatagram
	// maxQueued is more runs than the reader asks for at once. Beyond it they are lost.
	maxQueued = 256
)

// A lane takes the runs of some streams, in order, while the socket is being read late.
type lane struct {
	mu    sync.Mutex
	queue []*run // the first is being worked on
}

type run struct {
	datagrams []byte
	size      int
	arrived   peer.Time
}

var runPool = sync.Pool{New: func() any { return new(run) }}

func (d *downloads) receive(waited time.Duration, datagrams []byte, size int) {
	if !d.handOver(waited, datagrams, size) {
		d.do(func(now peer.Time) { d.reader.Receive(now, waited, datagrams, size) })
	}
}

// handOver reports whether a lane has taken the datagrams.
func (d *downloads) handOver(waited time.Duration, datagrams []byte, size int) bool {
	l := &d.lanes[pull.Lane(datagrams)%lanes]
	l.mu.Lock()
	defer l.mu.Unlock()
	idle := len(l.queue) == 0
	if idle && (waited < behindAfter || len(datagrams) < leastRun) {
		return false
	}
	if len(l.queue) < maxQueued {
		r := runPool.Get().(*run)
		*r = run{append(r.datagrams[:0], datagrams...), size, d.now() - waited}
		l.queue = append(l.queue, r)
	}
	if idle {
		go d.work(l, l.queue[0])
	}
	return true
}

func (d *downloads) work(l *lane, r *run) {
	var opener pull.Opener
	for ; r != nil; r = l.next() {
		if !opener.Fits(r.datagrams) {
			d.do(func(peer.Time) { opener = d.reader.Opener(r.datagrams) })
		}
		opened := opener.Open(r.datagrams, r.size)
		d.do(func(now peer.Time) { d.reader.ReceiveOpened(now, now-r.arrived, opened) })
		runPool.Put(r)
	}
}

func (l *lane) next() *run {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.queue = l.queue[1:]
	if len(l.queue) == 0 {
		return nil
	}
	return l.queue[0]
}
