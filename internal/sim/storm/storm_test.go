package storm

import (
	"bytes"
	"flag"
	"fmt"
	"runtime"
	"strings"
	"testing"

	"driftwood/internal/sim/luck"
	"driftwood/internal/sim/whole"
)

// usualMisses is the share of fresh storms that missed a limit of time or traffic in v0.3.1: see docs/known-issues.md.
const usualMisses = 1.0 / 150

// These are off because each storm costs five core-seconds. `make test` sets them. See journal/decisions/tests-on-many-seeds.md.
var (
	storms   = flag.Int("storms", 0, "how many of the usual storms to play, beside two in fifteen with later kinds of network")
	retiring = flag.Int("retiring", 0, "how many storms with retirements to play beside those")
)

// missesIn fails the test for each storm that was unsafe or never recovered, and returns all that broke a promise.
func missesIn(t *testing.T, sweep Summary) (misses []string) {
	for _, failure := range sweep.Failures {
		line := fmt.Sprintf("seed %d: %v", failure.Seed, failure.Err())
		if misses = append(misses, line); (luck.Play{Output: line}).Unsafe() != "" {
			t.Error(line)
		}
	}
	return misses
}

// judgeStorms is missesIn that also allows no more misses than usual.
func judgeStorms(t *testing.T, sweeps ...Summary) (misses []string) {
	played := 0
	for _, sweep := range sweeps {
		played, misses = played+sweep.Seeds, append(misses, missesIn(t, sweep)...)
	}
	if (luck.Rate{Missed: len(misses), Of: played}).Exceeds(usualMisses) {
		t.Errorf("%d of %d storms failed, which is more than chance explains:\n%s", len(misses), played, strings.Join(misses, "\n"))
	}
	return misses
}

func skipIfLate(t *testing.T, misses []string) {
	if len(misses) > 0 && !t.Failed() {
		t.Skipf("known issue, at its usual rate:\n%s", strings.Join(misses, "\n"))
	}
}

func TestAFewSeedsKeepEveryPromise(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	summary := Sweep(1, 8, runtime.GOMAXPROCS(0), t.Output())
	misses := judgeStorms(t, summary)
	for _, answer := range []string{"put acknowledged", "get served", "get not found"} {
		if summary.Counts["answer: "+answer] == 0 {
			t.Errorf("there was no %s", answer)
		}
	}
	skipIfLate(t, misses)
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

// A change of protocol deals every storm anew, so which of them miss cannot be recorded, but only how many may.
func TestStormsAreSafeOnEverySeedAndSeldomLate(t *testing.T) {
	if *storms == 0 {
		t.Skip("give -storms")
	}
	play := func(first uint64, count int) Summary { return Sweep(first, count, runtime.GOMAXPROCS(0), t.Output()) }
	misses := judgeStorms(t, play(1, *storms), play(networkSeeds, *storms*2/15), play(RetiringSeeds, *retiring))
	for _, onceLate := range []uint64{90000155, 92000025, 92000349} { // they were chosen for missing, so they say nothing of the rate
		misses = append(misses, missesIn(t, play(onceLate, 1))...)
	}
	skipIfLate(t, misses)
}
