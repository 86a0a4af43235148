package directory

import (
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/partition"
)

// mostSteps is three times what the largest atlas takes. It bounds a walk that makes no headway.
const mostSteps = 3 * maxCharted / peer.WindowSize

// Explore walks round the ring of keepers, unless it has lately done so. Guess then has a list for every key.
// Each keeper that it meets names the next two dozen. It asks one at a time, and so takes little of the slowest link.
func (d *Directory) Explore(now peer.Time) {
	if now >= d.exploreAt {
		d.exploreAt = now + guessLife/2
		d.exploreBeyond(now, d.Overlay.Keepers().List, 1)
	}
}

// exploreBeyond has a share of the ring left to go.
func (d *Directory) exploreBeyond(now peer.Time, known []peer.Info, left float64) {
	if len(known) == 0 || d.Peers.Troubled(now) {
		d.exploreAt = now + budget.Refresh
		return
	}
	furthest := slices.Clone(known)
	slices.Reverse(furthest)
	d.confirm(now, partition.At(furthest[0].ID), furthest, func(now peer.Time, list []peer.Info) {
		if len(list) > 0 {
			left -= max(ring.Arc{First: furthest[0].ID, Last: list[len(list)-1].ID}.Share(), 1/float64(mostSteps))
		}
		if left > 0 {
			d.exploreBeyond(now, list, left)
		}
	})
}
