package node

import (
	"context"
	"strings"
	"syscall"
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/peer"
)

func TestADrainWaitsForFilesThatCannotBeReadJustNow(t *testing.T) {
	f, data := newFleet(t).grow(5), randomBlob(100)
	leaver := f.node(f.put(f.nodes[0], data).Holders[0])
	mem := leaver.config.Disk.(*vfs.Mem)
	mem.Inject(func(op vfs.Op, name string) error {
		if op == vfs.OpRead && strings.HasPrefix(name, "store/") {
			return syscall.EIO
		}
		return nil
	})
	if _, err := leaver.Local(context.Background(), blob.KeyOf(data)); err == nil {
		t.Fatal("the disk was to fail")
	}
	leaver.Drain()
	f.eventually(func() (err error) {
		leaver.loop.enter(func(peer.Time) { err = demand(leaver.storage.Drained(), "it has not handed its keys over") })
		return err
	})
	if status := leaver.Status(); status.Drained || !troubled(leaver, "unreadable") {
		t.Errorf("with a file set aside: drained %t, troubles %v", status.Drained, status.Troubles)
	}
	mem.Inject(nil)
	f.eventually(func() error {
		return demand(leaver.Status().Drained, "the drain does not end once the disk has recovered")
	})
}
