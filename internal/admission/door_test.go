package admission

import (
	"math/rand/v2"
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/traffic"
)

func doorAt(lag *time.Duration) *Door {
	read := func(peer.Time) time.Duration { return *lag }
	return &Door{Processor: new(traffic.Processor), Lag: read, PeakLag: read, LagNow: read, Rand: rand.New(rand.NewPCG(1, 1))}
}

func TestProofsAndPutsAreRefusedFirstAndGetsOnlyOnceTheyAreAboutToBeLate(t *testing.T) {
	const ms = time.Millisecond
	gets, puts := ramps[Get], ramps[Put]
	var now peer.Time
	var lag time.Duration
	d := doorAt(&lag)
	for _, step := range []struct {
		what       string
		after, lag time.Duration
		percent    [4]int // refused, by class
	}{
		{"a busy machine", time.Second, puts.onset, [4]int{0, 0, 0, 0}},
		{"a very busy one", time.Second, gets.onset, [4]int{100, 100, 0, 0}},
		{"an overload", time.Second, gets.all, [4]int{100, 100, 100, 0}},
		{"a milder one", time.Second, (gets.none + gets.all) / 2, [4]int{100, 100, 50, 0}},
		{"one that gets need not pay for", overloadMemory - ms, gets.none, [4]int{100, 100, 0, 0}},
		{"one that puts can pay for", ms, (ramps[Proof].none + ramps[Proof].all) / 2, [4]int{50, 50, 0, 0}},
		{"as soon as the lag has gone", ms, ramps[Proof].none, [4]int{0, 0, 0, 0}},
		{"a busy machine again", overloadMemory, puts.onset, [4]int{0, 0, 0, 0}},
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

// Refused puts once led to gets of absent keys, whose proofs kept the lag up, and so everything else refused.
func TestRefusingProofsDoesNotKeepOthersRefused(t *testing.T) {
	lag := ramps[Get].all
	d := doorAt(&lag)
	for now := time.Second; now < 2*overloadMemory; now, lag = now+time.Second, ramps[Proof].all {
		if d.Admit(now, Proof) {
			t.Fatalf("a proof was let in at %v", now)
		}
	}
	if d.Overloaded(2 * overloadMemory) {
		t.Error("gets and puts would still be turned away at once")
	}
	for range 100 {
		if !d.Admit(2*overloadMemory, Put) {
			t.Fatal("a put was refused")
		}
	}
}

func TestRefusingPutsDoesNotKeepThemRefusedOnAMachineThatIsMerelyBusy(t *testing.T) {
	lag := ramps[Get].all
	d := doorAt(&lag)
	for now := time.Second; now < 2*overloadMemory; now, lag = now+time.Second, ramps[Put].onset {
		if admitted := d.Admit(now, Put); admitted != (now >= time.Second+overloadMemory) {
			t.Fatalf("at %v a put's admission is %v", now, admitted)
		}
	}
}

func TestInAnOverloadGetsGiveWayToSearchesThatAreStuck(t *testing.T) {
	for _, c := range []struct {
		what          string
		missed        bool
		lag           time.Duration
		stuck, others int
		percent       int // refused
	}{
		{"no get has missed", false, ramps[Get].none, 1, 0, 0},
		{"none is stuck", true, ramps[Get].none, 0, 3, 0},
		{"its only search is stuck", true, ramps[Get].none, 1, 0, 89},
		{"one of a download's many", true, ramps[Get].none, 1, 63, 11},
		{"the lag has gone", true, 0, 1, 0, 0},
	} {
		lag := ramps[Get].all
		d := doorAt(&lag)
		d.Searches = func(peer.Time, time.Duration) (int, int) { return c.stuck, c.others }
		if c.missed {
			d.NoteMiss(time.Second)
		}
		d.Admit(time.Second, Get)
		lag = c.lag
		refused := 0
		for range 1000 {
			if !d.Admit(2*time.Second, Get) {
				refused++
			}
		}
		if refused < 10*c.percent-50 || refused > 10*c.percent+50 || c.percent == 0 && refused > 0 {
			t.Errorf("%s: %d of 1000 gets were refused, want %d%%", c.what, refused, c.percent)
		}
	}
}
