package node

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// The audit calls such blobs out of reach, and ok-to-stop looks for them elsewhere.
func TestTheCopiesOfADiskThatDroppedOffCountAsAway(t *testing.T) {
	f, data := newFleet(t), randomBlob(100)
	n := f.thirdOnARealDisk()
	dir := n.config.DataDir
	f.eventually(func() error {
		return errors.Join(os.RemoveAll(dir+".beneath"), os.CopyFS(dir+".beneath", os.DirFS(dir)))
	})
	f.must(os.RemoveAll(filepath.Join(dir+".beneath", "store")))
	f.putAndRecord(n, data)
	f.cutPower(f.nodes[0])
	f.cutPower(f.nodes[0])
	f.must(os.Rename(dir, dir+".away"), os.Rename(dir+".beneath", dir))
	f.eventually(func() error {
		select {
		case <-n.Moved():
			return nil
		default:
			return errors.New("it does not ask to reopen")
		}
	})
	f.must(os.RemoveAll(filepath.Join(dir+".away", "store"))) // so that nothing can be rescued
	n, err := n.Reopen(n.config)
	f.must(err)
	f.nodes = nil
	f.adopt(n)
	n.loop.enter(func(peer.Time) {
		if !slices.Contains(n.core.Storage.Inventory.Away(ring.Whole), blob.KeyOf(data)) {
			t.Error("the node has forgotten the copy")
		}
	})
}
