package trial

import (
	"cmp"
	"slices"
	"strings"
	"testing"

	"driftwood/internal/known"
)

// missedOn plays a trial in a small fleet, and returns the verdicts that it misses.
func missedOn(t *testing.T, trial Trial, seed uint64) []verdict {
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
	return slices.DeleteFunc(verdicts, func(v verdict) bool { return v.met })
}

// busyHostsOfAFixedSize is for bounds that must hold from one version to the next. A cheaper calm would shrink the hosts under the same failures.
func (f *fleet) busyHostsOfAFixedSize() {
	s := f.strain()
	stopLoad := s.calm((*strained).processors, true)
	s.resizeHosts(coresPerNode * float64(s.Nodes))
	s.endure(stopLoad)
}

func TestEveryTrialKeepsItsPromisesInASmallFleet(t *testing.T) {
	t.Parallel()
	for _, trial := range All {
		t.Run(trial.Name, func(t *testing.T) {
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

func TestUpkeepStaysUnderItsLimitOnAPatchNight(t *testing.T) {
	t.Parallel()
	known.Issue(t, `a node takes (5\d|6[0-4])\d\d B/s`) // from 6,500 on it has got worse
	outages := All[slices.IndexFunc(All, func(trial Trial) bool { return trial.Name == "outages" })]
	for seed := uint64(1); seed <= 8; seed++ {
		for _, v := range missedOn(t, outages, seed) {
			if isPatchNightUpkeep(v) {
				t.Fatalf("seed %d: a node takes %.0f B/s", seed, v.value)
			}
		}
	}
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
