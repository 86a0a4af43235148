// Package luck judges a simulated test that fails on some seeds although nothing is broken.
//
// Any change to a protocol changes every random draw after it, so it gives each test what amounts to a new seed.
// A test that misses its limit of time or bytes on one seed in twenty then fails after one change in twenty.
// Such a test is played on many seeds, and may not miss more often than a recorded baseline did.
// See docs/testing.md, and journal/decisions/tests-on-many-seeds.md.
package luck

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"driftwood/internal/sim/shift"
)

// A Baseline is how often a test missed its limits at an earlier commit, as tools/rate measures it.
type Baseline struct {
	At         string // the commit
	Missed, Of int    // seeds
	// Logs is a pattern for the messages that are no failures, since a test's output does not tell the two apart.
	Logs string
	// Issue says that the misses are a bug in docs/known-issues.md. The test is then reported as skipped,
	// and fails once it has stopped missing.
	Issue bool

	symptoms []Symptom
}

// Thorough names the environment variable that, if set, has a test play all its seeds however well the first ones go.
// It finds smaller regressions and costs eight times as much, so only `make soak` sets it.
// See journal/decisions/tests-on-many-seeds.md.
const Thorough = "DRIFTWOOD_THOROUGH"

// Rated plays the calling test on its own seed and on others, each in a process of its own, and judges the results.
// A seed may show the symptoms, within their bounds, and may fail in no other way.
// It reports whether it has done so. In those processes it does nothing, so a test begins:
//
//	if luck.Rated(t, luck.Baseline{At: "51aabf68", Missed: 3, Of: 40}, luck.UpTo(12, `a get took (\d+) datagrams`)) {
//		return
//	}
//
// It makes the test parallel, and so must come before any call of t.Parallel.
func Rated(t *testing.T, base Baseline, symptoms ...Symptom) bool {
	t.Helper()
	if base.symptoms = symptoms; base.At == "" || len(symptoms) == 0 || base.Missed < 1 || base.Missed > base.Of || base.Of < leastBaseline {
		t.Fatalf("a baseline needs a commit, a symptom, and a miss among %d seeds or more: %+v", leastBaseline, base)
	}
	if os.Getenv(shift.Variable) != "" {
		return false
	}
	if testing.Short() {
		t.Skip("it plays many seeds")
	}
	t.Parallel()
	only := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	misses, played, err := base.judge(os.Getenv(Thorough) != "", func(first, count int) []Play {
		return Program{Path: os.Args[0], Tests: only}.PlayAll(t.Context(), first, count)
	})
	summary := fmt.Sprintf("it missed on %d of %d seeds, and at %s on %d of %d", len(misses), played, base.At, base.Missed, base.Of)
	for _, miss := range misses {
		summary += "\n" + miss
	}
	switch {
	case err != nil:
		t.Errorf("%v\n%s", err, summary)
	case base.Issue:
		t.Skip("known issue: " + summary)
	default:
		t.Log(summary)
	}
	return true
}

// judge plays more and more seeds, until it can tell whether the test has got worse.
func (b Baseline) judge(thorough bool, play func(first, count int) []Play) (misses []string, played int, err error) {
	for _, look := range looks {
		for _, p := range play(played, look-played) {
			played++
			if !p.Failed {
				continue
			}
			shown, err := b.symptomsOf(p)
			if err != nil {
				return misses, played, fmt.Errorf("with %v it failed in a way that no seed may (%w):\n%s", p, err, p.Output)
			}
			misses = append(misses, fmt.Sprintf("%v: %s", p, shown[0]))
		}
		now, then := Rate{len(misses), played}, Rate{b.Missed, b.Of}
		if now.WorseThan(then) {
			return misses, played, fmt.Errorf("it misses its limits more often than at %s", b.At)
		}
		if now.atMost(then) && !thorough && (!b.Issue || now.Missed > 0) {
			return misses, played, nil
		}
	}
	if b.Issue && len(misses) == 0 && (Rate{b.Missed, b.Of}).WorseThan(Rate{0, played}) {
		err = fmt.Errorf("it passes now, so take off its baseline and its row in docs/known-issues.md")
	}
	return misses, played, err
}
