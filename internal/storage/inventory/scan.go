package inventory

import (
	"iter"

	"driftwood/internal/blob"
	"driftwood/internal/ring"
)

// From yields the copies from the key first on, up to the position last, each with its other holders.
func (v *Inventory) From(first blob.Key, last ring.ID) iter.Seq2[blob.Key, []ring.ID] {
	return func(yield func(blob.Key, []ring.ID) bool) {
		for key, c := range v.copies.From(first, last) {
			if !yield(key, c.others) {
				return
			}
		}
	}
}

// Count is how many copies there are on an arc.
func (v *Inventory) Count(arc ring.Arc) int { return int(v.copies.Count(arc)) }
