package course_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/course/manifest"
)

// addPictures adds a folder of so many, in a folder, beside a file that is no picture.
func addPictures(store *coursetest.Store, count, size int) manifest.Entry {
	var pictures []manifest.Entry
	for i := range count {
		pictures = append(pictures, store.AddSmallFile(fmt.Sprintf("%04d.png", i), fmt.Sprintf("%*d", size, i)))
	}
	return store.AddFolder("", store.AddSmallFile("data.csv", strings.Repeat("1", 100_000)), store.AddFolder("img", pictures...))
}

func isPicture(name string) bool { return strings.HasSuffix(name, ".png") }

func TestWarmingGetsAllThatIsWantedAtOnceWithinItsBounds(t *testing.T) {
	for _, c := range []struct{ count, size, least, most int }{
		{100, 10_000, 1_000_000, 1_020_000},
		{100, 400_000, 3_000_000, 4 << 20},
		{1000, 1000, 300_000, 500_000},
		{2, 600_000, 0, 1000},
	} {
		inBubble(t, func(t *testing.T, store *coursetest.Store, library *course.Library) {
			store.Delay(func(blob.Key) time.Duration { return 100 * time.Millisecond })
			folder := addPictures(store, c.count, c.size)
			for range 2 {
				library.Warm(t.Context(), folder, isPicture)
				time.Sleep(350 * time.Millisecond)
				if got := int(store.Served()); got < c.least || got > c.most {
					t.Errorf("%d pictures of %d bytes: it got %d bytes", c.count, c.size, got)
				}
			}
		})
	}
}

func TestWarmingGivesUpOnASlowLinkAndLeavesItAloneForAWhile(t *testing.T) {
	inBubble(t, func(t *testing.T, store *coursetest.Store, library *course.Library) {
		first, second := addPictures(store, 100, 10_000), addPictures(store, 101, 10_000)
		var gets atomic.Int32
		store.Delay(func(blob.Key) time.Duration { return time.Duration(gets.Add(1)) * 80 * time.Millisecond }) // 1 Mbit/s
		library.Warm(t.Context(), first, isPicture)
		time.Sleep(20 * time.Second)
		before := gets.Load()
		library.Warm(t.Context(), second, isPicture)
		time.Sleep(time.Minute)
		if store.Served() > 200_000 || gets.Load() != before {
			t.Errorf("it got %d bytes, and then asked for %d more blobs", store.Served(), gets.Load()-before)
		}
		library.Warm(t.Context(), second, isPicture)
		if time.Sleep(time.Second); gets.Load() == before {
			t.Error("it never tries again")
		}
	})
}
