package storm

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/rpc"
	"driftwood/internal/sim/luck"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/partition"
)

// peaks has each machine's most bytes of some kinds of message in any minute, since it was last cleared.
type peaks map[*whole.Machine]float64

func (s *storm) watchKinds(kinds ...string) peaks {
	p := peaks{}
	s.WatchUpkeep(func(m *whole.Minute) {
		sum := 0.0
		for _, share := range m.Shares() {
			if slices.Contains(kinds, share.Kind) {
				sum += 60 * share.Rate
			}
		}
		p[m.Machine] = max(p[m.Machine], sum)
	})
	return p
}

func (p peaks) meanOf(machines []*whole.Machine) (mean float64) {
	for _, m := range machines {
		mean += p[m] / float64(len(machines))
	}
	return mean
}

func kindOf[K rpc.Kind | gossip.Kind](cause whole.Cause, kind K) string {
	return fmt.Sprintf("%v#%d", cause, kind)
}

func TestALeaderServesLittleOfItsNewcomersRecords(t *testing.T) { takeInNewcomers(t, 0) }

func TestALeaderServesLittleOfItsSuccessorsRecords(t *testing.T) {
	if luck.Rated(t, luck.Baseline{At: "df277531", Missed: 2, Of: 42}, luck.UpTo(65, `the leader has spent (\S+) bytes a record`)) {
		return
	}
	takeInNewcomers(t, 1)
}

// takeInNewcomers starts three labs, of which so many come before the leader, and so take its place.
func takeInNewcomers(t *testing.T, leading int) {
	university(t, 12, 3, func(t *testing.T, s *storm) {
		const records = 100_000
		catalogue := whole.Catalogue{}
		s.Record(catalogue, records)
		s.Run(10 * time.Second)
		spent := s.watchKinds(kindOf(whole.Records, rpc.List))
		all := s.Machines[0].Process.Storage.Role.Ranges()[0]
		leader := s.Pick(func(m *whole.Machine) bool { return m.ID == all.Keepers[0].ID })
		var newcomers []*whole.Machine
		for len(newcomers) < 3 {
			m := s.Add(whole.Spec{AlwaysOn: true}, leader)
			if leads := all.Anchor.DistanceTo(m.ID) < all.Anchor.DistanceTo(leader.ID); leads == (len(newcomers) < leading) {
				m.Start()
				newcomers = append(newcomers, m)
			}
		}
		s.Run(time.Minute)
		for _, m := range newcomers {
			if m.Lacks(catalogue) > 0 {
				t.Errorf("%v lacks %d records", m, m.Lacks(catalogue))
			}
		}
		if spent[leader] > 40*records/2 {
			t.Errorf("the leader has spent %.1f bytes a record on pulls", spent[leader]/records)
		}
	})
}

func TestAHolderBringsRecordsOfTheWholeRingWithFewQuestions(t *testing.T) {
	university(t, 100, 5, func(t *testing.T, s *storm) {
		holder, keys := s.Machines[7], make([]blob.Key, 200)
		spent := s.watchKinds(kindOf(whole.Histories, rpc.Greet), kindOf(whole.Lookups, rpc.Query), kindOf(whole.Lookups, rpc.Answer))
		holder.Process.Do(func(now peer.Time) {
			for i := range keys {
				keys[i] = s.NewBlob(1).Key
				holder.Process.Storage.Index.Learn(now, holder.ID, budget.Writes, keyindex.Record{Key: keys[i]})
			}
		})
		s.Run(10 * time.Second)
		s.reboot(s.Machines)
		s.Run(30 * time.Second)
		s.vouch()
		isKept := func(key blob.Key) bool {
			return slices.ContainsFunc(s.Machines, func(m *whole.Machine) bool {
				_, has := m.Process.Storage.Index.Get(key)
				return has && m.Process.Storage.Role.Ranges().At(partition.Of(key)) != nil
			})
		}
		s.Run(70 * time.Second)
		if lacking := slices.DeleteFunc(keys, isKept); len(lacking) > 0 {
			t.Fatalf("no keeper has been brought %d of its keys", len(lacking))
		}
		if t.Logf("it spent %.0f bytes in a minute on finding the keepers", spent[holder]); spent[holder] > 30_000 {
			t.Fail()
		}
	})
}

func TestHoldersDoNotCallThoseAgainWhomTheirViewsHaveGivenUp(t *testing.T) {
	university(t, 20, 20, func(t *testing.T, s *storm) {
		blobs := s.stocked(600)
		s.Run(5 * time.Minute)
		lost := s.Machines[:2]
		spent := s.watchKinds(kindOf(whole.Holders, rpc.Heartbeat))
		each(lost, (*whole.Machine).Destroy)
		s.Run(7 * time.Second) // the views give them up after five, and repair brings heartbeats of its own after seven
		if mean := spent.meanOf(s.Members()); mean > 200 {
			t.Errorf("a lab has spent %.0f bytes on heartbeats", mean)
		}
		s.demand(FullCopies, s.Await(repairTime, safe(blobs)))
	})
}

func TestAListThatFillsUpSlowlyBehindACutIsNotChangedForEachNewcomer(t *testing.T) {
	university(t, 20, 5, func(t *testing.T, s *storm) {
		beyond := slices.Clone(s.Machines[10:])
		s.Sever(func(from, to *whole.Machine) bool {
			return slices.Contains(beyond, from) != slices.Contains(beyond, to)
		})
		s.Run(20 * time.Second)
		opened := func() (count int) {
			for _, m := range s.Machines {
				count += int(m.Process.Storage.Stats().Reconfig.Opened)
			}
			return count
		}
		before := opened()
		for i := range 8 {
			s.Add(whole.Spec{AlwaysOn: true, Campus: i % s.Campuses}, slices.Clone(s.Machines[:3])...).Start()
			s.Run(7 * time.Second)
		}
		if count := opened() - before; count == 0 || count > 4 {
			t.Errorf("%d configurations were opened for eight newcomers", count)
		}
		s.mustPut(s.Machines[:10], 10)
	})
}

func TestHoldersDoNotLookForLabsOnCampusesThatAreDark(t *testing.T) {
	university(t, 100, 5, func(t *testing.T, s *storm) {
		s.StockAsRepaired(1000, 1000)
		s.Run(4 * time.Minute)
		heal := s.Sever(func(from, to *whole.Machine) bool { return (from.Campus < 2) != (to.Campus < 2) })
		s.Run(40 * time.Second)
		spent := s.watchKinds(kindOf(whole.Lookups, rpc.Query), kindOf(whole.Lookups, rpc.Answer))
		s.Run(time.Minute)
		if t.Logf("a lab has spent %.0f bytes on lookups", spent.meanOf(s.Machines)); spent.meanOf(s.Machines) > 8000 {
			t.Fail()
		}
		heal()
		s.demand(FullCopies, s.Await(mendTime, s.checkCopies))
	})
}
