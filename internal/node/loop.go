package node

import (
	"context"
	"errors"
	"sync"
	"time"

	"driftwood/internal/host"
	"driftwood/internal/peer"
)

// minTick keeps a layer whose deadline stays in the past from spinning a core.
const minTick = time.Millisecond

var errStopping = errors.New("this node is stopping: ask another")

// loop lets one goroutine at a time into the pure layers, and ticks them when their deadline comes.
// It is a lock and a timer, not a goroutine, so a call costs no hand-over and an idle node no wake-ups
// but its layers' own.
type loop struct {
	mu        sync.Mutex
	turnstile sync.Mutex // see enterForClient
	layers    interface {
		Tick(now peer.Time)
		Deadline() peer.Time
	}
	timer  *time.Timer
	due    peer.Time // when the timer will fire, or zero if it is not set
	halted bool
}

// enter runs call among the layers, unless the loop has halted. It must not block, nor enter again.
func (l *loop) enter(call func(now peer.Time)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.halted {
		return
	}
	now := host.Steady()
	call(now)
	if l.layers == nil {
		return
	}
	// A timer that is overdue may have stood still during sleep.
	if deadline := l.layers.Deadline(); deadline != l.due || l.due <= now {
		l.wakeAt(now, deadline)
	}
}

// enterForClient is enter, but one client at a time waits for the lock.
// Else each datagram and each tick would wait behind a whole crowd, and other nodes would take this one for dead.
func (l *loop) enterForClient(call func(now peer.Time)) {
	l.turnstile.Lock()
	defer l.turnstile.Unlock()
	l.enter(call)
}

func (l *loop) wakeAt(now, deadline peer.Time) {
	wait := deadline - now
	if l.due == 0 {
		wait = max(wait, minTick)
	}
	l.due = deadline
	if l.timer == nil {
		l.timer = time.AfterFunc(wait, func() { l.enter(l.tick) })
	} else {
		l.timer.Reset(wait)
	}
}

func (l *loop) tick(now peer.Time) {
	l.due = 0
	l.layers.Tick(now)
}

func (l *loop) halt() {
	l.enter(func(peer.Time) {
		l.halted, l.layers = true, nil
		l.timer.Stop()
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
