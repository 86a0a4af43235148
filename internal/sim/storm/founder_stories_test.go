package storm

import (
	"errors"
	"slices"
	"testing"
	"time"

	"driftwood/internal/known"
	"driftwood/internal/peer"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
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

// If each lab that joins the copy raised its epoch, its history would overrule that of an old lab, gap and all.
func TestACopyOfTheFoundersFolderTakesNoPutAndDeniesNothing(t *testing.T) {
	campuses(t, []int{6}, func(t *testing.T, s *storm) {
		original, sleeper := slices.Clone(s.Machines[:5]), s.Machines[5]
		sleeper.ShutDown()
		blobs := s.mustPut(original, 16)
		copied := s.newLabs(8)
		s.isolate(original, time.Hour)
		s.installFromAnImage(copied)
		s.mustRefusePuts(copied, original)
		sleeper.Join = copied
		sleeper.Start()
		s.denyNothing(t, copied, blobs)
		s.end(s.undo[0])
		s.Run(whole.RingTime)
		s.mustNotBeDenied(blobs, s.Machines)
		s.mustAnswerAbsent(env.ErrNotFound)
	})
}

// The first network's sleepers have missed its puts, and the second's floor drops the list that waits for those who have them.
func TestTwoNetworksOfOneAuthorityDenyNothingOnceTheyHaveMet(t *testing.T) {
	campuses(t, []int{6}, func(t *testing.T, s *storm) {
		original, sleepers := slices.Clone(s.Machines[:3]), slices.Clone(s.Machines[3:])
		each(sleepers, shutDown)
		blobs := s.mustPut(original, 16)
		copied := s.newLabs(8)
		s.isolate(original, time.Hour)
		s.installFromAnImage(copied[:3])
		copied[0].Process.Vouch()
		for _, m := range slices.Concat(copied[3:], sleepers) {
			m.Join = copied[:3]
			m.Start()
			s.Run(20 * time.Second)
		}
		s.denyNothing(t, copied, blobs)
		s.end(s.undo[0])
		s.Run(whole.RingTime)
		s.mustAnswerAbsent(env.ErrGapAfterWriteOff)
	})
}

// Nobody is written off, and every machine of both networks is in reach with its own disk. So no key can be hidden.
func TestAbsentKeysGet404OnceTwoFoundingsHaveMet(t *testing.T) {
	known.Issue(t, "absent keys lie in a gap for good")
	campuses(t, []int{6}, func(t *testing.T, s *storm) {
		original, copied := slices.Clone(s.Machines), s.newLabs(4)
		s.isolate(original, time.Hour)
		s.installFromAnImage(copied)
		copied[0].Process.Vouch()
		s.Run(30 * time.Second)
		blobs := append(s.mustPut(original, 8), s.mustPut(copied, 8)...)
		s.end(s.undo[0])
		s.Run(2 * whole.RingTime)
		s.mustNotBeDenied(blobs, s.Machines)
		if err := s.answerOf(s.Pick(member).Get, s.NewBlob(1)); s.Broken == nil && errors.Is(err, env.ErrGapAfterWriteOff) {
			t.Fatal("absent keys lie in a gap for good")
		}
		s.mustAnswerAbsent(env.ErrNotFound)
	})
}

func TestOneKeeperCannotForgeASecondFounding(t *testing.T) {
	campuses(t, []int{3, 3, 3}, func(t *testing.T, s *storm) {
		rogue := s.Machines[8]
		rogue.Process.Do(func(peer.Time) {
			rogue.Process.Storage.Index.Amend(partition.Everything, func(h quorum.History) quorum.History { h.Founding++; return h })
		})
		s.Run(3 * time.Minute)
		rogue.Destroy()
		s.Run(30 * time.Second)
		s.mustAnswerAbsent(env.ErrNotFound)
	})
}

func TestAFolderThatWasMovedFoundsANetworkOnceItIsVouchedFor(t *testing.T) {
	s := storyOf(t, 0, 0, shape{Campuses: 1})
	s.installFromAnImage(s.newLabs(4))
	s.mustAskForAVouch()
	each(s.Machines, kill, start) // which must not pass for the vouch
	s.Run(20 * time.Second)
	s.mustAskForAVouch()
	s.vouch()
	s.Run(10 * time.Second)
	s.mustAnswerAbsent(env.ErrNotFound)
}
