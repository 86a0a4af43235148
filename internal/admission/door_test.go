package admission

import (
	"math/rand/v2"
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/traffic"
)

func TestProofsAndPutsAreRefusedFirstAndGetsOnlyOnceTheyAreAboutToBeLate(t *testing.T) {
	const ms = time.Millisecond
	gets, puts := ramps[Get], ramps[Put]
	var now peer.Time
	var lag time.Duration
	d := Door{Processor: new(traffic.Processor), Lag: func(peer.Time) time.Duration { return lag }, Rand: rand.New(rand.NewPCG(1, 1))}
	for _, step := range []struct {
		what       string
		after, lag time.Duration
		percent    [4]int // refused, by class
	}{
		{"a busy machine", time.Second, ramps[Proof].onset, [4]int{0, 0, 0, 0}},
		{"a very busy one", time.Second, late, [4]int{100, 0, 0, 0}},
		{"an overload", time.Second, late + ms, [4]int{100, 100, 100, 0}},
		{"a milder one", time.Second, (gets.none + gets.all) / 2, [4]int{100, 100, 50, 0}},
		{"one that puts can pay for", overloadMemory - ms, (puts.none + puts.all) / 2, [4]int{50, 50, 0, 0}},
		{"as that goes on", overloadMemory - ms, puts.all, [4]int{100, 100, 0, 0}},
		{"as soon as the lag has gone", ms, puts.none, [4]int{0, 0, 0, 0}},
		{"a busy machine again", overloadMemory, ramps[Proof].onset, [4]int{0, 0, 0, 0}},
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

// Refused puts once led to gets of absent keys, whose proofs kept the lag up, and so the puts refused.
func TestRefusingProofsDoesNotKeepPutsRefused(t *testing.T) {
	lag := 2 * late
	d := Door{Processor: new(traffic.Processor), Lag: func(peer.Time) time.Duration { return lag }, Rand: rand.New(rand.NewPCG(1, 1))}
	for now := time.Second; now < 2*overloadMemory; now, lag = now+time.Second, ramps[Proof].all {
		if d.Admit(now, Proof) {
			t.Fatalf("a proof was let in at %v", now)
		}
	}
	if !d.Admit(2*overloadMemory, Put) {
		t.Error("the put was refused")
	}
}
