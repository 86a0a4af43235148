package storm

import (
	"slices"
	"strings"
	"testing"
	"time"

	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/partition"
)

// cutOffACampus returns a machine whose campus has too few votes for any put.
func (s *storm) cutOffACampus() (m *whole.Machine, heal func()) {
	m = s.Machines[0]
	heal = s.Sever(func(from, to *whole.Machine) bool { return (from.Campus == m.Campus) != (to.Campus == m.Campus) })
	s.Run(90 * time.Second)
	return m, heal
}

func TestAPutThatCannotBeRecordedMovesNoBody(t *testing.T) {
	s := story(t, shape{Size: 24, Campuses: 3, AlwaysOn: 1})
	m, heal := s.cutOffACampus()
	for i, asked := range s.Select(func(other *whole.Machine) bool { return other.Campus == m.Campus }) {
		for range 2 { // a node's first refusal, and a later one
			b := s.NewBlob([]int64{100, 100_000, 5_000_000}[i%3])
			if err := s.answerOf(asked.Put, b); err == nil || !strings.Contains(err.Error(), "write-off") || b.Sound > 0 {
				t.Errorf("a put of %d bytes left %d copies, and ended with: %v", b.Size, b.Sound, err)
			}
		}
	}
	heal()
	s.demand(PutsWork, s.Await(80*time.Second, func() error { return s.answerOf(m.Put, s.NewBlob(100)) }))
}

func TestAClientThatRetriesAtOnceCostsTheFleetNextToNothing(t *testing.T) {
	const tries = 1000
	s := story(t, shape{Size: 24, Campuses: 3, AlwaysOn: 1})
	m, _ := s.cutOffACampus()
	b, before, refusals := s.NewBlob(100), s.Profile[whole.Puts].Datagrams, 0
	var try func()
	try = func() {
		m.Put(b, func(a whole.Answer) {
			if a.Err != nil && refusals < tries {
				refusals++
				s.After(time.Millisecond, try)
			}
		})
	}
	try()
	s.Run(30 * time.Second)
	if sent := s.Profile[whole.Puts].Datagrams - before; refusals == 0 || sent > int64(refusals) {
		t.Errorf("%d refusals took %d datagrams", refusals, sent)
	}
}

// Its leader keeps it hoping for seconds and then falls silent, so it stores its body, and waits for syncs that never end.
func TestTheTimeThatAPutTakesToAskTheLeadersCountsTowardItsLimit(t *testing.T) {
	s := story(t, shape{Size: 24, Campuses: 3, AlwaysOn: 1})
	m, _ := s.cutOffACampus()
	if s.answerOf(m.Put, s.NewBlob(100)) == nil {
		t.Fatal("the campus has a quorum")
	}
	s.Add(whole.Spec{Campus: m.Campus, AlwaysOn: true}, m).Start() // so the leaders say that the obstacle may pass
	s.Run(3 * time.Second)
	b := s.NewBlob(100)
	here := slices.DeleteFunc(s.keepersFrom(b.Key), func(k *whole.Machine) bool { return k.Campus != m.Campus })
	for _, k := range here {
		k.JournalHangs = true
	}
	m.Put(b, func(whole.Answer) {})
	s.Run(2 * time.Second)
	s.Sever(func(from, to *whole.Machine) bool { return from == m && to == here[0] })
	s.Run(20 * time.Second)
	if s.Late > 0 {
		t.Errorf("the put was not answered in time, and left %d copies", b.Sound)
	}
}

func TestKeepersThatDoubtStillStoreWhatTheFallbackCanRecord(t *testing.T) {
	s := story(t, shape{Size: 90, Campuses: 6, AlwaysOn: 1})
	s.Run(time.Minute)
	b := s.NewBlob(1_000_000)
	for _, m := range s.listOf(b)[2:] {
		m.Destroy()
	}
	s.Run(time.Minute)
	if votes := s.listOf(b)[0].Process.Storage.Stats().Reconfig; votes.RefusingPuts == 0 {
		t.Fatalf("partition %v still has its quorum", partition.Of(b.Key))
	}
	s.demand(PutsWork, s.answerOf(s.Pick((*whole.Machine).Serving).Put, b))
}

func TestAPutThatWaitsForAVouchMovesNoBodyAndGivesTheCommand(t *testing.T) {
	s := story(t, shape{Size: 9, Campuses: 3, AlwaysOn: 1})
	for _, m := range s.Machines {
		m.CutPower()
		s.After(time.Second, m.Start)
	}
	s.Run(time.Minute)
	m, b := s.Machines[0], s.NewBlob(100)
	if err := s.answerOf(m.Put, b); err == nil || !strings.Contains(err.Error(), "authority vouch") || b.Sound > 0 {
		t.Errorf("the put left %d copies, and ended with: %v", b.Sound, err)
	}
	m.Process.Vouch()
	s.demand(PutsWork, s.Await(80*time.Second, func() error { return s.answerOf(m.Put, b) }))
}
