// Package pinned keeps sets of blobs that nothing evicts: a directory for each set, with a file of bare bytes for each
// blob, and a small state that its user defines. A set exists for as long as its state file does.
package pinned

import (
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"sync"

	"driftwood/internal/blob"
	"driftwood/internal/disk"
	"driftwood/internal/disk/spool"
	"driftwood/internal/disk/vfs"
)

const (
	top = "followed"

	// floor is the free disk that is left to the machine's owner, as by durable copies.
	floor = 512 << 20
	// readMemory holds the bodies that are being read. Beyond it they are read from their files.
	readMemory = 32 << 20
	// A set's directory is a random tag, a dash and its name. So a new set need not wait while an old one is erased.
	tagLength = 8
)

// A Queue gives the blobs of sets their turns among the disk's other work.
type Queue interface {
	// ReadInTurn gives up on a disk that hangs or is far behind.
	ReadInTurn(ctx context.Context, size int64, load func() (*spool.Body, error)) (*spool.Body, error)
	WriteInTurn(size int64, write func() error) error
}

// noQueue is for a disk that has no other work.
type noQueue struct{ *vfs.Watchdog }

func (q noQueue) ReadInTurn(_ context.Context, _ int64, load func() (*spool.Body, error)) (*spool.Body, error) {
	return vfs.Await(q.Watchdog, load, func(late *spool.Body) { late.Close() })
}

func (noQueue) WriteInTurn(_ int64, write func() error) error { return write() }

// Folder holds sets. It is safe for concurrent use. A reader never waits for a disk that hangs, but one who changes a set does.
type Folder struct {
	// Queue may be replaced before the sets are used.
	Queue Queue

	fs     *vfs.Watchdog
	spool  *spool.Spool
	limits disk.Limits

	mu   sync.Mutex
	sets []*Set // that have not been erased. The slice is replaced, and never changed
}

// Open returns the sets in a data folder, and erases what is left of others. After an error the folder has no sets.
func Open(fsys vfs.FS) (f *Folder, sets []*Set, err error) {
	f = &Folder{fs: vfs.Watch(fsys), limits: disk.Limits{Floor: floor}}
	f.Queue, f.spool = noQueue{f.fs}, spool.ForLoading(f.fs, readMemory)
	var dirs []string
	err = f.fs.List(top, func(dir string) { dirs = append(dirs, dir) })
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return f, nil, err
	}
	for _, dir := range dirs {
		if strings.Index(dir, "-") != tagLength {
			continue
		}
		set := f.set(dir)
		if _, err := set.State(); errors.Is(err, fs.ErrNotExist) {
			go set.Erase()
			continue
		}
		_ = set.Recount() // it then seems empty, until its user recounts it and learns why
		sets = append(sets, set)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.sets = slices.Clone(sets)
	return f, sets, nil
}

// Create makes an empty set, which outlasts a restart once it has been saved. Its name must be fit for a file.
func (f *Folder) Create(name string) (*Set, error) {
	set := f.set(rand.Text()[:tagLength] + "-" + name)
	if err := set.makeDir(); err != nil {
		return set, explain(err)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.sets = append(slices.Clip(f.sets), set)
	return set, nil
}

func (f *Folder) forget(set *Set) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.sets = slices.DeleteFunc(slices.Clone(f.sets), func(s *Set) bool { return s == set })
}

func (f *Folder) all() []*Set {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.sets
}

// Keys lists the blobs of all sets, in no order.
func (f *Folder) Keys() (keys []blob.Key) {
	for _, set := range f.all() {
		keys = append(keys, set.Keys()...)
	}
	return keys
}

// Size reports whether any set has a blob, without touching the disk.
func (f *Folder) Size(key blob.Key) (int64, bool) {
	for _, set := range f.all() {
		if size, ok := set.size(key); ok {
			return size, true
		}
	}
	return 0, false
}

// Load reads a checked blob of any set into the caller's spool. The caller has the disk's turn.
func (f *Folder) Load(key blob.Key, into *spool.Spool) (*spool.Body, error) {
	for _, set := range f.all() {
		if set.Has(key) {
			return set.load(key, into)
		}
	}
	return nil, fs.ErrNotExist
}
