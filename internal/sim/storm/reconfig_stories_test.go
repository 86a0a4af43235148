package storm

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// One machine, half way through, does not come back.
func TestAnUpgradeByTheManualLeavesNoDoubt(t *testing.T) {
	for _, fleet := range [][2]int{{5, 1}, {12, 1}, {12, 2}, {40, 3}} {
		t.Run(fmt.Sprint(fleet), func(t *testing.T) {
			university(t, fleet[0], fleet[1], func(t *testing.T, s *storm) {
				for i, m := range slices.Clone(s.Machines) {
					if i == fleet[0]/2 {
						m.Destroy()
						continue
					}
					m.Kill()
					m.Join = s.Members()[:3]
					m.Start()
					for began := s.Now(); !m.Process.Storage.Voting(); s.Run(50 * time.Millisecond) {
						if s.Now()-began > serviceTime || s.Broken != nil {
							t.Fatalf("%v has no vote", m)
						}
					}
				}
				s.Run(20 * time.Second)
				s.demand(PutsWork, s.checkService())
			})
		})
	}
}
