package node

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"math"
	"sync"
	"sync/atomic"

	"driftwood/internal/blob"
	"driftwood/internal/disk"
	"driftwood/internal/disk/cache"
	"driftwood/internal/disk/spool"
	"driftwood/internal/disk/store"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/host/fileid"
)

const (
	// The machine is somebody else's, so copies never take the last of its disk. The cache stops first,
	// and bodies in transit last, so that a crowded disk still serves its user's gets.
	cacheFloor = 1 << 30
	storeFloor = 512 << 20
	spoolFloor = 64 << 20

	// spoolMemory holds 32 usual bodies at once, and spoolDisk 32 of the largest. Beyond that: 503.
	spoolMemory = 32 * (2<<20/blob.BlockSize + 1) * blob.BlockSize
	spoolDisk   = 2 << 30
)

// folder is the open data folder.
type folder struct {
	fs    *vfs.Watchdog
	mount vfs.Mount
	spool *spool.Spool
	store *store.Store
	cache *cache.Cache

	diskless   bool                  // it is only the mount point of the node's disk, so that nothing is known of the copies
	isFirst    bool                  // the machine knows of no earlier run of this node
	mountsFile string                // Config.MountsFile, or its spare
	covers     atomic.Bool           // it has a coversFile, so that any blob may have a copy beneath
	failure    atomic.Pointer[error] // of the latest check

	mu     sync.Mutex
	claim  io.Closer
	locked fileid.ID
}

func openFolder(config Config) (*folder, error) {
	f, err := claimFolder(config)
	if err != nil {
		return nil, err
	}
	if err := f.openParts(config); err != nil {
		return nil, errors.Join(err, f.close())
	}
	if config.Credential.MayStore {
		f.store.LookBeneath(func(other vfs.FS) bool {
			return CheckNetwork(other, config.Credential.Network) == nil && !f.isAnothers(other)
		})
	}
	return f, nil
}

// isAnothers reports whether another process runs on a data folder.
func (f *folder) isAnothers(other vfs.FS) bool {
	if id, err := vfs.Identify(other, vfs.LockFile); err != nil || id.Lasting() == f.locked.Lasting() {
		return false
	}
	claim, err := other.Lock()
	return err != nil || claim.Close() != nil
}

func claimFolder(config Config) (_ *folder, err error) {
	if config.Disk == nil {
		if config.Disk, err = vfs.OS(config.DataDir); err != nil {
			return nil, err
		}
	}
	f := &folder{fs: vfs.Watch(config.Disk), mount: vfs.MountOf(config.Disk, ".")}
	if err := disk.CheckFormat(f.fs); err != nil { // first, since a folder of format 1 is always another network's too
		return nil, err
	}
	if err := CheckNetwork(f.fs, config.Credential.Network); err != nil {
		return nil, err
	}
	if f.claim, err = disk.Claim(f.fs); err != nil {
		return nil, err
	}
	f.locked, _ = vfs.Identify(f.fs, vfs.LockFile) // or else the lock is not watched
	f.failure.Store(new(error))
	return f, nil
}

// check returns nil if the folder is still the one that its path names, and still this process's alone.
func (f *folder) check() error {
	err := f.fs.CheckPath()
	if err != nil || f.diskless {
		err = cmp.Or(f.mount.Check(), err, vfs.ErrMoved)
	}
	if err == nil && !f.fs.Hangs() {
		f.reviewCover()
		err = f.keepLocked()
	}
	f.failure.Store(&err)
	return err
}

// isHidden reports whether a disk of the node's is out of its reach. Any blob may have a copy there, whatever the journal
// lists, since that may be old.
func (f *folder) isHidden() bool { return f.diskless || f.covers.Load() || f.store.IsUnmounted() }

// isBare asks the disk itself whether nothing would be lost with it, for the store may not yet know of a file or a mount.
func (f *folder) isBare() bool {
	return !f.isHidden() && f.fs.Do(func() error { return errors.Join(f.fs.CheckPath(), f.store.CheckIndexed()) }) == nil && f.store.Empty()
}

// lost is the outcome of the latest check.
func (f *folder) lost() error { return *f.failure.Load() }

// keepLocked locks the folder again if the lock's file was deleted, for a lock on a file without a name keeps nobody out.
func (f *folder) keepLocked() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.locked == "" {
		return nil
	}
	if id, err := vfs.Identify(f.fs, vfs.LockFile); id.Lasting() == f.locked.Lasting() || err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	claim, err := f.fs.Lock()
	if err != nil {
		return err
	}
	_ = f.claim.Close()
	f.claim = claim
	f.locked, _ = vfs.Identify(f.fs, vfs.LockFile)
	return nil
}

func (f *folder) openParts(config Config) (err error) {
	if f.spool, err = spool.Open(f.fs, spoolMemory, disk.Limits{Size: spoolDisk, Floor: spoolFloor}); err != nil {
		return err
	}
	if f.store, err = store.OpenUnread(f.fs, f.spool, disk.Limits{Size: config.StoreSize, Floor: storeFloor}); err != nil {
		return err
	}
	limits := disk.Limits{Size: config.CacheSize, Floor: cacheFloor}
	if config.CacheSize == SpareDisk { // until it is known what kind of machine this is
		limits.Size = math.MaxInt64
	}
	if f.cache, err = cache.Open(f.fs, f.spool, limits); err != nil {
		return err
	}
	f.store.Lodger = f.cache
	_, cached := f.cache.Usage()
	_ = f.cache.Resize(min(limits.Size, max(config.CacheSize, usualCache, cached))) // what it cannot drop goes later
	return nil
}

func (f *folder) close() error {
	if f.cache != nil {
		f.cache.ListRest() // or it would hold its directory open
	}
	return f.claim.Close()
}
