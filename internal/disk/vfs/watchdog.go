package vfs

import (
	"container/list"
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
	// lookAgain is how often a caller who has run out of patience looks at the disk.
	lookAgain = 100 * time.Millisecond
	// maxStuck bounds the operations of each kind that wait for a disk of which only a part hangs, and
	// the work that callers have walked away from. Each holds a thread.
	maxStuck = 256
	// maxThreads bounds those that are in the kernel at once, on a disk that is only slow too. The rest wait as goroutines.
	// It leaves room beside a part that hangs.
	maxThreads = maxStuck + 64
)

// ErrHung means that the disk has stopped answering. It may pass.
var ErrHung = errors.New("this node's disk hangs")

// Watchdog is an FS that notices when the one below it hangs. No system call can be called back, so what has
// begun ends when the disk recovers, and leaves the files as it always would. But no more files are opened
// meanwhile, and callers can walk away (Await). Reads and writes are judged apart: a frozen volume still reads.
type Watchdog struct {
	FS
	reads, writes operations
	lookups       operations // of paths. The kernel may answer those from memory, so their end is no sign that reads work
	abandoned     atomic.Int32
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

// Wait receives from done, or gives up once it has waited for Patience and the disk hangs.
func (w *Watchdog) Wait(done <-chan struct{}) error {
	timer := time.NewTimer(Patience)
	defer timer.Stop()
	for {
		select {
		case <-done:
			return nil
		case <-timer.C:
			if len(done) == 0 && w.Hangs() {
				return ErrHung
			}
			timer.Reset(lookAgain)
		}
	}
}

// Await does work for a caller who must not hang with the disk. After ErrHung the work may still be going on,
// so it must own all that it touches, and discard, if set, gets what it makes in the end.
func Await[T any](w *Watchdog, work func() (T, error), discard func(T)) (T, error) {
	if w.abandoned.Load() >= maxStuck {
		return *new(T), ErrHung
	}
	var result T
	var err error
	var settled atomic.Bool // by the work's end or the caller's leaving, whichever is first
	done := make(chan struct{})
	go func() {
		defer close(done)
		if result, err = work(); settled.Swap(true) {
			if w.abandoned.Add(-1); err == nil && discard != nil {
				discard(result)
			}
		}
	}()
	if w.Wait(done) != nil && !settled.Swap(true) {
		w.abandoned.Add(1)
		return *new(T), ErrHung
	}
	<-done
	return result, err
}

// Do is Await for work that makes nothing.
func (w *Watchdog) Do(work func() error) error {
	_, err := Await(w, func() (struct{}, error) { return struct{}{}, work() }, nil)
	return err
}

// Tidy does work that must be done some time, such as closing a file. It waits only for a disk that answers.
func (w *Watchdog) Tidy(work func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		work()
	}()
	if !w.Hangs() {
		_ = w.Wait(done)
	}
}

func (w *Watchdog) Create(name string) (File, error) { return w.open(&w.writes, w.FS.Create, name) }
func (w *Watchdog) Open(name string) (File, error)   { return w.open(&w.reads, w.FS.Open, name) }
func (w *Watchdog) Edit(name string) (File, error)   { return w.open(&w.reads, w.FS.Edit, name) }

func (w *Watchdog) open(kind *operations, open func(string) (File, error), name string) (File, error) {
	if kind.stuck() {
		return nil, ErrHung
	}
	defer kind.end(kind.begin())
	file, err := open(name)
	if err != nil {
		return nil, err
	}
	return watchedFile{file, w}, nil
}

func (w *Watchdog) Free(dir string) (int64, error) {
	if w.reads.stuck() {
		return 0, ErrHung
	}
	defer w.reads.end(w.reads.begin())
	return w.FS.Free(dir)
}

// List watches the wait for each name, since a whole listing may take long.
func (w *Watchdog) List(dir string, visit func(string)) error {
	wait := w.reads.begin()
	defer func() { w.reads.end(wait) }()
	return w.FS.List(dir, func(name string) {
		w.reads.end(wait)
		visit(name)
		wait = w.reads.begin()
	})
}

func (w *Watchdog) CheckPath() error {
	defer w.lookups.end(w.lookups.begin())
	return w.FS.CheckPath()
}

func (w *Watchdog) Mkdir(dir string) error {
	defer w.writes.end(w.writes.begin())
	return w.FS.Mkdir(dir)
}

func (w *Watchdog) Rename(from, to string) error {
	defer w.writes.end(w.writes.begin())
	return w.FS.Rename(from, to)
}

func (w *Watchdog) Remove(name string) error {
	defer w.writes.end(w.writes.begin())
	return w.FS.Remove(name)
}

func (w *Watchdog) SyncDir(dir string) error {
	defer w.writes.end(w.writes.begin())
	return w.FS.SyncDir(dir)
}

type watchedFile struct {
	File
	w *Watchdog
}

func (f watchedFile) ReadAt(p []byte, offset int64) (int, error) {
	defer f.w.reads.end(f.w.reads.begin())
	return f.File.ReadAt(p, offset)
}

func (f watchedFile) Identity() (fileid.ID, error) {
	defer f.w.reads.end(f.w.reads.begin())
	return f.File.Identity()
}

func (f watchedFile) WriteAt(p []byte, offset int64) (int, error) {
	defer f.w.writes.end(f.w.writes.begin())
	return f.File.WriteAt(p, offset)
}

func (f watchedFile) Truncate(size int64) error {
	defer f.w.writes.end(f.w.writes.begin())
	return f.File.Truncate(size)
}

func (f watchedFile) Sync() error {
	defer f.w.writes.end(f.w.writes.begin())
	return f.File.Sync()
}

func (f watchedFile) Close() error {
	defer f.w.reads.end(f.w.reads.begin()) // it ends on a frozen volume too, and so is no sign that writes do
	return f.File.Close()
}

// operations are those of one kind that are under way.
type operations struct {
	mu       sync.Mutex
	began    list.List     // of time.Time, the oldest in front
	endedAt  time.Time     // of the latest to end
	workedAt time.Time     // the same, of those that took leastDiskTime
	threads  chan struct{} // has one element for each that is in the kernel
}

func (o *operations) begin() *list.Element {
	o.mu.Lock()
	if o.threads == nil {
		o.threads = make(chan struct{}, maxThreads)
	}
	operation := o.began.PushBack(time.Now())
	o.mu.Unlock()
	o.threads <- struct{}{}
	return operation
}

func (o *operations) end(operation *list.Element) {
	<-o.threads
	o.mu.Lock()
	defer o.mu.Unlock()
	began := o.began.Remove(operation).(time.Time)
	if o.endedAt = time.Now(); o.endedAt.Sub(began) >= leastDiskTime {
		o.workedAt = o.endedAt
	}
}

func (o *operations) sinceProgress() time.Duration {
	o.mu.Lock()
	defer o.mu.Unlock()
	return time.Since(o.workedAt)
}

// longest is how long the oldest has taken so far.
func (o *operations) longest() time.Duration {
	o.mu.Lock()
	defer o.mu.Unlock()
	if oldest := o.began.Front(); oldest != nil {
		return time.Since(oldest.Value.(time.Time))
	}
	return 0
}

// stuck tells a disk that would swallow more work from one that is slow, and still gets some done.
func (o *operations) stuck() bool {
	if o.longest() < Patience {
		return false
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	return time.Since(o.endedAt) >= Patience || o.began.Len() >= maxStuck
}
