package node

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/disk"
	"driftwood/internal/disk/spool"
	"driftwood/internal/disk/vfs"
)

func TestOnlyALabMachinesCacheTakesTheSpareDisk(t *testing.T) {
	const diskSize = 100 << 30
	f := newFleet(t)
	for _, isLab := range []bool{true, false} {
		config := f.config()
		config.Disk, config.CacheSize, config.AlwaysOn = vfs.NewMem(diskSize), SpareDisk, isLab
		n := f.start(config)
		f.eventually(func() error {
			limit := n.Status().Cache.Limit
			if isLab && (limit < diskSize*3/4 || limit > diskSize*4/5) || !isLab && limit != usualCache {
				return fmt.Errorf("a lab machine: %t; its cache may take %d bytes", isLab, limit)
			}
			return nil
		})
	}
}

func TestTheCacheTakesNoRoomFromTheStore(t *testing.T) {
	const size, room = 1 << 20, 8 << 20
	config := newFleet(t).config()
	crowded := &crowdedDisk{FS: config.Disk}
	config.Disk = crowded
	folder, err := openFolder(config)
	if err != nil {
		t.Fatal(err)
	}
	defer folder.close()
	keep := func(letter byte, in func(blob.Key, *spool.Body) error) error {
		w, _ := folder.spool.Create(size)
		w.Write(bytes.Repeat([]byte{letter}, size))
		body, _ := w.Finish()
		return errors.Join(in(body.Sum(), body), body.Close())
	}
	for i := range byte(room / size) {
		if err := keep(i, folder.cache.Add); err != nil {
			t.Fatal(err)
		}
	}
	free, _ := crowded.Free(".")
	crowded.taken = free - storeFloor

	if capacity := folder.store.Capacity(); capacity != room {
		t.Errorf("the store thinks that it can take %d bytes", capacity)
	}
	for i := range byte(room / size) {
		if err := keep(100+i, folder.store.Put); err != nil {
			t.Fatalf("copy %d: %v", i, err)
		}
	}
	if err := keep(200, folder.store.Put); !errors.Is(err, disk.ErrFull) {
		t.Errorf("below the floor: %v", err)
	}
}

// A crowdedDisk has lost some room to the machine's owner.
type crowdedDisk struct {
	vfs.FS
	taken int64
}

func (d *crowdedDisk) Free(dir string) (int64, error) {
	free, err := d.FS.Free(dir)
	return free - d.taken, err
}
