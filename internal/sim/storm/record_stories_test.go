package storm

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"driftwood/internal/mark/marktest"
	"driftwood/internal/peer"
	"driftwood/internal/sim/luck"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
)

// Stories of keys, and of the configurations that record them.

func knows(m *whole.Machine, b *whole.Blob) bool {
	_, own := m.Process.Storage.Index.Get(b.Key)
	_, alias := m.Process.Storage.Index.Get(partition.Fallback(b.Key))
	return own || alias
}

func TestAPutTellsAFewKeepersAndTheRestHearWithoutAPull(t *testing.T) {
	if luck.Rated(t, luck.Baseline{At: "73568c48", Missed: 15, Of: 40, Logs: "were overtaken"},
		luck.UpTo(90, `the last keeper heard of the key after (\S+)`),
		luck.UpTo(placement.Copies+1, `(\d+) know a key that they do not keep`)) {
		return
	}
	s := story(t, shape{Size: 60, Campuses: 5})
	s.Run(2 * time.Minute)
	const puts = 20
	overtaken := 0 // by the relay, as happens when a voter is far from the publisher
	for range puts {
		b := s.NewBlob(smallBlob)
		listed := s.listOf(b)
		knowing := func() int {
			return len(s.Select(func(m *whole.Machine) bool { return slices.Contains(listed, m) && knows(m, b) }))
		}
		atAck, list := 0, len(listed)
		s.Pick(member).Put(b, func(whole.Answer) { atAck = knowing() })
		began := s.Now()
		switch s.Run(2 * time.Second); {
		case atAck == 0:
			t.Fatal("no keeper knew the key when it was acknowledged")
		case knowing() != list:
			s.demand(SameRecords, s.Await(mendTime, func() error { return checkRecordsOf(b, s.Keepers(), s.TrueView()) }))
			t.Errorf("the last keeper heard of the key after %v", s.Now()-began)
		case atAck == list:
			overtaken++
		}
		preferred := s.keepersFrom(b.Key)[:peer.WindowSize]
		strangers := s.Select(func(m *whole.Machine) bool {
			// One that a newcomer has pushed off the list is a member until the next change, and still compares records.
			index := m.Process.Storage.Index
			keeps := slices.Contains(listed, m) || index.Vote(partition.Of(b.Key)).History.Current().Includes(index.Member)
			return knows(m, b) && !keeps && (!m.Stores(b) || !slices.Contains(preferred, m))
		})
		if len(strangers) > 0 {
			t.Errorf("%d know a key that they do not keep: %v", len(strangers), strangers)
		}
	}
	if t.Logf("%d were overtaken", overtaken); overtaken > puts/2 {
		t.Errorf("all the keepers knew %d keys of %d when they were acknowledged", overtaken, puts)
	}
}

func TestAPutOutlivesMostOfItsPreferenceList(t *testing.T) {
	s := story(t, shape{Size: 100, Campuses: 5})
	s.Run(time.Minute)
	b := s.NewBlob(smallBlob)
	for _, m := range s.listOf(b)[3:] {
		m.Destroy()
	}
	s.Run(30 * time.Second)
	if err := s.answerOf(s.Pick(member).Put, b); err != nil {
		t.Fatal(err)
	}
	if err := s.answerOf(s.Pick(member).Get, b); err != nil {
		t.Error(err)
	}
}

// Nearly all of a key's list is cut off, and misses a put. When it is back, whoever learnt the key is away.
// On about one seed in ten somebody has the record after all, and the fallback is not needed.
func TestAKeyThatOnlyItsFallbackKnowsIsNotDenied(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed+1), func(t *testing.T) { askForAKeyInItsFallback(t, seed+1) })
	}
}

func askForAKeyInItsFallback(t *testing.T, seed uint64) {
	s := storyOf(t, seed, impatient, shape{Size: 100, Campuses: 5})
	s.Run(time.Minute)
	b := s.NewBlob(smallBlob)
	list := s.listOf(b)
	apart := list[3:]
	heal := s.Sever(func(from, to *whole.Machine) bool { return slices.Contains(apart, from) != slices.Contains(apart, to) })
	s.Run(30 * time.Second)
	marktest.Need(t, "a put turned to its fallback partition")
	if err := s.answerOf(list[0].Put, b); err != nil {
		t.Fatal(err)
	}
	for _, m := range s.Select(func(m *whole.Machine) bool { return knows(m, b) || m.Process.Storage.Inventory.Has(b.Key) }) {
		m.ShutDown()
	}
	heal()
	s.Run(time.Minute)
	if err := s.answerOf(apart[0].Get, b); err == nil || errors.Is(err, env.ErrNotFound) {
		t.Errorf("with every holder away, the get ended with: %v", err)
	}
}

func TestTheFounderMayDieAtTheFirstAcknowledgement(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		s := &storm{World: whole.New(seed), shape: shape{Campuses: 3}, counts: map[string]int{}}
		for range 7 {
			s.newcomer()
		}
		for slices.ContainsFunc(s.Machines, func(m *whole.Machine) bool { return !m.Serving() }) {
			s.Run(10 * time.Millisecond)
		}
		s.Pick(member).Put(s.NewBlob(smallBlob), func(a whole.Answer) {
			if a.Err != nil {
				t.Errorf("seed %d: %v", seed, a.Err)
			}
			s.Machines[0].Destroy()
		})
		s.Run(10 * time.Second)
		if err := s.Await(serviceTime, s.checkService); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func TestTheDeathOfTheOnlyKeeperOffACampusLeavesNoDoubt(t *testing.T) {
	campuses(t, []int{1, 6}, func(t *testing.T, s *storm) {
		s.Machines[0].Destroy()
		s.Run(30 * time.Second)
		s.mustAnswerAbsent(env.ErrNotFound)
	})
}

// The put is already trying again when the keepers that it needs arrive. They are lab machines, since laptops would be drafted
// just as its time is up.
func TestAPutThatBeganWhileTheFounderWasAloneWaitsForItsRelief(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		s := &storm{World: whole.New(seed), shape: shape{Campuses: 3}, counts: map[string]int{}}
		s.newcomer()
		s.Run(time.Second)
		founder := s.Machines[0]
		founder.Put(s.NewBlob(smallBlob), func(a whole.Answer) {
			if a.Err != nil {
				t.Errorf("seed %d: %v", seed, a.Err)
			}
			founder.Destroy()
		})
		s.Run(3 * time.Second)
		s.enrol(6, whole.Spec{AlwaysOn: true})
		s.Run(10 * time.Second)
		if err := s.Await(serviceTime, s.checkService); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func TestANewcomersFirstPutWaitsForNoRelief(t *testing.T) {
	s := story(t, shape{Size: 6, Campuses: 3, AlwaysOn: 1})
	laptop := s.enrol(1, whole.Spec{})[0]
	for !laptop.Serving() {
		s.Run(10 * time.Millisecond)
	}
	waiting := 1
	laptop.Put(s.NewBlob(smallBlob), func(a whole.Answer) {
		if waiting = 0; a.Err != nil || a.Wait > 2*time.Second {
			t.Errorf("after %v: %v", a.Wait, a.Err)
		}
	})
	s.awaitAnswers(&waiting)
}

func TestAKeeperWhoseJournalFailsResignsUntilItWorks(t *testing.T) {
	s := story(t, shape{Size: 6, Campuses: 3, AlwaysOn: 1})
	m := s.Machines[3]
	for _, fails := range []bool{true, false} {
		m.DiskFails = fails
		s.putSome(5)
		if s.Run(15 * time.Second); m.Process.Overlay.Self().Keeper == fails {
			t.Errorf("its disk fails: %t; it is a keeper: %t", fails, fails)
		}
	}
}

// A leader renews its arc's configuration, without which two crashes would leave half of its members silent.
func TestALeaderWhoseJournalHangsMakesWayForTheNext(t *testing.T) {
	s := story(t, shape{Size: 6, Campuses: 3, AlwaysOn: 1})
	s.Run(time.Minute)
	first := s.byRank()
	leader := first[0]
	leader.JournalHangs = true
	s.putSome(5)
	s.addMachines(6)
	s.Run(10 * time.Second)
	b := s.NewBlob(1 << 10)
	for s.keepersFrom(b.Key)[0] != leader {
		b = s.NewBlob(1 << 10)
	}
	s.Run(3 * time.Minute)
	for _, m := range first[1:3] {
		m.Destroy()
	}
	s.Run(10 * time.Second)
	var got error
	first[3].Get(b, func(a whole.Answer) { got = a.Err })
	if s.Run(10 * time.Second); !errors.Is(got, env.ErrNotFound) {
		t.Errorf("an absent key of its arc got: %v", got)
	}
	leader.JournalHangs = false
	if s.Run(5 * time.Second); !leader.Process.Overlay.Self().Keeper {
		t.Error("it is no keeper, though its journal works again")
	}
}
