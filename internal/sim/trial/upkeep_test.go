package trial

import (
	"fmt"
	"io"
	"testing"
	"time"

	"driftwood/internal/sim/whole"
)

// underTheLimit plays a situation among lab machines on four campuses, and fails if any minute of it is over the limit on upkeep.
func underTheLimit(t *testing.T, seeds uint64, play func(*fleet)) {
	if testing.Short() {
		t.Skip("it simulates minutes")
	}
	t.Parallel()
	for seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed+1), func(t *testing.T) {
			t.Parallel()
			verdicts, _ := Trial{play: play}.run(Config{Nodes: 40, Seed: seed + 1}, io.Discard)
			for _, v := range verdicts {
				if !v.met {
					t.Error(v.line)
				}
			}
		})
	}
}

func (f *fleet) enrolLabs(count int, gap time.Duration) {
	for i := range count {
		f.Add(whole.Spec{Campus: i % 4, AlwaysOn: true}, f.anyThree()...).Start()
		f.Run(gap)
	}
}

func TestUpkeepStaysUnderItsLimitAsLabsGrowTenfold(t *testing.T) {
	underTheLimit(t, 4, func(f *fleet) {
		f.Loss = 0.001
		f.enrolLabs(4, 0)
		f.Run(time.Minute)
		f.begin("growth")
		f.enrolLabs(36, time.Second/2)
		f.Run(80 * time.Second)
	})
}

func TestUpkeepStaysUnderItsLimitThroughASplitAndItsHeal(t *testing.T) {
	underTheLimit(t, 2, func(f *fleet) {
		f.Loss = 0.001
		f.begin("the start").unlimited = true // which is not at issue
		f.enrolLabs(40, time.Second/10)
		f.Run(2 * time.Minute)
		f.begin("a split")
		heal := f.Sever(func(from, to *whole.Machine) bool { return from.Campus/2 != to.Campus/2 })
		f.Run(100 * time.Second)
		f.begin("healed")
		heal()
		f.Run(time.Minute)
	})
}
