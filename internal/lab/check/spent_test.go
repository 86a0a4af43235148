package check

import (
	"strings"
	"testing"

	"driftwood/internal/lab/record"
)

func TestTheSlowestGetsAreBrokenDownApartFromTheTypical(t *testing.T) {
	y := soundStory(t)
	y.drop(0, record.Get)
	y.drop(1, record.Get)
	for range 990 {
		y.add(0, record.Entry{Kind: record.Get, At: 20 * s, Wait: 10 * ms, IDs: [3]record.ID{0, 6000, 3000}})
	}
	for range 10 {
		y.add(1, record.Entry{Kind: record.Get, At: 20 * s, Lag: 100 * ms, Wait: 3 * s, IDs: [3]record.ID{2e6, 5e5, 0}})
	}
	for _, digest := range []bool{false, true} {
		spent := y.judge(t, digest).Phases[1].Spent
		if got := spent.Typical.String(); got != "10.0 = 0.0 + 0.0 + 6.0 + 3.0 + 1.0" {
			t.Errorf("typical: %s", got)
		}
		if got := spent.Slowest.String(); got != "3000.0 = 100.0 + 2000.0 + 500.0 + 0.0 + 400.0" {
			t.Errorf("slowest: %s", got)
		}
		if got := spent.Settled.tail(); got != "0.0/15.0/15.0" {
			t.Errorf("the hosts settled after %s s", got)
		}
	}
}

func TestFiguresAreGivenAgainWithoutTheHostsThatLostATenth(t *testing.T) {
	for stolen, undisturbed := range map[int64]int{9: 0, 11: 1} {
		y := soundStory(t)
		y.add(1, record.Entry{Kind: record.Used, At: 20 * s, Wait: 10 * s, Node: int(record.Processors), N: 100},
			record.Entry{Kind: record.Used, At: 20 * s, Wait: 10 * s, Node: int(record.Stolen), N: stolen})
		y.gets(record.Entry{At: 20 * s, Outcome: record.RetryLater})
		y.follows(0, 90*s, 2) // it passes over a node of the disturbed host
		report := y.judge(t, true)
		if report.UndisturbedHosts != undisturbed || len(report.Broken()) != 2 {
			t.Fatalf("with %d%% stolen, want both verdicts broken all the same:\n%s", stolen, report)
		}
		if undisturbed == 0 {
			continue
		}
		all, some := report.Phases[1], report.Undisturbed[1]
		if some.Gets.Within(record.Deadline) != (Share{100, 100}) || all.WrongSuccessors != 1 || some.WrongSuccessors != 0 {
			t.Errorf("%s\n%s", report, report.Timing())
		}
	}
}

func TestUpkeepIsShownByItsCauses(t *testing.T) {
	y := soundStory(t)
	for host, bytes := range []int64{60_000, 600_000} {
		e := record.Entry{Kind: record.Counted, At: 10 * s, Wait: 100 * s, Flags: record.AlwaysOn, N: bytes, Text: `maintenance_bytes_total{layer="roster"}`}
		y.add(host, e)
		e.Wait, e.Flags = 60*s, record.AlwaysOn|record.Worst
		y.add(host, e)
	}
	if text := y.judge(t, true).Timing(); !strings.Contains(text, "mean lab:  3300, roster 3300\n  the worst lab: 10000, roster 10000") {
		t.Error(text)
	}
}
