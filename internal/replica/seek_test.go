package replica

import (
	"testing"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// lateOverlay answers a lookup only when the test says so.
type lateOverlay struct {
	Overlay
	open  []func()
	begun int
}

func (o *lateOverlay) Lookup(now peer.Time, target ring.ID, _ bool, done func(peer.Time, peer.Found)) {
	o.begun++
	o.open = append(o.open, func() { done(now, peer.Found{OK: true, Owner: peer.Info{Contact: peer.Contact{ID: target}}}) })
}

func TestPollsOfLateSeatsShareAFewLookups(t *testing.T) {
	const polls, seats = 10, peer.WindowSize
	overlay := new(lateOverlay)
	s, answers := seeker{overlay: overlay}, 0
	for range polls {
		for id := ring.ID(1); id <= seats; id++ {
			s.seek(0, id, func(_ peer.Time, at peer.Contact, found bool) {
				if found && at.ID == id {
					answers++
				}
			})
		}
	}
	for len(overlay.open) > 0 {
		if len(overlay.open) > seeksAtOnce {
			t.Fatalf("%d lookups at once", len(overlay.open))
		}
		answer := overlay.open[0]
		overlay.open = overlay.open[1:]
		answer()
	}
	if overlay.begun != seats || answers != polls*seats || len(s.queue) > 0 {
		t.Errorf("%d lookups gave %d right answers, and left %d", overlay.begun, answers, len(s.queue))
	}
}
