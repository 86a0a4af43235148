package node

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/disk"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/peer"
)

func TestALabOnASlowDiskServesBeforeItHasListedItsStoreAndSaysSo(t *testing.T) {
	const copies = 5000
	f := newFleet(t).grow(1)
	config := f.cutPower(f.nodes[0])
	mem, data := config.Disk.(*vfs.Mem), func(i int) []byte { return fmt.Appendf(nil, "%8d", i) }
	nameOf := func(i int) string { return "store/" + disk.CopyName(blob.KeyOf(data(i)), 8) }
	for i := range copies {
		file, _ := mem.Create(nameOf(i))
		_, _ = file.WriteAt(data(i), 0)
		_ = file.Sync()
	}
	lab := f.start(config)
	f.eventually(func() error { _, err := vfs.ReadFile(mem, "store.sizes", 1); return err })
	lab.loop.enter(func(peer.Time) { lab.core.Storage.Inventory.LogStored() })
	if err := lab.journal.Journal.Sync(); err != nil {
		t.Fatal(err)
	}

	config = f.cutPower(lab)
	mem = config.Disk.(*vfs.Mem)
	_ = mem.Remove(nameOf(0))
	_ = mem.SyncDir("store")
	seeks := func(op vfs.Op) bool {
		if op == "open" {
			time.Sleep(40 * time.Millisecond)
		}
		return false
	}
	mem.Hang(seeks)
	stopped := config
	stopped.Disk = mem.Crash(nil)
	stopped.Disk.(*vfs.Mem).Hang(seeks)
	f.stopWhileListing(stopped)

	lab = f.start(config)
	release := mem.Hang(func(op vfs.Op) bool { return op == "list" })
	defer release()
	if body, err := lab.Local(t.Context(), blob.KeyOf(data(1))); err != nil || checkBody(body, blob.KeyOf(data(1))) != nil {
		t.Errorf("it does not serve a copy: %v", err)
	}
	if !troubled(lab, "listing") || !lab.shelf.IsAway(blob.KeyOf(nil)) {
		t.Error("it is sure of what it has")
	}

	release()
	f.eventually(func() error { return demand(!troubled(lab, "listing"), "it is still listing") })
	lab.loop.enter(func(peer.Time) {
		if counted := lab.core.Storage.Inventory.Len(); counted != copies-1 {
			t.Errorf("it counts %d copies", counted)
		}
	})
}

// stopWhileListing demands that a node's stop waits neither for the listing of its store, nor until that looks like a disk that hangs.
func (f *fleet) stopWhileListing(config Config) {
	lab, began := f.start(config), make(chan struct{})
	begin := sync.OnceFunc(func() { close(began) })
	defer config.Disk.(*vfs.Mem).Hang(func(op vfs.Op) bool {
		if op == "list" {
			begin()
		}
		return op == "list"
	})()
	<-began
	if err := lab.Close(); err != nil || lab.folder.fs.Hangs() {
		f.Errorf("its stop has waited for the listing: %v", err)
	}
}
