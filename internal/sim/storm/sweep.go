package storm

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"driftwood/internal/sim/whole"
)

// Summary adds up the outcomes of many seeds.
type Summary struct {
	Seeds        int
	Failures     []Outcome // in the order of their seeds
	Counts       map[string]int
	Excused      map[whole.Excuse]int
	SeedsExcused map[whole.Excuse]int
	Digests      map[uint64]uint32 // by seed
}

// Sweep plays count seeds from first on, so many at a time. It tells news of each that fails, at once.
func Sweep(first uint64, count, parallel int, news io.Writer) Summary {
	sum := Summary{Seeds: count, Counts: map[string]int{}, Excused: map[whole.Excuse]int{}, SeedsExcused: map[whole.Excuse]int{}, Digests: map[uint64]uint32{}}
	var (
		workers sync.WaitGroup
		adding  sync.Mutex
		taken   atomic.Uint64
	)
	for range parallel {
		workers.Go(func() {
			for n := taken.Add(1); n <= uint64(count); n = taken.Add(1) {
				outcome := Run(first+n-1, 0, nil)
				adding.Lock()
				if sum.add(outcome); outcome.Err() != nil {
					fmt.Fprintf(news, "seed %d: %v\n", outcome.Seed, outcome.Err())
				}
				adding.Unlock()
			}
		})
	}
	workers.Wait()
	slices.SortFunc(sum.Failures, func(a, b Outcome) int { return cmp.Compare(a.Seed, b.Seed) })
	return sum
}

func (sum *Summary) add(outcome Outcome) {
	sum.Digests[outcome.Seed] = outcome.Digest
	if outcome.Err() != nil {
		sum.Failures = append(sum.Failures, outcome)
	}
	for what, count := range outcome.Counts {
		sum.Counts[what] += count
	}
	for excuse, count := range outcome.Excused {
		sum.Excused[excuse] += count
		sum.SeedsExcused[excuse]++
	}
}

// PrintDigests writes each seed's checksum of all its datagrams.
func (sum *Summary) PrintDigests(w io.Writer) {
	for _, seed := range slices.Sorted(maps.Keys(sum.Digests)) {
		fmt.Fprintf(w, "seed %d sent %08x\n", seed, sum.Digests[seed])
	}
}

// Print writes what was tested, what was excused, and what failed.
func (sum *Summary) Print(w io.Writer) {
	for _, what := range slices.Sorted(maps.Keys(sum.Counts)) {
		fmt.Fprintf(w, "%9d  %s\n", sum.Counts[what], what)
	}
	for _, excuse := range []whole.Excuse{whole.UntrueWriteOff, whole.UntrueVouch, whole.AllCopiesDestroyed, whole.TagDestroyed, MarkDestroyed, NothingFreed, NeededWriteOff, PutsNeedVouch, GapNeedsVouch, whole.TwoFoundings, FewBeyondABorder} {
		fmt.Fprintf(w, "%9d  excused in %d seeds: %s\n", sum.Excused[excuse], sum.SeedsExcused[excuse], excuse)
	}
	for _, failure := range sum.Failures {
		fmt.Fprintf(w, "seed %d: %v\n", failure.Seed, failure.Err())
	}
	fmt.Fprintf(w, "%d of %d seeds broke a promise\n", len(sum.Failures), sum.Seeds)
}
