package storm

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/partition"
)

// opened counts the configurations that the running keepers have opened.
func (s *storm) opened() (count int64) {
	for _, m := range s.Keepers() {
		count += m.Process.Storage.Stats().Reconfig.Opened
	}
	return count
}

func TestLabsThatStartTogetherTakePutsAfterAFewChanges(t *testing.T) {
	const labs, mostEach = 120, 20_000 // bytes; one change of every list takes more
	s := story(t, shape{Size: 4, Campuses: 8, AlwaysOn: 1})
	before := s.Profile[whole.Histories].Bytes
	for range labs {
		s.newcomer()
		s.Run(50 * time.Millisecond)
	}
	s.Run(10 * time.Second)
	if each := (s.Profile[whole.Histories].Bytes - before) / labs; each > mostEach {
		t.Errorf("each has sent %d bytes of histories", each)
	}
	s.mustPut(s.Machines, 20)
}

func TestListsThatStillTakePutsWaitForASplitToHeal(t *testing.T) {
	s := story(t, shape{Size: 48, Campuses: 12, AlwaysOn: 1})
	s.Run(4 * time.Minute)
	var half []*whole.Machine
	for pair := range slices.Chunk(s.Keepers(), 2) {
		half = append(half, pair[0])
	}
	before := s.opened()
	s.isolate(half, time.Hour)
	s.Run(2 * time.Minute)
	if changes := s.opened() - before; changes > 0 {
		t.Errorf("%d lists have changed", changes)
	}
	s.mustPut(half, 10)
	s.Run(2 * time.Minute)
	if s.opened() == before {
		t.Error("no list has followed a split that lasts")
	}
}

func TestListsChangeThoughSomeMembersNeverHaveRoom(t *testing.T) {
	s := story(t, shape{Size: 20, Campuses: 5, AlwaysOn: 1})
	s.Run(time.Minute)
	busy, rebooted := s.Machines[:3], s.Machines[19]
	s.Poisson(20, func() {
		for _, m := range busy {
			m.Process.Do(func(now peer.Time) { m.Process.Ceiling.Charge(now, 1<<20) })
		}
	})
	s.Run(time.Minute)
	rebooted.CutPower()
	s.Run(10 * time.Second)
	rebooted.Start()
	s.Run(whole.RingTime)
	index := rebooted.Process.Storage.Index
	if members := index.Vote(partition.At(rebooted.ID)).History.Current().Members; len(members) != 20 || !slices.Contains(members, index.Member) {
		t.Errorf("the rebooted lab leads a list of %v", members)
	}
	s.demand(PutsWork, s.checkUnaidedService())
}

func TestALabThatIsBehindIsNotSearchedByAllItsLists(t *testing.T) {
	s := story(t, shape{Size: 24, Campuses: 6, AlwaysOn: 1})
	catalogue, late := whole.Catalogue{}, s.Machines[23]
	s.Record(catalogue, 4000)
	s.Run(2 * time.Minute)
	late.Kill()
	s.Run(10 * time.Second)
	s.Record(catalogue, 200)
	before := s.Profile[whole.Records].Datagrams
	late.Start()
	s.Run(time.Minute)
	datagrams := s.Profile[whole.Records].Datagrams - before
	t.Log(datagrams)
	if lacks := late.Lacks(catalogue); lacks > 0 || datagrams > 3*peer.WindowSize {
		t.Errorf("after %d datagrams it lacks %d records", datagrams, lacks)
	}
}

// timeVotes returns how long it takes until some machines all have their votes.
func (s *storm) timeVotes(machines []*whole.Machine) time.Duration {
	began := s.Now()
	s.demand(PutsWork, s.Await(whole.RingTime, func() error {
		for _, m := range machines {
			if !m.Serving() || !m.Process.Storage.Voting() {
				return fmt.Errorf("%v has no votes", m)
			}
		}
		return nil
	}))
	return s.Now() - began
}

func TestEachWaveOfAPatchNightSoonHasItsVotes(t *testing.T) {
	s := story(t, shape{Size: 60, Campuses: 6, AlwaysOn: 1})
	s.Run(2 * time.Minute)
	s.Poisson(3, func() { s.Pick((*whole.Machine).Serving).Put(s.NewBlob(100), func(whole.Answer) {}) })
	for campus := range 5 {
		wave := s.Select(func(m *whole.Machine) bool { return m.Campus == campus })
		each(wave, (*whole.Machine).CutPower)
		s.Run(time.Duration(1+campus%2*20) * time.Second)
		each(wave, start)
		t.Log(s.timeVotes(wave))
	}
}

func TestBusyLabsThatAllRebootHaveTheirVotesSoonAfterTheVouch(t *testing.T) {
	s := story(t, shape{Size: 40, Campuses: 5, AlwaysOn: 1})
	s.Run(time.Minute)
	s.Poisson(30, func() {
		if m := s.Pick((*whole.Machine).Serving); m != nil {
			m.Put(s.NewBlob(100), func(whole.Answer) {})
		}
	})
	s.Run(20 * time.Second)
	for _, m := range s.Machines {
		m.CutPower()
		s.After(s.Between(time.Second, 8*time.Second), m.Start)
	}
	s.Run(25 * time.Second)
	s.Machines[0].Process.Vouch()
	t.Log(s.timeVotes(s.Machines))
}

// The first keepers of a network once had the records of the whole ring, and still have its first histories.
func TestAWriteOffMakesNoEarlyKeeperFetchTheRecordsOfFarLists(t *testing.T) {
	s := story(t, shape{Size: 6, Campuses: 8, AlwaysOn: 1})
	early := slices.Clone(s.Machines)
	for range 144 {
		s.newcomer()
		s.Run(200 * time.Millisecond)
	}
	s.Run(2 * time.Minute)
	s.Record(whole.Catalogue{}, 3000)
	s.Machines[149].Destroy()
	s.Run(time.Minute)
	records := func() (sum int) {
		for _, m := range early {
			index := m.Process.Storage.Index
			sum += index.Len()
			for _, near := range partition.StartingOn(m.Process.Overlay.Keepers().Arc) {
				sum -= int(index.Count(near.Arc()))
			}
		}
		return sum
	}
	before := records()
	s.Machines[0].Process.WriteOff([]ring.ID{s.Machines[149].ID})
	s.Run(3 * time.Minute)
	if after := records(); after > before+100 {
		t.Errorf("beyond their views they had %d records, and now have %d", before, after)
	}
}
