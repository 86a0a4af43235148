package luck

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"testing"

	"driftwood/internal/sim/shift"
	"driftwood/internal/sim/whole"
)

var (
	symptoms   = []Symptom{UpTo(3, `late by (\S+)`), DownTo(0.5, `a share of (\S+)`)}
	usual      = Baseline{At: "then", Missed: 2, Of: 40, Logs: "^it began", symptoms: symptoms}
	lateOutput = says("it began", "late by 2.5s", "a share of 0.5")
)

// says is the output of a test with these messages.
func says(messages ...string) string {
	return "--- FAIL: Test\n    a_test.go:1: " + strings.Join(messages, "\n    a_test.go:2: ") + "\n"
}

// failing plays seeds that fail with the output given for their number.
func failing(output func(n int) string) func(first, count int) []Play {
	return func(first, count int) (plays []Play) {
		for n := first; n < first+count; n++ {
			text := output(n)
			plays = append(plays, Play{Shift: n * stride, Failed: text != "", Output: text})
		}
		return plays
	}
}

func lateOn(late func(n int) bool) func(first, count int) []Play {
	return failing(func(n int) string {
		return map[bool]string{true: lateOutput}[late(n)]
	})
}

func TestTheVerdictOnARunOfSeeds(t *testing.T) {
	issue := Baseline{At: "then", Missed: 30, Of: 40, symptoms: symptoms, Logs: usual.Logs, Issue: true}
	for name, c := range map[string]struct {
		base     Baseline
		thorough bool
		late     func(n int) bool
		played   int
		says     string
	}{
		"all is well":          {usual, false, func(int) bool { return false }, 5, ""},
		"thorough":             {usual, true, func(int) bool { return false }, 40, ""},
		"its own seed is late": {usual, false, func(n int) bool { return n == 0 }, 20, ""},
		"every seed is late":   {usual, false, func(int) bool { return true }, 5, "more often"},
		"every other is late":  {usual, false, func(n int) bool { return n%2 == 1 }, 20, "more often"},
		"an issue still shows": {issue, false, func(n int) bool { return n == 7 }, 10, ""},
		"an issue is mended":   {issue, false, func(int) bool { return false }, 40, "passes now"},
	} {
		_, played, err := c.base.judge(c.thorough, lateOn(c.late))
		if played != c.played || (err == nil) != (c.says == "") || !strings.Contains(fmt.Sprint(err), c.says) {
			t.Errorf("%s: after %d seeds, %v", name, played, err)
		}
	}
}

func TestOneSeedThatIsUnsafeOrFailsInAnotherWayFailsTheTest(t *testing.T) {
	outputs := []string{
		says("late by 1s") + "panic: nil map", says("the blob has one copy"), says("late by 1s", "a key was denied"), says("it began"),
		says("late by 1s", "late by 3.1s"), says("late by 1m"), says("late by ages"), says("a share of 0.49"), says("a share of NaN"),
	}
	for _, promise := range []whole.Promise{whole.RightBytes, whole.NoFalse404, whole.NothingLost, whole.SafeDeletion, whole.OneAnswer, "one that is added later"} {
		outputs = append(outputs, says((&whole.Breach{Promise: promise, Detail: "late by 1s"}).Error()))
	}
	for _, output := range outputs {
		if _, _, err := usual.judge(false, failing(func(n int) string { return map[int]string{3: output}[n] })); err == nil {
			t.Errorf("it allows %q", output)
		}
	}
	if play := (Play{Output: (&whole.Breach{Promise: whole.AnswerInTime}).Error()}); play.Unsafe() != "" {
		t.Errorf("a late answer is unsafe: %s", play.Unsafe())
	}
}

func TestChanceIsFishersExactTest(t *testing.T) {
	if got := (Rate{4, 4}).Chance(Rate{0, 4}); math.Abs(got-1.0/70) > 1e-12 { // the lady tasting tea
		t.Errorf("four of four has a chance of %v", got)
	}
	if got := (Rate{3, 4}).Chance(Rate{1, 4}); math.Abs(got-17.0/70) > 1e-12 {
		t.Errorf("three of four has a chance of %v", got)
	}
}

func TestHowManyMissesExceedAKnownShare(t *testing.T) {
	for seeds, most := range map[int]int{8: 1, 340: 7, 3000: 33} {
		if (Rate{most, seeds}).Exceeds(1.0/150) || !(Rate{most + 1, seeds}).Exceeds(1.0/150) {
			t.Errorf("of %d seeds, %d is not the most that may miss", seeds, most)
		}
	}
}

// Each round measures a baseline of 40 seeds at one true rate, and judges a test that has another.
func TestFalseAlarmsAreRareAndRegressionsAreCaught(t *testing.T) {
	const rounds = 5000
	for _, c := range []struct{ then, now, least, most float64 }{
		{0.02, 0.02, 0, falseAlarm}, {0.05, 0.05, 0, falseAlarm}, {0.2, 0.2, 0, falseAlarm}, {0.5, 0.5, 0, falseAlarm},
		{0.05, 0.3, 0.25, 1}, {0.05, 0.5, 0.9, 1}, {0.2, 0.7, 0.9, 1}, {0.5, 1, 0.99, 1},
	} {
		dice, alarms, seeds := rand.New(rand.NewPCG(1, 1)), 0.0, 0
		for range rounds {
			base := Baseline{Of: 40, Logs: usual.Logs, symptoms: symptoms}
			for base.Missed == 0 { // a test that never missed has no baseline
				for range base.Of {
					base.Missed += map[bool]int{true: 1}[dice.Float64() < c.then]
				}
			}
			_, played, err := base.judge(false, lateOn(func(int) bool { return dice.Float64() < c.now }))
			if seeds += played; err != nil {
				alarms++
			}
		}
		t.Logf("from %v to %v: it fails %.2f%% of the time, after %.1f seeds", c.then, c.now, 100*alarms/rounds, float64(seeds)/rounds)
		if alarms/rounds < c.least || alarms/rounds > c.most {
			t.Errorf("want a share between %v and %v", c.least, c.most)
		}
	}
}

const lateFrom = "LUCK_TEST_LATE_FROM"

// Its own seed is late, and so are all from the one that the next test names.
func TestARatedTestMayMissOnItsOwnSeed(t *testing.T) {
	if Rated(t, usual, symptoms...) {
		return
	}
	var from uint64 = math.MaxUint64
	_, _ = fmt.Sscan(os.Getenv(lateFrom), &from) // it may be unset
	if seed := shift.Seed(1); seed == 1 || seed >= from {
		t.Error("late by 1s")
	}
}

func TestARatedTestFailsIfMostSeedsMiss(t *testing.T) {
	t.Setenv(lateFrom, "2001")
	t.Setenv(shift.Variable, "")
	output, err := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "TestARatedTestMayMissOnItsOwnSeed").CombinedOutput()
	if err == nil || !strings.Contains(string(output), "more often") || !strings.Contains(string(output), shift.Variable+"=2000") {
		t.Errorf("%v:\n%s", err, output)
	}
}

func TestAPlayThatRunsNothingIsNoPass(t *testing.T) {
	for _, program := range []Program{{Path: os.Args[0], Tests: "NoSuchTest"}, {Path: "/no/such/program"}} {
		if play := program.Play(t.Context(), 1); !play.Failed || play.Unsafe() == "" {
			t.Errorf("%+v: %+v", program, play)
		}
	}
}
