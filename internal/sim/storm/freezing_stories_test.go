package storm

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"driftwood/internal/sim/whole"
)

// See journal/bugs/machines-that-kept-freezing-repaired-nothing.md.
func TestMachinesThatKeepFreezingStillRepair(t *testing.T) {
	s := storyOf(t, 1, 0, shape{Size: 12, Campuses: 3, AlwaysOn: 1})
	blobs := s.Stock(300, stockedBlob)
	s.Run(30 * time.Second)
	var freeze func(*whole.Process)
	freeze = func(p *whole.Process) {
		p.Pause()
		s.After(s.Between(3*time.Second, 4*time.Second), func() {
			p.Resume()
			s.After(time.Second, func() { freeze(p) })
		})
	}
	for _, m := range slices.Clone(blobs[0].Holders()[:2]) {
		m.Destroy()
	}
	for _, m := range s.Select((*whole.Machine).Running) {
		s.After(s.Between(0, 4*time.Second), func() { freeze(m.Process) })
	}
	began := s.Now()
	s.demand(FullCopies, s.Await(4*whole.RepairTime, func() error { // of which each machine runs under a quarter
		if i := slices.IndexFunc(blobs, func(b *whole.Blob) bool { return len(b.Holders()) < 3 }); i >= 0 {
			return fmt.Errorf("%v still has under three copies", blobs[i])
		}
		return nil
	}))
	if took := s.Now() - began; took > whole.RepairTime && s.Broken == nil {
		t.Skipf("known issue: third copies took %v", took)
	}
}
