package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/manifest"
)

const (
	// maxBlobs bounds a plan's memory. It is a million small files, or two terabytes of large ones.
	maxBlobs = 1 << 20
	// maxMisses is how many parts may fail before the network counts as gone, until the next round.
	maxMisses = 16
	// maxOutlines bounds the bytes of earlier editions' folders that are kept.
	maxOutlines = 4 << 20
)

var (
	errManyBlobs    = fmt.Errorf("%w: a followed course may have %d files and parts at most: use `driftwood fetch`", client.ErrTooLarge, maxBlobs)
	errManyOutlines = errors.New("the earlier editions have too many folders")
)

// A plan is the blobs that an edition needs. Making one puts the manifests on the shelf, and fetch adds the parts.
type plan struct {
	shelf     Shelf
	gate      *gate
	network   course.Store
	manifests *course.Library
	puts      singleflight.Group
	takenDown atomic.Int64
	absent    []string // the followed paths that the edition lacks

	mu    sync.Mutex
	sizes map[blob.Key]int64
	bytes int64 // their sum
}

func (c *followed) newPlan() *plan {
	p := &plan{shelf: c.shelf, gate: c.gate, network: course.Unhurried(c.Store, patience), sizes: map[blob.Key]int64{}}
	p.manifests = course.NewLibrary(shelving{p.network, p})
	p.manifests.Unlock = c.Unlock
	return p
}

// shelving is a Store that adds whatever is got from it to a plan, and to its shelf.
type shelving struct {
	course.Store
	plan *plan
}

func (s shelving) Get(ctx context.Context, key blob.Key, limit int64) ([]byte, error) {
	body, err := s.Store.Get(ctx, key, limit)
	if err != nil {
		return nil, err
	}
	if blob.KeyOf(body) != key {
		return nil, client.ErrWrongHash
	}
	return body, errors.Join(s.plan.need(key, int64(len(body))), s.plan.put(key, body))
}

func (p *plan) put(key blob.Key, body []byte) error {
	_, err, _ := p.puts.Do(string(key[:]), func() (any, error) {
		if p.shelf.Has(key) {
			return nil, nil
		}
		return nil, p.shelf.Put(key, body)
	})
	return diskError(err)
}

func (p *plan) need(key blob.Key, size int64) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch known, ok := p.sizes[key]; {
	case ok && known != size:
		return manifest.Malformed("%s is said to have both %d and %d bytes", key, known, size)
	case ok:
		return nil
	case len(p.sizes) == maxBlobs:
		return errManyBlobs
	}
	p.sizes[key], p.bytes = size, p.bytes+size
	return nil
}

func (p *plan) needs(key blob.Key) bool {
	_, ok := p.sizes[key]
	return ok
}

// addEdition adds an edition's tree, and as far as they can be had the folders of those before it.
func (p *plan) addEdition(ctx context.Context, e edition) error {
	level, err := p.tops(ctx, e)
	seen := map[manifest.Entry]bool{}
	for err == nil && len(level) > 0 {
		level, err = p.addLevel(ctx, level, seen)
	}
	if err != nil {
		return err
	}
	limit := p.bytes + maxOutlines
	for _, earlier := range e.Histories[p.shelf.Name()] {
		if p.addOutline(ctx, earlier.Key, seen, limit) != nil {
			break
		}
	}
	return ctx.Err()
}

// isNew reports whether the same content has not been seen before, under whatever name.
func isNew(entry manifest.Entry, seen map[manifest.Entry]bool) bool {
	entry.Name = ""
	was := seen[entry]
	seen[entry] = true
	return !was
}

// addLevel reads the manifests of some entries side by side, and returns what is in the folders among them.
func (p *plan) addLevel(ctx context.Context, level []manifest.Entry, seen map[manifest.Entry]bool) (next []manifest.Entry, err error) {
	window, ctx := course.NewWindow(ctx)
	add := func(entry manifest.Entry) error {
		if !entry.IsFolder() {
			return p.unlessTakenDown(p.addFile(ctx, entry))
		}
		entries, err := p.manifests.List(ctx, entry)
		p.mu.Lock()
		defer p.mu.Unlock()
		if next = append(next, entries...); len(next) > maxBlobs {
			return errManyBlobs
		}
		return p.unlessTakenDown(err)
	}
	for i := 0; i < len(level) && err == nil; i++ {
		switch entry := level[i]; {
		case !entry.IsFolder() && !entry.IsCut(): // it has no manifest
			err = add(entry)
		case isNew(entry, seen):
			err = window.Go(manifest.MaxPartsSize, func() error { return add(entry) })
		}
	}
	err = window.Close(err)
	return next, err
}

func (p *plan) addFile(ctx context.Context, file manifest.Entry) error {
	if err := p.manifests.CheckTakedown(ctx, file); err != nil {
		return err
	}
	for span, err := range p.manifests.Spans(ctx, file, 0) {
		if err == nil {
			err = p.need(span.Key, span.Size)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// addOutline adds a tree's folders, which tell what file each path had, until the plan has limit bytes.
func (p *plan) addOutline(ctx context.Context, key blob.Key, seen map[manifest.Entry]bool, limit int64) error {
	root, err := p.manifests.Root(ctx, key)
	for queue := []manifest.Entry{root}; err == nil && len(queue) > 0; queue = queue[1:] {
		if p.bytes > limit {
			return errManyOutlines
		}
		if queue[0].IsFolder() && isNew(queue[0], seen) {
			var entries manifest.Folder
			entries, err = p.manifests.List(ctx, queue[0])
			queue = append(queue, entries...)
		}
	}
	return err
}

// unlessTakenDown counts what was taken down, since the rest of the course is still worth having.
func (p *plan) unlessTakenDown(err error) error {
	if errors.Is(err, client.ErrGone) {
		p.takenDown.Add(1)
		return nil
	}
	return err
}

// measure returns the bytes that are needed, and those of them that the shelf lacks.
func (p *plan) measure() (size, lacking int64) {
	for key, size := range p.sizes {
		if !p.shelf.Has(key) {
			lacking += size
		}
	}
	return p.bytes, lacking
}

// fetch puts what is lacking on the shelf. A few parts that cannot be had do not keep the others away.
func (p *plan) fetch(ctx context.Context, advance func(bytes int64)) error {
	parts, misses := course.NewLibrary(p.network), make(chan error, maxMisses)
	window, ctx := course.NewWindow(ctx)
	fetchOne := func(part course.Span) error {
		body, err := p.gate.pass(ctx, func(ctx context.Context) ([]byte, error) { return parts.Read(ctx, part) })
		if p.unlessTakenDown(err) != nil {
			select {
			case misses <- err:
				return nil
			default:
				return err
			}
		}
		if err == nil {
			if err := p.put(part.Key, body); err != nil {
				return err
			}
		}
		advance(part.Size)
		return nil
	}
	for key, size := range p.sizes {
		if p.shelf.Has(key) {
			continue
		}
		if err := window.Go(size, func() error { return fetchOne(course.Span{Key: key, Size: size}) }); err != nil {
			break
		}
	}
	err := window.Close(nil)
	close(misses)
	return cmp.Or(err, <-misses)
}
