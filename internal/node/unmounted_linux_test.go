package node

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/disk"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/known"
	"driftwood/internal/member"
	"driftwood/internal/peer"
)

// thirdWhoseDiskGoes returns the last of three nodes, once a directory of its data folder has been unmounted with copies on it.
// A node has used the folder beneath, as before a late mount.
func (f *fleet) thirdWhoseDiskGoes(dir string) *Node {
	config := f.grow(2).config()
	config.Disk, config.DataDir = nil, f.TempDir()
	dir = filepath.Join(config.DataDir, dir)
	f.must(tryFolder(config), os.MkdirAll(dir, 0o700))
	if err := unix.Mount(f.TempDir(), dir, "", unix.MS_BIND, ""); err != nil {
		f.Skip("needs the right to mount: ", err)
	}
	defer unix.Unmount(dir, unix.MNT_DETACH)
	n := f.start(config)
	f.grow(3).put(n, randomBlob(10))
	return n
}

func TestANodeNeverMovesToTheBareMountPointOfItsDisk(t *testing.T) {
	f := newFleet(t)
	n := f.thirdWhoseDiskGoes(".")
	for range 2 { // a look may have been under way
		n.watchFolder()
		f.eventually(func() error { return demand(!n.watching.Load(), "it is still looking") })
	}
	select {
	case <-n.Moved():
		t.Fatal("it asks to reopen its folder")
	default:
	}
	_ = n.Close()
	f.nodes = f.nodes[:2]
	next, unfound := f.restart(n.config), 0
	next.loop.enter(func(peer.Time) { unfound = len(slices.Collect(next.core.Storage.Inventory.Unfound())) })
	if unfound == 0 || next.folder.isBare() {
		t.Error("a node that starts there does not know of the copies on the disk")
	}
}

func TestNoCopyIsTakenOnTheBareMountPointOfTheStore(t *testing.T) {
	f := newFleet(t)
	n := f.thirdWhoseDiskGoes("store")
	if _, err := putOnce(n, randomBlob(10)); !isRetryLater(err) {
		t.Fatalf("a put ends in %v", err)
	}
}

// threeWithVolumes mounts a volume at each node's store, and puts a blob.
func (f *fleet) threeWithVolumes(data []byte) {
	for range 3 {
		config := f.config()
		config.Disk, config.DataDir, config.RunDir = nil, f.TempDir(), f.TempDir()
		if len(f.nodes) == 0 {
			folder, err := vfs.OS(config.DataDir)
			f.must(err)
			f.prepare(folder)
		}
		f.must(tryFolder(config))
		f.mountStore(config, ".volume")
		f.start(config)
	}
	f.grow(3).put(f.nodes[0], data)
}

func (f *fleet) mountStore(config Config, volume string) {
	point := filepath.Join(config.DataDir, "store")
	f.must(os.MkdirAll(point, 0o700), os.MkdirAll(config.DataDir+volume, 0o700))
	if err := unix.Mount(config.DataDir+volume, point, "", unix.MS_BIND, ""); err != nil {
		f.Skip("needs the right to mount: ", err)
	}
	f.Cleanup(func() { _ = unmountStore(config) })
}

func unmountStore(config Config) error {
	return unix.Unmount(filepath.Join(config.DataDir, "store"), unix.MNT_DETACH)
}

func TestABlobIsNotLostWhileItsStoresAreOnlyUnmounted(t *testing.T) {
	f, data := newFleet(t), randomBlob(100)
	f.threeWithVolumes(data)
	key := blob.KeyOf(data)
	for _, n := range f.nodes {
		f.must(unmountStore(n.config))
		n.shelf.Touch(key, func(peer.Time, bool) {})
		f.eventually(func() (err error) {
			n.loop.enter(func(peer.Time) { err = demand(!n.core.Storage.Inventory.Has(key), "it has not missed the copy") })
			return err
		})
	}
	asker := f.grow(4).nodes[3]
	if err := getOnce(asker, key); !isRetryLater(err) || errors.Is(err, client.ErrLost) {
		t.Fatalf("a get ends in %v", err)
	}
	for _, n := range f.nodes[:3] {
		f.mountStore(n.config, ".fresh")
		n.folder.store.Audit()
	}
	f.eventually(func() error {
		return demand(errors.Is(getOnce(asker, key), client.ErrLost), "it is not lost with new disks either")
	})
}

func TestANodeThatIsRestartedWithoutItsVolumeStillMissesIt(t *testing.T) {
	f, data := newFleet(t), randomBlob(100)
	f.mountStore(Config{DataDir: f.TempDir()}, ".volume")
	known.Issue(t, "it takes the bare mount point for its store")
	f.threeWithVolumes(data)
	n := f.nodes[2]
	f.must(n.Close(), unmountStore(n.config))
	f.nodes = f.nodes[:2]
	if store := f.restart(n.config).folder.store; store.Writable() || !store.IsAway(blob.KeyOf(data)) {
		t.Error("it takes the bare mount point for its store")
	}
}

func TestATakedownReachesBeneathALateMount(t *testing.T) {
	f, data := newFleet(t), randomBlob(100)
	f.mountStore(Config{DataDir: f.TempDir()}, ".volume")
	known.Issue(t, "the file stays beneath the mount")
	f.threeWithVolumes(data)
	config := f.nodes[0].config
	isOn := func(volume string) bool {
		_, err := os.Stat(filepath.Join(config.DataDir+volume, disk.CopyName(blob.KeyOf(data), 100)))
		return err == nil
	}
	f.mountStore(config, ".late")
	f.eventually(func() error { return demand(isOn(".late"), "the copy has not come") })
	f.order(member.TakedownOf(blob.KeyOf(data)))
	f.eventually(func() error { return demand(!isOn(".late"), "the copy has not gone") })
	if isOn(".volume") {
		t.Error("the file stays beneath the mount")
	}
}

func TestAMountPointThatMustStayEmptyDoesSo(t *testing.T) {
	f := newFleet(t)
	n := f.thirdOnARealDisk()
	f.must(n.Close())
	f.nodes = f.nodes[:2]
	n.config.DataDir, n.folder.mount.NeedsEmptyPoint = f.TempDir(), true
	n.bequeath()
	if left, err := os.ReadDir(n.config.DataDir); err != nil || len(left) > 0 {
		t.Errorf("it has %v, %v", left, err)
	}
	f.cutPower(f.nodes[0]) // or the copies would be found safe without it
	f.cutPower(f.nodes[0])
	if f.start(n.config).folder.isBare() {
		t.Error("a node that starts there does not know of the copies on the disk")
	}
}
