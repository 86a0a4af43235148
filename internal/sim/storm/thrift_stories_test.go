package storm

import (
	"slices"
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/sim/whole"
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
