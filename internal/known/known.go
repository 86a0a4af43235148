// Package known marks the tests that show a bug which is still open. docs/known-issues.md describes those bugs.
package known

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// running names the test that this process was started to run unmarked.
const running = "DRIFTWOOD_KNOWN_ISSUE"

// crash matches the ways to fail that no known issue explains.
var crash = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE)`)

// Issue marks the calling test as expected to fail with output that matches the pattern symptom. It runs the test
// in a process of its own, and skips it if it fails so. If it passes, or fails in another way, the test fails.
// So a test should end on its symptom, and stop at any other trouble before that.
func Issue(t *testing.T, symptom string) {
	t.Helper()
	if os.Getenv(running) == t.Name() {
		return
	}
	if testing.Short() {
		t.Skip("known issue, not tried")
	}
	only := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	alone := exec.CommandContext(t.Context(), os.Args[0], "-test.run", only, "-test.timeout", "15m")
	alone.Env = append(os.Environ(), running+"="+t.Name())
	output, err := alone.CombinedOutput()
	if surprise := judge(symptom, string(output), err != nil); surprise != "" {
		t.Fatalf("%s:\n%s", surprise, output)
	}
	t.Skipf("known issue, failed as expected:\n%s", regexp.MustCompile(".*(?:"+symptom+").*").Find(output))
}

// judge says what is unexpected about a run, if anything.
func judge(symptom, output string, failed bool) string {
	switch {
	case !failed:
		return "the test passes now, so take off its mark and its row in docs/known-issues.md"
	case crash.MatchString(output) || !regexp.MustCompile(symptom).MatchString(output):
		return "the test failed, but not just with " + symptom
	}
	return ""
}

// A Miss is a figure that should have been lower, and the most that it has been seen to be.
type Miss struct {
	What          string
	Figure, Bound float64
}

// Bounded ends a test whose figures are expected to be too high. It skips the test if they are, but fails it if one
// has passed its bound. It also fails it if nothing was missed, unless that happens on some seeds.
func Bounded(t *testing.T, issue string, onEverySeed bool, misses []Miss) {
	t.Helper()
	if surprise := judgeBounds(onEverySeed, misses); surprise != "" {
		t.Fatalf("%s: %s", issue, surprise)
	}
	if len(misses) > 0 {
		t.Skipf("%s, failed as expected: %+v", issue, misses)
	}
}

func judgeBounds(onEverySeed bool, misses []Miss) string {
	if len(misses) == 0 && onEverySeed {
		return judge("", "", false)
	}
	for _, m := range misses {
		if m.Figure > m.Bound {
			return fmt.Sprintf("it has got worse than its bound of %g: %s", m.Bound, m.What)
		}
	}
	return ""
}
