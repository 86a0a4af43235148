package storm

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/placement"
	"driftwood/internal/upkeep"
)

// Stories of third copies that were left to a holder that could not make them.

// backupTime is the longest that one holder ever leaves a blob at risk to another.
const backupTime = 20 * time.Second

func TestAThirdCopyIsNotLeftToAHolderThatKeepsRestarting(t *testing.T) {
	university(t, 6, 3, func(t *testing.T, s *storm) {
		blobs := s.stocked(3000)
		holders := blobs[0].Holders()
		each(holders[2:], (*whole.Machine).Destroy)
		for range 4 {
			each(holders[:1], kill, start)
			s.Run(backupTime / 4)
		}
		s.demand(FullCopies, safe(blobs)())
	})
}

// The two holders that are left hear each other, and one of them hears nobody else.
func TestAThirdCopyIsNotLeftToAHolderThatMakesNone(t *testing.T) { playALameHolder(t, 0) }

func TestAHolderThatLagsStandsInAsSoon(t *testing.T) { playALameHolder(t, 150*time.Millisecond) }

// lag has a node take its messages to have waited so long, for as long as it runs.
func (s *storm) lag(m *whole.Machine, waited time.Duration) {
	const data, gap = 0x02, 10 * time.Millisecond
	if waited > 0 && m.Running() {
		m.Process.Do(func(now peer.Time) { m.Process.NoteWait(now, []byte{data}, waited) })
		s.After(gap, func() { s.lag(m, waited) })
	}
}

func playALameHolder(t *testing.T, lag time.Duration) {
	t.Parallel()
	for lame := range 2 {
		t.Run("", func(t *testing.T) {
			university(t, 12, 3, func(t *testing.T, s *storm) {
				blobs := s.stocked(1)
				holders := blobs[0].Holders()
				each(holders[2:], (*whole.Machine).Destroy)
				s.lag(holders[1-lame], lag)
				s.Sever(func(a, b *whole.Machine) bool {
					ends := []*whole.Machine{a, b}
					return slices.Contains(ends, holders[lame]) && !slices.Contains(ends, holders[1-lame])
				})
				s.demand(FullCopies, s.Await(backupTime, safe(blobs)))
			})
		})
	}
}

func TestHoldersThatRestartInDebtFindOutWhoIsGone(t *testing.T) {
	university(t, 12, 3, func(t *testing.T, s *storm) {
		blobs := s.stocked(1)
		holders := blobs[0].Holders()
		each(holders[2:], (*whole.Machine).Destroy)
		each(holders[:2], kill, start)
		for range 100 {
			each(holders[:2], spendAllForHeartbeats)
			s.Run(backupTime / 100)
		}
		s.demand(FullCopies, safe(blobs)())
	})
}

// spendAllForHeartbeats uses up a node's room, and the floor on which its heartbeats draw.
func spendAllForHeartbeats(m *whole.Machine) {
	m.Process.Do(func(now peer.Time) {
		m.Process.Ceiling.Charge(now, 60*upkeep.Limit)
		m.Process.Ceiling.Grant(now, upkeep.Holders, 60*upkeep.Limit)
	})
}

// loseOneOnEach destroys a lab machine on each of the first campuses, and waits for third copies after each.
func (s *storm) loseOneOnEach(campuses int, blobs []*whole.Blob) {
	for campus := range campuses {
		s.Pick(func(m *whole.Machine) bool { return m.Running() && m.Campus == campus }).Destroy()
		s.demand(FullCopies, s.Await(repairTime, safe(blobs)))
	}
}

func lackingAFourth(blobs []*whole.Blob) error {
	for _, b := range blobs {
		if b.Sound < placement.Copies {
			return fmt.Errorf("%.8s has %d copies", b.Key, b.Sound)
		}
	}
	return nil
}

func TestFourthCopiesDoNotWaitWhileLabsDieOnEveryCampus(t *testing.T) {
	university(t, 15, 3, func(t *testing.T, s *storm) {
		blobs := s.stocked(300)
		s.loseOneOnEach(3, blobs)
		s.demand(FullCopies, s.Await(2*repairTime, func() error { return lackingAFourth(blobs) }))
	})
}

func TestFourthCopiesWaitForTwoSilentLabs(t *testing.T) {
	university(t, 15, 3, func(t *testing.T, s *storm) {
		blobs := s.stocked(300)
		s.loseOneOnEach(2, blobs)
		s.Run(2 * repairTime)
		if lackingAFourth(blobs) == nil {
			t.Error("every blob has been given a fourth copy")
		}
	})
}
