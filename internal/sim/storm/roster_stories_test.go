//go:build unported

package storm

import (
	"errors"
	"slices"
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/replica"
	"driftwood/internal/replica/placement"
	"driftwood/internal/sim/whole"
)

// windowOf is a blob's window in a fleet of nothing but keepers.
func (s *storm) windowOf(b *whole.Blob) []*whole.Machine {
	members := s.Members()
	first := max(0, slices.IndexFunc(members, func(m *whole.Machine) bool { return m.ID >= placement.SliceOf(b.Key).Start() }))
	return slices.Concat(members[first:], members[:first])[:peer.WindowSize]
}

func (s *storm) answerOf(call func(*whole.Blob, func(whole.Answer)), b *whole.Blob) (err error) {
	waiting := 1
	call(b, func(a whole.Answer) { waiting, err = 0, a.Err })
	s.awaitAnswers(&waiting)
	return err
}

func TestAPutOutlivesMostOfItsWindow(t *testing.T) {
	s := story(t, shape{Size: 100, Campuses: 5})
	s.Run(time.Minute)
	b := s.NewBlob(smallBlob)
	for _, m := range s.windowOf(b)[3:] {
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

// Nearly all of a key's window is cut off, and misses a put. When it is back, whoever learnt the name is away.
func TestAKeyThatOnlyItsAnnexKnowsIsNotDenied(t *testing.T) {
	s := story(t, shape{Size: 100, Campuses: 5})
	s.Run(time.Minute)
	b := s.NewBlob(smallBlob)
	window := s.windowOf(b)
	apart := window[3:]
	heal := s.Sever(func(from, to *whole.Machine) bool { return slices.Contains(apart, from) != slices.Contains(apart, to) })
	s.Run(30 * time.Second)
	if err := s.answerOf(window[0].Put, b); err != nil {
		t.Fatal(err)
	}
	for _, m := range s.Select(func(m *whole.Machine) bool { return m.Knows(b) }) {
		m.Kill()
	}
	heal()
	s.Run(time.Minute)
	if err := s.answerOf(apart[0].Get, b); err == nil || errors.Is(err, replica.ErrNotFound) {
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

// The put is already trying again when the keepers that it needs arrive.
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
		for range 6 {
			s.newcomer()
		}
		s.Run(10 * time.Second)
		if err := s.Await(serviceTime, s.checkService); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// Laptops are relieved by servers, and forget the ledger. When the servers are lost, nobody knows its generation.
func TestAWriteOffEndsTheDoubtOfKeepersThatHaveForgotten(t *testing.T) {
	const laptops, servers, generationsOfAYear = 8, 16, 50_000
	s := story(t, shape{Campuses: 4})
	s.WriteOffAfter = time.Minute // and so they forget within minutes
	for i := range laptops + 1 + servers {
		if i == laptops+1 {
			s.Run(15 * time.Second)
			s.forge(s.Machines[laptops], ghosts(generationsOfAYear))
			s.Run(2 * time.Minute)
			s.AlwaysOn = 1
		}
		s.newcomer()
	}
	s.Run(10 * time.Minute)
	for _, m := range s.Machines[laptops+1:] {
		m.Destroy()
	}
	s.AlwaysOn = 0
	s.newcomer() // a clerk with no fence of its own
	if s.Run(30 * time.Second); s.checkService() == nil {
		t.Fatal("the story no longer leaves any doubt")
	}
	s.OrderWriteOff()
	s.demand(PutsWork, s.Await(serviceTime, s.checkService))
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

// A clerk renews its arc's roster, without which two crashes would leave half of its seats silent.
func TestAClerkWhoseJournalHangsMakesWayForTheNext(t *testing.T) {
	s := story(t, shape{Size: 6, Campuses: 3, AlwaysOn: 1})
	s.Run(time.Minute)
	first, clerk := slices.Clone(s.Machines), s.Machines[0]
	clerk.JournalHangs = true
	s.putSome(5)
	s.addMachines(6)
	s.Run(10 * time.Second)
	b := s.NewBlob(1 << 10)
	for s.keepersFrom(b.Key)[0] != clerk {
		b = s.NewBlob(1 << 10)
	}
	s.Run(3 * time.Minute)
	for _, m := range first[1:3] {
		m.Destroy()
	}
	s.Run(10 * time.Second)
	var got error
	first[3].Get(b, func(a whole.Answer) { got = a.Err })
	if s.Run(10 * time.Second); !errors.Is(got, replica.ErrNotFound) {
		t.Errorf("an absent key of its arc got: %v", got)
	}
	clerk.JournalHangs = false
	if s.Run(5 * time.Second); !clerk.Process.Replica.Stats().Role.Keeper {
		t.Error("it is no keeper, though its journal works again")
	}
}
