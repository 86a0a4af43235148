//go:build !linux

package host

import (
	"context"
	"math"
	"time"
)

// Timer wakes one goroutine at a reading of Steady, or later if the machine sleeps meanwhile.
type Timer struct {
	timer *time.Timer
	open  context.Context
	close context.CancelFunc
}

// NewTimer returns one that is not set.
func NewTimer() (*Timer, error) {
	t := &Timer{timer: time.NewTimer(math.MaxInt64)}
	t.open, t.close = context.WithCancel(context.Background())
	return t, nil
}

// Set replaces any earlier setting.
func (t *Timer) Set(at time.Duration) { t.timer.Reset(at - Steady()) }

// Wait returns true when the timer fires, and false once it is closed.
func (t *Timer) Wait() bool {
	select {
	case <-t.timer.C:
	case <-t.open.Done():
	}
	return t.open.Err() == nil
}

// Close ends any Wait.
func (t *Timer) Close() { t.close() }
