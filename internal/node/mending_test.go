package node

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/disk"
	"driftwood/internal/disk/journal"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/member"
	"driftwood/internal/peer"
)

// awaitRecordOf waits until a power cut would leave a record in that file which names the key.
func (f *fleet) awaitRecordOf(n *Node, file string, key blob.Key) {
	f.Helper()
	f.eventually(func() error {
		found := false
		journal.Read(n.config.Disk.(*vfs.Mem).Crash(nil), file, func(record []byte) {
			found = found || strings.Contains(string(record), string(key[:]))
		})
		return demand(found, file+" lacks the key")
	})
}

func TestATakedownThatMetAFailingDiskIsSavedOnceItRecovers(t *testing.T) {
	f, data := newFleet(t).grow(6), randomBlob(100)
	key, holders := blob.KeyOf(data), f.put(f.nodes[0], data).Holders
	i := slices.IndexFunc(f.nodes[1:], func(n *Node) bool { return slices.Contains(holders, n.Status().ID) })
	n := f.nodes[1+i]
	mem, refused := n.config.Disk.(*vfs.Mem), make(chan struct{}, 1)
	mem.Inject(func(op vfs.Op, name string) error {
		if op != vfs.OpSync || !strings.HasPrefix(name, ordersFile) {
			return nil
		}
		select {
		case refused <- struct{}{}:
		default:
		}
		return syscall.ENOSPC
	})
	f.order(member.TakedownOf(key))
	f.eventually(func() error { return demand(len(refused) > 0 && n.shelf.IsBanned(key), "the order has not come") })
	mem.Inject(nil)
	f.awaitRecordOf(n, ordersFile, key)
	f.expectGet(n, data, client.ErrGone)
}

func TestJournalsThatAreDeletedUnderAnIdleNodeAreWrittenAgain(t *testing.T) {
	f, data, banned := newFleet(t).grow(3), randomBlob(100), blob.KeyOf(nil)
	n := f.nodes[0]
	f.put(n, data)
	f.order(member.TakedownOf(banned))
	f.awaitRecordOf(n, journalFile, blob.KeyOf(data))
	n.config.Disk.Remove(journalFile)
	n.config.Disk.Remove(ordersFile)
	n.config.Disk.SyncDir(".")
	f.awaitRecordOf(n, journalFile, blob.KeyOf(data))
	f.awaitRecordOf(n, ordersFile, banned)
	f.put(n, randomBlob(100))
}

func TestOrdersThatAreWrittenAgainKeepTheirLists(t *testing.T) {
	f := newFleet(t).grow(1)
	var keys []blob.Key
	for i := range byte(100) {
		keys = append(keys, blob.KeyOf([]byte{i}))
	}
	n, writ := f.nodes[0], member.ErasureOf(keys)
	writ.Order = f.sign(writ.Order)
	if err := n.Submit(writ.Marshal()); err != nil {
		t.Fatal(err)
	}
	n.config.Disk.Remove(ordersFile)
	n.config.Disk.SyncDir(".")
	f.awaitRecordOf(n, ordersFile, writ.Key())
	f.interrupt(n)()
	if allowed := slices.DeleteFunc(keys, f.nodes[0].shelf.IsBanned); len(allowed) > 0 {
		t.Errorf("after a restart %d keys are no longer down", len(allowed))
	}
}

func TestAFileThatWentWhileTheNodeRanIsStillMissedAfterARewriteAndARestart(t *testing.T) {
	f, data := newFleet(t).grow(3), randomBlob(100)
	key, n := blob.KeyOf(data), f.nodes[0]
	f.put(n, data)
	f.put(n, randomBlob(100))
	f.awaitRecordOf(n, journalFile, key)
	for _, holder := range f.nodes {
		holder.config.Disk.Remove("store/" + disk.CopyName(key, 100))
		holder.config.Disk.SyncDir("store")
	}
	f.eventually(func() (err error) {
		n.Local(t.Context(), key)
		n.loop.enter(func(peer.Time) { err = demand(!n.core.Storage.Inventory.Has(key), "the file is not missed") })
		return err
	})
	for range 2 {
		n.config.Disk.Remove(journalFile) // which has it rewritten
		n.config.Disk.SyncDir(".")
		f.awaitRecordOf(n, journalFile, key)
		if n = f.restart(f.cutPower(n)); !slices.Contains(n.folder.store.Vanished(), key) {
			t.Fatal("a drain would not wait for it")
		}
	}
}

func TestFilesThatWereMissingAtAStartAreStillMissedOnceTheStoreHasFilledAgain(t *testing.T) {
	f, data := newFleet(t).grow(3), randomBlob(100)
	key, n := blob.KeyOf(data), f.nodes[0]
	f.put(n, data)
	f.eventually(func() (err error) {
		n.loop.enter(func(peer.Time) { err = demand(len(n.core.Storage.Inventory.Others(key)) > 0, "its log lacks the copy") })
		return err
	})
	stop := func() Config { n.journal.Journal.Sync(); return f.cutPower(n) }
	config := stop()
	for len(f.nodes) > 0 {
		f.cutPower(f.nodes[0])
	}
	config.Disk.Remove("store/" + disk.CopyName(key, 100))
	n = f.restart(config)
	config = stop()
	for i := range byte(3) {
		vfs.WriteFile(config.Disk, "store/"+disk.CopyName(blob.KeyOf([]byte{i}), 1), []byte{i})
	}
	n = f.restart(config)
	n.loop.enter(func(peer.Time) {
		if !slices.Contains(slices.Collect(n.core.Storage.Inventory.Unfound()), key) {
			t.Error("the next rewrite of the log forgets it")
		}
	})
}

func TestANodeStartsFromAFolderThatHasTurnedReadOnly(t *testing.T) {
	f := newLoneFleet(t).grow(1)
	config := f.cutPower(f.nodes[0])
	config.Disk.(*vfs.Mem).Inject(func(op vfs.Op, _ string) error {
		if op == "lock" || op == "create" || op == vfs.OpWrite {
			return syscall.EROFS
		}
		return nil
	})
	f.restart(config)
}
