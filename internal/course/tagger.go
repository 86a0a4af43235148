package course

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course/memo"
	"driftwood/internal/due"
	"driftwood/internal/tag"
)

const (
	// A tree is tagged within taggingLimit, and that is remembered for as long again, for so many trees.
	taggingLimit, taggedTrees = time.Hour, 256
	// batchesAtOnce is a publisher's share of a node's verifications. Each may put so many blobs at once.
	batchesAtOnce, putsAtOnce = 4, 4
)

var errStillTagging = fmt.Errorf("%w: the machines that hold its files are still being told to keep them: ask again, and that goes on from where it is", client.ErrRetryLater)

// A Tagger gives the blobs of whole trees a tag. The work outlasts the call that began it, since a large tree takes minutes.
type Tagger struct {
	library *Library
	mu      sync.Mutex
	jobs    *memo.Table[tagging, *taggingJob]
}

type tagging struct {
	root  blob.Key
	claim tag.Claim
}

type taggingJob struct {
	done chan struct{}
	err  error // may be read once done is closed
}

// NewTagger returns one that reads and tags through a library's store.
func NewTagger(library *Library) *Tagger {
	return &Tagger{library: library, jobs: memo.New[tagging, *taggingJob](taggedTrees, 2*taggingLimit)}
}

// Tagged takes a publisher's word that it has just put or verified all of a tree with a claim.
func (t *Tagger) Tagged(root blob.Key, claim tag.Claim) {
	job := &taggingJob{done: make(chan struct{})}
	close(job.done)
	t.jobs.Put(tagging{root, claim}, job, 1)
}

// Tag returns nil once three holders of each of a tree's blobs have synced a claim. It passes over those of which no copy is left.
func (t *Tagger) Tag(ctx context.Context, root blob.Key, claim tag.Claim) error {
	job := t.begin(tagging{root, claim})
	select {
	case <-job.done:
		if job.err != nil {
			t.jobs.Forget(tagging{root, claim})
		}
		return job.err
	case <-time.After(due.Step(ctx) / 2): // the rest is for the edition's record
		return errStillTagging
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (t *Tagger) begin(what tagging) *taggingJob {
	t.mu.Lock()
	defer t.mu.Unlock()
	job, isBegun := t.jobs.Get(what)
	if !isBegun {
		job = &taggingJob{done: make(chan struct{})}
		t.jobs.Put(what, job, 1)
		go func() {
			defer close(job.done)
			ctx, cancel := context.WithTimeout(client.WithTag(context.Background(), what.claim.String()+client.Unread), taggingLimit)
			defer cancel()
			job.err = t.tagTree(ctx, what.root)
		}()
	}
	return job
}

func (t *Tagger) tagTree(ctx context.Context, key blob.Key) error {
	root, err := t.library.Root(ctx, key)
	if err != nil {
		return unlessBeyondHelp(".", err)
	}
	batches, ctx := errgroup.WithContext(ctx)
	batches.SetLimit(batchesAtOnce)
	batch := map[blob.Key]string{}
	send := func() {
		paths := batch
		batch = map[blob.Key]string{}
		batches.Go(func() error { return t.tagBatch(ctx, paths) })
	}
	err = t.library.EachBlob(ctx, root, func(path string, key blob.Key, unread error) {
		if unread = unlessBeyondHelp(path, unread); unread != nil {
			batches.Go(func() error { return unread })
		} else if batch[key] = path; len(batch) == client.MaxVerified {
			send()
		}
	})
	send()
	return cmp.Or(batches.Wait(), err)
}

// tagBatch puts the blobs again that fewer than three holders have answered for.
func (t *Tagger) tagBatch(ctx context.Context, paths map[blob.Key]string) error {
	store := t.library.store
	safe, err := client.Retry(ctx, repairPatience, func() ([]blob.Key, error) { return store.Verify(ctx, slices.Collect(maps.Keys(paths))) })
	if err != nil {
		return err
	}
	for _, key := range safe {
		delete(paths, key)
	}
	puts, ctx := errgroup.WithContext(ctx)
	puts.SetLimit(putsAtOnce)
	for key, path := range paths {
		puts.Go(func() error {
			body, err := store.Get(ctx, key, blob.MaxSize)
			if err == nil {
				err = store.Put(ctx, key, body)
			}
			return unlessBeyondHelp(path, err)
		})
	}
	return puts.Wait()
}

// unlessBeyondHelp is nil for a blob that no wait would bring within reach. A course can be named although it has such damage.
func unlessBeyondHelp(path string, err error) error {
	for _, final := range []error{nil, client.ErrGone, client.ErrNotFound, client.ErrLost, client.ErrGap, client.ErrMalformed} {
		if errors.Is(err, final) {
			return nil
		}
	}
	return fmt.Errorf("the holders of %q could not be told to keep it: %w", path, err)
}
