package storm

import (
	"slices"
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/sim/whole"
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
func TestAThirdCopyIsNotLeftToAHolderThatMakesNone(t *testing.T) {
	t.Parallel()
	for lame := range 2 {
		t.Run("", func(t *testing.T) {
			university(t, 12, 3, func(t *testing.T, s *storm) {
				blobs := s.stocked(1)
				holders := blobs[0].Holders()
				each(holders[2:], (*whole.Machine).Destroy)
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
