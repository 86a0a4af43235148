package course_test

import (
	"testing"
	"testing/synctest"

	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/coursetest"
)

// `git lfs prune` deletes the lecturer's copy on this verdict, and the node's cache may be what still has the part.
func TestAFileIsSafeOnlyIfEveryPartHasItsCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, data := coursetest.NewStore(), coursetest.Random(1, 5<<20)
		file, library := store.AddFile(data, data[:3<<20], data[3<<20:]), course.NewLibrary(store)
		course.PostHint(t.Context(), store, file)
		if _, err := library.OpenBytes(t.Context(), file.Sum); err != nil {
			t.Fatal(err)
		}
		for _, copies := range []int{3, 2, 0} {
			store.SetCopies(blob.KeyOf(data[3<<20:]), copies)
			sure, err := library.CheckStored(t.Context(), file.Sum, file.Size)
			if err == nil && !sure {
				err = library.CheckSafe(t.Context(), file)
			}
			if (err == nil) != (copies == 3) {
				t.Errorf("with %d copies of a part: %v", copies, err)
			}
		}
	})
}
