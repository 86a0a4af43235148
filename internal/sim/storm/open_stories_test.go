package storm

import (
	"errors"
	"testing"
	"time"

	"driftwood/internal/known"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/env"
)

// Each story here shows a hole that is still open. docs/security.md lists them as out of scope.

// expectDenials asks honest nodes for absent keys.
func (s *storm) expectDenials(t *testing.T) {
	t.Helper()
	const asked = 100
	doubts := 0
	for range asked {
		if !errors.Is(s.answerOf(s.Pick((*whole.Machine).Serving).Get, s.NewBlob(0)), env.ErrNotFound) {
			doubts++
		}
	}
	if s.Broken == nil && doubts > 0 {
		t.Errorf("%d of %d absent keys get no 404", doubts, asked)
	}
}

func TestOneKeeperCannotStopThe404s(t *testing.T) {
	known.Issue(t, `absent keys get no 404`)
	s := story(t, shape{Size: 35, Campuses: 5, AlwaysOn: 1})
	s.Run(20 * time.Second)
	s.Machines[34].Conduct = whole.Sabotages
	s.Run(40 * time.Second)
	s.expectDenials(t)
}

// Its ballots are all that it has forged, and they go with it.
func TestThe404sAreBackOnceAKeeperThatStoppedThemIsRevoked(t *testing.T) {
	s := story(t, shape{Size: 35, Campuses: 5, AlwaysOn: 1})
	s.Run(20 * time.Second)
	s.Machines[34].Conduct = whole.Sabotages
	s.Run(40 * time.Second)
	s.Expel(s.Machines[34])
	s.Run(20 * time.Second)
	s.expectDenials(t)
}

// The others have just restarted, and have met too few keepers to tell ghosts from members that are cut off.
func TestAForgeryThatNobodyCouldJudgeEndsWithItsForger(t *testing.T) {
	known.Issue(t, `absent keys get no 404`)
	s := story(t, shape{Size: 6, Campuses: 3, AlwaysOn: 1})
	s.reboot(s.Machines[:5])
	for range 20 {
		s.Run(200 * time.Millisecond)
		for _, victim := range s.Machines[:5] {
			for _, own := range victim.Process.Storage.Role.Ranges() {
				s.Machines[5].Process.ForgeReport(victim, own.Span, s.Ghosts(1000))
			}
		}
	}
	s.Expel(s.Machines[5])
	s.Run(2 * time.Minute)
	s.expectDenials(t)
}
