package storm

import (
	"slices"
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage"
	"driftwood/internal/storage/env"
)

func (s *storm) mustNameAsSilent(t *testing.T, desk *whole.Process, others []*whole.Machine) {
	waiting := 1
	desk.Do(func(now peer.Time) {
		desk.Storage.CallRoll(now, 0, func(_ peer.Time, page storage.RollPage) {
			if waiting--; !slices.Equal(slices.Sorted(slices.Values(page.Silent)), slices.Sorted(slices.Values(idsOf(others)))) {
				t.Errorf("the operator is told of %d that did not answer, and there are %d", len(page.Silent), len(others))
			}
		})
	})
	s.awaitAnswers(&waiting)
}

// To those beyond the cut, such a vouch looks like one from before their reboot, so it must not cover them.
func TestAVouchBehindACutNamesWhomItMissesAndASecondEndsTheGap(t *testing.T) {
	campuses(t, []int{6, 6}, func(t *testing.T, s *storm) {
		desk, others := s.Machines[0].Process, s.Machines[1:]
		s.isolate(s.Machines[:1], 50*time.Second)
		s.rebootAtOnce(others)
		s.mustNameAsSilent(t, desk, others)
		desk.Vouch()
		s.Run(serviceTime)
		s.mustAskForAVouch()
		s.vouch()
		s.mustAnswerAbsent(env.ErrNotFound)
	})
}

func TestAMachineThatMissedTheVouchBringsNoGapBack(t *testing.T) {
	campuses(t, []int{12}, func(t *testing.T, s *storm) {
		away, rest := s.Machines[11], s.Machines[:11]
		s.rebootAtOnce(s.Machines)
		away.ShutDown()
		s.Run(20 * time.Second)
		for range 5 {
			s.rebootAtOnce(rest)
		}
		s.vouch()
		s.mustAnswerAbsent(env.ErrNotFound)
		each([]*whole.Machine{away}, start)
		s.Run(40 * time.Second)
		s.mustAnswerAbsent(env.ErrNotFound)
	})
}

// The order names a machine that is running, which is then nobody's heir.
func TestAVouchCoversARunThatIsThenWrittenOff(t *testing.T) {
	campuses(t, []int{6}, func(t *testing.T, s *storm) {
		s.reboot(s.Machines)
		s.Run(time.Second)
		s.Machines[0].Process.Vouch()
		s.Machines[0].Process.WriteOff(idsOf(s.Machines[5:]))
		s.Run(time.Minute)
		s.mustAnswerAbsent(env.ErrNotFound)
	})
}
