package storm

import (
	"slices"
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/placement"
)

// A blob stays where it was put as the network grows, so its holders need not rank first any more.
func TestAGetFindsTheLastKeeperThoughItRanksLow(t *testing.T) {
	university(t, 6, 3, func(t *testing.T, s *storm) {
		blobs := s.mustPut(s.Machines, 10)
		s.enrol(peer.WindowSize-6, whole.Spec{AlwaysOn: true})
		reader := s.enrol(1, whole.Spec{Reader: true})[0]
		s.Run(30 * time.Second)
		for _, b := range blobs {
			likely := placement.Rank(b.Key, reader.Process.Overlay.Keepers().List, nil, 3*placement.Copies)
			i := slices.IndexFunc(b.Holders(), func(m *whole.Machine) bool { return !placement.Includes(likely, m.ID) })
			if i < 0 {
				continue
			}
			last := b.Holders()[i]
			each(s.Select(func(m *whole.Machine) bool { return m != last && m != reader }), kill)
			answer := whole.Answer{Wait: time.Hour}
			reader.Get(b, func(a whole.Answer) { answer = a })
			if s.Run(10 * time.Second); answer.Err != nil || answer.Wait > 2*time.Second {
				t.Errorf("the get ended after %v with %v", answer.Wait, answer.Err)
			}
			return
		}
		t.Fatal("every holder ranks high")
	})
}
