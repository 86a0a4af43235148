package admission

import (
	"math/rand/v2"
	"testing"
	"time"

	"driftwood/internal/peer"
)

func TestPutsAreRefusedFirstAndOnlyOnceGetsAreAboutToBeLate(t *testing.T) {
	const ms = time.Millisecond
	gets, puts := ramps[Get], ramps[Put]
	var now peer.Time
	var lag time.Duration
	d := Door{Lag: func(peer.Time) time.Duration { return lag }, Rand: rand.New(rand.NewPCG(1, 1))}
	for _, step := range []struct {
		what       string
		after, lag time.Duration
		percent    [3]int // refused, by class
	}{
		{"a busy machine", time.Second, onset, [3]int{0, 0, 0}},
		{"an overload", time.Second, onset + ms, [3]int{100, 100, 0}},
		{"a milder one", time.Second, (gets.none + gets.all) / 2, [3]int{100, 50, 0}},
		{"one that puts can pay for", overloadMemory - ms, (puts.none + puts.all) / 2, [3]int{50, 0, 0}},
		{"as that goes on", overloadMemory - ms, puts.all, [3]int{100, 0, 0}},
		{"as soon as the lag has gone", ms, puts.none, [3]int{0, 0, 0}},
		{"a busy machine again", overloadMemory, onset, [3]int{0, 0, 0}},
	} {
		now, lag = now+step.after, step.lag
		for class, want := range step.percent {
			refused := 0
			for range 1000 {
				if !d.Admit(now, Class(class)) {
					refused++
				}
			}
			if slack := min(want, 100-want); refused < 10*want-slack || refused > 10*want+slack {
				t.Errorf("%s: %d of 1000 calls of class %d were refused, want %d%%", step.what, refused, class, want)
			}
		}
	}
}
