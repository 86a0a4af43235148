package storm

import (
	"bytes"
	"fmt"
	"io"
	"runtime"
	"testing"

	"driftwood/internal/known"
	"driftwood/internal/sim/whole"
)

// The race detector makes a seed ten times dearer and has nothing to find in one, so `make test` plays
// its hundreds of seeds apart from these.
func TestAFewSeedsKeepEveryPromise(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	summary := Sweep(1, 8, runtime.GOMAXPROCS(0), t.Output())
	for _, failure := range summary.Failures {
		t.Errorf("seed %d: %v", failure.Seed, failure.Broken)
	}
	for _, answer := range []string{"put acknowledged", "get served", "get not found"} {
		if summary.Counts["answer: "+answer] == 0 {
			t.Errorf("there was no %s", answer)
		}
	}
}

func TestTheUsualSeedsHaveEveryFaultAndFleetsThatAreLargeAndSpread(t *testing.T) {
	const seeds, least = 300, 5
	large, storms := 0, map[string]int{}
	for seed := range uint64(seeds) {
		s := &storm{World: whole.New(1 + seed)}
		s.plan()
		if s.isLargeAndSpread() {
			large++
		}
		for _, f := range s.mix {
			storms[f.name]++
		}
	}
	if large < least {
		t.Errorf("only %d fleets are large and spread", large)
	}
	for _, f := range faults {
		if storms[f.name] < least {
			t.Errorf("only %d storms have %s", storms[f.name], f.name)
		}
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	t.Parallel()
	const events = 200_000
	var first, again bytes.Buffer
	Run(4, events, &first)
	Run(4, events, &again)
	if first.Len() == 0 || !bytes.Equal(first.Bytes(), again.Bytes()) {
		t.Errorf("the stories differ: %d bytes, and then %d", first.Len(), again.Len())
	}
}

// A change of protocol deals these seeds anew. Replace one that no longer fails with another from `make soak`, unless its cause was mended.
func TestStormsThatAreNotTracedKeepEveryPromise(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for seed, symptom := range map[uint64]string{90000155: "no needless operator", 92000025: "traffic dies down", 92000349: "one answer, in time"} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			known.Issue(t, symptom)
			for _, failure := range Sweep(seed, 1, 1, io.Discard).Failures {
				t.Error(failure.Broken)
			}
		})
	}
}
