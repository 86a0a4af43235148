package node

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"driftwood/internal/disk/vfs"
	"driftwood/internal/peer"
)

func (f *fleet) must(errs ...error) {
	f.Helper()
	if err := errors.Join(errs...); err != nil {
		f.Fatal(err)
	}
}

// thirdOnARealDisk returns the last of three nodes that have taken a put.
func (f *fleet) thirdOnARealDisk() *Node {
	config := f.grow(2).config()
	config.Disk, config.DataDir, config.RunDir = nil, filepath.Join(f.TempDir(), "data"), f.TempDir()
	n := f.start(config)
	f.grow(3).putAndRecord(n, randomBlob(10))
	return n
}

// putAndRecord returns once the node has synced a record more than it had.
func (f *fleet) putAndRecord(n *Node, data []byte) {
	standing := func() (s any) {
		n.loop.enter(func(peer.Time) { s = n.core.Storage.Standing() })
		return s
	}
	f.put(n, data)
	for range 2 { // a sync may have been under way
		before := standing()
		f.put(n, randomBlob(10))
		f.eventually(func() error { return demand(standing() != before, "it has synced nothing") })
	}
}

func diskOf(n *Node) (disk uint32) {
	n.loop.enter(func(peer.Time) { disk = n.core.Storage.Index.Member.Disk })
	return disk
}

func TestNoPutIsTakenWhileThePathNamesAnotherFolder(t *testing.T) {
	f := newFleet(t)
	n := f.thirdOnARealDisk()
	dir := n.config.DataDir
	f.must(os.Rename(dir, dir+".away"))
	if _, err := putOnce(f.nodes[0], randomBlob(10)); !isRetryLater(err) {
		t.Fatalf("a put ends in %v", err)
	}
	f.eventually(func() error { return demand(slices.Contains(n.Status().Troubles, "disk"), "it does not say so") })
	f.must(os.Rename(dir+".away", dir))
	f.put(f.nodes[0], randomBlob(10))
}

func TestANodeTakesAlongWhatItHadAndKnowsAnOldCopyOfItsFolder(t *testing.T) {
	f, data := newFleet(t), randomBlob(100)
	n := f.thirdOnARealDisk()
	dir, disk := n.config.DataDir, diskOf(n)
	f.eventually(func() error { return errors.Join(os.RemoveAll(dir+".old"), os.CopyFS(dir+".old", os.DirFS(dir))) })
	f.putAndRecord(n, data)

	f.must(os.Rename(dir, dir+".away"), os.Rename(dir+".old", dir))
	f.eventually(func() error {
		select {
		case <-n.Moved():
			return nil
		default:
			return errors.New("it does not ask to reopen")
		}
	})
	n, err := n.Reopen(n.config)
	f.must(err)
	f.nodes = nil
	f.adopt(n)
	f.awaitCopies(data, 1)
	if diskOf(n) == disk {
		t.Error("a vouch would cover the old copy")
	}
}

func TestAFolderWhoseLockWasDeletedIsLockedAgain(t *testing.T) {
	f := newFleet(t)
	config := f.config()
	config.Disk, config.DataDir = nil, t.TempDir()
	f.start(config)
	lock := filepath.Join(config.DataDir, vfs.LockFile)
	f.must(os.Remove(lock))
	f.eventually(func() error {
		return demand(errors.Is(tryFolder(config), vfs.ErrLocked), "a second node can have the folder")
	})
}

func TestTheNextProcessKnowsWhichCopiesWereNotRescued(t *testing.T) {
	f := newFleet(t)
	n := f.thirdOnARealDisk()
	f.cutPower(f.nodes[0]) // or the copies would be found safe without it
	f.cutPower(f.nodes[0])
	config := n.config
	config.StoreSize = 1
	f.must(os.Rename(config.DataDir, config.DataDir+".away"))
	n, err := n.Reopen(config)
	f.must(err)
	f.must(n.Close())
	if n = f.start(config); n.folder.isBare() || !troubled(n, "vanished") {
		t.Error("it has forgotten the copies")
	}
}

func TestANodeDoesNotMoveToAFolderOnWhichItCouldNotStart(t *testing.T) {
	f := newFleet(t)
	for _, name := range []string{ordersFile, journalFile, "store"} {
		config := f.config()
		config.Disk, config.DataDir = nil, t.TempDir()
		f.must(tryFolder(config), os.Symlink(name, filepath.Join(config.DataDir, name)))
		if tryFolder(config) == nil {
			t.Errorf("it would move, though %s cannot be opened", name)
		}
	}
}
