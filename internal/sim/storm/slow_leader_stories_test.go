package storm

import (
	"errors"
	"testing"
	"time"

	"driftwood/internal/sim/luck"
	"driftwood/internal/sim/whole"
)

// See journal/bugs/a-slow-leader-held-up-the-others.md.
func TestALabOnASlowLinkHoldsUpNoOtherLabsVotes(t *testing.T) {
	if luck.Rated(t, luck.Baseline{At: "51aabf68", Missed: 1, Of: 40, Issue: true}, luck.UpTo(600, `they were back after (\S+)`)) {
		return
	}
	rebootBeside(t, func(m *whole.Machine) { m.Lag = 2 * time.Second })
}

// timeReboots is rebootInTurn that says how late the first late lab's votes are. The operator vouches if the fleet asks for that.
func (s *storm) timeReboots(t *testing.T, labs []*whole.Machine) {
	for _, m := range labs {
		m.ShutDown()
		s.Run(s.Between(0, 15*time.Second))
		m.Start()
		began := s.Now()
		if s.Await(serviceTime, func() error { return checkVotes(m) }) == nil {
			continue
		}
		s.demand(Recovers, s.Await(recoveryTime, func() error {
			if s.AsksForAVouch() && !s.AllVouchedFor() {
				s.vouchTruly(m)
			}
			return checkVotes(m)
		}))
		t.Errorf("%v had no votes in time, and they were back after %v", m, s.Now()-began)
		return
	}
}

func TestALabOnASlowLinkHoldsUpNoOtherLabsDrain(t *testing.T) {
	campuses(t, []int{3, 3, 3}, func(t *testing.T, s *storm) {
		labs := s.byRank()
		labs[0].Lag = 2 * time.Second
		s.Run(30 * time.Second)
		labs[4].Process.Drain()
		s.demand(DrainEnds, s.Await(serviceTime, func() error {
			if !labs[4].Process.Storage.Released() {
				return errors.New("its votes are still needed")
			}
			return nil
		}))
	})
}

func TestADeadLabHoldsUpNoOtherLabsVotes(t *testing.T) { rebootBeside(t, destroy) }

func rebootBeside(t *testing.T, trouble func(*whole.Machine)) {
	campuses(t, []int{3, 3, 3}, func(t *testing.T, s *storm) {
		leader := s.byRank()[0]
		trouble(leader)
		s.Run(30 * time.Second)
		s.timeReboots(t, s.onCampus((leader.Campus+2)%3))
	})
}

// Of nine, they and a lab that has rebooted are a quorum. They are neighbours, so one is the other's deputy.
func TestTwoLabsOnSlowLinksHoldUpNoOtherLab(t *testing.T) {
	t.Parallel()
	for name, play := range map[string]func(*storm, *whole.Machine){
		"reboot": func(s *storm, m *whole.Machine) { s.rebootInTurn([]*whole.Machine{m}, serviceTime) },
		"drain": func(s *storm, m *whole.Machine) {
			m.Process.Drain()
			s.demand(DrainEnds, s.Await(2*serviceTime, func() error {
				if !m.Process.Storage.Released() {
					return errors.New("its votes are still needed")
				}
				return nil
			}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			campuses(t, []int{3, 3, 3}, func(t *testing.T, s *storm) {
				s.mustPut(s.Machines, 20)
				labs := s.byRank()
				labs[0].Lag, labs[1].Lag = time.Second, time.Second
				s.Run(30 * time.Second)
				play(s, labs[5])
			})
		})
	}
}

// See journal/bugs/two-slow-labs-held-up-the-others.md.
func TestTwoLabsOnTheSlowestLinksCostNoVouch(t *testing.T) {
	if luck.Rated(t, luck.Baseline{At: "6a026468", Missed: 32, Of: 40, Issue: true}, luck.UpTo(600, `they were back after (\S+)`)) {
		return
	}
	campuses(t, []int{9}, func(t *testing.T, s *storm) {
		labs := s.byRank()
		labs[0].Lag, labs[1].Lag = 2500*time.Millisecond, 2500*time.Millisecond
		s.timeReboots(t, labs[2:])
	})
}
