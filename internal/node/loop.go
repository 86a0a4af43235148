package node

import (
	"context"
	"errors"
	"sync"
	"time"

	"driftwood/internal/host"
	"driftwood/internal/peer"
	"driftwood/internal/transport/datagram"
)

const (
	// minTick keeps a layer whose deadline stays in the past from spinning a core.
	minTick = time.Millisecond
	// The timer is left to fire up to earlyTick too soon. A busy node's first deadline moves on with each answer.
	earlyTick = 10 * time.Millisecond
)

var errStopping = errors.New("this node is stopping: ask another")

// loop lets one goroutine at a time into the pure layers, and ticks them when their deadline comes.
// It is a lock, so a call costs no hand-over and an idle node no wake-ups but its layers' own.
type loop struct {
	mu        sync.Mutex
	turnstile sync.Mutex // see enterForClient
	outbox    datagram.Outbox
	layers    interface {
		Tick(now peer.Time)
		Deadline() peer.Time
	}
	timer  *host.Timer
	due    peer.Time // the deadline that the timer is set for, or zero if it is not set
	halted bool
}

// enter runs call among the layers, unless the loop has halted. It must not block, nor enter again.
func (l *loop) enter(call func(now peer.Time)) {
	l.mu.Lock()
	l.callAndUnlock(call)
	l.outbox.Flush()
}

// tryEnter is enter for one who must not wait. It reports false, and does nothing, if another is inside.
func (l *loop) tryEnter(call func(now peer.Time)) bool {
	if !l.mu.TryLock() {
		return false
	}
	l.callAndUnlock(call)
	l.outbox.Flush()
	return true
}

// enterForClient is enter, but one client at a time waits for the lock.
// Else each datagram and each tick would wait behind a whole crowd, and other nodes would take this one for dead.
func (l *loop) enterForClient(call func(now peer.Time)) {
	l.turnstile.Lock()
	l.mu.Lock()
	l.turnstile.Unlock()
	l.callAndUnlock(call)
	l.outbox.Flush()
}

func (l *loop) callAndUnlock(call func(now peer.Time)) {
	defer l.mu.Unlock()
	if l.halted {
		return
	}
	now := host.Steady()
	call(now)
	if l.layers != nil {
		l.wakeAt(now, l.layers.Deadline())
	}
}

func (l *loop) wakeAt(now, deadline peer.Time) {
	switch {
	case l.due == 0:
		l.timer.Set(max(deadline, now+minTick))
	case deadline < l.due, deadline > l.due+earlyTick:
		l.timer.Set(deadline)
	case now > l.due+earlyTick: // the timer may have stood still during sleep
		l.timer.Set(deadline)
	default:
		return
	}
	l.due = max(deadline, now)
}

// keepTime runs until the loop halts.
func (l *loop) keepTime() {
	for l.timer.Wait() {
		l.enter(l.tick)
	}
}

func (l *loop) tick(now peer.Time) {
	l.due = 0
	l.layers.Tick(now)
}

func (l *loop) halt() {
	l.enter(func(peer.Time) {
		l.halted, l.layers = true, nil
		l.timer.Close()
	})
}

// await starts an operation among the layers, and waits for the answer that it gives once.
func await[T any](ctx context.Context, n *Node, start func(now peer.Time, answer func(T, error))) (T, error) {
	var result T
	var err error
	answered := make(chan struct{})
	n.loop.enterForClient(func(now peer.Time) {
		start(now, func(r T, e error) {
			result, err = r, e
			close(answered)
		})
	})
	if gaveUp := n.wait(ctx, answered); gaveUp != nil {
		return *new(T), gaveUp
	}
	return result, err
}

func (n *Node) wait(ctx context.Context, done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-n.stopping.Done():
		return errStopping
	}
}
