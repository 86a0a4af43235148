package storm

import (
	"testing"
	"time"

	"driftwood/internal/sim/luck"
	"driftwood/internal/sim/whole"
)

// Bounds on datagrams that calls met before there were homes and enclosed bodies.

func TestATinyPutAmongBusyKeepersTakesTwentyDatagrams(t *testing.T) {
	putAllAtOnce(t, 1000, 20)
}

func TestNoGetTakesOverEightDatagramsOfOffers(t *testing.T) {
	if luck.Rated(t, luck.Baseline{At: "51aabf68", Missed: 2, Of: 40}, luck.UpTo(19, `a get took (\d+) datagrams`)) {
		return
	}
	s := story(t, shape{Size: 30, Campuses: 5, AlwaysOn: 1})
	s.Run(time.Minute)
	b := s.NewBlob(smallBlob)
	if err := s.answerOf(s.Pick(member).Put, b); err != nil {
		t.Fatal(err)
	}
	s.Run(10 * time.Second)
	readers := s.Select(func(m *whole.Machine) bool { return !m.Has(b) })
	for _, reader := range readers[:10] {
		before := s.Profile[whole.Asks].Datagrams
		if err := s.answerOf(reader.Get, b); err != nil {
			t.Fatal(err)
		}
		s.Run(time.Second)
		if took := s.Profile[whole.Asks].Datagrams - before; took > 8 {
			t.Errorf("a get took %d datagrams", took)
		}
	}
}
