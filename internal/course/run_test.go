package course_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/course/manifest"
)

const partSize = 2 << 20

// addSlowLecture adds a file of 40 parts that take a second each, and counts those that have been asked for.
func addSlowLecture(store *coursetest.Store) (manifest.Entry, *atomic.Int32) {
	part, asked := make([]byte, partSize), new(atomic.Int32)
	parts := slices.Repeat(manifest.List{{Key: store.Add(part), Size: partSize}}, 40)
	store.Before(func(call coursetest.Call) error {
		if call.Key == parts[0].Key {
			asked.Add(1)
			time.Sleep(time.Second)
		}
		return nil
	})
	return manifest.Entry{Kind: manifest.KindFile, Key: store.Add(manifest.File{Parts: parts}.Encode()), Size: parts.Size()}, asked
}

func TestAfterASeekThePartsComeOneByOneAndThenMoreAtOnce(t *testing.T) {
	inBubble(t, func(t *testing.T, store *coursetest.Store, library *course.Library) {
		file, asked := addSlowLecture(store)
		reader := library.NewReader(t.Context(), file)
		defer reader.Close()
		reader.Seek(partSize, io.SeekStart)
		io.CopyN(io.Discard, reader, partSize)
		for round, want := range []int32{2, 4, 8, 9, 9} {
			if synctest.Wait(); asked.Load() != want {
				t.Fatalf("in round %d it has asked for %d parts, want %d", round, asked.Load(), want)
			}
			time.Sleep(time.Second)
		}
	})
}

func TestOnlyAReaderOfGigabitsGetsTwiceTheWindow(t *testing.T) {
	for pause, want := range map[time.Duration]int64{time.Millisecond: 16, 16 * time.Millisecond: 8} {
		inBubble(t, func(t *testing.T, store *coursetest.Store, library *course.Library) {
			file, _ := addSlowLecture(store)
			store.Before(nil)
			reader := library.NewReader(t.Context(), file)
			defer reader.Close()
			for range 10 {
				io.CopyN(io.Discard, reader, partSize)
				time.Sleep(pause)
			}
			if ahead := store.Served()/partSize - 10; ahead != want {
				t.Errorf("at %v a part it has %d ahead", pause, ahead)
			}
		})
	}
}

func TestNothingIsReadBeyondARange(t *testing.T) {
	for _, c := range []struct {
		length int64
		parts  int32
		rounds time.Duration
	}{{1, 1, 1}, {2, 2, 1}, {3 * partSize, 4, 3}} {
		inBubble(t, func(t *testing.T, store *coursetest.Store, library *course.Library) {
			file, asked := addSlowLecture(store)
			reader, began := library.NewReader(t.Context(), file), time.Now()
			defer reader.Close()
			reader.Until = partSize - 1 + c.length
			reader.Seek(partSize-1, io.SeekStart)
			io.CopyN(io.Discard, reader, c.length)
			took := time.Since(began)
			if time.Sleep(time.Minute); asked.Load() != c.parts || took != c.rounds*time.Second {
				t.Errorf("%d bytes cost %d parts, and %v of simulated time", c.length, asked.Load(), took)
			}
		})
	}
}

func TestTheSumIsCheckedThoughAPartHadToBeGotAgain(t *testing.T) {
	inBubble(t, func(t *testing.T, store *coursetest.Store, library *course.Library) {
		head, back := coursetest.Random(1, 300<<10), time.Now().Add(time.Minute)
		lie := store.AddFile([]byte("the truth"), head, []byte("middle"), []byte("end"))
		store.Before(func(call coursetest.Call) error {
			if call.Key == blob.KeyOf([]byte("middle")) && time.Now().Before(back) {
				return client.ErrRetryLater
			}
			return nil
		})
		reader := library.NewReader(t.Context(), lie)
		defer reader.Close()
		io.CopyN(io.Discard, reader, int64(len(head)))
		time.Sleep(time.Minute)
		if rest, err := io.ReadAll(reader); string(rest) != "middle" || !errors.Is(err, course.ErrWrongSum) {
			t.Errorf("read %q, %v", rest, err)
		}
	})
}

func TestOnlyTheRottenPartsOfALocalCopyAreGot(t *testing.T) {
	store := coursetest.NewStore()
	file := store.AddFile([]byte("goodpart"), []byte("good"), []byte("part"))
	store.SetCopies(blob.KeyOf([]byte("good")), 0)
	reader := course.NewLibrary(store).NewReader(t.Context(), file)
	defer reader.Close()
	reader.Local = bytes.NewReader([]byte("goodpert"))
	if got, err := io.ReadAll(reader); err != nil || string(got) != "goodpart" {
		t.Errorf("read %q, %v", got, err)
	}
}

func TestAWalkDoesNotWaitForEachFolderInTurn(t *testing.T) {
	inBubble(t, func(t *testing.T, store *coursetest.Store, library *course.Library) {
		var weeks []manifest.Entry
		for i := range 160 {
			weeks = append(weeks, store.AddFolder(fmt.Sprintf("%03d", i), store.AddSmallFile("notes", fmt.Sprint(i))))
		}
		var gets atomic.Int32
		store.Before(func(coursetest.Call) error { gets.Add(1); time.Sleep(time.Second); return nil })
		visits, began := 0, time.Now()
		err := library.Walk(t.Context(), store.AddFolder("", weeks...), func(string, manifest.Entry) error { visits++; return nil })
		if rounds := time.Since(began) / time.Second; err != nil || visits != 321 || gets.Load() != 161 || rounds > 20 {
			t.Errorf("%d visits, and %d gets in %d round trips: %v", visits, gets.Load(), rounds, err)
		}
	})
}

func TestAWalkListsEveryLevelAhead(t *testing.T) {
	inBubble(t, func(t *testing.T, store *coursetest.Store, library *course.Library) {
		var nest func(path string, depth int) manifest.Entry
		nest = func(path string, depth int) manifest.Entry {
			entries := []manifest.Entry{store.AddSmallFile(".notes", path)}
			for i := range min(depth, 1) * 4 {
				entries = append(entries, nest(fmt.Sprint(path, i), depth-1))
			}
			return store.AddFolder(path, entries...)
		}
		root := nest("w", 3)
		store.Delay(func(blob.Key) time.Duration { return time.Second })
		visits, began := int64(0), time.Now()
		err := library.Walk(t.Context(), root, func(string, manifest.Entry) error { visits++; return nil })
		if rounds := time.Since(began) / time.Second; err != nil || visits != root.Count+1 || rounds > 5 {
			t.Errorf("%d visits in %d round trips: %v", visits, rounds, err)
		}
	})
}
