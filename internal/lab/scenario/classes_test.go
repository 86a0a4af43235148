package scenario

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestAClassOpensOneBlobTogetherAndOtherCampusesOpenOthers(t *testing.T) {
	s := open(t, "consortium-60000")
	calm := slices.IndexFunc(s.Phases, func(p Phase) bool { return p.Name == Calm })
	from, to := s.Span(calm)
	load, r := s.Phases[calm].Load, rand.New(rand.NewPCG(1, 1))
	read := func(campus int) map[Blob]int {
		readers, inClass, all := map[Blob]int{}, 0.0, 0.0
		for at := from; at < to; at += time.Duration(float64(time.Second) / (load.Gets * s.campusSize(campus))) {
			all++
			if wish := s.Choose(r, at); wish.seat != 0 {
				readers[s.BlobFor(wish, campus)]++
				inClass++
			}
		}
		share, size := inClass/all/load.ClassShare, inClass/float64(len(readers)*load.ClassSize)
		if share < 0.98 || share > 1.02 || size < 0.8 || size > 1.05 { // the phase's ends cut some lessons short
			t.Errorf("campus %d has %.2f of its share of reads in classes, which have %.2f of their size", campus, share, size)
		}
		return readers
	}
	large, small, both := read(0), read(1), 0
	for b := range small {
		if large[b] > 0 {
			both++
		}
	}
	if both > len(small)/10 {
		t.Errorf("%d of a campus's %d blobs are another's too", both, len(small))
	}
}
