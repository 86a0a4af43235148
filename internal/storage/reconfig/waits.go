package reconfig

import (
	"time"

	"driftwood/internal/peer"
)

// Waits is how long reconfiguration puts things off. Any values are safe, and storms draw them at random.
type Waits struct {
	// Still is about how far apart a view notices deaths of the same instant. Stir bounds the wait for that.
	Still, Stir time.Duration
	// Drift is how long after its last change a list takes in one newcomer, or drops one dead laptop. Two wait half as long, and so on.
	Drift time.Duration
	// Campus is how long a list keeps a campus that has fallen silent, if that is part of its margin. It may only be distant: see distant.go.
	Campus time.Duration
}

// DefaultWaits are those of the program.
func DefaultWaits() Waits {
	return Waits{Still: 3 * time.Second, Stir: 6 * time.Second, Drift: 3 * time.Minute, Campus: 25 * time.Second}
}

// A stir is moves of a list or a view that follow each other closely.
type stir struct{ stirredAt, movedAt peer.Time }

func (s *stir) move(now peer.Time, w Waits) {
	if now-s.movedAt >= w.Still || s.stirredAt == 0 {
		s.stirredAt = now
	}
	s.movedAt = now
}

// stillAt is when to stop waiting for its end, unless it goes on.
func (s stir) stillAt(w Waits) peer.Time { return min(s.movedAt+w.Still, s.stirredAt+w.Stir) }
