package whole

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"driftwood/internal/core"
	"driftwood/internal/known"
	"driftwood/internal/ring"
	"driftwood/internal/sim/luck"
)

// hosted is a settled fleet of two campuses on one host, and a blob that it has.
func hosted(t *testing.T) (*World, *Host, *Blob) {
	skipIfShort(t)
	t.Parallel()
	w, host := New(1), new(Host)
	w.Uplinks = make([]Uplinks, 2)
	for i := range 20 {
		m := w.Add(Spec{Campus: i % 2, AlwaysOn: true}, w.Machines[:min(i, 3)]...)
		m.Host = host
		m.Start()
		w.Run(100 * time.Millisecond)
	}
	w.Run(30 * time.Second)
	b := w.NewBlob(1000)
	w.Machines[0].Put(b, func(Answer) {})
	if w.Run(10 * time.Second); !b.Acked {
		t.Fatal("the put failed", w.Broken)
	}
	return w, host, b
}

// read makes 200 gets a second at machines that lack their blobs, and counts those in time and those turned away.
func read(w *World, blobs ...*Blob) (all, inTime, turnedAway int) {
	stop := w.Poisson(200, func() {
		b := blobs[all%len(blobs)]
		all++
		w.Pick(func(m *Machine) bool { return m.Running() && !m.Has(b) }).Get(b, func(a Answer) {
			if a.Err == nil && a.Wait < 2*time.Second {
				inTime++
			} else if errors.Is(a.Err, core.ErrOverloaded) {
				turnedAway++
			}
		})
	})
	w.Run(15 * time.Second)
	stop()
	w.Run(10 * time.Second)
	return all, inTime, turnedAway
}

func TestAHostDoesNoMoreThanItCanAndItsNodesShedTheRest(t *testing.T) {
	if luck.Rated(t, luck.Baseline{At: "7b5c1258", Missed: 6, Of: 80}, luck.DownTo(0, `at four times its load (\d+) datagrams were dropped`)) {
		return
	}
	w, host, _ := hosted(t)
	for range 500 { // readers of one blob would share their searches
		w.Machines[0].Put(w.NewBlob(1000), func(Answer) {})
		w.Run(20 * time.Millisecond)
	}
	w.Run(30 * time.Second)
	before := host.Work
	if all, inTime, _ := read(w, w.Blobs...); inTime != all || host.Dropped > 0 {
		t.Fatalf("with no limit %d of %d gets were in time, and %d datagrams dropped", inTime, all, host.Dropped)
	}
	needed := host.Work - before
	host.Cores, before = needed.Seconds()/25/2, host.Work
	if all, inTime, turnedAway := read(w, w.Blobs...); inTime > all/2 || turnedAway == 0 {
		t.Errorf("at twice its load %d of %d gets were in time, and %d turned away", inTime, all, turnedAway)
	}
	if done := host.Work - before; done > needed*6/10 {
		t.Errorf("a host that has time for %v did %v", needed/2, done)
	}
	// The doors keep the queue short enough for nothing to go stale, until refusing alone is more than the host can do.
	host.Cores /= 2
	if read(w, w.Blobs...); host.Dropped == 0 {
		t.Errorf("at four times its load %d datagrams were dropped", host.Dropped)
	}
}

func TestAnUplinkQueuesAndDropsOnlyWhatLeavesItsCampus(t *testing.T) {
	t.Parallel()
	w := New(1)
	w.Uplinks = []Uplinks{{Out: Uplink{Rate: 100_000}}, {}}
	here, near, far := w.Add(Spec{}), w.Add(Spec{}), w.Add(Spec{Campus: 1})
	expect := func(what string, from, to *Machine, want time.Duration, wantPassed bool) {
		t.Helper()
		if wait, passed := w.queue(from, to, 1000); wait != want || passed != wantPassed {
			t.Fatalf("%s waited %v, and passed: %v", what, wait, passed)
		}
	}
	for i := range 21 {
		expect("one of a burst", here, far, time.Duration(i+1)*10*time.Millisecond, true)
	}
	expect("one too many", near, far, 0, false)
	expect("one within the campus", here, near, 0, true)
	expect("one that comes in", far, here, 0, true)

	w.Run(time.Second)
	if passed := w.haul(here, far, 100_000, label{}); passed != w.Now()+time.Second {
		t.Errorf("a body passed at %v", passed)
	}
	expect("one behind a body", here, far, bodyQueue+10*time.Millisecond, true)
}

func TestAWriteOffSpreadsByTheOrdersOwnGossipAndOutlivesARestart(t *testing.T) {
	w, _, _ := hosted(t)
	gone, restarted := w.Machines[5], w.Machines[6]
	gone.Destroy()
	w.Machines[0].Process.WriteOff([]ring.ID{gone.ID})
	allKnow := func() error {
		for _, m := range w.Select((*Machine).Running) {
			if known := m.Process.Orders.Len(); known != 2 { // the founding is the other
				return fmt.Errorf("%v knows %d orders", m, known)
			}
		}
		return nil
	}
	if err := w.Await(time.Minute, allKnow); err != nil {
		t.Fatal(err)
	}
	restarted.Kill()
	restarted.Start()
	if err := allKnow(); err != nil {
		t.Error(err)
	}
}

// coresForGets is what read takes if each body needs a transfer. It is fixed, so that cheaper gets do not shrink the host.
const coresForGets = 0.36

// A sizing reads for a while, and returns the cores that a test takes the gets to need.
type sizing func(*World, *Host, *Blob) float64

func fixedSize(w *World, _ *Host, b *Blob) float64 {
	read(w, b)
	return coresForGets
}

// measuredSize is under a hundredth of a core a node.
func measuredSize(w *World, host *Host, b *Blob) float64 {
	before := host.Work
	read(w, b)
	return (host.Work - before).Seconds() / 15
}

func TestGetsStayInTimeBesideARepairThatWouldFillTheHost(t *testing.T) {
	readBesideRepair(t, fixedSize)
}

func TestProofsOfAbsenceGiveWayToGets(t *testing.T) { readBesideProofs(t, fixedSize) }

func TestTinyGetsStayInTimeBesideARepair(t *testing.T) {
	known.Issue(t, "gets were in time")
	readBesideRepair(t, measuredSize)
}

func TestTinyGetsStayInTimeBesideProofs(t *testing.T) {
	if luck.Rated(t, luck.Baseline{At: "db2fd1d0", Missed: 17, Of: 40, Issue: true}, luck.DownTo(95, `(\S+)% of the gets were in time`)) {
		return
	}
	readBesideProofs(t, measuredSize)
}

func readBesideRepair(t *testing.T, size sizing) {
	w, host, b := hosted(t)
	w.Stock(20_000, 1000)
	w.Run(time.Minute)
	host.Cores = 2 * size(w, host, b)
	lost := w.Select(func(m *Machine) bool { return !m.Has(b) })[:8]
	for _, m := range lost {
		m.Destroy()
	}
	w.Run(10 * time.Second)
	if all, inTime, _ := read(w, b); inTime < all*99/100 || host.Repair == 0 {
		t.Errorf("%d of %d gets were in time, beside %v of repair", inTime, all, host.Repair)
	}
}

func readBesideProofs(t *testing.T, size sizing) {
	w, host, b := hosted(t)
	host.Cores = 1.5 * size(w, host, b)
	w.Poisson(100, func() { w.Pick((*Machine).Running).Get(w.NewBlob(0), func(Answer) {}) })
	w.Run(10 * time.Second)
	if all, inTime, _ := read(w, b); inTime < all*99/100 {
		t.Errorf("%.1f%% of the gets were in time", 100*float64(inTime)/float64(all))
	}
}
