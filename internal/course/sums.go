package course

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course/manifest"
	"driftwood/internal/course/memo"
	"driftwood/internal/due"
)

// A file that was cut is no blob, so its sha256sum is no key. Its publisher posts a hint under that sum:
// "this manifest makes that file". Anyone can post a false one, and no prefix of a file shows whether
// the whole has the right sum. So a hint is believed only after all its bytes have been hashed.

const (
	// hintPatience is how long a hint that may be lost can hold up those that are not.
	hintPatience = 10 * time.Second
	// maxProofs bounds the files being hashed at once, each of which may outlive its request.
	maxProofs = 8
	// proofTimeout ends the proof of a hint that goes on for ever. It allows 40 GB at 100 Mbit/s.
	proofTimeout = time.Hour
	// A proof holds for good, and a day of them spares a class the hashing of its lecture.
	rememberedProofs = 4096
	proofLifetime    = 24 * time.Hour
)

// ErrWrongSum says that a file's parts do not make the sha256sum that its manifest states.
var ErrWrongSum = manifest.Malformed("the parts do not make the file that it names")

func hintLabel(sum blob.Key) string { return "sha256/" + sum.String() }

// PostHint lets others find a file that was cut by its sha256sum.
func PostHint(ctx context.Context, store Store, file manifest.Entry) error {
	return store.PostNote(ctx, hintLabel(file.Sum), 0, fmt.Appendf(nil, "%s %d\n", file.Key, file.Size))
}

func parseHint(sum blob.Key, text []byte) (manifest.Entry, bool) {
	file := manifest.Entry{Kind: manifest.KindFile, Sum: sum}
	var key string
	_, err := fmt.Sscanf(string(text), "%s %d\n", &key, &file.Size)
	if err == nil {
		file.Key, err = blob.ParseKey(key)
	}
	return file, err == nil && file.Size > 0 && file.IsCut()
}

// TryHints offers try each file that is said to have this sum, until one is accepted. try must hash
// the whole file, and return ErrWrongSum for a false one. Small files come first, so a lie never
// costs more to expose than the truth costs to read.
func (l *Library) TryHints(ctx context.Context, sum blob.Key, try func(manifest.Entry) error) (manifest.Entry, error) {
	files, complete := l.hints(ctx, sum)
	verdict := fmt.Errorf("%w: no blob or file has the key %s", client.ErrNotFound, sum)
	if !complete {
		verdict = fmt.Errorf("%w: too few machines answer to say whether a file has the sha256sum %s", client.ErrRetryLater, sum)
	}
	for _, file := range files {
		switch err := try(file); {
		case errors.Is(err, client.ErrMalformed), errors.Is(err, client.ErrNotFound): // a lie
		case errors.Is(err, client.ErrRetryLater), errors.Is(err, client.ErrGone):
			verdict = err // perhaps the truth, so "not found" can no longer be the answer
		default:
			return file, err
		}
	}
	return manifest.Entry{}, verdict
}

// hints returns the files that are said to have this sum, smallest first.
func (l *Library) hints(ctx context.Context, sum blob.Key) (files []manifest.Entry, complete bool) {
	listing := ListAuthors(ctx, l.store, hintLabel(sum))
	var (
		mu      sync.Mutex
		readers sync.WaitGroup
	)
	ctx, cancel := context.WithTimeout(ctx, hintPatience)
	defer cancel()
	complete = listing.Complete
	for _, key := range listing.Keys {
		readers.Go(func() {
			text, err := l.store.ReadNote(ctx, key)
			mu.Lock()
			defer mu.Unlock()
			if file, ok := parseHint(sum, text); ok {
				files = append(files, file)
			}
			complete = complete && (err == nil || errors.Is(err, client.ErrGone))
		})
	}
	readers.Wait()
	slices.SortFunc(files, func(a, b manifest.Entry) int { return cmp.Or(cmp.Compare(a.Size, b.Size), a.Key.Compare(b.Key)) })
	return slices.Compact(files), complete
}

// Open returns what a key stands for: its Root, or else the file that has it as its sha256sum.
func (l *Library) Open(ctx context.Context, key blob.Key) (manifest.Entry, error) {
	return l.blobOrProof(ctx, key, l.Root)
}

// OpenBytes returns the file whose sha256sum is sum, even if its bytes look like a manifest.
func (l *Library) OpenBytes(ctx context.Context, sum blob.Key) (manifest.Entry, error) {
	return l.blobOrProof(ctx, sum, l.plainFile)
}

type proofs struct {
	proven  *memo.Table[blob.Key, manifest.Entry]
	running singleflight.Group
	room    *semaphore.Weighted
}

func newProofs() *proofs {
	return &proofs{
		proven: memo.New[blob.Key, manifest.Entry](rememberedProofs, proofLifetime),
		room:   semaphore.NewWeighted(maxProofs),
	}
}

func (l *Library) blobOrProof(ctx context.Context, key blob.Key, asBlob func(context.Context, blob.Key) (manifest.Entry, error)) (manifest.Entry, error) {
	if file, ok := l.proofs.proven.Get(key); ok {
		return file, nil
	}
	if entry, err := asBlob(ctx, key); !errors.Is(err, client.ErrNotFound) {
		return entry, err
	}
	// The proof goes on without its caller: a client that times out and asks again joins it.
	proof := l.proofs.running.DoChan(key.String(), func() (any, error) {
		if file, ok := l.proofs.proven.Get(key); ok { // an earlier proof ended while asBlob waited
			return file, nil
		}
		ctx, cancel := context.WithTimeout(due.Without(context.WithoutCancel(ctx)), proofTimeout)
		defer cancel()
		return l.TryHints(ctx, key, func(file manifest.Entry) error { return l.prove(ctx, file) })
	})
	select {
	case result := <-proof:
		return result.Val.(manifest.Entry), result.Err
	case <-ctx.Done():
		return manifest.Entry{}, context.Cause(ctx)
	}
}

func (l *Library) prove(ctx context.Context, file manifest.Entry) error {
	if !l.proofs.room.TryAcquire(1) {
		return fmt.Errorf("%w: %d other files are being checked against their sums", client.ErrRetryLater, maxProofs)
	}
	defer l.proofs.room.Release(1)
	reader := l.NewReader(ctx, file)
	defer reader.Close()
	if err := CheckSum(reader, file.Sum); err != nil {
		return err
	}
	l.proofs.proven.Put(file.Sum, file, 1)
	return nil
}

// CheckSum reads r to its end, and returns ErrWrongSum unless its bytes have this sha256sum.
func CheckSum(r io.Reader, sum blob.Key) error {
	hash := sha256.New()
	if _, err := io.Copy(hash, r); err != nil {
		return err
	}
	if blob.Key(hash.Sum(nil)) != sum {
		return ErrWrongSum
	}
	return nil
}
