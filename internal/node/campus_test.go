package node

import (
	"bytes"
	"errors"
	"fmt"
	"syscall"
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/disk"
	"driftwood/internal/disk/spool"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/member"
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

func TestAMachineThatMayNotStoreIsNoLabHoweverSteady(t *testing.T) {
	f := newFleet(t).grow(1)
	config := f.config()
	config.Credential, config.CacheSize = f.issuer.Issue(member.Terms{Campus: "north"}), SpareDisk
	h := housekeeper{Node: f.start(config)}
	h.memory.Uptime.Stable = true
	if h.serveCampus(); h.folder.cache.Limit() != usualCache {
		t.Errorf("its cache may take %d bytes", h.folder.cache.Limit())
	}
}

func TestTheCacheGivesTheStoreItsInodes(t *testing.T) {
	f := newFleet(t)
	config := f.config()
	folder, err := openFolder(config)
	f.must(err)
	w, _ := folder.spool.Create(0)
	body, _ := w.Finish()
	f.must(folder.cache.Add(body.Sum(), body))
	inodes := 0
	config.Disk.(*vfs.Mem).Inject(func(op vfs.Op, _ string) error {
		if op == vfs.OpRemove {
			inodes++
		} else if op == "create" && inodes == 0 {
			return syscall.ENOSPC
		}
		return nil
	})
	f.must(folder.store.Put(body.Sum(), body))
}
