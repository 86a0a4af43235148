package course_test

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/course/manifest"
)

// addProven adds a file of three parts whose manifest has proofs, after edit has had its way with that.
func addProven(store *coursetest.Store, edit func(*manifest.File)) (manifest.Entry, []byte) {
	content := coursetest.Random(7, 3*partSize)
	file := manifest.File{Sum: blob.KeyOf(content)}
	for part := range slices.Chunk(content, partSize) {
		_, proof := blob.Digest(part)
		file.Parts = append(file.Parts, manifest.Part{Key: store.Add(part), Size: partSize, Proof: proof})
	}
	edit(&file)
	return manifest.Entry{Kind: manifest.KindFile, Key: store.Add(file.Encode()), Sum: file.Sum, Size: file.Parts.Size()}, content
}

func honestly(*manifest.File) {}

const blockTime = 100 * time.Millisecond

// A slowLink brings a block of each watched range in a blockTime, and a whole part in a minute.
type slowLink struct {
	mu      sync.Mutex
	watched []blob.Range
}

func newSlowLink(store *coursetest.Store, library *course.Library, content []byte) *slowLink {
	link, parts := new(slowLink), map[blob.Key][]byte{}
	for part := range slices.Chunk(content, partSize) {
		parts[blob.KeyOf(part)] = part
	}
	store.Delay(func(key blob.Key) time.Duration { return time.Duration(len(parts[key])/partSize) * time.Minute })
	library.Watch = func(r blob.Range, grown func(int64)) (blob.Excerpt, bool) {
		link.mu.Lock()
		defer link.mu.Unlock()
		link.watched = append(link.watched, r)
		e := &excerpt{bytes.NewReader(parts[r.Key]), make(chan struct{})}
		go func() {
			for ready := r.From; ready < r.To; {
				select {
				case <-e.closed:
					return
				case <-time.After(blockTime):
					ready = min(ready+blob.BlockSize, r.To)
					grown(ready)
				}
			}
		}()
		return e, true
	}
	return link
}

type excerpt struct {
	io.ReaderAt
	closed chan struct{}
}

func (e *excerpt) Close() error { close(e.closed); return nil }

func forwardReader(t *testing.T, library *course.Library, file manifest.Entry, from, until int64) *course.Reader {
	reader := library.NewReader(t.Context(), file)
	reader.Forwards, reader.Until = true, until
	reader.Begin(from)
	return reader
}

func TestARangeIsReadAsItComesAndNothingElseIsAskedFor(t *testing.T) {
	inBubble(t, func(t *testing.T, store *coursetest.Store, library *course.Library) {
		const from, until = partSize - 100_000, partSize + 100_000
		file, content := addProven(store, honestly)
		link, began := newSlowLink(store, library, content), time.Now()
		reader := forwardReader(t, library, file, from, until)
		defer reader.Close()
		got, err := io.ReadAll(io.LimitReader(reader, until-from))
		if err != nil || !bytes.Equal(got, content[from:until]) || time.Since(began) > 2*blockTime {
			t.Errorf("read %d bytes in %v: %v", len(got), time.Since(began), err)
		}
		var asked int64
		for _, r := range link.watched {
			asked += r.To - r.From
		}
		if asked != until-from || store.Served() >= partSize {
			t.Errorf("it has asked for %+v, and got %d bytes of whole blobs", link.watched, store.Served())
		}
	})
}

func TestOnASlowLinkTheNextPartIsBegunOnlyNearTheEndOfThisOne(t *testing.T) {
	inBubble(t, func(t *testing.T, store *coursetest.Store, library *course.Library) {
		file, content := addProven(store, honestly)
		link := newSlowLink(store, library, content)
		reader := forwardReader(t, library, file, 1, 0)
		defer reader.Close()
		for want := 1; want <= 2; want++ {
			io.CopyN(io.Discard, reader, partSize/2-1)
			if link.mu.Lock(); len(link.watched) != want {
				t.Errorf("%d parts have been begun, want %d", len(link.watched), want)
			}
			link.mu.Unlock()
		}
	})
}

func TestAFileWithAFalseProofHasNoOtherBytesForWholeReaders(t *testing.T) {
	inBubble(t, func(t *testing.T, store *coursetest.Store, library *course.Library) {
		file, content := addProven(store, func(f *manifest.File) { f.Parts[1].Proof[0]++ })
		for _, local := range []io.ReaderAt{nil, bytes.NewReader(content)} {
			reader := library.NewReader(t.Context(), file)
			reader.Local = local
			if got, err := io.ReadAll(reader); len(got) != partSize || !errors.Is(err, client.ErrMalformed) {
				t.Errorf("read %d bytes: %v", len(got), err)
			}
			reader.Close()
		}
	})
}

func TestAFileThatComesForwardsEndsShortIfItsSumIsFalse(t *testing.T) {
	inBubble(t, func(t *testing.T, store *coursetest.Store, library *course.Library) {
		file, content := addProven(store, func(f *manifest.File) { f.Sum[0]++ })
		newSlowLink(store, library, content)
		reader := forwardReader(t, library, file, 0, 0)
		defer reader.Close()
		if got, err := io.ReadAll(reader); len(got) >= len(content) || !errors.Is(err, course.ErrWrongSum) {
			t.Errorf("read %d bytes: %v", len(got), err)
		}
	})
}

func TestAFileIsTheSameWithAndWithoutProofs(t *testing.T) {
	inBubble(t, func(t *testing.T, store *coursetest.Store, library *course.Library) {
		file, content := addProven(store, honestly)
		reordered, _ := addProven(store, func(f *manifest.File) { slices.Reverse(f.Parts) })
		misproved, _ := addProven(store, func(f *manifest.File) { f.Parts[2].Proof[0]++ })
		earlier := store.AddFile(content, slices.Collect(slices.Chunk(content, partSize))...)
		for other, want := range map[manifest.Entry]bool{earlier: true, reordered: false, misproved: false} {
			if same, err := library.IsSameFile(t.Context(), other, file); same != want || err != nil {
				t.Errorf("%s: %v, %v", other.Key, same, err)
			}
		}
	})
}

func TestAWholeFileGoesForwardsOnlyUntilTheLinkHasProvedFast(t *testing.T) {
	inBubble(t, func(t *testing.T, store *coursetest.Store, library *course.Library) {
		file, content := addProven(store, honestly)
		store.Delay(func(blob.Key) time.Duration { return blockTime })
		watched := 0
		library.Watch = func(blob.Range, func(int64)) (blob.Excerpt, bool) { // nothing shows before the part is whole, as behind a relay
			watched++
			return &excerpt{nil, make(chan struct{})}, true
		}
		reader := library.NewReader(t.Context(), file)
		defer reader.Close()
		reader.Forwards, reader.Steady = true, true
		if got, err := io.ReadAll(reader); err != nil || !bytes.Equal(got, content) || watched != 1 {
			t.Errorf("read %d bytes, with %d parts forwards: %v", len(got), watched, err)
		}
	})
}

func TestAPartThatShowsAllAtOnceIsNoSignOfAFastLink(t *testing.T) {
	inBubble(t, func(t *testing.T, store *coursetest.Store, library *course.Library) {
		const partTime = 2 * time.Second
		file, content := addProven(store, honestly)
		store.Delay(func(key blob.Key) time.Duration {
			if key == file.Key {
				return 0
			}
			return partTime
		})
		var begun atomic.Int32
		library.Watch = func(r blob.Range, grown func(int64)) (blob.Excerpt, bool) {
			part := content[int64(begun.Add(1)-1)*partSize:]
			time.AfterFunc(partTime-2*time.Millisecond, func() { // a shelf tells of one growth at a time
				grown(r.From + 1)
				time.Sleep(time.Millisecond)
				grown(r.To)
			})
			return &excerpt{bytes.NewReader(part), make(chan struct{})}, true
		}
		reader := forwardReader(t, library, file, 0, 0)
		defer reader.Close()
		io.CopyN(io.Discard, reader, partSize)
		if time.Sleep(partTime / 2); begun.Load() != 2 {
			t.Errorf("%d parts have been begun", begun.Load())
		}
	})
}
