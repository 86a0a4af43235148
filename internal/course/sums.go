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

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course/manifest"
	"driftwood/internal/due"
	"driftwood/internal/ring"
)

// A file that was cut is no blob, so its sha256sum is no key. Its publisher posts a hint under that sum:
// "this manifest makes that file". Anyone can post a false one, and no prefix of a file shows whether
// the whole has the right sum. So a hint is believed only after all its bytes have been hashed.

const (
	// hintPatience is how long a hint that may be lost can hold up its author's others.
	hintPatience = 10 * time.Second
	// maxHintReads bounds the hints that all searches read at once.
	maxHintReads = 1024
	// hintsAfter is how long a key is sought as a blob alone, and then the pause between searches for its hints.
	hintsAfter = time.Second
	// A file of up to provedFirst is always hashed before it is used. The cache holds a hundred such for their second reading.
	provedFirst = 16 << 20
	// A search goes on without its caller for linger, and then while it makes headway. So a client that asks again finds its proof under way.
	linger, maxLingering = time.Minute, 256
)

var (
	errAnswered = errors.New("the call has its answer")
	errUnlisted = fmt.Errorf("%w: cannot tell whether a file has the sha256sum", client.ErrRetryLater)
)

// ErrWrongSum says that a file's parts do not make the sha256sum that its manifest states.
var ErrWrongSum = manifest.Malformed("the parts do not make the file that it names")

func hintLabel(sum blob.Key) string { return "sha256/" + sum.String() }

// HintLabel is that of the notes by which a file that was cut is found.
func HintLabel(file manifest.Entry) blob.Label { return blob.LabelFor(hintLabel(file.Sum)) }

// PostHint lets others find a file that was cut by its sha256sum.
// If only the note was taken down, as a lost one may be, the next serial replaces it.
func PostHint(ctx context.Context, store Store, file manifest.Entry) error {
	const serials = 4
	err := client.ErrGone
	for serial := uint32(0); serial < serials && errors.Is(err, client.ErrGone); serial++ {
		err = store.PostNote(ctx, hintLabel(file.Sum), serial, fmt.Appendf(nil, "%s %d\n", file.Key, file.Size))
	}
	return err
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

// Open returns what a key stands for: its Root, or else the file that has it as its sha256sum.
func (l *Library) Open(ctx context.Context, key blob.Key) (manifest.Entry, error) {
	if l.Kept != nil {
		key = l.Kept(key)
	}
	// A manifest's key is the true sum of its text, and must not come to stand for that.
	return l.blobOrProof(ctx, key, l.Root, func(file provenFile) bool { return !file.likeManifest })
}

// OpenBytes returns the file whose sha256sum is sum, even if its bytes look like a manifest.
func (l *Library) OpenBytes(ctx context.Context, sum blob.Key) (manifest.Entry, error) {
	return l.blobOrProof(ctx, sum, l.plainFile, func(provenFile) bool { return true })
}

// OpenLikely is OpenBytes for one who will read the file from its start to its end, and can throw a broken answer away.
// It spares a large file its proof if no blob has that sum and all its hints agree. A Reader of it
// may then hand out other bytes, and fails with ErrWrongSum before their end.
func (l *Library) OpenLikely(ctx context.Context, sum blob.Key) (manifest.Entry, error) {
	orLikely := func(ctx context.Context, sum blob.Key) (manifest.Entry, error) {
		file, err := l.plainFile(ctx, sum)
		if !errors.Is(err, client.ErrNotFound) {
			return file, err
		}
		if likely, ok := l.Undisputed(ctx, sum); ok {
			return likely, nil
		}
		return file, err
	}
	return l.blobOrProof(ctx, sum, orLikely, func(provenFile) bool { return true })
}

// Undisputed returns the one file that all the hints of a sum name, if it is large and has yet to be read.
func (l *Library) Undisputed(ctx context.Context, sum blob.Key) (manifest.Entry, bool) {
	listing := ListAuthors(ctx, l.store, hintLabel(sum))
	files, complete := l.readHints(ctx, sum, listing.Keys)
	if !listing.Complete || !complete || len(files) != 1 {
		return manifest.Entry{}, false
	}
	if files[0].Size <= provedFirst || l.proofs.verdictOn(files[0]) != unread {
		return manifest.Entry{}, false
	}
	_, err := l.outerParts(ctx, files[0])
	return files[0], err == nil
}

// blobOrProof seeks a key both as a blob and as a sum, since the blob's absence may never be proved.
// serves says whether a file will do even if there is such a blob.
func (l *Library) blobOrProof(ctx context.Context, key blob.Key, asBlob func(context.Context, blob.Key) (manifest.Entry, error), serves func(provenFile) bool) (manifest.Entry, error) {
	if file, ok := l.remembered(ctx, key); ok && serves(file) {
		return file.Entry, nil
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(errAnswered)
	giveUp := time.Now().Add(due.Patience(ctx, l.patience))
	direct := begin(func() (manifest.Entry, error) { return asBlob(ctx, key) })
	isAnswered := func() bool {
		return direct.isDone() && !errors.Is(direct.err, client.ErrNotFound) && !errors.Is(direct.err, client.ErrRetryLater)
	}
	if direct.await(hintsAfter); isAnswered() {
		return direct.value, direct.err
	}
	hinted := begin(func() (provenFile, error) {
		for {
			file, err := l.search(ctx, key, giveUp, func(ctx context.Context) (provenFile, error) { return l.tryHints(ctx, key, l.prove) })
			if !errors.Is(err, client.ErrRetryLater) || direct.await(hintsAfter) {
				return file, err
			}
		}
	})
	select {
	case <-direct.done:
	case <-hinted.done:
		if hinted.err == nil && serves(hinted.value) {
			return hinted.value.Entry, nil
		}
	}
	if <-direct.done; isAnswered() {
		return direct.value, direct.err
	}
	if <-hinted.done; errors.Is(direct.err, client.ErrNotFound) || hinted.err == nil && serves(hinted.value) {
		return hinted.value.Entry, hinted.err
	}
	if errors.Is(direct.err, client.ErrGap) && errors.Is(hinted.err, client.ErrRetryLater) && !errors.Is(hinted.err, errUnlisted) {
		return manifest.Entry{}, hinted.err // a hint may be true, so it is worth asking again
	}
	return manifest.Entry{}, direct.err
}

// search runs find, and waits for it until giveUp, or while any proof of the sum makes headway.
// Each call has a search of its own, because one that began earlier may have missed a push.
func (l *Library) search(ctx context.Context, sum blob.Key, giveUp time.Time, find func(context.Context) (provenFile, error)) (provenFile, error) {
	detached, cancel := context.WithCancel(context.WithoutCancel(ctx))
	found := begin(func() (provenFile, error) { return find(detached) })
	defer func() {
		if found.isDone() || context.Cause(ctx) == errAnswered || !l.proofs.lingering.TryAcquire(1) {
			cancel()
			return
		}
		go func() {
			defer l.proofs.lingering.Release(1)
			for !found.await(linger) && time.Since(l.proofs.busyUntil(sum)) < linger {
			}
			cancel()
		}()
	}()
	for {
		wait := max(time.Until(giveUp), time.Until(l.proofs.busyUntil(sum).Add(l.patience)))
		if wait <= 0 {
			return provenFile{}, fmt.Errorf("%w: the files that are said to have the sha256sum %s are still being checked", client.ErrRetryLater, sum)
		}
		select {
		case <-found.done:
			return found.value, found.err
		case <-ctx.Done():
			return provenFile{}, context.Cause(ctx)
		case <-time.After(wait):
		}
	}
}

// tryHints has try accept one of the files that are said to have this sum. Each author's hints are tried beside the others',
// so a lie, however slow to read, holds up only its own author's.
func (l *Library) tryHints(ctx context.Context, sum blob.Key, try trial) (provenFile, error) {
	listing := ListAuthors(ctx, l.store, hintLabel(sum))
	if file, ok := l.remembered(ctx, sum); ok {
		return file, nil
	}
	return l.tryListed(ctx, sum, listing, try)
}

// A trial accepts or refuses a file that some author says has a sum.
type trial func(ctx context.Context, author ring.ID, file manifest.Entry) (provenFile, error)

func (l *Library) tryListed(ctx context.Context, sum blob.Key, listing Listing, try trial) (provenFile, error) {
	verdict := fmt.Errorf("%w: no blob or file has the key %s", client.ErrNotFound, sum)
	if !listing.Complete {
		verdict = fmt.Errorf("%w %s: %w", errUnlisted, sum, cmp.Or(listing.Gap, errors.New("too few machines answer")))
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		mu      sync.Mutex
		truth   provenFile
		authors sync.WaitGroup
	)
	heed := func(file provenFile, err error) {
		mu.Lock()
		defer mu.Unlock()
		switch {
		case verdict == nil, errors.Is(err, client.ErrMalformed), errors.Is(err, client.ErrNotFound): // a lie
		case err == nil:
			truth, verdict = file, nil
			cancel()
		case errors.Is(err, client.ErrFreed) && errors.Is(verdict, client.ErrRetryLater): // another manifest may stand
		case !errors.Is(verdict, client.ErrRetryLater), errors.Is(err, client.ErrRetryLater): // perhaps the truth, so "not found" can no longer be the answer
			verdict = err
		}
	}
	for i, key := range listing.Keys {
		author := key.Author()
		if i > 0 && listing.Keys[i-1].Author() == author {
			continue
		}
		authors.Go(func() {
			files, complete := l.readHints(ctx, sum, listing.By(author))
			if !complete {
				heed(provenFile{}, fmt.Errorf("%w: a hint of the file with the sha256sum %s is out of reach", client.ErrRetryLater, sum))
			}
			for _, file := range files {
				heed(try(ctx, author, file))
			}
		})
	}
	authors.Wait()
	return truth, verdict
}

// readHints returns the files that some notes name, smallest first.
func (l *Library) readHints(ctx context.Context, sum blob.Key, notes []blob.Key) (files []manifest.Entry, complete bool) {
	var (
		mu      sync.Mutex
		readers sync.WaitGroup
	)
	ctx, cancel := context.WithTimeout(ctx, hintPatience)
	defer cancel()
	complete = true
	var turn error
	for _, key := range notes {
		if turn = l.hintReads.Acquire(ctx, 1); turn != nil {
			break
		}
		readers.Go(func() {
			defer l.hintReads.Release(1)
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
	return slices.Compact(files), complete && turn == nil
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
