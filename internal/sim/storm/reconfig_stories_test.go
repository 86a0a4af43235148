package storm

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/upkeep"
	"driftwood/internal/wire"
)

// largestHistory is the bytes of the longest history that any running node has.
func (s *storm) largestHistory() (size int) {
	for _, m := range s.Members() {
		for _, run := range m.Process.Storage.Index.In(partition.Everything) {
			var w wire.Writer
			run.Value.History.Write(&w, new(quorum.Known))
			size = max(size, len(w))
		}
	}
	return size
}

func (s *storm) replace(m *whole.Machine) {
	m.Destroy()
	s.Add(m.Spec, s.Members()[:3]...).Start()
}

// Again and again a campus goes dark and loses a machine, and nobody writes anything off. With two campuses
// each cut leaves a doubt. The cuts do not wait for each other, so the operator vouches whenever asked to.
func TestATermOfPowerCutsStopsNoPut(t *testing.T) {
	t.Parallel()
	for _, campuses := range []int{2, 3} {
		t.Run(fmt.Sprint(campuses, " campuses"), func(t *testing.T) {
			university(t, 24, campuses, func(t *testing.T, s *storm) {
				for cut := 0; cut < 45 && s.Broken == nil; cut++ {
					s.cutPowerAndLoseOne(cut % campuses)
					s.Run(6 * time.Second)
					if s.AsksForAVouch() {
						s.Pick(member).Process.Vouch()
					}
					s.Run(3 * time.Second)
					if cut%5 == 4 {
						s.mustPut(s.Select((*whole.Machine).Serving), 8)
					}
				}
				if size := s.largestHistory(); size > 6000 {
					t.Errorf("a history takes %d bytes", size)
				}
				if campuses == 2 {
					s.OrderWriteOff()
				}
				s.demand(PutsWork, s.Await(serviceTime, s.checkService))
			})
		})
	}
}

// Half of the keepers are off for a long time, and meanwhile the rest are replaced, one by one and many times over.
func TestALongDoubtEndsWhenItsMachinesReturn(t *testing.T) {
	university(t, 12, 3, func(t *testing.T, s *storm) {
		away := slices.Clone(s.Machines[6:])
		each(away, shutDown)
		s.Run(time.Minute)
		before := s.largestHistory()
		for range 40 {
			s.replace(s.Pick((*whole.Machine).Running))
			s.Run(25 * time.Second)
		}
		if s.checkService() == nil {
			t.Fatal("the story leaves no doubt")
		}
		if size := s.largestHistory(); size > before+300 {
			t.Errorf("a history has grown from %d bytes to %d", before, size)
		}
		for _, m := range away {
			m.Join = s.Members()[:3]
			m.Start()
		}
		s.Run(15 * time.Second)
		s.demand(PutsWork, s.Await(serviceTime, s.checkService))
	})
}

// One machine, half way through, does not come back.
func TestAnUpgradeByTheManualLeavesNoDoubt(t *testing.T) {
	t.Parallel()
	for _, fleet := range [][2]int{{5, 1}, {12, 1}, {12, 2}, {40, 3}} {
		t.Run(fmt.Sprint(fleet), func(t *testing.T) {
			university(t, fleet[0], fleet[1], func(t *testing.T, s *storm) {
				for i, m := range slices.Clone(s.Machines) {
					if i == fleet[0]/2 {
						m.Destroy()
						continue
					}
					m.ShutDown()
					m.Join = s.Members()[:3]
					m.Start()
					for began := s.Now(); !m.Process.Storage.Voting(); s.Run(50 * time.Millisecond) {
						if s.Now()-began > serviceTime || s.Broken != nil {
							t.Fatalf("%v has no vote", m)
						}
					}
				}
				s.Run(20 * time.Second)
				s.demand(PutsWork, s.checkService())
			})
		})
	}
}

// A large configuration replaces a machine that stays away, and is in no hurry to have it back.
func TestAMachineThatIsNotNeededDoesNotHoldUpAnUpgrade(t *testing.T) {
	university(t, 40, 4, func(t *testing.T, s *storm) {
		m := s.Machines[10]
		m.ShutDown()
		s.Run(time.Minute)
		m.Start()
		for began := s.Now(); !m.Process.Storage.Voting(); s.Run(time.Second) {
			if s.Now()-began > serviceTime {
				t.Fatalf("%v is still waited for", m)
			}
		}
	})
}

func TestAMachineWithANewDiskHoldsUpAnUpgradeUntilItsOldSeatsAreFilled(t *testing.T) {
	university(t, 40, 4, func(t *testing.T, s *storm) {
		m := s.Machines[10]
		old := m.Process.Storage.Index.Member
		m.ShutDown()
		m.Wipe()
		m.Join = s.Members()[:3]
		m.Start()
		for began := s.Now(); !m.Process.Storage.Voting(); s.Run(10 * time.Millisecond) {
			if s.Now()-began > serviceTime {
				t.Fatalf("%v has no vote", m)
			}
		}
		for _, run := range m.Process.Storage.Index.In(partition.Everything) {
			if m.Process.Storage.Role.Ranges().At(run.First) != nil && run.Value.History.Current().Includes(old) {
				t.Fatalf("partition %04x still counts on the old disk", run.First)
			}
		}
	})
}

// While the loop lasts, more machines are replaced than one configuration could bear.
func TestALeaderInACrashLoopIsPassedOver(t *testing.T) {
	t.Parallel()
	for _, up := range []time.Duration{700 * time.Millisecond, 1500 * time.Millisecond, 4 * time.Second} {
		t.Run(fmt.Sprint("up for ", up), func(t *testing.T) {
			university(t, 16, 4, func(t *testing.T, s *storm) {
				looper := s.byRank()[0]
				others := s.Select(func(m *whole.Machine) bool { return m != looper })[3:]
				for _, m := range others[:7] {
					for began := s.Now(); s.Now()-began < 25*time.Second; s.Run(up) {
						looper.ShutDown()
						s.Run(100 * time.Millisecond)
						looper.Start()
					}
					s.replace(m)
				}
				s.demand(PutsWork, s.Await(serviceTime, s.checkService))
			})
		})
	}
}

func TestAShortListTakesInOneMoreLabMachineAtOnce(t *testing.T) {
	university(t, 18, 2, func(t *testing.T, s *storm) {
		m := s.enrol(1, whole.Spec{AlwaysOn: true})[0]
		if s.Run(time.Minute); !m.Process.Storage.Voting() {
			t.Errorf("%v has no vote", m)
		}
	})
}

// Each newcomer takes over partitions from leaders that had begun different lines.
func TestNewLeadersAddNoLinesToALongDoubt(t *testing.T) {
	university(t, 12, 3, func(t *testing.T, s *storm) {
		each(s.Machines[6:], shutDown)
		s.Run(time.Minute)
		for range 60 {
			s.replace(s.Pick((*whole.Machine).Running))
			s.Run(25 * time.Second)
		}
		for _, m := range s.Members() {
			for _, run := range m.Process.Storage.Index.In(partition.Everything) {
				if retired := run.Value.History.Retired; len(retired) > 10 {
					t.Fatalf("partition %04x remembers %v", run.First, retired)
				}
			}
		}
	})
}

// cutPowerAndLoseOne has a campus go dark for three seconds. One of its machines is replaced by a new one.
func (s *storm) cutPowerAndLoseOne(campus int) {
	dark := s.Select(func(m *whole.Machine) bool { return m.Campus == campus && m.Running() })
	each(dark, shutDown)
	s.Run(3 * time.Second)
	gone := s.Rand.IntN(len(dark))
	s.replace(dark[gone])
	for _, m := range slices.Delete(dark, gone, gone+1) {
		m.Join = s.Members()[:3]
		m.Start()
	}
}

// A leader that is close to the limit on upkeep retires the old list, and then puts its next review off.
func TestALeaderThatSavesUpkeepReportsNoDoubtThatHasEnded(t *testing.T) {
	university(t, 30, 3, func(t *testing.T, s *storm) {
		s.isolate(s.Machines[21:], time.Hour)
		s.Run(time.Minute)
		s.Poisson(2, func() {
			for _, m := range s.Machines {
				ceiling := m.Process.Ceiling
				m.Process.Do(func(now peer.Time) { ceiling.Charge(now, max(0, ceiling.Room(now, upkeep.Holders))) })
			}
		})
		s.Run(10 * time.Second)
		s.end(s.undo[0])
		stale := map[*whole.Machine]int{}
		for range 90 {
			s.Run(time.Second)
			for _, m := range s.Machines {
				node := m.Process.Storage
				waits := slices.ContainsFunc(node.Role.Ranges(), func(own placement.Range) bool {
					return own.Keepers[0].ID == m.ID && slices.ContainsFunc(node.Index.In(own.Span), func(r partition.Run[keyindex.State]) bool {
						return len(r.Value.History.Active) > 1
					})
				})
				if !waits && node.Stats().Reconfig.InDoubt > 0 {
					if stale[m]++; stale[m] > 15 {
						t.Fatalf("%v has reported a doubt for 15 s after it retired the old lists", m)
					}
				}
			}
		}
	})
}
