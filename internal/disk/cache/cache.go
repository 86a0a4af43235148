// Package cache keeps disposable copies of blobs, and forgets those that were least recently read.
// Nothing is synced, and nothing needs to be: a copy is checked against its key whenever it is read.
package cache

import (
	"errors"
	"io"
	"io/fs"
	"math"
	"path"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"driftwood/internal/blob"
	"driftwood/internal/disk"
	"driftwood/internal/disk/spool"
	"driftwood/internal/disk/vfs"
)

const (
	dir = "cache"
	// maxCopies bounds the index, to about 50 MB. It is a terabyte of usual blobs.
	maxCopies = 1 << 19
	// maxTrimmed is how many copies one Resize drops, so that it does not look like a disk that hangs.
	maxTrimmed = 512
)

// A full cache takes only so many small copies a second. To swap the file of one costs more than to fetch it again.
const smallCopy, turnoverRate, turnoverBurst = 16 << 10, 200, 2000

// Cache is safe for concurrent use.
type Cache struct {
	fs    vfs.FS
	spool *spool.Spool
	floor int64
	limit atomic.Int64

	resume   func()
	listed   chan struct{} // closed once the index has all the files
	turnover *rate.Limiter
	changing sync.Mutex // held across the disk I/O of adding and removing; readers do not wait for it

	mu      sync.Mutex
	entries recency
	used    int64
	readers map[blob.Key]int // open files
}

type entry struct {
	key  blob.Key
	size int64
}

func (e entry) fileName() string { return path.Join(dir, disk.CopyName(e.key, e.size)) }

// A listing of over quickListing names is put off once it has taken listingPatience, as it does on a spinning disk.
const quickListing, listingPatience = 1024, 500 * time.Millisecond

// Open keeps as much of an earlier process's cache as the limit allows. A large one may be left for ListRest, and until
// that has ended it neither grows nor is resized.
func Open(fsys vfs.FS, spool *spool.Spool, limits disk.Limits) (*Cache, error) {
	c := &Cache{fs: fsys, spool: spool, floor: limits.Floor, readers: map[blob.Key]int{}, listed: make(chan struct{})}
	c.limit.Store(limits.Size)
	c.turnover = rate.NewLimiter(turnoverRate, turnoverBurst)
	outcome, began := make(chan error, 2), time.Now()
	resumed := make(chan struct{})
	c.resume = sync.OnceFunc(func() { close(resumed) })
	putOff := sync.OnceFunc(func() {
		outcome <- nil
		<-resumed
	})
	go func() {
		names := 0
		err := vfs.ListAnyway(fsys, dir, func(name string) {
			c.adopt(name, limits.Size)
			if names++; names >= quickListing && time.Since(began) >= listingPatience {
				putOff()
			}
		})
		_, used := c.Usage()
		c.limit.Store(max(c.Limit(), used)) // a limit that was set meanwhile went by a part of the cache
		close(c.listed)
		outcome <- err
	}()
	return c, <-outcome
}

// ListRest has a listing that was put off go on in the background. It must be called once the disk has nothing more urgent to do.
func (c *Cache) ListRest() { c.resume() }

// adopt indexes a file of an earlier process, or removes it if it is beyond a limit.
func (c *Cache) adopt(name string, limit int64) {
	key, size, ok := disk.ParseCopyName(name)
	if !ok {
		return
	}
	c.changing.Lock()
	defer c.changing.Unlock()
	_, known := c.Size(key)
	if _, used := c.Usage(); !known && used+disk.Footprint(size) <= limit {
		c.index(entry{key, size})
	} else {
		_ = c.fs.Remove(path.Join(dir, name)) // else at the next start
	}
}

func (c *Cache) isListed() bool {
	select {
	case <-c.listed:
		return true
	default:
		return false
	}
}

// Size reports whether there is a copy, without touching the disk.
func (c *Cache) Size(key blob.Key) (int64, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	e, ok := c.entries.get(key)
	return e.size, ok
}

// Usage is how many copies there are, and the bytes that they count against the limit.
func (c *Cache) Usage() (copies int, bytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.entries.len(), c.used
}

// Get returns a checked copy. The error is fs.ErrNotExist if there is none.
func (c *Cache) Get(key blob.Key) (*spool.Body, error) { return c.GetBy(key, c.spool.Load) }

// GetBy is Get with a choice of check.
func (c *Cache) GetBy(key blob.Key, load spool.Loader) (body *spool.Body, err error) {
	e, ok := c.touch(key)
	if !ok {
		return nil, fs.ErrNotExist
	}
	file, err := c.open(e)
	if err == nil {
		body, err = load(file, key, e.size)
	}
	if err != nil && !spool.Passes(err) {
		err = errors.Join(err, c.Delete(key))
	}
	return body, err
}

// Peek is vfs.Watchdog.Peek for a copy. The bytes are not checked.
func (c *Cache) Peek(key blob.Key) ([]byte, bool) {
	if e, ok := c.touch(key); ok {
		return vfs.Watch(c.fs).Peek(e.fileName(), e.size)
	}
	return nil, false
}

// OpenCached is vfs.Watchdog.OpenCached for a copy.
func (c *Cache) OpenCached(key blob.Key, size int64) (io.ReadCloser, bool) {
	c.touch(key)
	return vfs.Watch(c.fs).OpenCached(entry{key, size}.fileName(), size)
}

// IsCached is vfs.Watchdog.IsCached for a copy.
func (c *Cache) IsCached(key blob.Key) bool {
	size, ok := c.Size(key)
	return ok && vfs.Watch(c.fs).IsCached(entry{key, size}.fileName(), size)
}

// Welcomes reports whether a body of that size is worth adding now. It does not touch the disk.
func (c *Cache) Welcomes(size int64) bool {
	copies, used := c.Usage()
	hasRoom := used+disk.Footprint(size) <= c.Limit() && copies < maxCopies
	return size > smallCopy || hasRoom || c.turnover.Allow()
}

// Add keeps a copy of body at the cost of older ones, or returns disk.ErrFull if it cannot fit.
func (c *Cache) Add(key blob.Key, body *spool.Body) error {
	if !c.isListed() {
		return disk.ErrFull
	}
	err := c.add(key, body)
	c.Relieve(err)
	return err
}

func (c *Cache) add(key blob.Key, body *spool.Body) error {
	c.changing.Lock()
	defer c.changing.Unlock()
	if _, ok := c.touch(key); ok {
		return nil
	}
	e := entry{key, body.Size()}
	file, err := c.create(e)
	if err != nil {
		return err
	}
	_, err = body.Save(io.NewOffsetWriter(file, 0))
	if err := errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, c.fs.Remove(e.fileName()))
	}
	c.index(e)
	return nil
}

// Delete drops a copy, if there is one.
func (c *Cache) Delete(key blob.Key) error {
	c.changing.Lock()
	defer c.changing.Unlock()
	if size, ok := c.Size(key); ok {
		return c.remove(entry{key, size})
	}
	return nil
}

// Limit is the most that the cache may hold.
func (c *Cache) Limit() int64 { return c.limit.Load() }

// Free is what is left of the cache's disk.
func (c *Cache) Free() (int64, error) { return c.fs.Free(dir) }

// Resize changes the limit, and gives the disk its floor back. A cache that is far too large needs several calls to shrink.
func (c *Cache) Resize(limit int64) error {
	if c.limit.Store(limit); !c.isListed() {
		return nil
	}
	_, used := c.Usage()
	free, err := c.Free()
	if err == nil {
		limit = min(limit, used+free-c.floor)
	}
	return c.trim(limit, maxTrimmed)
}

// Yieldable is how much the cache could give to a part whose disk has so many bytes free. That is nothing on another volume.
func (c *Cache) Yieldable(free int64) int64 {
	const meanwhile = 128 << 20 // may be written between the two measurements
	own, err := c.Free()
	if err != nil || max(own-free, free-own) > meanwhile {
		return 0
	}
	_, used := c.Usage()
	return used
}

// Yield frees so many bytes, or all that it has.
func (c *Cache) Yield(bytes int64) error {
	_, used := c.Usage()
	return c.trim(max(0, used-bytes), maxCopies)
}

// Clear drops every copy, also those that have yet to be listed.
func (c *Cache) Clear() error {
	c.ListRest()
	<-c.listed
	return c.trim(0, math.MaxInt)
}

// Relieve drops the oldest copies if a write has found the disk full, and reports whether it has. Inodes and quotas run out while bytes are free.
func (c *Cache) Relieve(refusal error) bool {
	return vfs.Is(refusal, syscall.ENOSPC, syscall.EDQUOT) && c.trim(0, maxTrimmed) == nil
}

// trim drops the oldest copies, but no more than most, until the rest fit a size.
func (c *Cache) trim(size int64, most int) error {
	for range most {
		oldest, ok := c.oldest()
		if _, used := c.Usage(); used <= size || !ok {
			break
		}
		if err := c.Delete(oldest.key); err != nil {
			return err
		}
	}
	return nil
}

// makeRoom also shrinks the cache when something else has filled the disk.
func (c *Cache) makeRoom(bytes int64) error {
	limits := disk.Limits{Size: c.Limit(), Floor: c.floor}
	if bytes > limits.Size {
		return disk.ErrFull
	}
	for {
		err := disk.ErrFull
		if copies, used := c.Usage(); used+bytes <= limits.Size && copies < maxCopies {
			err = limits.CheckFloor(c.fs, dir, bytes)
		}
		oldest, ok := c.oldest()
		if !errors.Is(err, disk.ErrFull) || !ok {
			return err
		}
		if err := c.remove(oldest); err != nil {
			return err
		}
	}
}

func (c *Cache) remove(e entry) error {
	if err := vfs.RemoveIfThere(c.fs, e.fileName()); err != nil {
		c.touch(e.key) // or it would stay the oldest, and no other copy would ever be dropped
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unindex(e)
	return nil
}

// unindex needs the lock.
func (c *Cache) unindex(e entry) {
	c.entries.remove(e.key)
	c.used -= disk.Footprint(e.size)
}

func (c *Cache) index(e entry) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.entries.add(e)
	c.used += disk.Footprint(e.size)
}

func (c *Cache) touch(key blob.Key) (entry, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.entries.touch(key)
}

func (c *Cache) oldest() (entry, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.entries.oldest()
}
