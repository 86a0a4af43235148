package course_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/course/manifest"
	"driftwood/internal/ring"
	"driftwood/internal/room"
)

// inBubble runs a test in simulated time, and then lets the proofs end that outlive their callers.
func inBubble(t *testing.T, test func(*testing.T, *coursetest.Store, *course.Library)) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(2 * time.Hour)
		store := coursetest.NewStore()
		test(t, store, course.NewLibrary(course.Patient(store, 15*time.Second)))
	})
}

func addHinted(t *testing.T, store *coursetest.Store, claimed []byte, parts ...[]byte) manifest.Entry {
	file := store.AddFile(claimed, parts...)
	if err := course.PostHint(t.Context(), store, file); err != nil {
		t.Fatal(err)
	}
	return file
}

// addSlowLie posts a hint of count parts of one byte, each of which takes a second to get.
func addSlowLie(t *testing.T, store *coursetest.Store, claimed []byte, count int) {
	addHinted(t, store, claimed, slices.Repeat([][]byte{[]byte("x")}, count)...)
	store.Before(func(call coursetest.Call) error {
		if call.Key == blob.KeyOf([]byte("x")) {
			time.Sleep(time.Second)
		}
		return nil
	})
}

func openWithin(t *testing.T, limit time.Duration, library *course.Library, key blob.Key) (manifest.Entry, error) {
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	return library.Open(ctx, key)
}

func TestAFileIsFoundByItsSumWhileAbsentKeysAreInDoubt(t *testing.T) {
	truth := []byte("the real lecture")
	for doubt, cause := range map[string]func(*coursetest.Store){
		"no quorum":        func(s *coursetest.Store) { s.Outage() },
		"a gap":            func(s *coursetest.Store) { s.LeaveGap() },
		"a made-up record": func(s *coursetest.Store) { s.SetCopies(blob.KeyOf(truth), 0) },
	} {
		inBubble(t, func(t *testing.T, store *coursetest.Store, library *course.Library) {
			cause(store)
			if _, err := library.Open(t.Context(), blob.KeyOf(truth)); !errors.Is(err, client.ErrRetryLater) {
				t.Errorf("%s, and no such file: %v", doubt, err)
			}
			want := addHinted(t, store, truth, truth[:4], truth[4:])
			if got, err := openWithin(t, 5*time.Second, library, want.Sum); err != nil || got != want {
				t.Errorf("%s: %+v, %v", doubt, got, err)
			}
		})
	}
}

// A folder's key is also the true sum of its manifest's bytes.
func TestATrueHintTurnsNoFolderIntoAFile(t *testing.T) {
	inBubble(t, func(t *testing.T, store *coursetest.Store, library *course.Library) {
		notes := store.AddSmallFile("notes", "week 1")
		text, folder := manifest.Folder{notes}.Encode(), store.AddFolder("", notes)
		file := addHinted(t, store, text, text[:4], text[4:])
		store.SetCopies(folder.Key, 0)
		if got, err := library.OpenBytes(t.Context(), folder.Key); err != nil || got != file {
			t.Errorf("as bytes: %+v, %v", got, err)
		}
		if got, err := library.Open(t.Context(), folder.Key); !errors.Is(err, client.ErrRetryLater) {
			t.Errorf("with the folder out of reach: %+v, %v", got, err)
		}
		store.SetCopies(folder.Key, 3)
		if got, err := library.Open(t.Context(), folder.Key); err != nil || got != folder {
			t.Errorf("with the folder back: %+v, %v", got, err)
		}
	})
}

func TestACallAfterAPushDoesNotShareAnEarlierNotFound(t *testing.T) {
	inBubble(t, func(t *testing.T, store *coursetest.Store, library *course.Library) {
		truth := []byte("the real lecture")
		addSlowLie(t, store, truth, 5)
		go library.Open(t.Context(), blob.KeyOf(truth))
		time.Sleep(time.Second)
		want := addHinted(t, store, truth, truth[:4], truth[4:])
		if got, err := library.Open(t.Context(), want.Sum); err != nil || got != want {
			t.Errorf("%+v, %v", got, err)
		}
	})
}

// The true hint was posted ahead of its parts, and the first call is about to hear that one is missing.
func TestACallAfterAPushDoesNotShareAnEarlierMissingPart(t *testing.T) {
	inBubble(t, func(t *testing.T, store *coursetest.Store, library *course.Library) {
		want, pushed := addHinted(t, store, []byte("ab"), []byte("a"), []byte("b")), time.Now().Add(time.Second)
		store.Before(func(call coursetest.Call) error {
			if call.Key != blob.KeyOf([]byte("b")) || !time.Now().Before(pushed) {
				return nil
			}
			time.Sleep(3 * time.Second)
			return client.ErrNotFound
		})
		go library.Open(t.Context(), want.Sum)
		time.Sleep(2 * time.Second)
		if got, err := library.Open(t.Context(), want.Sum); err != nil || got != want {
			t.Errorf("%+v, %v", got, err)
		}
	})
}

func TestSlowLiesDoNotHoldUpTheTruth(t *testing.T) {
	for _, rogues := range []int{1, 20} {
		inBubble(t, func(t *testing.T, store *coursetest.Store, library *course.Library) {
			truth := coursetest.Random(1, 10_000)
			for i := range rogues {
				addSlowLie(t, store.As(ring.ID(2+i)), truth, 5000+i)
			}
			want := addHinted(t, store.As(99), truth, truth[:4], truth[4:])
			if got, err := openWithin(t, 10*time.Second, library, want.Sum); err != nil || got != want {
				t.Errorf("among %d rogues: %+v, %v", rogues, got, err)
			}
		})
	}
}

func TestEightPublishersCannotHideAFilesSum(t *testing.T) {
	inBubble(t, func(t *testing.T, store *coursetest.Store, library *course.Library) {
		for i := range 64 {
			absent := fmt.Append(nil, "absent ", i)
			addSlowLie(t, store.As(ring.ID(2+i/8)), absent, 5000)
			go func() {
				if _, err := library.Open(t.Context(), blob.KeyOf(absent)); !errors.Is(err, client.ErrRetryLater) {
					t.Error("a proof that did not end gives", err)
				}
			}()
		}
		time.Sleep(time.Second)
		want := addHinted(t, store.As(99), []byte("ab"), []byte("a"), []byte("b"))
		if _, err := openWithin(t, 10*time.Second, library, want.Sum); err != nil {
			t.Error("the file is hidden:", err)
		}
		time.Sleep(5 * time.Minute)
	})
}

func TestEightPublishersCannotFillTheListOfAFilesHints(t *testing.T) {
	inBubble(t, func(t *testing.T, store *coursetest.Store, library *course.Library) {
		for i := range 8 * blob.NotesPerPage {
			addHinted(t, store.As(ring.ID(2+i%8)), []byte("ab"), fmt.Append(nil, "lie ", i))
		}
		want := addHinted(t, store.As(99), []byte("ab"), []byte("a"), []byte("b"))
		if _, err := openWithin(t, 10*time.Second, library, want.Sum); err != nil {
			t.Error("the file is hidden:", err)
		}
	})
}

func TestEndlessLiesAreAnsweredAndHoldUpNoOtherSum(t *testing.T) {
	inBubble(t, func(t *testing.T, store *coursetest.Store, library *course.Library) {
		for i := range 10 {
			absent := fmt.Append(nil, "absent ", i)
			addSlowLie(t, store.As(2), absent, 5000)
			go func() {
				if _, err := openWithin(t, 20*time.Second, library, blob.KeyOf(absent)); !errors.Is(err, client.ErrRetryLater) {
					t.Errorf("with a lie alone: %v", err)
				}
			}()
		}
		time.Sleep(time.Second)
		want := addHinted(t, store, []byte("ab"), []byte("a"), []byte("b"))
		if got, err := openWithin(t, 10*time.Second, library, want.Sum); err != nil || got != want {
			t.Errorf("%+v, %v", got, err)
		}
		time.Sleep(5 * time.Minute)
		served := store.Served()
		if time.Sleep(time.Minute); store.Served() != served {
			t.Error("it still reads what nobody waits for")
		}
	})
}

func TestACallWaitsForALongFileOnASlowLink(t *testing.T) {
	inBubble(t, func(t *testing.T, store *coursetest.Store, library *course.Library) {
		truth := coursetest.Random(1, 8<<20)
		want := addHinted(t, store, truth, slices.Collect(slices.Chunk(truth, 1<<20))...)
		link := make(chan struct{}, 1)
		store.Before(func(call coursetest.Call) error {
			if call.Method == "Get" && call.Key != want.Key && call.Key != want.Sum {
				link <- struct{}{}
				time.Sleep(3 * time.Second)
				<-link
			}
			return nil
		})
		if got, err := library.Open(t.Context(), want.Sum); err != nil || got != want {
			t.Errorf("%+v, %v", got, err)
		}
	})
}

func TestALieThatWasTakenDownDoesNotSpeakForAFileOutOfReach(t *testing.T) {
	inBubble(t, func(t *testing.T, store *coursetest.Store, library *course.Library) {
		file := addHinted(t, store, []byte("ab"), []byte("a"), []byte("b"))
		store.TakeDown(addHinted(t, store.As(2), []byte("ab"), []byte("longer")).Key)
		store.SetCopies(file.Key, 0)
		if _, err := library.Open(t.Context(), file.Sum); !errors.Is(err, client.ErrRetryLater) {
			t.Error(err)
		}
	})
}

func TestAProvenFileThatIsLostGivesWayToAnotherCut(t *testing.T) {
	inBubble(t, func(t *testing.T, store *coursetest.Store, library *course.Library) {
		truth := []byte("the real lecture")
		first := addHinted(t, store.As(2), truth, truth[:2], truth[2:])
		if _, err := library.Open(t.Context(), first.Sum); err != nil {
			t.Fatal(err)
		}
		want := addHinted(t, store, truth, truth[:4], truth[4:])
		store.SetCopies(first.Key, 0)
		readAll(t.Context(), library, first)
		if got, err := library.Open(t.Context(), want.Sum); err != nil || got != want {
			t.Errorf("%+v, %v", got, err)
		}
	})
}

// fail has some kinds of call about a key fail.
func fail(store *coursetest.Store, why map[blob.Key]error, methods ...string) {
	store.Before(func(call coursetest.Call) error {
		if slices.Contains(methods, call.Method) {
			return why[call.Key]
		}
		return nil
	})
}

func TestAFileIsNotCalledFreedWhileAnotherManifestOfItStands(t *testing.T) {
	for _, ids := range [][2]ring.ID{{1, 2}, {2, 1}, {1, 1}} {
		inBubble(t, func(t *testing.T, store *coursetest.Store, library *course.Library) {
			truth := []byte("the real lecture")
			retired := addHinted(t, store.As(ids[0]), truth, truth[:2], truth[2:])
			if _, err := library.Open(t.Context(), retired.Sum); err != nil {
				t.Fatal(err)
			}
			pushed := addHinted(t, store.As(ids[1]), truth, truth[:4], truth[4:])
			fail(store, map[blob.Key]error{retired.Key: client.ErrFreed}, "Get")
			if got, err := library.Open(t.Context(), pushed.Sum); err != nil || got != pushed {
				t.Errorf("once the one that it has proved is freed: %+v, %v", got, err)
			}
			for _, keys := range [][2]blob.Key{{retired.Key, pushed.Key}, {pushed.Key, retired.Key}} {
				fail(store, map[blob.Key]error{keys[0]: client.ErrFreed, keys[1]: client.ErrRetryLater}, "Get")
				if _, err := course.NewLibrary(store).Open(t.Context(), pushed.Sum); !client.MayPass(err) {
					t.Errorf("while the other is out of reach: %v", err)
				}
			}
		})
	}
}

// Clients give up at once on a gap, so it is not the answer for a file that somebody knows.
func TestAFileOutOfReachIsNotSaidToLieInAGap(t *testing.T) {
	inBubble(t, func(t *testing.T, store *coursetest.Store, library *course.Library) {
		store.LeaveGap()
		store.Before(func(call coursetest.Call) error {
			if call.Key == blob.KeyOf([]byte("ab")) {
				return client.ErrGapAfterWriteOff
			}
			return nil
		})
		if _, err := openWithin(t, time.Millisecond, library, blob.KeyOf([]byte("ab"))); !errors.Is(err, client.ErrGap) || errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("with no such file: %v", err)
		}
		file := addHinted(t, store, []byte("ab"), []byte("a"), []byte("b"))
		store.SetCopies(file.Key, 0)
		if _, err := library.Open(t.Context(), file.Sum); !errors.Is(err, client.ErrRetryLater) || errors.Is(err, client.ErrGap) {
			t.Errorf("with the file out of reach: %v", err)
		}
	})
}

func TestALieThatIsFoundOutHoldsNoRoom(t *testing.T) {
	inBubble(t, func(t *testing.T, store *coursetest.Store, library *course.Library) {
		truth := []byte("the real lecture")
		absent := slices.Repeat(manifest.List{{Size: 1}}, 14000)
		for author := range ring.ID(2) {
			for i := range byte(15) {
				list := manifest.Part{Key: store.Add(absent.Encode()), Size: absent.Size(), IsList: true}
				lie := manifest.File{Sum: blob.KeyOf(truth), Parts: slices.Concat(manifest.List{list, {Key: blob.Key{i, byte(author)}, Size: 1}}, absent[2:])}
				course.PostHint(t.Context(), store.As(2+author), manifest.Entry{Sum: lie.Sum, Key: store.Add(lie.Encode()), Size: lie.Parts.Size()})
			}
		}
		var all room.Room
		ctx, leave := all.Enter(t.Context())
		defer leave()
		if _, err := library.Open(ctx, blob.KeyOf(truth)); !errors.Is(err, client.ErrNotFound) {
			t.Error(err)
		}
		if err := room.Take(ctx, 1<<20); err != nil {
			t.Error(err)
		}
	})
}

func TestAProofEndsWithATakedown(t *testing.T) {
	inBubble(t, func(t *testing.T, store *coursetest.Store, library *course.Library) {
		truth := []byte("the real lecture")
		first := addHinted(t, store.As(2), truth, truth[:2], truth[2:])
		if _, err := library.Open(t.Context(), first.Sum); err != nil {
			t.Fatal(err)
		}
		want := addHinted(t, store, truth, truth[:4], truth[4:])
		store.TakeDown(first.Key)
		if got, err := library.Open(t.Context(), want.Sum); err != nil || got != want {
			t.Errorf("with another cut: %+v, %v", got, err)
		}
		store.TakeDown(want.Sum)
		if _, err := library.Open(t.Context(), want.Sum); !errors.Is(err, client.ErrGone) {
			t.Errorf("with its sum down: %v", err)
		}
	})
}

func TestAFileIsNotCalledSafeWhileItsCopiesCannotBeCounted(t *testing.T) {
	truth := []byte("the real lecture")
	for _, doubt := range []string{"its blob", "its manifest", "its hints", "the list of its hints"} {
		inBubble(t, func(t *testing.T, store *coursetest.Store, library *course.Library) {
			addHinted(t, store, truth, truth[:8], truth[8:])
			if doubt == "its blob" {
				store.Add(truth)
			}
			file, err := library.OpenBytes(t.Context(), blob.KeyOf(truth))
			if err := errors.Join(err, library.CheckSafe(t.Context(), file)); err != nil {
				t.Fatal(err)
			}
			store.Before(func(call coursetest.Call) error {
				fails := call.Method == "Copies" && call.Key.IsNote() == (doubt == "its hints")
				if doubt == "the list of its hints" {
					fails = call.Method == "Notes"
				}
				if fails {
					return client.ErrRetryLater
				}
				return nil
			})
			if err := library.CheckSafe(t.Context(), file); !errors.Is(err, client.ErrRetryLater) {
				t.Errorf("with %s in doubt: %v", doubt, err)
			}
		})
	}
}

// endlessNotes fills every page with authors that it makes up.
type endlessNotes struct{ course.Store }

func (endlessNotes) Notes(_ context.Context, label string, from ring.ID) (course.Listing, error) {
	return course.Listing{Complete: true, Keys: slices.Repeat([]blob.Key{blob.LabelFor(label).KeyAt(from, 0)}, blob.NotesPerPage)}, nil
}

func TestAListingOfMadeUpAuthorsEnds(t *testing.T) {
	if course.ListAuthors(t.Context(), endlessNotes{}, "label").Complete {
		t.Error("it passes for complete")
	}
}
