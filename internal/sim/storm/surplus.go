package storm

import (
	"fmt"
	"slices"
	"time"

	"driftwood/internal/sim/whole"
)

// noRoom is the size of a store that is full even while it is empty.
const noRoom = -1

// squeeze leaves no room in any store for a while, and demands that the copies which the faults have left over go.
func (s *storm) squeeze(limit time.Duration) {
	if s.Broken != nil || s.checkNoSurplus() == nil {
		return
	}
	s.Tell("SQUEEZE")
	s.counts["calm: surplus copies had to make room"]++
	for _, m := range s.Machines {
		defer func(size int64) { m.StoreSize = size }(m.StoreSize)
		m.StoreSize = noRoom
	}
	s.expect(SurplusGoes, limit, s.checkNoSurplus)
}

// checkNoSurplus complains of a keeper that knows of four others with a blob, and whose own copy adds no campus that is needed.
// Holders meet in pairs, so a fifth copy can go unnoticed: see journal/bugs/surplus-copies.md.
func (s *storm) checkNoSurplus() error {
	const full, spread = 4, 3
	keepers := s.Keepers()
	for _, b := range s.Blobs {
		holders := slices.DeleteFunc(b.Holders(), func(m *whole.Machine) bool { return !slices.Contains(keepers, m) })
		for _, m := range holders {
			others, campuses := 0, map[int]bool{}
			for _, other := range holders {
				if slices.Contains(m.Process.Storage.Inventory.Others(b.Key), other.ID) {
					others, campuses[other.Campus] = others+1, true
				}
			}
			if others >= full && (len(campuses) >= spread || campuses[m.Campus]) {
				return fmt.Errorf("%v is still on %v, and %v knows that it can do without its copy", b, holders, m)
			}
		}
	}
	return nil
}
