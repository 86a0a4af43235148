package trial

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"driftwood/internal/known"
	"driftwood/internal/sim/luck"
)

// missedOn plays a trial in a small fleet, and returns the verdicts that it misses.
func missedOn(t *testing.T, trial Trial, seed uint64) []verdict {
	return slices.DeleteFunc(verdictsOn(t, trial, seed), func(v verdict) bool { return v.met })
}

func verdictsOn(t *testing.T, trial Trial, seed uint64) []verdict {
	if testing.Short() {
		t.Skip("it simulates minutes")
	}
	if trial.Name == "busy-hosts" {
		trial.play = (*fleet).busyHostsOfAFixedSize
	}
	var out strings.Builder
	verdicts, err := trial.run(Config{Nodes: 70, AlwaysOn: 0.5, Blobs: 50, Crowd: 0.133, Seed: seed}, &out)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("%v\n%s", err, &out)
		}
	})
	return verdicts
}

// busyHostsOfAFixedSize is for bounds that must hold from one version to the next. A cheaper calm would shrink the hosts under the same failures.
func (f *fleet) busyHostsOfAFixedSize() {
	s := f.strain()
	stopLoad := s.calm((*strained).processors, true)
	s.resizeHosts(coresPerNode * float64(s.Nodes))
	s.endure(stopLoad)
}

// rated are the trials that miss a verdict on some seeds.
var rated = map[string]struct {
	luck.Baseline
	luck.Symptom
}{
	"rush":       {luck.Baseline{At: "51aabf68", Missed: 5, Of: 20}, luck.UpTo(20, `every partition takes puts after 10s: some refused until (\S+)`)},
	"prices":     {luck.Baseline{At: "51aabf68", Missed: 2, Of: 184}, luck.UpTo(70, `a get whose holders are cut off costs at most \d+ datagrams: (\S+),`)},
	"busy-hosts": {luck.Baseline{At: "51aabf68", Missed: 10, Of: 20}, luck.UpTo(30, `one ring within 20 rounds: .*, (\d+) successors are still wrong`)},
}

func TestEveryTrialKeepsItsPromisesInASmallFleet(t *testing.T) {
	t.Parallel()
	for _, trial := range All {
		t.Run(trial.Name, func(t *testing.T) {
			base, isRated := rated[trial.Name]
			if base.Logs = "verdicts failed"; isRated && luck.Rated(t, base.Baseline, base.Symptom) {
				return
			}
			t.Parallel()
			for _, v := range missedOn(t, trial, 1) {
				expects := func(s shortfall) bool { return s.covers(v) && v.value <= s.bounds[v.phase] }
				if !slices.ContainsFunc(shortfalls[trial.Name], expects) && !isPatchNightUpkeep(v) {
					t.Error(v.line)
				}
			}
		})
	}
}

// isPatchNightUpkeep picks the verdict that the next test judges.
func isPatchNightUpkeep(v verdict) bool { return v.of == upkeepRate && v.phase == "a patch night" }

// Seeds differ by half, so all eight are judged: neither their mean nor their worst may pass its bound.
// The mean is about 5,200, since giving votes back never waits for the limit.
func TestUpkeepStaysUnderItsLimitOnAPatchNight(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it simulates minutes")
	}
	const seeds, meanBound, worstBound = 8, 5584, 6900 // B/s
	outages := All[slices.IndexFunc(All, func(trial Trial) bool { return trial.Name == "outages" })]
	var played [seeds][]verdict
	var playing sync.WaitGroup
	for i := range played {
		playing.Go(func() { played[i] = verdictsOn(t, outages, uint64(i+1)) })
	}
	playing.Wait()
	var misses []known.Miss
	mean := known.Miss{What: "the mean of the seeds", Bound: meanBound}
	for i, verdicts := range played {
		at := slices.IndexFunc(verdicts, isPatchNightUpkeep)
		if at < 0 {
			t.Fatalf("seed %d had no patch night", i+1)
		}
		v := verdicts[at]
		if mean.Figure += v.value / seeds; !v.met {
			misses = append(misses, known.Miss{What: fmt.Sprint("seed ", i+1), Figure: v.value, Bound: worstBound})
		}
	}
	if len(misses) > 0 {
		misses = append(misses, mean)
	}
	known.Bounded(t, "known issue", true, misses)
}

func (s shortfall) covers(v verdict) bool { return v.of == s.of && s.bounds[v.phase] > 0 }

func TestTheMedianOfEveryShortfallIsWithinItsBound(t *testing.T) {
	t.Parallel()
	for _, trial := range All {
		t.Run(trial.Name, func(t *testing.T) {
			t.Parallel()
			missed := slices.Concat(missedOn(t, trial, 1), missedOn(t, trial, 2), missedOn(t, trial, 3))
			slices.SortFunc(missed, func(a, b verdict) int { return cmp.Compare(b.value, a.value) })
			for _, s := range shortfalls[trial.Name] {
				var medians []known.Miss
				for phase, bound := range s.bounds {
					worstFirst := slices.DeleteFunc(slices.Clone(missed), func(v verdict) bool { return !s.covers(v) || v.phase != phase })
					if len(worstFirst) > 1 { // else the median seed has met the verdict
						medians = append(medians, known.Miss{What: worstFirst[1].line, Figure: worstFirst[1].value, Bound: bound})
					}
				}
				t.Run(string(s.of), func(t *testing.T) { known.Bounded(t, s.kind(), s.when == onEverySeed, medians) })
			}
		})
	}
}
