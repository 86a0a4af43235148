package course

import (
	"context"
	"errors"
	"sync"
	"time"

	"driftwood/client"
	"driftwood/internal/course/manifest"
	"driftwood/internal/due"
)

// vigilGap is how long a file may go on being read after its node has learnt that it is taken down.
const vigilGap = 500 * time.Millisecond

// A Vigil ends the reading of a file that is taken down meanwhile. No get would, since its parts stay readable. It is safe for concurrent use.
type Vigil struct {
	look func() error

	mu        sync.Mutex
	lookedAt  time.Time
	isLooking bool
	gone      error
}

// NewVigil is for a file that has just been found not to be taken down.
func (l *Library) NewVigil(ctx context.Context, file manifest.Entry) *Vigil {
	return NewVigil(func() error { return l.CheckTakedown(due.Without(ctx), file) })
}

// NewVigil is the same for any question that returns client.ErrGone after a takedown.
func NewVigil(look func() error) *Vigil { return &Vigil{look: look, lookedAt: time.Now()} }

// Err returns client.ErrGone once the takedown has been seen. It never waits: it looks again in the background, when that is due.
func (v *Vigil) Err() error {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.gone == nil && !v.isLooking && time.Since(v.lookedAt) >= vigilGap {
		v.isLooking = true
		go func() { v.note(v.look()) }()
	}
	return v.gone
}

func (v *Vigil) note(err error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.lookedAt, v.isLooking = time.Now(), false; errors.Is(err, client.ErrGone) {
		v.gone = err
	}
}
