package repair

import (
	"testing"
	"time"

	"driftwood/internal/blob"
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
