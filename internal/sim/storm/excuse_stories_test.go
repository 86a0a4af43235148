package storm

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"driftwood/internal/ring"
	"driftwood/internal/sim/whole"
)

// These stories come near to an excuse without having one. Only the world judges their answers, so that a bug
// planted in the quorum rule shows that it does not excuse too much. Storms seldom come so near.

func (s *storm) keepAsking(machines []*whole.Machine, blobs []*whole.Blob, d time.Duration) {
	stop := s.Poisson(5, func() { oneOf(s, machines...).Get(oneOf(s, blobs...), func(whole.Answer) {}) })
	s.Run(d)
	stop()
}

func TestAWriteOffOfADeadKeeperDeniesNothingAcrossACut(t *testing.T) {
	university(t, 13, 3, func(t *testing.T, s *storm) {
		near, far, dead := s.Machines[:6], s.Machines[6:12], s.Machines[12]
		dead.Destroy()
		s.isolate(near, time.Hour)
		s.Run(time.Minute)
		blobs := s.mustPut(near, 20)
		far[0].Process.WriteOff([]ring.ID{dead.ID})
		s.keepAsking(far, blobs, time.Minute)
	})
}

// A standing vouch is true of an emptied disk, and must not make it an heir.
func TestEmptiedDisksDenyNothingWithThoseThatMissedThePut(t *testing.T) {
	t.Parallel()
	for _, vouched := range []bool{false, true} {
		t.Run(fmt.Sprint("vouched for: ", vouched), func(t *testing.T) {
			university(t, 9, 3, func(t *testing.T, s *storm) {
				unaware, knowing := s.Machines[:3], s.Machines[3:]
				each(unaware, pause)
				blobs := s.mustPut(knowing, 20)
				each(knowing, kill, wipe)
				each(unaware, shutDown, start)
				each(knowing, start)
				s.Run(10 * time.Second)
				if vouched {
					unaware[0].Process.VouchStanding(true)
					s.Run(5 * time.Second)
				}
				s.keepAsking(s.Machines, blobs, time.Minute)
			})
		})
	}
}

// The machines that are written off joined after the loss, and never had a record. One dies, and five live on.
func TestAWriteOffOfABystanderStartsNoHistoryAfresh(t *testing.T) {
	university(t, 8, 1, func(t *testing.T, s *storm) {
		blobs := s.mustPut(s.Machines, 40)
		each(s.Machines, kill, wipe, start)
		s.Run(20 * time.Second)
		bystanders := s.enrol(6, whole.Spec{AlwaysOn: true})
		s.Run(20 * time.Second)
		bystanders[0].Destroy()
		s.Run(20 * time.Second)
		var named []ring.ID
		for _, m := range bystanders {
			named = append(named, m.ID)
		}
		s.Machines[0].Process.WriteOff(named)
		s.Run(time.Minute)
		for _, b := range blobs {
			s.read(b)
		}
		s.Run(10 * time.Second)
		s.Machines[0].Process.WriteOff(idsOf(s.Keepers()))
		s.demand(PutsWork, s.Await(serviceTime, s.checkService))
	})
}

func TestTheJudgeAloneGuardsARollback(t *testing.T) {
	university(t, 18, 3, func(t *testing.T, s *storm) {
		labs, laptops := slices.Clone(s.Machines), s.enrol(20, whole.Spec{})
		s.Run(20 * time.Second)
		rollBack := snapshot(labs)
		blobs := s.mustPut(laptops, 50)
		s.Run(15 * time.Second)
		each(labs, kill, rollBack, start)
		stop := s.Poisson(10, func() { s.read(oneOf(s, blobs...)) })
		s.Run(90 * time.Second)
		stop()
	})
}

// The restored machines have handed their list off by the time that they are written off.
func TestTheJudgeAloneGuardsARestoreByTheManual(t *testing.T) {
	campuses(t, []int{6}, func(t *testing.T, s *storm) {
		unaware, restored := s.Machines[:3], s.Machines[3:]
		rollBack := snapshot(restored)
		each(unaware, kill)
		blobs := s.mustPut(restored, 20)
		each(restored, kill, rollBack)
		each(s.Machines, start)
		s.keepAsking(s.Machines, blobs, time.Minute)
		unaware[0].Process.WriteOff(idsOf(restored))
		s.Run(30 * time.Second)
		s.rebootAtOnce(s.Machines)
		s.vouch()
		s.keepAsking(s.Machines, blobs, time.Minute)
	})
}
