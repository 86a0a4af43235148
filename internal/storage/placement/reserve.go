package placement

import (
	"math"
	"slices"

	"driftwood/internal/ring"
)

// To delete a fourth copy for a third one is slow, and a last resort. So each store keeps a reserve for blobs with under three live copies.
//
// A blob that two crashes leave with two copies needs one more, and each of its two surviving holders has kept that room free.
// So the reserves add up to twice the need, whatever the sizes of the disks and the campuses, and whoever is closed for the night.
// Half of them may be of no use, for a store cannot take a blob that it has.

// An Exposure sums up a store's copies by the pairs of other machines that hold them too.
type Exposure struct {
	pairs       map[[2]ring.ID]int64 // the room that new copies would take if both crashed
	held, worst int64
}

// Add counts a blob that takes so much room. The store's own copy is the first.
func (e *Exposure) Add(copies []Copy, room int64) {
	e.held += room
	wanted := int64(SafeCopies - (len(copies) - 2))
	if wanted <= 0 {
		return
	}
	if e.pairs == nil {
		e.pairs = map[[2]ring.ID]int64{}
	}
	for i, a := range copies[1:] {
		for _, b := range copies[2+i:] {
			pair := [2]ring.ID{min(a.ID, b.ID), max(a.ID, b.ID)}
			e.pairs[pair] += wanted * room
			e.worst = max(e.worst, e.pairs[pair])
		}
	}
}

// Share is the room that the worst two crashes would call for, as a share of what the store holds.
func (e *Exposure) Share() float64 { return float64(e.worst) / float64(max(e.held, 1)) }

// Reserve is the room that a store keeps: what it has exposed, unless all the blobs that it lacks would take less.
// Among three keepers there is none, since no crash leaves a machine that could take a third copy. Among four, two crashes leave none.
func Reserve(limit, exposed, lacking int64, keepers int) int64 {
	slack := limit / 20 // for other losses than two, and since the sizes of the blobs that it lacks are a guess
	switch {
	case keepers <= SafeCopies:
		return 0
	case keepers == Copies:
		return slack
	}
	return max(slack, min(exposed, lacking+slack))
}

// A few large disks hold nearly every blob, so their reserves are of no use: the small ones must have room for what they lose.

// Filling reports whether a store is full enough for its size to bound what the keepers can mend.
func Filling(used, limit int64) bool { return 3*used >= limit }

// Mendable is the room that one copy of every blob may take, if three are to fit after the two largest of five or more keepers have crashed.
// It is never under the fourth largest, which four keepers alone could fill: smaller ones that join them must not stop puts.
// limits are those of the keepers that are Filling. It reports false if the others leave no bound.
func Mendable(limits []int64, keepers int) (room int64, bounded bool) {
	const crashes, spare = 2, 0.5 // the copies of each blob that they have beyond that, so that no fourth one need be deleted
	slices.Sort(limits)
	fifth := keepers - crashes - SafeCopies
	if fifth < 0 || fifth+1 >= len(limits) {
		return 0, false
	}
	var sum float64
	for _, limit := range limits[:fifth] {
		sum += float64(limit)
	}
	least := math.Inf(1)
	// A store takes one copy of a blob at most. So all from the fifth largest down need room for one, from the fourth for two, and so on.
	for i, limit := range limits[fifth:min(fifth+SafeCopies, len(limits))] {
		sum += float64(limit)
		least = min(least, sum/(float64(i+1)+spare))
	}
	return max(limits[fifth+1], int64(least)), true
}
