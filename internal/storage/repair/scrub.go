package repair

import (
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/inventory"
	"driftwood/internal/storage/keyset"
)

// scrubber finds the copies that have rotted unread.
type scrubber struct {
	next blob.Key
	at   peer.Time
	bad  int64 // copies that the node had found, at the last beat
	owed int64 // checks that are due at once
}

// The scrub hashes every copy once in scrubCycle, and a small store's more often.
const scrubCycle = 14 * 24 * time.Hour

// Each bad copy has so many more checked at once, so a store that is largely bad is soon checked all through.
const checksPerBad = 16

func (s *scrubber) beat(now peer.Time, e *env.Env, copies *inventory.Inventory) {
	s.owed, s.bad = min(s.owed+checksPerBad*(copies.Bad-s.bad), int64(copies.Len())), copies.Bad
	if now >= s.at || s.owed > 0 && s.at != peer.Never {
		s.check(now, e, copies)
	}
}

func (s *scrubber) check(now peer.Time, e *env.Env, copies *inventory.Inventory) {
	gap := min(scrubCycle/time.Duration(copies.Len()+1), budget.Refresh/2)
	if s.next == (blob.Key{}) { // begin anywhere, or a laptop would only ever check its first keys
		s.next = keyset.FirstAt(ring.ID(e.Rand.Uint64()))
	}
	for _, from := range []blob.Key{s.next, {}} {
		if keys := copies.Keys(from, 1); len(keys) > 0 {
			s.next = keyset.After(keys[0])
			s.at, s.owed = peer.Never, max(0, s.owed-1)
			copies.Check(keys[0], func(now peer.Time, _ bool) {
				if s.at = now + gap; s.owed > 0 {
					s.check(now, e, copies)
				}
			})
			return
		}
	}
}
