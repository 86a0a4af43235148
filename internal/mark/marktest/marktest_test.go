package marktest

import (
	"sync"
	"testing"

	"driftwood/internal/mark"
)

// spy is a test whose failure is only noted.
type spy struct {
	testing.TB
	end    func()
	failed bool
}

func (s *spy) Cleanup(end func())    { s.end = end }
func (s *spy) Errorf(string, ...any) { s.failed = true }

func TestOnlyItsOwnHitOfThatMarkMeetsATestsNeed(t *testing.T) {
	for name, c := range map[string]struct {
		play func()
		met  bool
	}{
		"a hit":        {func() { mark.Hit("rare") }, true},
		"none":         {func() {}, false},
		"another mark": {func() { mark.Hit("common") }, false},
		"another test's hit": {func() {
			var other sync.WaitGroup
			other.Go(func() { mark.Hit("rare") })
			other.Wait()
		}, false},
	} {
		test := &spy{TB: t}
		mark.Hit("rare") // too early to count
		Need(test, "rare")
		c.play()
		if test.end(); test.failed == c.met {
			t.Errorf("%s: failed is %v", name, test.failed)
		}
	}
}
