package storm

import (
	"slices"
	"testing"
	"time"

	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/env"
)

// installFromAnImage starts some labs, one by one, the first from a copy of the founder's prepared folder.
func (s *storm) installFromAnImage(labs []*whole.Machine) {
	labs[0].Prepared = true
	for _, m := range labs {
		m.Join = append(m.Join, labs[0])
		m.Start()
		s.Run(10 * time.Second)
	}
}

func (s *storm) addLabs(count int, join ...*whole.Machine) (labs []*whole.Machine) {
	for range count {
		labs = append(labs, s.Add(whole.Spec{AlwaysOn: true}, slices.Clone(join)...))
	}
	return labs
}

// Each lab that joined the copy used to raise its epoch, until its history overruled that of an old lab, gap and all.
func TestACopyOfTheFoundersFolderTakesNoPutAndDeniesNothing(t *testing.T) {
	campuses(t, []int{6}, func(t *testing.T, s *storm) {
		real, sleeper := slices.Clone(s.Machines[:5]), s.Machines[5]
		sleeper.ShutDown()
		blobs := s.mustPut(real, 16)
		copied := s.addLabs(8, real[0])
		s.isolate(real, time.Hour)
		s.installFromAnImage(copied)
		s.mustRefusePuts(copied, real)
		sleeper.Join = copied
		sleeper.Start()
		s.denyNothing(t, copied, blobs)
		s.end(s.undo[0])
		s.Run(whole.RingTime)
		s.mustNotBeDenied(blobs, s.Machines)
		s.mustAnswerAbsent(env.ErrNotFound)
	})
}

func TestAFolderThatWasMovedFoundsANetworkOnceItIsVouchedFor(t *testing.T) {
	s := storyOf(t, 0, 0, shape{Campuses: 1})
	s.installFromAnImage(s.addLabs(4))
	s.mustAskForAVouch()
	each(s.Machines, kill, start) // which must not pass for the vouch
	s.Run(20 * time.Second)
	s.mustAskForAVouch()
	s.vouch()
	s.Run(10 * time.Second)
	s.mustAnswerAbsent(env.ErrNotFound)
}
