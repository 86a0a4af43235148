// Package spool holds blob bodies while they are in use: between the check of their hash and the last
// byte that is sent. A Body returns the bytes that were hashed or an error, whatever happens to the
// disk meanwhile. Memory and disk are both bounded, apart from the store's and the cache's limits.
//
// Most bodies stay in memory, which is also the fastest place. One that is large, or comes when memory
// is spent, lies in a file, and each block is checked against a checksum taken while it was hashed.
package spool

import (
	"errors"
	"io"
	"path"
	"strconv"
	"sync/atomic"
	"syscall"

	"driftwood/internal/blob"
	"driftwood/internal/disk"
	"driftwood/internal/disk/vfs"
)

const (
	dir = "spool"

	// blockSize is the unit of checksums.
	blockSize = blob.BlockSize
	// maxInMemory covers the chunks that large files are cut into, and keeps a few 64 MiB bodies
	// from taking all the memory.
	maxInMemory = 8 << 20
	// maxUnsized is that for a body of UnknownSize: one that outgrows the usual blob will probably go on to a file anyway.
	maxUnsized = 3 << 20
	// maxFiles bounds descriptors, and the block of memory that each body in a file needs.
	maxFiles = 256
	// maxLent leaves some of those for serving other nodes, however slowly this one's clients read.
	maxLent = maxFiles * 3 / 4
	// maxShared leaves some of those in turn to the node's own user, and so does a quarter of the disk.
	maxShared = maxLent * 3 / 4

	// UnknownSize is for a body whose end will show only when it comes.
	UnknownSize = -1
)

var (
	// ErrBusy means that too many bodies are in transit. It passes.
	ErrBusy = errors.New("too many transfers at once")
	// ErrTooLarge means that a body ran past its stated size, or past blob.MaxSize.
	ErrTooLarge = errors.New("the body is too large")
	// ErrCorrupt means that bytes are not those of their key, or no longer those that were hashed.
	ErrCorrupt = errors.New("the bytes do not match their key")
)

// Passes reports whether an error says nothing against a body or the disk's contents, only that now is a bad time.
func Passes(err error) bool {
	return errors.Is(err, ErrBusy) || errors.Is(err, vfs.ErrHung) || vfs.Is(err, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM)
}

// Spool hands out room for bodies. It is safe for concurrent use.
type Spool struct {
	fs                  *vfs.Watchdog
	limits              disk.Limits
	memory, disk, files budget
	lent                budget // files
	shared, sharedDisk  budget // what is lent to anybody
	outlines            outlines
	serial              atomic.Uint64
}

// Open clears away what an earlier process left.
func Open(fsys vfs.FS, memory int64, limits disk.Limits) (*Spool, error) {
	s := newSpool(fsys, memory, limits)
	return s, vfs.ListAnyway(fsys, dir, func(name string) {
		if disk.IsSerial(name) {
			_ = fsys.Remove(path.Join(dir, name))
		}
	})
}

// ForLoading returns a Spool that makes no files of its own, and so leaves those of another alone.
func ForLoading(fsys vfs.FS, memory int64) *Spool { return newSpool(fsys, memory, disk.Limits{}) }

func newSpool(fsys vfs.FS, memory int64, limits disk.Limits) *Spool {
	s := &Spool{fs: vfs.Watch(fsys), limits: limits}
	s.memory.limit, s.disk.limit, s.files.limit, s.lent.limit = memory, limits.Size, maxFiles, maxLent
	s.shared.limit, s.sharedDisk.limit = maxShared, limits.Size-limits.Size/4
	return s
}

// Disk watches over the folder that the spool is in.
func (s *Spool) Disk() *vfs.Watchdog { return s.fs }

// InUse is the bytes that bodies take now.
func (s *Spool) InUse() (memory, disk int64) { return s.memory.used.Load(), s.disk.used.Load() }

// Short reports that nearly all of the files are taken, which is more than this node's own clients may have.
func (s *Spool) Short() bool { return s.files.used.Load() > (maxLent+maxFiles)/2 }

// RunningOut reports that only the last few are left.
func (s *Spool) RunningOut() bool { return s.files.used.Load() >= maxFiles-4 }

// Create starts a body of that size, or of UnknownSize.
func (s *Spool) Create(size int64) (*Writer, error) {
	if size > blob.MaxSize {
		return nil, ErrTooLarge
	}
	w := &Writer{body: s.newBody(), hasher: blob.NewHasher(), expected: size}
	if size == UnknownSize || w.body.claimWhole(size, maxInMemory) {
		return w, nil
	}
	// A disk that hangs, fails or is full need not stop a body that all of the memory could hold.
	if err := w.spill(); err != nil && (errors.Is(err, ErrBusy) || !w.body.claimWhole(size, blob.MaxSize)) {
		w.Abort()
		return nil, err
	}
	return w, nil
}

// A Loader is Load or LoadToSend.
type Loader func(source vfs.File, key blob.Key, size int64) (*Body, error)

// Load checks a file of the store or the cache against its key, and takes the file over.
func (s *Spool) Load(source vfs.File, key blob.Key, size int64) (*Body, error) {
	return s.load(source, key, size, nil)
}

// LoadToSend is Load for another node, which will hash the body itself. If it has been hashed here lately, only its checksums are compared.
func (s *Spool) LoadToSend(source vfs.File, key blob.Key, size int64) (*Body, error) {
	return s.load(source, key, size, s.outlines.recall(key, size))
}

func (s *Spool) load(source vfs.File, key blob.Key, size int64, known *Outline) (*Body, error) {
	source = vfs.ReadingWhole(source, size)
	w := &Writer{body: s.newBody(), hasher: blob.NewHasher(), expected: size, known: known}
	switch {
	case w.body.claimWhole(size, maxInMemory):
		defer source.Close()
	case s.files.take(1):
		w.body.file = &file{source, s.fs} // the bytes stay where they are, and only checksums are kept
	default:
		return nil, errors.Join(ErrBusy, source.Close())
	}
	if _, err := w.ReadFrom(io.NewSectionReader(source, 0, size)); err != nil {
		w.Abort()
		return nil, err
	}
	return w.FinishAs(key)
}

// Glance is Load, or LoadToSend, for a body that fits in memory. It returns nil if anything is amiss.
func (s *Spool) Glance(source io.Reader, key blob.Key, size int64, toSend bool) *Body {
	w := &Writer{body: s.newBody(), hasher: blob.NewHasher(), expected: size}
	defer w.Abort()
	if toSend {
		w.known = s.outlines.recall(key, size)
	}
	if !w.body.claimWhole(size, maxInMemory) {
		return nil
	}
	if _, err := w.ReadFrom(source); err != nil {
		return nil
	}
	body, _ := w.FinishAs(key)
	return body
}

// Adopt makes a body of up to a block of bytes, and keeps them. It returns nil if they are not the key's, or there is no room.
func (s *Spool) Adopt(key blob.Key, bytes []byte) *Body {
	w := &Writer{body: s.newBody(), hasher: blob.NewHasher(), expected: int64(len(bytes)), page: bytes}
	if len(bytes) >= blockSize || !w.body.claimWhole(w.expected, maxInMemory) {
		return nil
	}
	body, _ := w.FinishAs(key)
	return body
}

func (s *Spool) newBody() *Body { return &Body{spool: s, pageSize: blockSize} }

// createFile gives b a file of its own, with room for size bytes.
func (s *Spool) createFile(b *Body, size int64) error {
	if !s.disk.take(size) {
		return ErrBusy
	}
	b.onDisk = size
	if !s.files.take(1) {
		return ErrBusy
	}
	name := path.Join(dir, strconv.FormatUint(s.serial.Add(1), 10))
	created, err := vfs.Await(s.fs, func() (*file, error) {
		if err := s.limits.CheckFloor(s.fs, dir, size); err != nil {
			return nil, err
		}
		raw, err := vfs.CreateAnyway(s.fs, name)
		return &file{raw, s.fs}, err
	}, func(late *file) { late.discard(name) })
	if err != nil {
		s.files.give(1)
		return err
	}
	b.file, b.ownFile = created, name
	return nil
}

type budget struct {
	limit int64
	used  atomic.Int64
}

func (b *budget) take(n int64) bool {
	for {
		used := b.used.Load()
		if used+n > b.limit {
			return false
		}
		if b.used.CompareAndSwap(used, used+n) {
			return true
		}
	}
}

func (b *budget) give(n int64) { b.used.Add(-n) }
