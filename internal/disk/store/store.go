// Package store keeps a node's durable copies: one file of bare bytes for each blob.
//
// A copy counts once Commit has returned nil, and from then on survives a power cut. Until then it is
// invisible. A copy is checked against its key whenever it is read, and dropped if it has gone bad.
// Audit finds the files that have gone while nobody read them.
package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"math/rand/v2"
	"path"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/disk"
	"driftwood/internal/disk/spool"
	"driftwood/internal/disk/vfs"
)

const dir, probeFile = "store", "probe"

var errGone = fmt.Errorf("%w: its file is gone", spool.ErrCorrupt)

// A Lodger takes room that the store does not need yet, as cache.Cache does.
type Lodger interface {
	Yieldable(free int64) int64
	Yield(bytes int64) error
	Relieve(refusal error) bool
}

// Store is safe for concurrent use.
type Store struct {
	// Lodger may be nil. It is set before the store is used.
	Lodger Lodger

	fs     vfs.FS
	spool  *spool.Spool
	limits disk.Limits
	mount  atomic.Pointer[vfs.Mount]

	following sync.Mutex      // is held across followMounts
	seen      vfs.Mount       // the directory at the last look
	beneath   func() []vfs.FS // see LookBeneath

	// naming orders the publishing and the removal of one key's file. It is held across disk I/O, so
	// it is striped, and apart from mu.
	naming     [1024]sync.Mutex
	probing    sync.Mutex
	committing sharingSyncs

	mu                  sync.Mutex
	sizes               disk.Index
	aside               map[blob.Key]int64 // the sizes of files that could not be read. They are no copies, unless they recover
	stuck               map[blob.Key]int64 // the sizes of files that could not be deleted. They are no copies until the next start
	unwanted            map[blob.Key]bool  // those of them that Delete was called for. The others were corrupt, and may have been mended
	retaken             map[blob.Key]bool  // unwanted files that came back as copies. Each does so once, since it may never be deletable
	vanished            map[blob.Key]bool  // the files that went unasked. Their volume may only be away, with a last copy
	stranded            map[blob.Key]stranded
	buried              map[blob.Key][]stranded
	slow                map[blob.Key]respite // of files that are set aside
	used                int64                // by copies, and by files that are stuck
	reserved            int64                // by Writers
	saved               savedSizes
	serial, firstSerial uint64   // the latest Writer's, and the one before this process's first
	held                vfs.FS   // the directory at the last look, so that it stays in reach beneath a volume
	unlisted            []vfs.FS // covered directories

	stage    atomic.Int32
	removing atomic.Int32
	missed   atomic.Bool // a file was found gone, since the last Audit
	away     atomic.Bool // its volume was found unmounted, and no Audit has had it back since
	refusing atomic.Bool // the disk has refused a copy, and no trial since
	denied   atomic.Bool // see IsDenied
	hides    atomic.Bool // its volume covers another, which this process may be unable to read
}

// Open finds the copies by their names alone, and clears away unfinished ones.
func Open(fsys vfs.FS, spool *spool.Spool, limits disk.Limits) (*Store, error) {
	return newStore(fsys, spool, limits, true)
}

// OpenUnread is Open, but may leave a large store's copies for Recall or List to find. One of those must come before the store is used.
func OpenUnread(fsys vfs.FS, spool *spool.Spool, limits disk.Limits) (*Store, error) {
	_, unsaved := vfs.ReadFile(fsys, sizesFile, 1)
	return newStore(fsys, spool, limits, unsaved != nil)
}

func newStore(fsys vfs.FS, spool *spool.Spool, limits disk.Limits, lists bool) (*Store, error) {
	s := &Store{
		fs: fsys, spool: spool, limits: limits, aside: map[blob.Key]int64{},
		stuck: map[blob.Key]int64{}, unwanted: map[blob.Key]bool{}, retaken: map[blob.Key]bool{}, vanished: map[blob.Key]bool{},
		stranded: map[blob.Key]stranded{}, buried: map[blob.Key][]stranded{}, slow: map[blob.Key]respite{},
	}
	s.committing.FS = fsys
	if err := fsys.Mkdir(dir); err != nil {
		return nil, err
	}
	s.stage.Store(int32(unread))
	s.serial = uint64(rand.Uint32()) << 24 // an earlier process's unfinished copies may be found while this one makes its own
	s.firstSerial = s.serial
	var err error
	if lists {
		err = s.List()
	}
	// A process that was killed between rename and sync left a name that is visible but not durable.
	unsynced := errors.Join(fsys.SyncDir("."), fsys.SyncDir(dir))
	if vfs.Is(s.noteWrite(unsynced), syscall.EROFS) { // Probe syncs it before the store takes a copy
		unsynced = nil
	}
	if err := errors.Join(err, unsynced); err != nil {
		return nil, err
	}
	s.mount.Store(new(vfs.Mount))
	s.noteMounts()
	if s.noteWrite(s.checkMount()) == nil { // it serves what it has even so
		_ = s.noteWrite(s.tryName())
	}
	return s, nil
}

// tryName shows whether the directory takes files, and needs no block and no sync.
func (s *Store) tryName() error {
	name := path.Join(dir, probeFile+vfs.TempSuffix)
	file, err := s.fs.Create(name)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), s.fs.Remove(name))
}

// CheckFolder returns nil if Open could list the copies. It changes nothing.
func CheckFolder(fsys vfs.FS) error { return vfs.UnlessAbsent(fsys.List(dir, func(string) {})) }

// Size reports whether there is a copy, without touching the disk.
func (s *Store) Size(key blob.Key) (int64, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	size, ok := s.sizes.Get(key)
	return int64(size), ok
}

// Usage is how many copies there are, and the bytes that they and those under way count against the limit.
func (s *Store) Usage() (copies int, bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.sizes.Len(), s.used + s.reserved
}

// Unreadable counts the files that are set aside. Each may be a blob's last copy.
func (s *Store) Unreadable() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.aside)
}

// HasRemains reports whether a blob has a file that is no copy.
func (s *Store) HasRemains(key blob.Key) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, aside := s.aside[key]
	_, stuck := s.stuck[key]
	return aside || stuck
}

// Empty reports whether nothing would be lost with the disk: no copy is there, set aside, on its way, or unaccounted for.
func (s *Store) Empty() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.IsListed() && s.reserved == 0 && s.removing.Load() == 0 && s.sizes.Len()+len(s.aside)+len(s.vanished) == 0
}

// Capacity is how large the store could grow: its limit, or less if the disk is short.
func (s *Store) Capacity() int64 {
	_, used := s.Usage()
	free, err := s.fs.Free(dir)
	if err != nil {
		return used
	}
	if s.Lodger != nil {
		free += s.Lodger.Yieldable(free)
	}
	return min(s.limits.Size, used+max(0, free-s.limits.Floor))
}

// Lodged is how much of its Capacity it could have only at the lodger's cost.
func (s *Store) Lodged() int64 {
	_, used := s.Usage()
	free, _ := s.fs.Free(dir)
	return max(0, s.Capacity()-used-max(0, free-s.limits.Floor))
}

// makeRoom returns disk.ErrFull unless the disk can spare so many bytes, if need be at the lodger's cost.
func (s *Store) makeRoom(bytes int64) error {
	full := s.limits.CheckFloor(s.fs, dir, bytes)
	if s.Lodger == nil || !errors.Is(full, disk.ErrFull) {
		return full
	}
	free, err := s.fs.Free(dir)
	lacking := s.limits.Floor + bytes - free
	if err != nil || s.Lodger.Yieldable(free) < lacking {
		return full
	}
	_ = s.Lodger.Yield(lacking) // what it could not free shows next
	return s.limits.CheckFloor(s.fs, dir, bytes)
}

// insist tries a write again if the lodger can make room for it.
func (s *Store) insist(write func() error) error {
	err := write()
	if err != nil && s.Lodger != nil {
		if free, _ := s.fs.Free(dir); s.Lodger.Yieldable(free) > 0 && s.Lodger.Relieve(err) {
			return write()
		}
	}
	return err
}

// All yields each copy's key and size. The store is not held meanwhile, so one that comes or goes may be left out, or not.
func (s *Store) All() iter.Seq2[blob.Key, int64] {
	return func(yield func(blob.Key, int64) bool) {
		for page, next, more := s.pageFrom(blob.Key{}, nil); ; page, next, more = s.pageFrom(next, page[:0]) {
			for _, c := range page {
				if !yield(c.key, c.size) {
					return
				}
			}
			if !more {
				return
			}
		}
	}
}

type sized struct {
	key  blob.Key
	size int64
}

// pageFrom appends some hundred copies from a key on, and returns the key after them if there is one.
func (s *Store) pageFrom(first blob.Key, page []sized) (_ []sized, next blob.Key, more bool) {
	const pageSize = 256
	s.mu.Lock()
	defer s.mu.Unlock()
	for key, size := range s.sizes.From(first) {
		if len(page) == pageSize {
			return page, key, true
		}
		page = append(page, sized{key, int64(size)})
	}
	return page, blob.Key{}, false
}

// Get returns a checked copy. The error is fs.ErrNotExist if there is none, and spool.ErrCorrupt if
// there was one until now.
func (s *Store) Get(key blob.Key) (*spool.Body, error) { return s.GetBy(key, s.spool.Load) }

// GetBy is Get with a choice of check.
func (s *Store) GetBy(key blob.Key, load spool.Loader) (body *spool.Body, err error) {
	err = s.inspect(key, func(file vfs.File, size int64) (err error) {
		body, err = load(file, key, size)
		return err
	})
	return body, err
}

// Peek is vfs.Watchdog.Peek for a copy. The bytes are not checked.
func (s *Store) Peek(key blob.Key) ([]byte, bool) {
	if size, stored := s.Size(key); stored {
		return vfs.Watch(s.fs).Peek(fileName(key, size), size)
	}
	return nil, false
}

// OpenCached is vfs.Watchdog.OpenCached for a copy.
func (s *Store) OpenCached(key blob.Key, size int64) (io.ReadCloser, bool) {
	return vfs.Watch(s.fs).OpenCached(fileName(key, size), size)
}

// IsCached is vfs.Watchdog.IsCached for a copy.
func (s *Store) IsCached(key blob.Key) bool {
	size, stored := s.Size(key)
	return stored && vfs.Watch(s.fs).IsCached(fileName(key, size), size)
}

// Check is Get without the body. It needs no room in the spool, so a busy node never doubts a sound copy.
func (s *Store) Check(key blob.Key) error { return s.inspect(key, hashCheck(key)) }

// Touch is Check for one who cannot wait for a hash: it opens the file and reads its last byte.
func (s *Store) Touch(key blob.Key) error {
	return s.inspect(key, func(file vfs.File, size int64) error {
		defer file.Close()
		if n, err := file.ReadAt(make([]byte, min(size, 1)), max(size-1, 0)); n == 0 && size > 0 {
			return err
		}
		return nil
	})
}

// A check is handed a copy's file, and closes it.
type check func(file vfs.File, size int64) error

func hashCheck(key blob.Key) check {
	return func(file vfs.File, size int64) error {
		defer file.Close()
		hasher, buffer := blob.NewHasher(), disk.NewBuffer()
		defer buffer.Release()
		if _, err := io.CopyBuffer(hasher, io.NewSectionReader(vfs.ReadingWhole(file, size), 0, size), buffer[:]); err != nil || hasher.Matches(key) {
			return err
		}
		return spool.ErrCorrupt
	}
}

// inspect drops a copy that is gone or corrupt. One that cannot be read is only set aside, for its bytes may be sound.
func (s *Store) inspect(key blob.Key, c check) error {
	size, stored := s.Size(key)
	if !stored {
		return fs.ErrNotExist
	}
	if err := s.look(key, size, c); err == nil || spool.Passes(err) {
		return err
	}
	// Look again with the name held still: a fresh copy may have replaced the bad one meanwhile.
	defer s.lockName(key)()
	if _, stored = s.Size(key); !stored {
		return fs.ErrNotExist
	}
	began := time.Now()
	switch err := s.look(key, size, c); {
	case err == nil || spool.Passes(err):
		return err
	case errors.Is(err, spool.ErrCorrupt):
		return errors.Join(err, s.drop(key, err))
	default:
		s.spare(key, began)
		s.mu.Lock()
		defer s.mu.Unlock()
		s.sizes.Remove(key)
		s.aside[key], s.used = size, s.used-disk.Footprint(size)
		return fmt.Errorf("%w: %w", spool.ErrCorrupt, err)
	}
}

func (s *Store) look(key blob.Key, size int64, c check) error {
	file, err := s.open(key, size)
	if errors.Is(err, fs.ErrNotExist) {
		s.missed.Store(true)
		if err := s.checkMount(); spool.Passes(err) {
			return err
		}
		return errGone
	} else if err != nil {
		s.denied.CompareAndSwap(false, errors.Is(err, fs.ErrPermission))
		return err
	}
	return c(file, size)
}

// Delete drops a copy, if there is one, and any that is buried. A crash may bring it back, which harms nobody.
func (s *Store) Delete(key blob.Key) error {
	defer s.lockName(key)()
	s.SetVanished(key, false)
	beneath, err := s.deleteBuried(key), s.remove(key)
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil {
		delete(s.retaken, key)
	} else if !s.retaken[key] {
		s.unwanted[key] = true
	}
	return cmp.Or(err, beneath)
}

// drop removes a copy that has failed its check. Nothing is deleted if the file is gone, for its volume may come back at any moment.
func (s *Store) drop(key blob.Key, why error) error {
	if why != errGone {
		return s.remove(key)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stick(key)
	s.unstick(key)
	s.vanished[key], s.saved.sound = true, false
	return nil
}

func (s *Store) remove(key blob.Key) error {
	s.removing.Add(1)
	defer s.removing.Add(-1)
	s.mu.Lock()
	s.stick(key)
	s.mu.Unlock()
	return s.unlink(key)
}

// stick makes a file no copy. It counts against the limit until it has gone.
func (s *Store) stick(key blob.Key) {
	if size, ok := s.sizes.Get(key); ok {
		s.stuck[key] = int64(size)
	} else if size, ok := s.aside[key]; ok {
		s.stuck[key], s.used = size, s.used+disk.Footprint(size)
	}
	s.sizes.Remove(key)
	delete(s.aside, key)
	delete(s.slow, key)
}

// unlink deletes a file that is stuck. Its name is locked.
func (s *Store) unlink(key blob.Key) error {
	s.mu.Lock()
	size, stuck := s.stuck[key]
	s.mu.Unlock()
	if !stuck {
		return nil
	}
	err := vfs.RemoveIfThere(s.fs, fileName(key, size))
	if err == nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.unstick(key)
	}
	return err
}

func (s *Store) unstick(key blob.Key) {
	if size, stuck := s.stuck[key]; stuck {
		s.used -= disk.Footprint(size)
		delete(s.stuck, key)
		delete(s.unwanted, key)
	}
}

// index counts a copy in place of the room that was reserved for it.
func (s *Store) index(key blob.Key, size, reserved int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reserved -= reserved
	if !s.sizes.Has(key) {
		s.used += disk.Footprint(size)
		s.saved.note(key)
	}
	s.sizes.Put(key, uint32(size))
	delete(s.aside, key)
	s.unstick(key)
	delete(s.vanished, key)
	if !s.stranded[key].served {
		delete(s.stranded, key)
	}
	delete(s.slow, key)
}

func (s *Store) lockName(key blob.Key) (unlock func()) {
	lock := &s.naming[int(binary.BigEndian.Uint16(key[len(key)-2:]))%len(s.naming)] // one node's keys share their first bytes
	lock.Lock()
	return lock.Unlock
}

func fileName(key blob.Key, size int64) string { return dir + "/" + disk.CopyName(key, size) }
