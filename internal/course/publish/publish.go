// Package publish turns files and folders into blobs and manifests. A publication succeeds only if
// every one of them is acknowledged, or is shown anew to be as safe. So publishing again mends a damaged tree.
package publish

import (
	"cmp"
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
)

// Options tune a publication. The zero value will do.
type Options struct {
	// Earlier are trees whose publication is known to have succeeded. A blob of theirs that is
	// short of copies is left to repair for a moment, and one that is not counts as reused.
	Earlier []blob.Key
	// Progress is told of bytes of content as they are acknowledged, or reused from before.
	// It is called from many goroutines.
	Progress func(bytes int64, reused bool)
	// Secret, if it is set, is that of a restricted course, and has every blob encrypted.
	Secret []byte
}

// Result is a finished publication.
type Result struct {
	Root  manifest.Entry
	Index manifest.Entry // if the tree is encrypted: the ordinary folder that lists all its blobs
	Sent  int64          // the bytes of the blobs that were new or short of copies, manifests included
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
	batch batch            // that is being gathered
	path  string           // of the file or folder that is being added, if it is on a disk
	sent  atomic.Int64

	ciphertexts map[blob.Key]int64 // with their sizes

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
	path    string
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
		return p.folderOf(file, name)
	})
}

// folderOf adds a folder that holds one file.
func (p *publication) folderOf(file manifest.Entry, name string) (manifest.Entry, error) {
	file.Name = name
	root, _, err := p.folder(manifest.Folder{file}, 0)
	return root, err
}

func run(ctx context.Context, store course.Store, options Options, build func(*publication) (manifest.Entry, error)) (Result, error) {
	if options.Progress == nil {
		options.Progress = func(int64, bool) {}
	}
	p := &publication{store: store, options: options, known: map[blob.Key]standing{}, ciphertexts: map[blob.Key]int64{}}
	p.window, p.ctx = course.NewWindow(ctx)
	p.repairsDue = sync.OnceValue(func() time.Time { return time.Now().Add(repairPatience) })
	p.learnEarlier()
	root, err := build(p)
	var index manifest.Entry
	if err == nil && options.Secret != nil {
		index, err = p.index()
	}
	if err == nil {
		err = p.finish()
	}
	if err := p.window.Close(err); err != nil {
		return Result{}, err
	}
	return Result{Root: root, Index: index, Sent: p.sent.Load()}, nil
}

func (p *publication) learn(key blob.Key, s standing) {
	if len(p.known) < maxKnown || p.known[key] != unknown {
		p.known[key] = s
	}
}

// add hands over a blob, and sends the one before it. It returns that as a file of one blob.
func (p *publication) add(body []byte, content int64) (manifest.Entry, error) {
	secret, sum := p.secretFor(body)
	secret.Crypt(body, 0)
	key, err := p.addHashed(blob.KeyOf(body), body, content)
	return manifest.Entry{Kind: manifest.KindFile, Key: key, Sum: cmp.Or(sum, key), Size: int64(len(body)), Secret: secret, IsOneBlob: secret != ""}, err
}

func (p *publication) addHashed(key blob.Key, body []byte, content int64) (blob.Key, error) {
	if p.options.Secret != nil {
		p.ciphertexts[key] = int64(len(body))
	}
	previous := p.last
	p.last = &upload{key, body, content, p.path}
	if previous == nil {
		return p.last.key, nil
	}
	switch p.known[previous.key] {
	case inHand:
		p.options.Progress(previous.content, true)
		return p.last.key, nil
	case earlier:
		p.learn(previous.key, inHand)
		return p.last.key, p.addToBatch(previous)
	}
	p.learn(previous.key, inHand)
	return p.last.key, p.window.Go(int64(len(previous.body)), func() error { return p.put(previous) })
}

// A putError names its own path, since it comes to light while a later file is being read.
type putError struct {
	path string
	err  error
}

func (e putError) Unwrap() error { return e.err }

func (e putError) Error() string {
	if e.path == "" {
		return e.err.Error()
	}
	return at(e.path, e.err).Error()
}

func (p *publication) put(u *upload) error { return p.acknowledge(u, false) }

func (p *publication) acknowledge(u *upload, reused bool) error {
	if err := p.store.Put(p.ctx, u.key, u.body); err != nil {
		return putError{u.path, fmt.Errorf("put %s: %w", u.key, err)}
	}
	if !reused {
		p.sent.Add(int64(len(u.body)))
	}
	p.options.Progress(u.content, reused)
	return nil
}

// flush waits until every blob but the last is acknowledged.
func (p *publication) flush() error {
	if err := p.sendBatch(); err != nil {
		return err
	}
	return p.window.Wait()
}

// finish puts the root once all else is acknowledged, and then the hints. So neither a root nor a
// hint ever leads a reader to a part that is missing.
func (p *publication) finish() error {
	if err := p.flush(); err != nil {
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
