package storm

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"driftwood/internal/known"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/env"
)

// loseTwoBehindACut cuts off the last machines, and destroys two of them before the cut heals. It returns those two.
func (s *storm) loseTwoBehindACut(few int, cut time.Duration) []*whole.Machine {
	behind := slices.Clone(s.Machines[len(s.Machines)-few:])
	s.isolate(behind, cut)
	s.Run(cut - time.Second)
	each(behind[:2], destroy)
	s.Run(80 * time.Second)
	return behind[:2]
}

// The few are a quorum of the whole list, so they open one of their own.
func TestTwoLossesBehindACutLeaveNoGap(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		layout []int
		few    int
		cut    time.Duration
	}{
		{[]int{4, 4, 4}, 4, 40 * time.Second}, {[]int{10}, 4, 12 * time.Second}, {[]int{8}, 3, 40 * time.Second}, {[]int{6}, 4, 40 * time.Second},
		{[]int{8}, 4, 15 * time.Minute},
	} {
		t.Run(fmt.Sprint(c.few, " of ", c.layout, " for ", c.cut), func(t *testing.T) {
			campuses(t, c.layout, func(t *testing.T, s *storm) {
				blobs := s.mustPut(s.Machines, 20)
				lost := s.loseTwoBehindACut(c.few, c.cut)
				s.mustAnswerAbsent(env.ErrNotFound)
				s.Machines[0].Process.WriteOff(idsOf(lost))
				s.Run(30 * time.Second)
				s.mustAnswerAbsent(env.ErrNotFound)
				s.mustNotBeDenied(blobs, s.Members())
			})
		})
	}
}

func TestTwoDisksLostWhileTwoLabsAreStoppedLeaveNoDoubt(t *testing.T) {
	campuses(t, []int{2, 2, 2}, func(t *testing.T, s *storm) {
		blobs, stopped := s.mustPut(s.Machines, 20), s.Machines[1:3]
		each(stopped, (*whole.Machine).Kill)
		s.Run(25 * time.Second)
		s.reimage(s.Machines[3:5])
		each(stopped, start)
		s.Run(80 * time.Second)
		s.mustAnswerAbsent(env.ErrNotFound)
		s.mustNotBeDenied(blobs, s.Machines)
	})
}

func TestPutsGoOnAmongFewBehindACut(t *testing.T) {
	campuses(t, []int{10}, func(t *testing.T, s *storm) {
		behind := s.Machines[6:]
		s.isolate(behind, time.Hour)
		s.Run(40 * time.Second)
		s.rebootAtOnce(behind[:1])
		behind[1].Destroy()
		s.Run(40 * time.Second)
		s.mustPut([]*whole.Machine{behind[0], behind[2], behind[3]}, 10)
	})
}

// Seats that were kept for the dead would make these reboots wait for a vouch.
func TestThoseWhoOutliveOtherLabsRebootUnaided(t *testing.T) {
	t.Parallel()
	for name, play := range map[string]func(*storm){
		"one of three, at once": func(s *storm) {
			each(s.Machines[3:], destroy)
			s.Run(time.Minute)
			s.rebootAtOnce(s.Machines[:1])
		},
		"a campus with two of four, in the end": func(s *storm) {
			s.Machines[4].Destroy()
			s.Run(12 * time.Minute)
			s.rebootAtOnce(s.onCampus(0))
		},
	} {
		t.Run(name, func(t *testing.T) {
			campuses(t, []int{2, 2, 1}, func(t *testing.T, s *storm) {
				play(s)
				s.mustAnswerAbsent(env.ErrNotFound)
			})
		})
	}
}

// The three see what they would if the other two had died, and then any two of them must do without the third.
func TestThreeOfFiveLoseTwoBehindACut(t *testing.T) {
	known.Issue(t, `an absent key gets|puts were acknowledged`)
	campuses(t, []int{5}, func(t *testing.T, s *storm) {
		s.loseTwoBehindACut(3, 40*time.Second)
		s.mustAnswerAbsent(env.ErrNotFound)
	})
}

// With two labs of another campus it is a quorum, and opens a list that is not spread.
func TestACampusThatWasCutOffWithTwoOtherLabsIsLost(t *testing.T) {
	known.Issue(t, `an absent key gets|puts were acknowledged`)
	campuses(t, []int{4, 4, 4}, func(t *testing.T, s *storm) {
		s.isolate(append(s.onCampus(2), s.onCampus(1)[2:]...), time.Minute)
		s.Run(59 * time.Second)
		each(s.onCampus(2), destroy)
		s.Run(80 * time.Second)
		s.mustAnswerAbsent(env.ErrNotFound)
	})
}
