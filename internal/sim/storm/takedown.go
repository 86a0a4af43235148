package storm

import (
	"driftwood/internal/sim/whole"
)

// orderTakedown has the operator erase one of the latest blobs, which clients go on asking for.
func (s *storm) orderTakedown() {
	desk := s.Pick((*whole.Machine).Serving)
	if desk == nil || len(s.acked) == 0 {
		return
	}
	b := oneOf(s, s.acked[max(0, len(s.acked)-5):]...)
	s.counts["storm: a blob was taken down"]++
	s.readAt(desk, b) // the order overtakes this get
	desk.Process.TakeDown(b)
}

// finishTakedowns demands that each has reached every machine, and left no copy. The operator gives one
// again only if it was lost with all the disks that had it.
func (s *storm) finishTakedowns() {
	for _, b := range s.Blobs {
		if !b.TakenDown() || s.Broken != nil {
			continue
		}
		if s.Pick(func(m *whole.Machine) bool { return m.Running() && m.HasTakedown(b) }) == nil {
			s.counts["calm: a takedown was lost with its disks, and given again"]++
			s.Pick(member).Process.TakeDown(b)
		}
		s.demand(whole.TakedownsHold, s.Await(whole.RingTime, func() error { return s.CheckErased(b) }))
	}
}
