package course

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/tag"
)

const (
	// batchesAtOnce is a publisher's share of a node's verifications. Each may put so many blobs at once.
	batchesAtOnce, putsAtOnce = 4, 4
	// maxTagged bounds the keys that a Tagging remembers, at about 40 MB. Any more are tagged once for each tree that has them.
	maxTagged = 1 << 19
)

var errStillTagging = fmt.Errorf("%w: the machines that hold its files are still being told to keep them: ask again, and that goes on from where it is", client.ErrRetryLater)

// Demand says which blobs a tree may lack. Any tree may lack those that were taken down, and none those that were freed.
type Demand bool

const (
	// AsItIs passes over blobs of which no copy is left, and whatever lies beneath them.
	AsItIs Demand = false
	// Whole is for a course with a release. A disk may yet bring a lost blob back, with a stamp that is dead.
	Whole Demand = true
)

// Damage is a blob of a tree that no wait would bring within reach.
type Damage struct {
	Path  string
	Cause error
}

func (d *Damage) Error() string {
	if errors.Is(d.Cause, client.ErrFreed) {
		return fmt.Sprintf("%q was retired, and the wait is over, so its space has been freed: publish the files again", d.Path)
	}
	return fmt.Sprintf("%q is damaged, so publish the files again: %v", d.Path, d.Cause)
}

// Unwrap is no client.ErrRetryLater, unless the blob was freed.
func (d *Damage) Unwrap() error {
	if errors.Is(d.Cause, client.ErrFreed) {
		return client.ErrFreed
	}
	return client.ErrConflict
}

// A Tagger gives the blobs of whole trees a tag. The work outlasts the call that began it, since a large tree takes minutes.
type Tagger struct {
	library *Library
	jobs    *Jobs[taggedTree]
}

type taggedTree struct {
	root blob.Key
	Need
}

// A Need is what the next edition of a course asks of its tree.
type Need struct {
	Claim  tag.Claim
	Demand Demand
	// Reopened is the number of the operator's last order about the course, or zero. Tags from before it may have been freed, whatever their stamp.
	Reopened uint32
	// TopOnly leaves out the folders in the tree's top.
	TopOnly bool
}

// NewTagger returns one that reads and tags through a library's store.
func NewTagger(library *Library) *Tagger { return &Tagger{library, NewJobs[taggedTree]()} }

// Tagged takes a publisher's word that it has just put or verified all of a tree with a claim. That cannot say when, so it counts for no course that was reopened.
func (t *Tagger) Tagged(root blob.Key, claim tag.Claim) {
	t.jobs.succeeded(taggedTree{root, Need{Claim: claim, Demand: AsItIs}})
	t.jobs.succeeded(taggedTree{root, Need{Claim: claim, Demand: Whole}})
}

// Tag is Tagging.Tag for one tree, within half the time of a call. The rest is for the edition's record.
func (t *Tagger) Tag(ctx context.Context, root blob.Key, need Need) error {
	isDone, err := t.jobs.Await(ctx, taggedTree{root, need}, func(ctx context.Context) error {
		tagging := t.library.Tagging(need.Claim, need.Demand)
		if need.TopOnly {
			return tagging.tagTop(ctx, root)
		}
		return tagging.Tag(ctx, root)
	})
	if err == nil && !isDone {
		return errStillTagging
	}
	return err
}

// A Tagging gives one claim to trees that may share blobs, one tree at a time.
type Tagging struct {
	library *Library
	claim   tag.Claim
	demand  Demand
	tagged  map[blob.Key]bool // by a Tag that has succeeded, or by the one under way
}

// Tagging begins one.
func (l *Library) Tagging(claim tag.Claim, demand Demand) *Tagging {
	return &Tagging{l, claim, demand, map[blob.Key]bool{}}
}

// Tag returns nil once three holders of each of a tree's blobs have synced the claim.
func (t *Tagging) Tag(ctx context.Context, key blob.Key) error {
	ctx = t.claiming(ctx)
	root, err := t.library.Root(ctx, key)
	if err != nil {
		return t.judge(".", err)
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
		if unread = t.judge(path, unread); unread != nil {
			batches.Go(func() error { return unread })
		} else if t.isNew(key) {
			if batch[key] = path; len(batch) == client.MaxVerified {
				send()
			}
		}
	})
	send()
	if err = cmp.Or(batches.Wait(), err); err != nil {
		clear(t.tagged)
	}
	return err
}

// tagTop is Tag for a folder's manifest, and for its files of one blob.
func (t *Tagging) tagTop(ctx context.Context, key blob.Key) error {
	root, err := t.library.Root(ctx, key)
	if err != nil {
		return err
	}
	entries, err := t.library.List(ctx, root)
	keys := []blob.Key{key}
	for _, entry := range entries {
		if !entry.IsFolder() {
			keys = append(keys, entry.Key)
		}
	}
	for some := range slices.Chunk(keys, client.MaxVerified) {
		err = cmp.Or(err, t.TagBlobs(ctx, some))
	}
	return err
}

// TagBlobs is Tag for up to client.MaxVerified blobs, and for nothing beneath them.
func (t *Tagging) TagBlobs(ctx context.Context, keys []blob.Key) error {
	paths := map[blob.Key]string{}
	for _, key := range keys {
		paths[key] = key.String()
	}
	return t.tagBatch(t.claiming(ctx), paths)
}

func (t *Tagging) claiming(ctx context.Context) context.Context {
	if t.claim.IsRaw() {
		return client.WithTag(ctx, "")
	}
	return client.WithTag(ctx, t.claim.String()+client.Unread)
}

func (t *Tagging) isNew(key blob.Key) bool {
	isNew := !t.tagged[key]
	if len(t.tagged) < maxTagged {
		t.tagged[key] = true
	}
	return isNew
}

// tagBatch puts the blobs again that fewer than three holders have answered for.
func (t *Tagging) tagBatch(ctx context.Context, paths map[blob.Key]string) error {
	if len(paths) == 0 {
		return nil
	}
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
				err = store.Put(client.BeyondQuota(ctx), key, body) // it was stored before
			}
			return t.judge(path, err)
		})
	}
	return puts.Wait()
}

// judge is nil if the tree can do without a blob that could not be read or put.
func (t *Tagging) judge(path string, err error) error {
	isFinal := slices.ContainsFunc([]error{client.ErrNotFound, client.ErrLost, client.ErrGap, client.ErrMalformed}, func(kind error) bool { return errors.Is(err, kind) })
	switch {
	case err == nil, errors.Is(err, client.ErrGone), isFinal && t.demand == AsItIs:
		return nil
	case isFinal, errors.Is(err, client.ErrFreed):
		return &Damage{path, err}
	}
	return fmt.Errorf("the holders of %q could not be told to keep it: %w", path, err)
}
