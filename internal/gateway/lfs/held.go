package lfs

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"sync"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/manifest"
	"driftwood/internal/disk"
	"driftwood/internal/disk/vfs"
)

// A batch reads each large object to prove it, and git-lfs then downloads it. The cache may be far too small for that,
// so the bytes wait in a file that has no name. Without one, they only cross the network again.

const (
	// maxHeld is a little more than one batch of git-lfs.
	maxHeld = 128
	// maxHeldSize keeps the sum of the sizes that clients state from overflowing.
	maxHeldSize = 1 << 40
	// heldFor is how long objects wait while none is added or downloaded. A prune never comes for them.
	heldFor = time.Minute
	// heldFloor is above the cache's, so that neither it nor any durable copy has to give way.
	heldFloor = 2 << 30
)

var errNoPlace = errors.New("no place to hold the object")

// held is the objects that have been proved, and have yet to be downloaded.
type held struct {
	scratch vfs.FS // or nil

	mu      sync.Mutex
	files   map[blob.Key]vfs.File // by their sums
	busy    int                   // the files that are being written or downloaded
	coming  int64                 // the bytes of those that are being written
	expires *time.Timer
}

func newHeld(scratch vfs.FS) *held { return &held{scratch: scratch, files: map[blob.Key]vfs.File{}} }

// add reads a file whole, which also gives the library its verdict on the sum.
func (h *held) add(ctx context.Context, library *course.Library, entry manifest.Entry) error {
	file, end, err := h.create(entry.Size, 3) // git-lfs is about to write it twice, probably to the same disk
	if err != nil {
		return err
	}
	defer end()
	reader := library.NewReader(ctx, entry)
	reader.Steady = true
	defer reader.Close()
	if _, err := io.CopyBuffer(io.NewOffsetWriter(file, 0), reader, make([]byte, 256<<10)); err != nil {
		return errors.Join(err, file.Close())
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.files[entry.Sum] != nil {
		return file.Close()
	}
	h.files[entry.Sum] = file
	return nil
}

// create makes a file if the disk has room for so many times its size. It counts as busy until end is called.
func (h *held) create(size, times int64) (file vfs.File, end func(), err error) {
	if h.scratch == nil || size < 0 || size > maxHeldSize {
		return nil, nil, errNoPlace
	}
	err = errNoPlace
	if others, hasPlace := h.begin(size); hasPlace {
		file, err = h.nameless(others + times*size)
	}
	if err != nil {
		h.end(size)
		return nil, nil, err
	}
	return file, func() { h.end(size) }, nil
}

func (h *held) nameless(room int64) (vfs.File, error) {
	if err := (disk.Limits{Floor: heldFloor}).CheckFloor(h.scratch, ".", room); err != nil {
		return nil, err
	}
	name := "lfs-" + rand.Text() + vfs.TempSuffix
	file, err := h.scratch.Create(name)
	if err != nil {
		return nil, err
	}
	if err := h.scratch.Remove(name); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// take returns the bytes of an object, or nil, until done is called.
func (h *held) take(sum blob.Key) (_ io.ReaderAt, done func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	file := h.files[sum]
	if file == nil {
		return nil, func() {}
	}
	delete(h.files, sum)
	h.busy++
	return file, func() {
		file.Close()
		h.end(0)
	}
}

// begin returns the bytes that others are writing.
func (h *held) begin(size int64) (others int64, hasPlace bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.busy++
	h.coming += size
	return h.coming - size, h.busy+len(h.files) <= maxHeld
}

func (h *held) end(size int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.busy--
	h.coming -= size
	if h.expires != nil {
		h.expires.Stop()
	}
	h.expires = time.AfterFunc(heldFor, h.expire)
}

func (h *held) expire() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.busy > 0 {
		return
	}
	for _, file := range h.files {
		file.Close()
	}
	clear(h.files)
}
