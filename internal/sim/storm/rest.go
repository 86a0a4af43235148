package storm

import (
	"fmt"
	"time"

	"driftwood/internal/sim/whole"
)

const (
	// restSpan is long enough for every holder to hear from its partners, and restTime for the repair after a drill.
	restSpan, restTime = 30 * time.Second, 5 * time.Minute
	// restingRate is the limit on upkeep, in bytes a second. At rest there is no other traffic.
	restingRate = 5000
)

// checkRest lets an idle fleet run for a while, and complains if repair makes a copy or any machine is busy on the wire.
func (s *storm) checkRest() error {
	running := s.Select((*whole.Machine).Running)
	var bytes, copies []int64
	for _, m := range running {
		bytes, copies = append(bytes, m.WireBytes), append(copies, m.Process.Storage.Stats().RepairedCopies)
	}
	s.Run(restSpan)
	for i, m := range running {
		if made := m.Process.Storage.Stats().RepairedCopies - copies[i]; made > 0 {
			return fmt.Errorf("%v has taken %d more copies in %v", m, made, restSpan)
		}
		if rate := float64(m.WireBytes-bytes[i]) / restSpan.Seconds(); rate > restingRate {
			return fmt.Errorf("%v still sends and receives %.0f bytes a second", m, rate)
		}
	}
	return nil
}
