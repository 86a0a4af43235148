package quorum

import (
	"testing"

	"driftwood/internal/ring"
)

// missesAPervasiveKey walks, and counts the reads that pass isEnough: those that should know some key, and those that do not know it.
func missesAPervasiveKey(walks, size int, isEnough func(*Tally) bool) (reads, misses int) {
	for seed := range uint64(walks) {
		w := newWalk(seed, size, "", &walkTotals{excused: map[excuse]int{}})
		w.rashWriteOffs = false
		var pervasive []int
		for range 150 {
			w.step() // TestRandomWalks judges these
			group, views := w.group(), w.views()
			t, knowers := Tally{Orders: views[w.IntN(len(views))]}, map[int][]ring.ID{}
			for _, i := range group {
				t.Add(w.runs[i].Vote)
				for key := range w.keys {
					if w.runs[i].keys.has(key) {
						knowers[key] = append(knowers[key], w.runs[i].ID)
					}
				}
			}
			for _, key := range pervasive {
				if !t.Covered() && isEnough(&t) {
					if reads++; knowers[key] == nil {
						misses++
					}
				}
			}
			if key := w.keys - 1; t.Gap() == NoGap && t.Pervades(knowers[key]) {
				pervasive = append(pervasive, key)
			}
		}
	}
	return reads, misses
}

func TestEveryQuorateReadKnowsAKeyThatPervades(t *testing.T) {
	t.Parallel()
	for _, size := range []int{4, 6, 9} {
		if reads, misses := missesAPervasiveKey(effort(600), size, (*Tally).Quorate); reads == 0 || misses > 0 {
			t.Errorf("among %d members, %d of %d reads missed it", size, misses, reads)
		}
	}
	if _, misses := missesAPervasiveKey(100, 4, func(t *Tally) bool { return t.Len() >= 2 }); misses == 0 {
		t.Error("any two voters would do, so the walks show nothing")
	}
}
