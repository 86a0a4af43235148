package storm

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"driftwood/internal/sim/whole"
)

// In these stories two holders are told of copies behind a cut, which a rollback has destroyed. When the cut heals
// they must find that out, though gossip fills their ceilings.

// rollBackBehindACut leaves some blobs with the first machine alone, which does not know it.
func (s *storm) rollBackBehindACut(stock int) (blobs []*whole.Blob, heal func()) {
	s.stocked(stock)
	away := slices.Clone(s.Machines[1:])
	rollBack := snapshot(away)
	blobs = s.mustPut(s.Machines, 20)
	s.Run(20 * time.Second)
	heal = s.Sever(func(a, b *whole.Machine) bool { return slices.Contains(away, a) != slices.Contains(away, b) })
	each(away, kill, rollBack, start)
	s.Run(20 * time.Second)
	return blobs, heal
}

func (s *storm) addTwoLabs() []*whole.Machine {
	for campus := range 2 {
		s.Add(whole.Spec{Campus: 1 + campus, AlwaysOn: true}, s.Machines[:landmarks]...).Start()
	}
	return s.Machines[len(s.Machines)-2:]
}

func (s *storm) healWithFullCeilings(holders []*whole.Machine, heal func(), blobs []*whole.Blob) {
	s.Run(time.Minute)
	s.Machines[0].Destroy()
	each(holders, s.fillCeiling)
	s.Run(time.Second)
	heal()
	s.demand(FullCopies, s.Await(repairTime, safe(blobs)))
}

// Whether the view or a heartbeat first shows that a holder is back is a race, hence the seeds.
func TestHoldersThatWereOnlyHeardOfAreCheckedOnAnySeed(t *testing.T) {
	t.Parallel()
	for seed := uint64(2000); seed < 2040; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := storyOf(t, seed, 0, shape{Campuses: 4})
			s.enrol(4, whole.Spec{AlwaysOn: true})
			s.Run(15 * time.Second)
			s.demand(PutsWork, s.Await(serviceTime, s.checkService))
			blobs, heal := s.rollBackBehindACut(3000)
			s.healWithFullCeilings(s.addTwoLabs(), heal, blobs)
		})
	}
}

// The two have taken a few copies from the others since the rollback, so no stamp shows a restart when they meet again.
func TestOldWordOfASilentPartnersCopiesIsCheckedWhenItAnswers(t *testing.T) {
	university(t, 4, 4, func(t *testing.T, s *storm) {
		blobs, heal := s.rollBackBehindACut(1000)
		source, away := s.Machines[0], s.Machines[1:4:4]
		heal()
		moved := false
		heal = s.Sever(func(a, b *whole.Machine) bool {
			near := func(m *whole.Machine) bool { return m == source || moved && !slices.Contains(away, m) }
			return near(a) != near(b)
		})
		newcomers := s.addTwoLabs()
		each(newcomers, func(m *whole.Machine) { m.StoreSize = 20 * stockedBlob })
		s.Run(10 * time.Second)
		away[2].Process.Drain()
		s.Run(time.Minute)
		moved = true
		each(newcomers, func(m *whole.Machine) { m.StoreSize = 0 })
		s.Run(time.Minute)
		s.healWithFullCeilings(newcomers, heal, blobs)
	})
}

// A partner that cannot be called is taken to be back on the view's word.
func TestHoldersThatWereOnlyHeardOfAreCheckedThoughTheViewSeesThemFirst(t *testing.T) {
	university(t, 4, 4, func(t *testing.T, s *storm) {
		blobs, heal := s.rollBackBehindACut(1000)
		newcomers := s.addTwoLabs()
		s.healWithFullCeilings(newcomers, func() {
			each(newcomers, func(m *whole.Machine) { m.Process.Ceiling.Invite(1 << 20) }) // no heartbeat goes
			heal()
			s.Run(20 * time.Second)
			each(newcomers, func(m *whole.Machine) { m.Process.Ceiling.Settle(1 << 20) })
		}, blobs)
	})
}

// The second cut begins as holders are being told of the copies that the first has made. Nothing has restarted,
// and every blob has three copies on each side, so the checks after the heal can all wait.
func TestChecksAfterTwoCutsWaitForRoom(t *testing.T) {
	university(t, 12, 4, func(t *testing.T, s *storm) {
		s.stocked(3000)
		first, _ := split(s.Machines, 2)
		s.isolate(first, 30*time.Second)
		s.Run(31 * time.Second)
		s.isolate(s.Machines[:6], time.Minute)
		s.Run(57 * time.Second)
		before := map[*whole.Machine]int64{}
		each(s.Machines, s.fillCeiling, func(m *whole.Machine) { before[m] = m.Process.Storage.Stats().Upkeep.Holders })
		s.Run(time.Minute)
		for m, had := range before {
			if rate := (m.Process.Storage.Stats().Upkeep.Holders - had) / 60; rate > 1000 { // the floors at both ends
				t.Errorf("%v spends %d B/s on its partners", m, rate)
			}
		}
	})
}
