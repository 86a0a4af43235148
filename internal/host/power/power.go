// Package power finds out whether running a node costs the machine's owner battery or money.
// Whatever cannot be found out is taken to be free, as it is on a lab machine.
package power

import (
	"context"
	"time"
)

const (
	// askPeriod is rare because asking may start a helper program.
	askPeriod = 30 * time.Second
	// askTimeout bounds a helper program that hangs.
	askTimeout = 3 * time.Second
)

// State is how the machine is supplied.
type State struct {
	OnBattery bool
	Metered   bool // its link is paid by the byte; known only from Linux's NetworkManager
}

// Watcher asks the operating system now and then. Its zero value is ready for use by one goroutine.
type Watcher struct {
	asked time.Time
	state State
}

// State is at most half a minute old.
func (w *Watcher) State() State {
	if now := time.Now().Round(0); now.Sub(w.asked).Abs() >= askPeriod { // by the wall clock, which counts sleep
		ctx, cancel := context.WithTimeout(context.Background(), askTimeout)
		defer cancel()
		w.asked, w.state = now, read(ctx)
	}
	return w.state
}
