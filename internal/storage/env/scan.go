package env

import (
	"iter"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/keyset"
)

// A scan holds the node for under a millisecond at a time, and gets through a million keys in a second or so.
const scanStep, scanRest = 4096, budget.Beat / 64

// Scan visits a table's entries on an arc, and lets the node do other work in between. It calls done once.
func Scan[V any](e *Env, now peer.Time, from func(blob.Key, ring.ID) iter.Seq2[blob.Key, V], arc ring.Arc, visit func(blob.Key, V), done func(peer.Time)) {
	next := keyset.FirstAt(arc.First)
	var step func(peer.Time)
	step = func(now peer.Time) {
		left := scanStep
		for key, value := range from(next, arc.Last) {
			if left == 0 {
				next = key
				e.Alarms.Set(now+scanRest, step)
				return
			}
			visit(key, value)
			left--
		}
		done(now)
	}
	step(now)
}
