package repair

import (
	"slices"
	"testing"
	"time"

	"driftwood/internal/blob"
)

// deletingMinutes has a store delete a hundred copies in every minute in which it may, of which so many come back.
func deletingMinutes(of, back int) (minutes []int) {
	var r returns
	for minute := range of {
		now := time.Duration(minute) * time.Minute
		if r.beat(now); r.keeping {
			continue
		}
		minutes = append(minutes, minute)
		for i := range 100 {
			r.deleted(now, blob.Key{byte(minute), byte(i)})
		}
		for i := range back {
			r.stored(now, blob.Key{byte(minute), byte(i)})
		}
	}
	return minutes
}

func TestAStoreWhoseCopiesComeBackKeepsThemEverLonger(t *testing.T) {
	if got, want := deletingMinutes(200, 50), []int{0, 5, 15, 35, 75, 135, 195}; !slices.Equal(got, want) {
		t.Errorf("it deletes in minutes %v, and not %v", got, want)
	}
	if got := deletingMinutes(200, 5); len(got) != 200 {
		t.Errorf("though few come back, it deletes only in minutes %v", got)
	}
}
