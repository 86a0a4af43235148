package course_test

import (
	"errors"
	"testing"
	"testing/synctest"

	"driftwood/client"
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

// v0.3.1 wrote manifests without proofs. So what it has pushed gets a second one when a course has the same file.
func TestAFileIsSafeIfAnyOfItsTrueManifestsIs(t *testing.T) {
	for _, unsafe := range []error{client.ErrPrecondition, client.ErrFreed} {
		inBubble(t, func(t *testing.T, store *coursetest.Store, library *course.Library) {
			truth := []byte("the real lecture")
			courses := addHinted(t, store.As(2), truth, truth[:2], truth[2:])
			if _, err := library.OpenBytes(t.Context(), courses.Sum); err != nil {
				t.Fatal(err)
			}
			fail(store, map[blob.Key]error{courses.Key: unsafe}, "Copies")
			addHinted(t, store.As(3), truth, []byte("a lie that is safe"))
			if err := library.CheckAnySafe(t.Context(), courses); !errors.Is(err, unsafe) {
				t.Errorf("before it is pushed: %v", err)
			}
			addHinted(t, store, truth, truth[:4], truth[4:])
			if err := library.CheckAnySafe(t.Context(), courses); err != nil {
				t.Errorf("once it is pushed: %v", err)
			}
		})
	}
}
