package node

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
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
	mu     sync.Mutex
	line   line
	outbox datagram.Outbox
	layers interface {
		Tick(now peer.Time)
		Deadline() peer.Time
	}
	timer   *host.Timer
	due     peer.Time // the deadline that the timer is set for, or zero if it is not set
	halted  bool
	sequels []func(peer.Time)
	// broke, if set, is told of a panic among the layers, which has halted the loop. Without it the process ends.
	broke func(report string)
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

// post is enter for a client, and may return before call has run. Clients stand in a line, and only the first waits for the lock.
// Else each datagram and each tick would wait behind a whole crowd, and other nodes would take this one for dead.
// It makes the others' calls too, which takes less time than to wake them for their turns.
func (l *loop) post(call func(now peer.Time)) {
	if first := l.line.join(call); first {
		l.serveLine()
	}
}

func (l *loop) serveLine() {
	const turns, callsInTurn = 4, 8
	defer l.outbox.Flush()
	for range turns {
		l.mu.Lock()
		calls := l.line.front(callsInTurn)
		l.callAndUnlock(func(now peer.Time) {
			for _, call := range calls {
				call(now)
			}
		})
		if empty := l.line.leave(len(calls)); empty {
			return
		}
	}
	go l.serveLine() // or the first client would never get to its own answer
}

// A line is the calls that have been posted, until they have been made.
type line struct {
	mu    sync.Mutex
	calls []func(peer.Time)
}

func (q *line) join(call func(peer.Time)) (first bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.calls = append(q.calls, call)
	return len(q.calls) == 1
}

func (q *line) front(most int) []func(peer.Time) {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.calls[:min(most, len(q.calls))]
}

func (q *line) leave(count int) (empty bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.calls = slices.Delete(q.calls, 0, count)
	return len(q.calls) == 0
}

func (l *loop) callAndUnlock(call func(now peer.Time)) {
	defer l.mu.Unlock()
	if l.halted {
		return
	}
	defer l.stopAtPanic()
	now := host.Steady()
	call(now)
	for i := 0; i < len(l.sequels); i++ { // which may add more
		l.sequels[i](now)
	}
	l.sequels = slices.Delete(l.sequels, 0, len(l.sequels))
	if l.layers != nil {
		l.wakeAt(now, l.layers.Deadline())
	}
}

// stopAtPanic lets nobody into layers that were left halfway. The caller may be a handler, whose panic net/http would swallow.
func (l *loop) stopAtPanic() {
	cause := recover()
	if cause == nil {
		return
	}
	l.halted, l.layers = true, nil
	report := fmt.Sprintf("%v\n\n%s", cause, debug.Stack())
	if l.broke == nil {
		go panic(report)
		select {}
	}
	l.timer.Close()
	l.broke(report)
}

// follow is for one who is inside. It runs call as soon as the present one has returned.
func (l *loop) follow(call func(now peer.Time)) { l.sequels = append(l.sequels, call) }

func (l *loop) wakeAt(now, deadline peer.Time) {
	switch {
	case l.due == 0:
		l.timer.Set(max(roundFar(now, deadline), now+minTick))
	case deadline < l.due, deadline > l.due+earlyTick:
		l.timer.Set(roundFar(now, deadline))
	case now > l.due+earlyTick: // the timer may have stood still during sleep
		l.timer.Set(deadline)
	default:
		return
	}
	l.due = max(deadline, now)
}

// roundFar puts a distant deadline off a little, so that layers whose periods end together share one wake-up.
func roundFar(now, deadline peer.Time) peer.Time {
	const far, grain = 100 * time.Millisecond, 4 * time.Millisecond
	if deadline-now < far {
		return deadline
	}
	return min(deadline, now+time.Hour).Truncate(grain) + grain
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
	n.loop.post(func(now peer.Time) {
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
