package repair

import (
	"math/rand/v2"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/disk/schedule"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/inventory"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/wal"
)

// hashing is a store that leaves each check for the test to end.
type hashing struct {
	env.Bodies
	done func(peer.Time, bool)
}

func (h *hashing) Scrub(_ blob.Key, done func(peer.Time, bool)) { h.done = done }

type noJournal struct{ env.Journal }

func (noJournal) Append([]byte) {}

func TestTheScrubOfAFullStoreTakesNoLongerThanItsCycle(t *testing.T) {
	const copies = 500_000
	store, log := new(hashing), wal.New(noJournal{})
	r := &Repairer{Parts: Parts{Env: &env.Env{Bodies: store}, Log: log, Inventory: inventory.New(store, log)}, scrubber: scrubber{next: blob.Key{1}}}
	for i := range copies {
		r.Inventory.Stored(keyset.FirstAt(ring.ID(i + 1)))
	}
	checks := 0
	for now := peer.Time(0); now < time.Hour; now += budget.Beat {
		if r.scrub(now); store.done != nil {
			done := store.done
			store.done, checks = nil, checks+1
			done(now+20*time.Millisecond, true)
		}
	}
	if cycle := time.Hour * copies / time.Duration(checks); (cycle - scrubCycle).Abs() > time.Hour {
		t.Errorf("it takes %v", cycle)
	}
}

// A spinning disk has 540 GB, and gets that take two thirds of its time, or that always wait for it.
func TestTheScrubKeepsNearItsCycleOnABusyDisk(t *testing.T) {
	const copies, size, readTime = 270_000, 2_000_000, 33 * time.Millisecond
	for getsEach, longest := range map[float64]time.Duration{0.66: scrubCycle + time.Hour, 1.5: scrubCycle * 5 / 4} {
		store, log := new(hashing), wal.New(noJournal{})
		r := &Repairer{Parts: Parts{Env: &env.Env{Bodies: store}, Log: log, Inventory: inventory.New(store, log)}, scrubber: scrubber{next: blob.Key{1}}}
		for i := range copies {
			r.Inventory.Stored(keyset.FirstAt(ring.ID(i + 1)))
		}
		var disk schedule.Queue
		var started []*schedule.Job
		var check *schedule.Job
		add := func(now peer.Time, class schedule.Class) *schedule.Job {
			j := &schedule.Job{Class: class, Size: size}
			j.Start = func() { started = append(started, j) }
			disk.Add(now, j)
			return j
		}
		checks, gets, random := 0, 0.0, rand.New(rand.NewPCG(1, 1))
		for now := peer.Time(0); now < time.Hour; now += readTime {
			if len(started) > 0 {
				j := started[0]
				started = started[1:]
				if disk.End(now, j); j == check {
					done := store.done
					store.done, check, checks = nil, nil, checks+1
					done(now, true)
				}
			}
			for gets += getsEach * random.ExpFloat64(); gets >= 1; gets-- {
				if disk.Backlog(now) < schedule.Swamped {
					add(now, schedule.Get)
				}
			}
			if now%budget.Beat < readTime {
				r.scrub(now)
			}
			if store.done != nil && check == nil {
				check = add(now, schedule.Scrub)
			}
		}
		if cycle := time.Hour * copies / time.Duration(max(checks, 1)); cycle > longest {
			t.Errorf("where gets want %.0f%% of the disk it takes %v", 100*getsEach, cycle)
		}
	}
}
