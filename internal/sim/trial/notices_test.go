package trial

import (
	"io"
	"testing"
	"time"

	"driftwood/internal/sim/whole"
)

// A class has read a course and gone idle. Its readers then tell a new home what they have, which no client has asked for.
func TestUpkeepStaysUnderItsLimitWhenAClassChangesItsHome(t *testing.T) {
	if testing.Short() {
		t.Skip("it simulates minutes")
	}
	t.Parallel()
	trial := Trial{play: func(f *fleet) {
		const campus, students, parts = 3, 250, 32
		f.labs(4, 4, 4, 2)
		home := f.Machines[len(f.Machines)-1]
		course := f.Stock(parts, 100_000)
		var class []*whole.Machine
		for range students {
			m := f.Add(whole.Spec{Campus: campus, Reader: true, CacheSize: parts}, f.anyThree()...)
			m.Start()
			class = append(class, m)
			f.Run(200 * time.Millisecond)
		}
		f.Run(30 * time.Second)
		for _, part := range course {
			for _, m := range class {
				m.Get(part, func(whole.Answer) {})
			}
			f.Run(time.Second)
		}
		f.Run(90 * time.Second)
		p := f.begin("a home has gone")
		home.CutPower()
		f.Run(2 * time.Minute)
		if f.Broken != nil {
			t.Fatal(f.Broken)
		}
		t.Logf("the busiest node takes %.0f B/s: %s", p.busiest.Rate(), largest(p.busiest.Shares(), 1))
		if p.over > 0 {
			t.Fail()
		}
	}}
	_ = trial.Run(Config{Seed: 1}, io.Discard) // the class's arrival is not at issue
}
