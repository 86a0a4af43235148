package storm

import (
	"slices"
	"testing"
	"time"

	"driftwood/internal/known"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
)

// Storm 12006388. Only a laptop that keeps no more still has the list of keepers, and it tells nobody until an order comes.
// So nobody knew that the list also waits for two machines that run, with emptied disks.
func TestOneWriteOffNamesTheEmptiedKeepersOfAListThatOnlyALaptopKnows(t *testing.T) {
	known.Issue(t, "the first order left out 2 machines")
	university(t, 3, 2, func(t *testing.T, s *storm) {
		laptop := s.enrol(1, whole.Spec{})[0]
		s.Run(30 * time.Second)
		labs := slices.Concat(s.Machines[:3], s.enrol(13, whole.Spec{AlwaysOn: true}))
		s.Run(2 * time.Minute)
		each(labs[2:], destroy)
		each(labs[:2], kill, wipe, start)
		s.enrol(14, whole.Spec{AlwaysOn: true})
		s.Run(serviceTime)
		if slices.Contains(s.Keepers(), laptop) || s.HistoryIsLost() {
			t.Fatal("the laptop should have a history, and be no keeper")
		}
		named := s.Missing()
		s.OrderWriteOff()
		if s.Await(serviceTime, s.checkService) == nil {
			return
		}
		left := slices.DeleteFunc(idsOf(labs), func(id ring.ID) bool { return slices.Contains(named, id) })
		s.OrderWriteOff()
		if s.demand(PutsWork, s.Await(serviceTime, s.checkService)); s.Broken == nil {
			t.Errorf("the first order left out %d machines, and puts waited for a second", len(left))
		}
	})
}

// Storm 12003136. A leader that is close to the limit on upkeep retires the old list, and then puts its next review off.
func TestALeaderThatSavesUpkeepReportsNoDoubtThatHasEnded(t *testing.T) {
	known.Issue(t, "has reported a doubt for 15 s")
	university(t, 30, 3, func(t *testing.T, s *storm) {
		s.isolate(s.Machines[21:], time.Hour)
		s.Run(time.Minute)
		s.Poisson(2, func() {
			for _, m := range s.Machines {
				m.Process.Do(func(now peer.Time) { m.Process.Ceiling.Count(now, 20_000) })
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

// Storm 12004887. The drill does not judge a blow that the lists need not bear, but the vouch that follows demands 404s all the same.
func TestTheLastVouchDemandsNo404sOfListsThatNeedAnOrder(t *testing.T) {
	known.Issue(t, "the judge demanded 404s that only an order can bring")
	university(t, 24, 3, func(t *testing.T, s *storm) {
		s.isolate(s.onCampus(2), time.Hour)
		s.Run(5 * time.Second)
		s.Machines[0].Process.Vouch()
		s.Run(10 * time.Second)
		s.endFaults()
		s.demand(PutsWork, s.Await(serviceTime, s.checkService))
		s.bear(blow{name: "everybody restarts, and nine more are lost", strike: func(s *storm, _ []*whole.Machine) {
			each(s.Machines[3:12], destroy)
			s.reboot(s.Select((*whole.Machine).Running))
		}}, s.Lists())
		if s.Broken != nil || !s.LastVouchWasCutShort() {
			t.Fatal("the storm should have come to its last vouch")
		}
		if s.finishVouch(); s.Broken != nil && s.DoubtIsFinal() {
			t.Error("the judge demanded 404s that only an order can bring")
		}
	})
}
