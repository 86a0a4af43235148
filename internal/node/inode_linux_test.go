package node

import (
	"syscall"
	"testing"

	"driftwood/internal/disk/vfs"
)

func TestADamagedInodeStopsNoNode(t *testing.T) {
	f, data := newFleet(t).grow(3), randomBlob(100)
	f.put(f.nodes[0], data)
	for _, bad := range []string{"format", ordersFile, journalFile} {
		config := f.cutPower(f.nodes[2])
		config.Disk.(*vfs.Mem).Inject(func(op vfs.Op, name string) error {
			if name == bad || op == "rename" && name == bad+vfs.TempSuffix {
				return syscall.EUCLEAN
			}
			return nil
		})
		if f.restart(config); f.copies(data) != 3 {
			t.Errorf("without %s it does not serve its copy", bad)
		}
	}
}
