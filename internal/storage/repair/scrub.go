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
}

// The scrub hashes every copy once in scrubCycle, and a small store's more often.
const scrubCycle = 14 * 24 * time.Hour

func (s *scrubber) beat(now peer.Time, e *env.Env, copies *inventory.Inventory) {
	if now < s.at {
		return
	}
	s.at = now + min(scrubCycle/time.Duration(copies.Len()+1), budget.Refresh/2)
	if s.next == (blob.Key{}) { // begin anywhere, or a laptop would only ever check its first keys
		s.next = keyset.FirstAt(ring.ID(e.Rand.Uint64()))
	}
	for _, from := range []blob.Key{s.next, {}} {
		if keys := copies.Keys(from, 1); len(keys) > 0 {
			s.next = keyset.After(keys[0])
			copies.Check(keys[0], func(peer.Time, bool) {})
			return
		}
	}
}
