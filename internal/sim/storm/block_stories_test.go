package storm

import (
	"errors"
	"slices"
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/partition"
)

// ledSpans lists what the running keepers lead, in ring order.
func (s *storm) ledSpans() (spans []partition.Span) {
	for _, m := range s.Keepers() {
		for _, post := range m.Process.Storage.Posts() {
			spans = append(spans, post.Span)
		}
	}
	slices.SortFunc(spans, func(a, b partition.Span) int { return int(a.First) - int(b.First) })
	return spans
}

func TestBlocksKeepTheirBordersThroughALossAndARestartOfAll(t *testing.T) {
	s := story(t, shape{Size: 80, Campuses: 5, AlwaysOn: 1})
	s.Run(time.Minute)
	before, changes := s.ledSpans(), s.opened()
	if len(before) > len(s.Keepers())/5 {
		t.Fatalf("%d keepers have %d lists", len(s.Keepers()), len(before))
	}
	s.Keepers()[7].Destroy()
	if s.Run(time.Minute); s.opened()-changes > 6 {
		t.Errorf("one death has cost %d changes", s.opened()-changes)
	}
	for i, m := range s.Keepers() {
		if m.Kill(); i%4 != 0 {
			s.After(time.Second, m.Start)
		}
	}
	s.Run(time.Minute)
	for _, span := range s.ledSpans() { // two that are left with the same list join
		if !slices.ContainsFunc(before, func(was partition.Span) bool { return was.First == span.First }) {
			t.Errorf("%v is led, where there were %v", span, before)
		}
	}
	if after := s.ledSpans(); len(after) < len(before)-2 {
		t.Errorf("%d blocks have become %d", len(before), len(after))
	}
}

// A reader knows only the preference list. One keeper that has the record must overrule all the others, as after an untrue vouch.
func TestNoKeyIsDeniedThatAKeeperOffItsPreferenceListKnows(t *testing.T) {
	s := story(t, shape{Size: 80, Campuses: 5, AlwaysOn: 1})
	s.Run(time.Minute)
	for tried := 0; tried < 10; {
		b := s.NewBlob(1)
		keepers := s.keepersFrom(b.Key)
		off := slices.DeleteFunc(s.listOf(b), func(m *whole.Machine) bool { return slices.Contains(keepers[:peer.WindowSize], m) })
		if len(off) == 0 {
			continue
		}
		recorder := off[0].Process
		recorder.Do(func(now peer.Time) { recorder.Storage.Index.Learn(now, 0, budget.Writes, keyindex.Record{Key: b.Key}) })
		if tried++; errors.Is(s.answerOf(keepers[40].Get, b), env.ErrNotFound) {
			t.Errorf("%v was denied, though %v knows it", b, off[0])
		}
	}
}
