package course_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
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

func readAll(ctx context.Context, library *course.Library, file manifest.Entry) ([]byte, error) {
	reader := library.NewReader(ctx, file)
	defer reader.Close()
	return io.ReadAll(reader)
}

func TestReaderAgreesWithBytesAtAnyOffset(t *testing.T) {
	store, data := coursetest.NewStore(), coursetest.Random(1, 1_000_000)
	var list manifest.List
	for part := range slices.Chunk(data[100:900_000], 30_001) {
		list = append(list, manifest.Part{Key: store.Add(part), Size: int64(len(part))})
	}
	key := store.Add(manifest.File{Sum: blob.KeyOf(data), Parts: manifest.List{
		{Key: store.Add(data[:100]), Size: 100},
		{Key: store.Add(list.Encode()), Size: list.Size(), IsList: true},
		{Key: store.Add(data[900_000:]), Size: 100_000},
	}}.Encode())

	library := course.NewLibrary(store)
	file, err := library.Open(t.Context(), key)
	if err != nil {
		t.Fatal(err)
	}
	reader := library.NewReader(t.Context(), file)
	defer reader.Close()
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		from, length := random.IntN(len(data)), random.IntN(400_000)
		reader.Seek(int64(from-len(data)), io.SeekEnd)
		got, err := io.ReadAll(io.LimitReader(reader, int64(length)))
		if err != nil || !bytes.Equal(got, data[from:min(from+length, len(data))]) {
			t.Fatalf("%d bytes from %d: wrong, with error %v", length, from, err)
		}
	}
}

func TestReadAheadFollowsUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const partSize = 2 << 20
		store := coursetest.NewStore()
		file := store.AddFile(nil, slices.Repeat([][]byte{make([]byte, partSize)}, 20)...)
		library := course.NewLibrary(store)
		for range 10 { // room that a closed reader kept would run out
			before, reader := store.Served(), library.NewReader(t.Context(), file)
			for _, step := range []struct{ read, wantParts int64 }{{512, 1}, {partSize - 512, 9}} {
				io.CopyN(io.Discard, reader, step.read)
				synctest.Wait()
				if got := (store.Served() - before) / partSize; got != step.wantParts {
					t.Fatalf("after %d more bytes it has got %d parts, want %d", step.read, got, step.wantParts)
				}
			}
			reader.Close()
		}
	})
}

func TestNoByteOfABadPartIsRead(t *testing.T) {
	store := coursetest.NewStore()
	file := store.AddFile([]byte("goodpart"), []byte("good"), []byte("part"))
	store.Corrupt(blob.KeyOf([]byte("part")), []byte("pert"))
	if got, err := readAll(t.Context(), course.NewLibrary(store), file); err == nil || string(got) != "good" {
		t.Errorf("read %q, %v", got, err)
	}
}

func TestFalseHintsNeverYieldBytes(t *testing.T) {
	ctx, store, truth := t.Context(), coursetest.NewStore(), []byte("the real lecture")
	sum := blob.KeyOf(truth)
	lies := []manifest.Entry{
		store.AddFile(truth, []byte("the real "), []byte("virus")),
		store.AddFile(truth, []byte("the real "), []byte("lectures")),
		{Key: store.AddFile([]byte("other"), []byte("other")).Key, Sum: sum, Size: 5},
		{Key: blob.KeyOf([]byte("never stored")), Sum: sum, Size: 1},
		{Key: store.Add([]byte("no manifest")), Sum: sum, Size: 1},
	}
	for _, lie := range lies {
		course.PostHint(ctx, store, lie)
	}
	store.PostNote(ctx, "sha256/"+sum.String(), 0, []byte("\x00junk"))
	if file, err := course.NewLibrary(store).Open(ctx, sum); !errors.Is(err, client.ErrNotFound) {
		t.Fatalf("with lies alone: %+v, %v", file, err)
	}

	honest := store.AddFile(truth, truth[:4], truth[4:])
	course.PostHint(ctx, store, honest)
	if file, err := course.NewLibrary(store).Open(ctx, sum); err != nil || file != honest {
		t.Fatalf("with the truth among them: %+v, %v", file, err)
	}

	store.Before(func(call coursetest.Call) error {
		if call.Key == honest.Key {
			return client.ErrRetryLater
		}
		return nil
	})
	if _, err := course.NewLibrary(store).Open(ctx, sum); !errors.Is(err, client.ErrRetryLater) {
		t.Fatalf("with the truth out of reach: %v", err)
	}
}

func TestAProofOutlivesAnImpatientClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := coursetest.NewStore()
		file := store.AddFile([]byte("ab"), []byte("a"), []byte("b"))
		course.PostHint(t.Context(), store, file)
		store.Before(func(coursetest.Call) error { time.Sleep(time.Second); return nil })
		library := course.NewLibrary(store)
		for attempt := range 5 { // the proof takes five calls, and each attempt has time for two
			ctx, cancel := context.WithTimeout(t.Context(), 2500*time.Millisecond)
			_, err := library.Open(ctx, file.Sum)
			if cancel(); err == nil && attempt > 0 {
				return
			}
		}
		t.Error("each attempt began the proof again")
	})
}

func TestWalkRefusesHostileTrees(t *testing.T) {
	store := coursetest.NewStore()
	nest := func(depth int, beside ...manifest.Entry) manifest.Entry {
		folder := store.AddFolder("a")
		for range depth {
			folder = store.AddFolder("a", append([]manifest.Entry{folder}, beside...)...)
		}
		return folder
	}
	bomb := func(admitsItsSize bool) manifest.Entry {
		a := store.AddFolder("a")
		for range 40 {
			b := a
			b.Name = "b"
			if a = store.AddFolder("a", a, b); !admitsItsSize {
				a.Count = 2
			}
		}
		return a
	}
	wide := slices.Repeat([]manifest.Entry{store.AddSmallFile("", "")}, 20_000) // 6 MB of manifest
	for i := range wide {
		wide[i].Name = fmt.Sprintf("b%0250d", i)
	}
	for why, root := range map[string]manifest.Entry{
		"too deep":            nest(manifest.MaxDepth),
		"2^40 folders":        bomb(true),
		"2^40, said to be 2":  bomb(false),
		"too much to hold":    nest(3, wide...),
		"a file for a folder": store.AddFolder("", manifest.Entry{Name: "a", Kind: manifest.KindFolder, Key: wide[0].Key}),
	} {
		visits := 0
		err := course.NewLibrary(store).Walk(t.Context(), root, func(string, manifest.Entry) error {
			if visits++; visits > 100 {
				return errors.New("it goes on")
			}
			return nil
		})
		if !errors.Is(err, client.ErrMalformed) {
			t.Errorf("%s: %v", why, err)
		}
	}
}

func TestSizesThatLieAreRefused(t *testing.T) {
	store := coursetest.NewStore()
	cut, small := store.AddFile([]byte("abcd"), []byte("ab"), []byte("cd")), store.AddSmallFile("a", "abcd")
	for _, file := range []manifest.Entry{cut, small} {
		for _, file.Size = range []int64{3, 5} {
			if got, err := readAll(t.Context(), course.NewLibrary(store), file); !errors.Is(err, client.ErrMalformed) {
				t.Errorf("%+v: read %q, %v", file, got, err)
			}
		}
	}
}

func TestPatienceSurvivesASleepButEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := coursetest.NewStore()
		key := store.Add([]byte("notes"))
		var calls atomic.Int32
		store.Before(func(coursetest.Call) error {
			switch calls.Add(1) {
			case 1:
				time.Sleep(8 * time.Hour) // the lid was closed
			case 4:
				return nil
			}
			return client.ErrRetryLater
		})
		patient := course.Patient(store, time.Minute)
		if _, err := patient.Get(t.Context(), key, 5); err != nil {
			t.Errorf("after a night's sleep: %v", err)
		}
		if _, err := patient.Get(t.Context(), key, 5); !errors.Is(err, client.ErrRetryLater) {
			t.Errorf("with no end of refusals: %v", err)
		}
	})
}

func FuzzHint(f *testing.F) {
	store := coursetest.NewStore()
	lie := store.AddFile([]byte("truth"), []byte("lies!"))
	f.Add([]byte(lie.Key.String() + " 5\n"))
	f.Add([]byte(strings.Repeat("0", 64) + " -1\n"))
	f.Fuzz(func(t *testing.T, text []byte) {
		store := coursetest.NewStore()
		store.AddFile([]byte("truth"), []byte("lies!"))
		store.PostNote(t.Context(), "sha256/"+lie.Sum.String(), 0, text)
		if file, err := course.NewLibrary(store).Open(t.Context(), lie.Sum); !errors.Is(err, client.ErrNotFound) {
			t.Fatalf("%+v, %v", file, err)
		}
	})
}

func TestAPartThatFailedAheadOfNeedIsGotAgain(t *testing.T) {
	for _, c := range []struct {
		name            string
		outage, playing time.Duration
		wantWhole       bool
	}{
		{"the link is back before it is needed", 35 * time.Second, time.Minute, true},
		{"it is needed just before it fails", 20 * time.Second, 12 * time.Second, true},
		{"the link stays down", time.Hour, time.Minute, false},
	} {
		for _, lost := range []string{"part", "list"} {
			t.Run(lost+", "+c.name, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					const first = 300 << 10
					store, data := coursetest.NewStore(), coursetest.Random(1, first+100)
					list := manifest.List{{Key: store.Add(data[first:]), Size: 100}}
					key := store.Add(manifest.File{Sum: blob.KeyOf(data), Parts: manifest.List{
						{Key: store.Add(data[:first]), Size: first}, {Key: store.Add(list.Encode()), Size: 100, IsList: true},
					}}.Encode())
					away, began := map[string]blob.Key{"part": list[0].Key, "list": blob.KeyOf(list.Encode())}[lost], time.Now()
					store.Before(func(call coursetest.Call) error {
						if call.Key == away && time.Since(began) < c.outage {
							return client.ErrRetryLater
						}
						return nil
					})
					file := manifest.Entry{Kind: manifest.KindFile, Key: key, Sum: blob.KeyOf(data), Size: int64(len(data))}
					reader := course.NewLibrary(course.Patient(store, 15*time.Second)).NewReader(t.Context(), file)
					defer reader.Close()
					head, _ := io.ReadAll(io.LimitReader(reader, first))
					time.Sleep(c.playing)
					tail, err := io.ReadAll(reader)
					if bytes.Equal(append(head, tail...), data) != c.wantWhole || (err == nil) != c.wantWhole || time.Since(began) > 2*time.Minute {
						t.Errorf("%d bytes of %d after %v: %v", len(head)+len(tail), len(data), time.Since(began), err)
					}
				})
			})
		}
	}
}
