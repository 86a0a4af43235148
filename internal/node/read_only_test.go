package node

import (
	"slices"
	"syscall"
	"testing"

	"driftwood/internal/disk/vfs"
)

func TestLastCopiesAreRepairedFromAVolumeThatTakesNoWrite(t *testing.T) {
	f, data := newFleet(t).grow(3), randomBlob(100)
	f.put(f.nodes[0], data)
	f.nodes[0].config.Disk.(*vfs.Mem).Inject(func(op vfs.Op, _ string) error {
		if slices.Contains([]vfs.Op{"open", vfs.OpRead, "size", "free", "close", "list"}, op) {
			return nil
		}
		return syscall.EROFS
	})
	f.cutPower(f.nodes[2])
	f.cutPower(f.nodes[1])
	f.grow(5).awaitCopies(data, 4)
}

func TestABadSectorUnderADisposableFileStopsNoNode(t *testing.T) {
	f := newFleet(t).grow(1)
	for _, bad := range []string{"format", "orders", "cache", "spool"} {
		config := f.cutPower(f.nodes[0])
		config.Disk.(*vfs.Mem).Inject(func(op vfs.Op, name string) error {
			if name == bad && slices.Contains([]vfs.Op{vfs.OpRead, "list", "truncate"}, op) {
				return syscall.EIO
			}
			return nil
		})
		f.restart(config)
	}
}
