package node

import (
	"fmt"
	"io"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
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

	slow := withSlowList(mem)
	defer slow.release()
	config.Disk = slow
	lab = f.start(config)
	mem.Hang(func(vfs.Op) bool { return false })
	if body, err := lab.Local(t.Context(), blob.KeyOf(data(1))); err != nil || checkBody(body, blob.KeyOf(data(1))) != nil {
		t.Errorf("it does not serve a copy: %v", err)
	}
	if !troubled(lab, "listing") || !lab.shelf.IsAway(blob.KeyOf(nil)) {
		t.Error("it is sure of what it has")
	}

	slow.release()
	f.eventually(func() error { return demand(!troubled(lab, "listing"), "it is still listing") })
	lab.loop.enter(func(peer.Time) {
		if counted := lab.core.Storage.Inventory.Len(); counted != copies-1 {
			t.Errorf("it counts %d copies", counted)
		}
	})
}

// slowList is a disk that lists its store only once it is released. It is in place before the node starts, so no listing gets past it.
type slowList struct {
	*vfs.Mem
	began, released chan struct{}
	release         func()
}

func withSlowList(mem *vfs.Mem) slowList {
	released := make(chan struct{})
	return slowList{mem, make(chan struct{}, 1), released, sync.OnceFunc(func() { close(released) })}
}

func (d slowList) List(dir string, visit func(string)) error {
	if dir == "store" {
		select {
		case d.began <- struct{}{}:
		default:
		}
		<-d.released
	}
	return d.Mem.List(dir, visit)
}

// stopWhileListing demands that a node's stop waits neither for the listing of its store, nor until that looks like a disk that hangs.
func (f *fleet) stopWhileListing(config Config) {
	var gaveUp atomic.Bool
	slow := withSlowList(config.Disk.(*vfs.Mem))
	defer slow.release()
	config.Disk = slow
	config.Log = slog.New(slog.NewTextHandler(io.Discard, &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		if strings.HasPrefix(a.Value.String(), "stopping without waiting for the disk") {
			gaveUp.Store(true)
		}
		return a
	}}))
	lab := f.start(config)
	<-slow.began
	if err := lab.Close(); err != nil || gaveUp.Load() {
		f.Errorf("its stop has waited for the listing: %v", err)
	}
	f.answered(func() error { lab.workers.Wait(); return nil }) // so what the stop does wait for needs no listing
}
