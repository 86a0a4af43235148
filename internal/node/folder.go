package node

import (
	"errors"
	"io"
	"math"

	"driftwood/internal/blob"
	"driftwood/internal/disk"
	"driftwood/internal/disk/cache"
	"driftwood/internal/disk/spool"
	"driftwood/internal/disk/store"
	"driftwood/internal/disk/vfs"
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
	claim io.Closer
	spool *spool.Spool
	store *store.Store
	cache *cache.Cache
}

func openFolder(config Config) (_ *folder, err error) {
	if config.Disk == nil {
		if config.Disk, err = vfs.OS(config.DataDir); err != nil {
			return nil, err
		}
	}
	f := &folder{fs: vfs.Watch(config.Disk)}
	if err := disk.CheckFormat(f.fs); err != nil { // first, since a folder of format 1 is always another network's too
		return nil, err
	}
	if err := CheckNetwork(f.fs, config.Credential.Network); err != nil {
		return nil, err
	}
	if f.claim, err = disk.Claim(f.fs); err != nil {
		return nil, err
	}
	if err := f.openParts(config); err != nil {
		return nil, errors.Join(err, f.close())
	}
	return f, nil
}

func (f *folder) openParts(config Config) (err error) {
	if f.spool, err = spool.Open(f.fs, spoolMemory, disk.Limits{Size: spoolDisk, Floor: spoolFloor}); err != nil {
		return err
	}
	if f.store, err = store.Open(f.fs, f.spool, disk.Limits{Size: config.StoreSize, Floor: storeFloor}); err != nil {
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

func (f *folder) close() error { return f.claim.Close() }
