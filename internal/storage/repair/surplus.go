package repair

import (
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/placement"
	"driftwood/internal/upkeep"
)

// A blob cannot always stop at four copies. A put must get past two dead keepers, and cannot tell them from late ones.
// And behind a cut each holder needs three copies in its own reach. So a copy that proves to be surplus is trimmed
// once its cause has passed, however empty the store is. That follows from the holders alone, and so outlasts their restarts.
//
// Trimming delivers nothing, so it is upkeep. It goes in passes at random times and places, since deletions at the same time foil each other.

const (
	// Each holder that is asked about a deletion is then told of it. These are the IP bytes of both, for a call and for each key in it.
	trimCallBytes, trimKeyBytes = 2 * 200, 3 * len(blob.Key{})
	// A pass may take trimPerPass, and is followed by a pause that keeps it to trimRate bytes a second. Partners' passes cost as much again.
	trimPerPass, trimRate = 20_000, 1000
	// A store that has room goes so many times slower, for the keys' new records cost as much again, and a large surplus takes hours.
	// The extra copies of stranded blobs need no new records, but those who vouch must first meet the holders from the other side of the cut.
	leisure, extrasLeisure = 3, 2
)

// isSpent reports whether this node's copy, if it is surplus, is unlikely to be wanted again. One beside laptops makes
// their next repair free (as in Carbonite), unless the put's own holders still have the blob. And some are kept for the next night.
func (r *Repairer) isSpent(key blob.Key, copies []placement.Copy) bool {
	var stable, stayOn int
	nightly := false
	for _, c := range liveOthers(copies) {
		if nightly = nightly || c.Nightly; c.Stable {
			stable++
		}
		if placement.StaysOn(c.Role) {
			stayOn++
		}
	}
	if nightly && stayOn < placement.SafeCopies && placement.StaysOn(copies[0].Role) {
		return false
	}
	record, _ := r.Index.Get(key)
	return stable >= placement.Copies || record.Version == 1
}

// beginPass reports whether it is time to trim. That adds nothing to an overload, and waits until machines have stopped
// coming and going, though not for ever.
func (r *Repairer) beginPass(now peer.Time) bool {
	settledAt := min(r.changedAt+2*budget.Settle, r.emptyAt[trimming]+5*budget.Refresh)
	if now < r.trimAt {
		return false
	}
	r.trimAt, r.trimmed = now+budget.Call+time.Duration(r.Rand.Int64N(int64(2*budget.Call))), 0
	r.next[trimming] = keyset.FirstAt(ring.ID(r.Rand.Uint64()))
	return now >= settledAt && !r.Peers.Congested(now)
}

// trim is giveUp for a store with slack. What does not fit the account of every holder is left to the next pass.
func (b *batch) trim(now peer.Time, key blob.Key, others []placement.Copy) {
	short := func(c placement.Copy) bool {
		return !b.Calls.MayMaintain(now, c.Contact, upkeep.Routine, len(others)*(trimCallBytes+trimKeyBytes))
	}
	if b.trimmed >= trimPerPass || slices.ContainsFunc(others, short) {
		b.putBack(key, trimming)
		return
	}
	calls := len(b.vouches)
	b.giveUp(now, key, others, placement.Copies)
	bytes := (len(b.vouches)-calls)*trimCallBytes + len(others)*(trimKeyBytes+len(b.Inventory.Tags(key)))
	if b.Calls.Wasted(now, bytes); !b.isPressed() && b.Inventory.IsExtra(key) {
		bytes *= extrasLeisure
	} else if !b.isPressed() {
		bytes *= leisure
	}
	b.trimmed += bytes
	b.trimAt += time.Duration(bytes) * time.Second / trimRate
}

// agreesOnSurplus reports whether this node reaches four of the holders that another would leave a blob to, or all of fewer. Behind a cut it does not,
// and would only have the copy made again. It meets those that it did not know of, for the same reason.
func (r *Repairer) agreesOnSurplus(now peer.Time, from ring.ID, key blob.Key, holders []ring.ID) bool {
	inReach := 0
	for _, id := range holders {
		r.Partners.Inquire(now, from, key, peer.Contact{ID: id})
		if absent, _ := r.Partners.Absent(id); !absent {
			inReach++
		}
	}
	return inReach >= min(len(holders), placement.Copies)
}
