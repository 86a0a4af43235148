package publish

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/manifest"
)

// What an earlier tree had is not sent again, but nor is it taken on trust: its holders hash it anew, a batch at a time.

const (
	// minCopies is what an acknowledged put leaves.
	minCopies = 3
	// earlierPatience is how long a manifest of an earlier tree is waited for. It may be what was lost.
	earlierPatience = 5 * time.Second
	// Blobs that have just lost a holder are repaired from the others within seconds, and machines go
	// all the time. A publication waits that long, once, before it spends a laptop's uplink on them.
	repairPatience, repairPoll = 15 * time.Second, time.Second
	// A batch keeps its bodies, in case they must be put. It takes a quarter of the window, and so does their mending.
	batchBytes, mendsAtOnce = 4 << 20, 16
)

// A batch is blobs that were acknowledged before.
type batch struct {
	uploads []*upload
	bytes   int64
}

func (p *publication) addToBatch(u *upload) error {
	size := int64(len(u.body))
	if len(p.batch.uploads) == client.MaxVerified || p.batch.bytes+size > batchBytes {
		if err := p.sendBatch(); err != nil {
			return err
		}
	}
	p.batch = batch{append(p.batch.uploads, u), p.batch.bytes + size}
	return nil
}

func (p *publication) sendBatch() error {
	b := p.batch
	if len(b.uploads) == 0 {
		return nil
	}
	p.batch = batch{}
	return p.window.Go(max(b.bytes, batchBytes), func() error { return p.verify(b.uploads) })
}

// verify mends the blobs that are not shown to be safe.
func (p *publication) verify(uploads []*upload) error {
	keys := make([]blob.Key, len(uploads))
	for i, u := range uploads {
		keys[i] = u.key
	}
	safe, _ := p.store.Verify(p.ctx, keys) // if it fails, none is
	var mends errgroup.Group
	mends.SetLimit(mendsAtOnce)
	for _, u := range uploads {
		if slices.Contains(safe, u.key) {
			p.options.Progress(u.content, true)
		} else {
			mends.Go(func() error { return p.window.Heed(p.mend(u)) })
		}
	}
	return mends.Wait()
}

// mend puts a blob that was acknowledged before. Holders whose copies are sound fetch nothing,
// so it first gives repair a moment to make the others.
func (p *publication) mend(u *upload) error {
	for {
		copies, err := p.store.Copies(p.ctx, u.key)
		if err == nil && copies >= minCopies {
			return p.acknowledge(u, true)
		}
		if err != nil || copies == 0 || time.Now().After(p.repairsDue()) {
			return p.put(u)
		}
		select {
		case <-time.After(repairPoll):
		case <-p.ctx.Done():
			return context.Cause(p.ctx)
		}
	}
}

// learnEarlier notes the keys in the earlier trees. A tree that cannot be read is no failure: it may
// have gone to another network, and its parts are then sent like any others.
func (p *publication) learnEarlier() {
	library := course.NewLibrary(hasty{p.store})
	for _, key := range p.options.Earlier {
		root, err := library.Root(p.ctx, key)
		if err != nil || p.known[key] == earlier {
			continue
		}
		_ = library.Walk(p.ctx, root, func(_ string, entry manifest.Entry) error {
			if entry.IsCut() && p.known[entry.Key] == unknown {
				for span, err := range library.Spans(p.ctx, entry, 0) {
					if err != nil {
						return err
					}
					p.learn(span.Key, earlier)
				}
			}
			p.learn(entry.Key, earlier)
			return nil
		})
	}
}

// hasty gives up on a get early.
type hasty struct{ course.Store }

func (h hasty) Get(ctx context.Context, key blob.Key, limit int64) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, earlierPatience)
	defer cancel()
	return h.Store.Get(ctx, key, limit)
}
