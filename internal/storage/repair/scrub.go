package repair

import (
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/wal"
	"driftwood/internal/wire"
)

// scrubber finds the copies that have rotted unread. Its place is in the log, so that a restart skips none.
type scrubber struct {
	next   blob.Key
	at     peer.Time // never, while a check runs
	bad    int64     // copies that the node had found, at the last look
	checks int       // in this run
	owed   int64     // checks that are due at once
}

// The scrub hashes every copy once in scrubCycle of running, and a small store's more often.
// That is a fortnight for a lab that is open eight hours on each working day, with a day to spare.
const scrubCycle = 72 * time.Hour

// Each bad copy has so many more checked at once, so a store that is largely bad is soon checked all through.
const checksPerBad = 16

// The place is logged after so many checks, which spares an idle disk, and a restart repeats at most the rest.
const checksPerRecord = 4

func (r *Repairer) scrub(now peer.Time) {
	s, copies := &r.scrubber, r.Inventory
	s.owed, s.bad = min(s.owed+checksPerBad*(copies.Bad-s.bad), int64(copies.Len())), copies.Bad
	if s.at == peer.Never || now < s.at && s.owed == 0 || copies.Len() == 0 {
		return
	}
	if s.next == (blob.Key{}) { // begin anywhere, for a node whose log fails would only ever check its first keys
		s.next = keyset.FirstAt(ring.ID(r.Rand.Uint64()))
	}
	key := append(copies.Keys(s.next, 1), copies.Keys(blob.Key{}, 1)...)[0]
	due := min(max(s.at, now-budget.Call), now) // neither the wait for a beat nor the hashing makes the cycle longer
	s.next, s.at, s.owed = keyset.After(key), peer.Never, max(0, s.owed-1)
	r.Bodies.Scrub(key, func(now peer.Time, _ bool) {
		if s.checks++; s.checks%checksPerRecord == 0 {
			s.Snapshot(r.Log.Append)
		}
		s.at = min(due+scrubCycle/time.Duration(copies.Len()+1), now+budget.Refresh/2)
		r.scrub(now)
	})
}

// Restore implements wal.Keeper.
func (s *scrubber) Restore(kind wal.Kind, r *wire.Reader) {
	if kind == wal.Scrubbed {
		r.Fill(s.next[:])
	}
}

// Snapshot implements wal.Keeper.
func (s *scrubber) Snapshot(emit func(wire.Writer)) {
	if s.next != (blob.Key{}) {
		emit(append(wire.Writer{wal.Scrubbed}, s.next[:]...))
	}
}
