package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/disk"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/member"
	"driftwood/internal/peer"
	"driftwood/internal/storage/outage"
)

// thirdWhoseDiskGoes returns the last of three nodes, once a directory of its data folder has been unmounted with copies on it.
// A node has used the folder beneath, as before a late mount.
func (f *fleet) thirdWhoseDiskGoes(dir string) *Node {
	config := f.grow(2).config()
	config.Disk, config.DataDir, config.MountsFile = nil, f.TempDir(), filepath.Join(f.TempDir(), "mounts")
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
	if next := f.restart(n.config); next.folder.isBare() || !next.core.Storage.Blobs.Fetcher.IsAway(blob.Key{}) {
		t.Error("a node that starts there does not know of the copies on the disk")
	}
}

func TestANodeThatStartsWithoutItsDiskTakesNoPutAndMayNotBeWiped(t *testing.T) {
	f := newFleet(t)
	n := f.thirdWhoseDiskGoes(".")
	startAgain := func() {
		_ = n.Close()
		f.nodes = f.nodes[:2]
		n = f.restart(n.config)
		f.grow(3)
	}
	for range 2 {
		startAgain()
		if _, err := putOnce(n, randomBlob(10)); !isRetryLater(err) || !troubled(n, "disk") {
			t.Fatalf("a put ends in %v, and it reports %v", err, n.Status().Troubles)
		}
		if obstacle := obstacleToWiping(n); obstacle != outage.Vanished {
			t.Errorf("the obstacle is %d", obstacle)
		}
	}
	f.must(os.Remove(n.config.MountsFile))
	if startAgain(); troubled(n, "disk") {
		t.Error("it misses a disk that was given up")
	}
}

func TestAFolderThatWasMovedOffItsDiskDoesWithoutIt(t *testing.T) {
	f := newFleet(t)
	config, disk := f.config(), t.TempDir()
	config.Disk, config.DataDir, config.MountsFile = nil, t.TempDir(), filepath.Join(t.TempDir(), "mounts")
	if err := unix.Mount(disk, config.DataDir, "", unix.MS_BIND, ""); err != nil {
		t.Skip("needs the right to mount: ", err)
	}
	f.must(f.start(config).Close(), unix.Unmount(config.DataDir, unix.MNT_DETACH), os.CopyFS(config.DataDir, os.DirFS(disk)))
	if troubled(f.start(config), "disk") {
		t.Error("it misses the disk")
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

// FUSE 2 mounts over no file.
func TestAMountPointThatMustStayEmptyDoesSo(t *testing.T) {
	f := newFleet(t)
	n := f.thirdWhoseDiskGoes(".")
	f.must(os.RemoveAll(n.config.DataDir), os.Mkdir(n.config.DataDir, 0o700))
	f.eventually(func() error { return demand(n.Status().Resting != "", "it has not missed the disk") })
	_ = n.Close()
	if left, err := os.ReadDir(n.config.DataDir); err != nil || len(left) > 0 {
		t.Errorf("it has %v, %v", left, err)
	}
	if f.start(n.config).folder.isBare() {
		t.Error("a node that starts there does not know of the copies on the disk")
	}
}

func TestOnlyANodesOwnCopiesAreFetchedFromBeneathAMount(t *testing.T) {
	for _, whose := range []string{"its own", "another network's", "a running node's"} {
		t.Run(whose, func(t *testing.T) {
			f, data := newFleet(t), randomBlob(100)
			config := f.config()
			config.Disk, config.DataDir = nil, t.TempDir()
			f.must(f.start(config).Close())
			beneath, err := vfs.OS(config.DataDir)
			f.must(err, vfs.WriteFile(beneath, "store/"+disk.CopyName(blob.KeyOf(data), 100), data))
			switch whose {
			case "another network's":
				config.Credential = newLoneFleet(t).config().Credential
			case "a running node's":
				claim, err := beneath.Lock()
				f.must(err)
				defer claim.Close()
			}
			if err := unix.Mount(t.TempDir(), config.DataDir, "", unix.MS_BIND, ""); err != nil {
				t.Skip("needs the right to mount: ", err)
			}
			defer unix.Unmount(config.DataDir, unix.MNT_DETACH)
			n := f.start(config)
			f.must(n.Close()) // which ends any rescue
			if _, has := n.folder.store.Size(blob.KeyOf(data)); has != (whose == "its own") {
				t.Errorf("it has the copy: %t", has)
			}
		})
	}
}

func TestADiskThatWasMountedOverAnotherDoesWithoutIt(t *testing.T) {
	for _, dir := range []string{".", "store"} {
		t.Run(dir, func(t *testing.T) {
			f := newFleet(t)
			config, old, fresh := f.config(), t.TempDir(), t.TempDir()
			config.Disk, config.DataDir, config.MountsFile = nil, t.TempDir(), filepath.Join(t.TempDir(), "mounts")
			point := filepath.Join(config.DataDir, dir)
			f.must(tryFolder(config), os.MkdirAll(point, 0o700))
			mountOnly := func(disks ...string) {
				for unix.Unmount(point, unix.MNT_DETACH) == nil {
				}
				for _, disk := range disks {
					if err := unix.Mount(disk, point, "", unix.MS_BIND, ""); err != nil {
						t.Skip("needs the right to mount: ", err)
					}
					f.must(unix.Mount("", point, "", unix.MS_PRIVATE, ""))
				}
			}
			defer mountOnly()
			isMissedWith := func(disks ...string) bool {
				mountOnly(disks...)
				n := f.start(config)
				defer n.Close()
				return n.folder.diskless || n.folder.store.IsUnmounted()
			}
			if isMissedWith(old) || isMissedWith(old, fresh) || !isMissedWith(old) {
				t.Fatal("it does not tell the old disk from the new")
			}
			mountOnly()
			early := f.start(config)
			if mountOnly(fresh); early.folder.check() == vfs.ErrUnmounted {
				t.Error("it misses the new disk, which was mounted late")
			}
			_ = early.Close()
			if isMissedWith(fresh) || !isMissedWith() {
				t.Error("it does not tell the new disk from none")
			}
			if isMissedWith(fresh, t.TempDir()) || !isMissedWith(fresh) {
				t.Error("it does not miss a third disk")
			}
		})
	}
}

func TestALabWhoseDiskIsAwayDoesNotSayThatItIsEmpty(t *testing.T) {
	for _, dir := range []string{".", "store"} {
		t.Run(dir, func(t *testing.T) {
			f := newFleet(t)
			n := f.thirdWhoseDiskGoes(dir)
			_ = n.Close()
			f.nodes = f.nodes[:2]
			n = f.restart(n.config)
			f.must(n.Drain())
			n.loop.enter(func(peer.Time) {
				if n.accounting.unaware = false; n.core.Storage.Health.IsEmpty() {
					t.Error("it would take its leave")
				}
			})
		})
	}
}

func TestANodeWhoseCredentialsFolderIsReadOnlyRemembersItsDisk(t *testing.T) {
	settings := t.TempDir()
	if err := unix.Mount("none", settings, "tmpfs", unix.MS_RDONLY, ""); err != nil {
		t.Skip("needs the right to mount: ", err)
	}
	defer unix.Unmount(settings, unix.MNT_DETACH)
	f := newFleet(t)
	config := f.config()
	config.Disk, config.DataDir, config.MountsFile = nil, t.TempDir(), filepath.Join(settings, "mounts")
	config.SpareMountsFile = filepath.Join(t.TempDir(), "state", "mounts")
	f.must(unix.Mount(t.TempDir(), config.DataDir, "", unix.MS_BIND, ""))
	f.must(f.start(config).Close(), unix.Unmount(config.DataDir, unix.MNT_DETACH))
	if !troubled(f.start(config), "disk") {
		t.Error("it has forgotten its disk")
	}
}

func TestANodeThatCoversItsFormerFolderCallsNoBlobLostUntilItIsToldThatNothingLiesThere(t *testing.T) {
	f := newFleet(t)
	n := f.start(f.config())
	isAway := n.core.Storage.Blobs.Fetcher.IsAway
	f.must(vfs.WriteFile(n.folder.fs, coversFile, nil))
	n.folder.covers.Store(true)
	if f.must(n.folder.check()); !isAway(blob.Key{}) {
		t.Error("it says that it has no copy")
	}
	if f.must(n.folder.fs.Remove(coversFile), n.folder.check()); isAway(blob.Key{}) || troubled(n, "vanished") {
		t.Error("it still waits for the folder")
	}
}

// An old journal lists none of what the volume has, and the records need not name a fourth copy.
func TestAMissingVolumeMayHoldWhatNoJournalLists(t *testing.T) {
	f := newFleet(t)
	n := f.thirdWhoseDiskGoes("store")
	_ = n.Close()
	f.nodes = f.nodes[:2]
	f.must(os.Remove(filepath.Join(n.config.DataDir, journalFile)))
	n = f.restart(n.config)
	f.grow(4)
	n.loop.enter(func(peer.Time) {
		n.accounting.unaware = false
		if !n.mayHoldMore() || !n.core.Storage.Blobs.Fetcher.IsAway(blob.Key{1}) {
			t.Error("it speaks for its missing volume")
		}
	})
	if obstacle := obstacleToWiping(n); obstacle != outage.Vanished || n.folder.isBare() {
		t.Errorf("the obstacle is %d, and it is bare: %v", obstacle, n.folder.isBare())
	}
}
