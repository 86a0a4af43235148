package node

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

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
