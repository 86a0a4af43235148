// Package publish turns files and folders into blobs and manifests. A publication succeeds only if
// the network acknowledges every one of them anew, so publishing again mends a damaged tree.
package publish

import (
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/manifest"
)

const (
	// maxKnown bounds the keys remembered: a terabyte of parts, in about 40 MB. Beyond it parts count as new.
	maxKnown = 1 << 19
	// minCopies is what an acknowledged put leaves.
	minCopies = 3
	// earlierPatience is how long a manifest of an earlier tree is waited for. It may be what was lost.
	earlierPatience = 5 * time.Second
	// Blobs that have just lost a holder are repaired from the others within seconds, and machines go
	// all the time. A publication waits that long, once, before it spends a laptop's uplink on them.
	repairPatience, repairPoll = 15 * time.Second, time.Second
)

// Options tune a publication. The zero value will do.
type Options struct {
	// Earlier are trees whose publication is known to have succeeded. A blob of theirs that is
	// short of copies is left to repair for a moment, and one that is not counts as reused.
	Earlier []blob.Key
	// Progress is told of bytes of content as they are acknowledged, or reused from before.
	// It is called from many goroutines.
	Progress func(bytes int64, reused bool)
}

// Result is a finished publication.
type Result struct {
	Root manifest.Entry
	Sent int64 // the bytes of the blobs that were new or short of copies, manifests included
}

// publication is the work on one tree. One goroutine reads, cuts and hashes, children before their
// parents, while the window puts.
type publication struct {
	ctx     context.Context
	store   course.Store
	options Options
	window  *course.Window

	known map[blob.Key]standing
	hints []manifest.Entry // the files that were cut
	last  *upload          // held back, because the last blob is the root
	sent  atomic.Int64

	repairsDue func() time.Time // repairPatience after its first call
}

// standing is what a publication knows of a key.
type standing uint8

const (
	unknown standing = iota
	earlier          // it was acknowledged once
	inHand           // the window has it, or has seen to it
)

type upload struct {
	key     blob.Key
	body    []byte
	content int64 // the bytes of files in it: none for a manifest
}

// Stream publishes the bytes of r as a file. If name is not empty, the root is a folder that holds the file.
func Stream(ctx context.Context, store course.Store, name string, r io.Reader, options Options) (Result, error) {
	return run(ctx, store, options, func(p *publication) (manifest.Entry, error) {
		if name == "" {
			return p.file(r, true)
		}
		if err := manifest.CheckName(name); err != nil {
			return manifest.Entry{}, err
		}
		file, err := p.file(r, false)
		if err != nil {
			return manifest.Entry{}, err
		}
		file.Name = name
		root, _, err := p.folder(manifest.Folder{file}, 0)
		return root, err
	})
}

func run(ctx context.Context, store course.Store, options Options, build func(*publication) (manifest.Entry, error)) (Result, error) {
	if options.Progress == nil {
		options.Progress = func(int64, bool) {}
	}
	p := &publication{store: store, options: options, known: map[blob.Key]standing{}}
	p.window, p.ctx = course.NewWindow(ctx)
	p.repairsDue = sync.OnceValue(func() time.Time { return time.Now().Add(repairPatience) })
	p.learnEarlier()
	root, err := build(p)
	if err == nil {
		err = p.finish()
	}
	if err := p.window.Close(err); err != nil {
		return Result{}, err
	}
	return Result{Root: root, Sent: p.sent.Load()}, nil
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

func (p *publication) learn(key blob.Key, s standing) {
	if len(p.known) < maxKnown || p.known[key] != unknown {
		p.known[key] = s
	}
}

// add hands over a blob, and sends the one before it.
func (p *publication) add(body []byte, content int64) (blob.Key, error) {
	previous := p.last
	p.last = &upload{blob.KeyOf(body), body, content}
	if previous == nil {
		return p.last.key, nil
	}
	store := p.put
	switch p.known[previous.key] {
	case inHand:
		p.options.Progress(previous.content, true)
		return p.last.key, nil
	case earlier:
		store = p.mend
	}
	p.learn(previous.key, inHand)
	return p.last.key, p.window.Go(int64(len(previous.body)), func() error { return store(previous) })
}

// mend puts a blob that was acknowledged before. Its copies may have rotted, and only a put has their holders hash them.
// Those that are sound fetch nothing, so it first gives repair a moment to make the others.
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

func (p *publication) put(u *upload) error { return p.acknowledge(u, false) }

func (p *publication) acknowledge(u *upload, reused bool) error {
	if err := p.store.Put(p.ctx, u.key, u.body); err != nil {
		return fmt.Errorf("put %s: %w", u.key, err)
	}
	if !reused {
		p.sent.Add(int64(len(u.body)))
	}
	p.options.Progress(u.content, reused)
	return nil
}

// finish puts the root once all else is acknowledged, and then the hints. So neither a root nor a
// hint ever leads a reader to a part that is missing.
func (p *publication) finish() error {
	if err := p.window.Wait(); err != nil {
		return err
	}
	if err := p.put(p.last); err != nil {
		return err
	}
	for _, file := range p.hints {
		if err := p.window.Go(0, func() error { return course.PostHint(p.ctx, p.store, file) }); err != nil {
			return err
		}
	}
	return nil
}
