package storage

import (
	"slices"
	"testing"
	"time"
)

// crowdedOut is a store of a thousand copies, which has that room only at its cache's cost.
type crowdedOut struct{ sizedStore }

func (s crowdedOut) Cached() int64 {
	used, limit := s.Space()
	return limit - used
}

func TestStrandedCopiesTakeNothingFromACache(t *testing.T) {
	b := benchOf(7, 7)
	b.run(10 * time.Second)
	b.put(40)
	b.run(time.Minute)
	left := b.hosts[:3]
	left[0].env.Bodies, left[1].env.Bodies = crowdedOut{sizedStore{left[0], 1000}}, sizedStore{left[1], 1000}
	b.tap = func(from, to *host, frame []byte) []byte {
		if slices.Contains(left, from) != slices.Contains(left, to) {
			return nil
		}
		return frame
	}
	had := []int{len(left[0].store), len(left[1].store)}
	if b.run(2 * time.Minute); len(left[0].store) != had[0] || len(left[1].store) == had[1] {
		t.Errorf("the stores went from %v to %d and %d copies", had, len(left[0].store), len(left[1].store))
	}
}
