package vfs

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"driftwood/internal/host/fileid"
)

const (
	// Patience is how long an operation may take before the disk counts as hanging. It is long for the
	// slowest disk that works, and leaves a client most of its ten seconds.
	Patience = 3 * time.Second
	// deadAfter is how long a disk may finish no read, while one waits, before its files count as out of reach.
	deadAfter = 10 * time.Second
	// An operation that ends within leastDiskTime may have been answered from memory, and is no sign that the disk works.
	leastDiskTime = 5 * time.Millisecond
	// maxStuck bounds the operations of each kind that wait for a disk of which only a part hangs, and
	// the work that callers have walked away from. Each holds a thread.
	maxStuck = 256
	// maxThreads bounds those that are in the kernel at once, on a disk that is only slow too. The rest wait as goroutines.
	// It leaves room beside a part that hangs. A process that may not have so many threads takes fewer: see host.SpareThreads.
	maxThreads = maxStuck + 64
)

// ErrHung means that the disk has stopped answering. It may pass.
var ErrHung = errors.New("this node's disk hangs")

// Watchdog is the one way to a running node's disk. It bounds the threads that wait for the FS below it, and notices when that hangs.
// No system call can be called back, so what has begun ends when the disk recovers, and leaves the files as it always would.
// But no more files are opened meanwhile, and callers can walk away (Await). Reads and writes are judged apart: a frozen volume still reads.
type Watchdog struct {
	FS
	reads, writes operations
	lookups       operations // of paths. The kernel may answer those from memory, so their end is no sign that reads work
	abandoned     atomic.Int32
	glances       atomic.Int32 // the files of OpenCached

	mu     sync.Mutex
	saving map[string]*save // by file: the one that waits for the save under way, or nil
}

// Watch returns fsys itself if that is a Watchdog.
func Watch(fsys FS) *Watchdog {
	if w, ok := fsys.(*Watchdog); ok {
		return w
	}
	return &Watchdog{FS: fsys}
}

// Hangs reports whether any operation is overdue.
func (w *Watchdog) Hangs() bool {
	return max(w.reads.longest(), w.writes.longest(), w.lookups.longest()) >= Patience
}

// Dead reports whether the disk has finished nothing for so long that nobody should count on the files. One that is only far behind is not.
func (w *Watchdog) Dead() bool {
	return min(max(w.reads.longest(), w.lookups.longest()), w.reads.sinceProgress()) >= deadAfter
}

func (w *Watchdog) Create(name string) (File, error) { return w.open(&w.writes, w.FS.Create, name) }
func (w *Watchdog) Open(name string) (File, error)   { return w.open(&w.reads, w.FS.Open, name) }
func (w *Watchdog) Edit(name string) (File, error)   { return w.open(&w.reads, w.FS.Edit, name) }

func (w *Watchdog) open(kind *operations, open func(string) (File, error), name string) (File, error) {
	if kind.stuck() || kind.isOverdue(name) {
		return nil, ErrHung
	}
	defer kind.end(kind.begin(name))
	file, err := open(name)
	if err != nil {
		return nil, err
	}
	return watchedFile{file, w, name}, nil
}

func (w *Watchdog) Free(dir string) (int64, error) {
	if w.reads.stuck() {
		return 0, ErrHung
	}
	defer w.reads.end(w.reads.begin(""))
	return w.FS.Free(dir)
}

// List watches the wait for each name, since a whole listing may take long.
func (w *Watchdog) List(dir string, visit func(string)) error {
	wait := w.reads.begin("")
	defer func() { w.reads.end(wait) }()
	return w.FS.List(dir, func(name string) {
		w.reads.end(wait)
		visit(name)
		wait = w.reads.begin("")
	})
}

func (w *Watchdog) CheckPath() error {
	defer w.lookups.end(w.lookups.begin(""))
	return w.FS.CheckPath()
}

func (w *Watchdog) Mkdir(dir string) error {
	defer w.writes.end(w.writes.begin(""))
	return w.FS.Mkdir(dir)
}

func (w *Watchdog) Rename(from, to string) error {
	defer w.writes.end(w.writes.begin(""))
	return w.FS.Rename(from, to)
}

func (w *Watchdog) Remove(name string) error {
	defer w.writes.end(w.writes.begin(""))
	return w.FS.Remove(name)
}

func (w *Watchdog) SyncDir(dir string) error {
	defer w.writes.end(w.writes.begin(""))
	return w.FS.SyncDir(dir)
}

type watchedFile struct {
	File
	w    *Watchdog
	name string
}

func (f watchedFile) Size() (int64, error) {
	defer f.w.lookups.end(f.w.lookups.begin(f.name))
	return f.File.Size()
}

func (f watchedFile) ReadAt(p []byte, offset int64) (int, error) {
	defer f.w.reads.end(f.w.reads.begin(f.name))
	return f.File.ReadAt(p, offset)
}

func (f watchedFile) Identity() (fileid.ID, error) {
	defer f.w.reads.end(f.w.reads.begin(f.name))
	return f.File.Identity()
}

func (f watchedFile) WriteAt(p []byte, offset int64) (int, error) {
	defer f.w.writes.end(f.w.writes.begin(f.name))
	return f.File.WriteAt(p, offset)
}

func (f watchedFile) Truncate(size int64) error {
	defer f.w.writes.end(f.w.writes.begin(f.name))
	return f.File.Truncate(size)
}

func (f watchedFile) Sync() error {
	defer f.w.writes.end(f.w.writes.begin(f.name))
	return f.File.Sync()
}

func (f watchedFile) Close() error {
	defer f.w.reads.end(f.w.reads.begin(f.name)) // it ends on a frozen volume too, and so is no sign that writes do
	return f.File.Close()
}
