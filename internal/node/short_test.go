package node

import (
	"context"
	"syscall"
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/disk/vfs"
)

func TestTheCacheAndTheSpoolAreMadeAgain(t *testing.T) {
	f := newFleet(t).grow(3)
	config := f.config()
	terms := config.Credential.Terms
	terms.MayStore = false
	config.Credential = f.issuer.Issue(terms)
	laptop, data := f.start(config), randomBlob(100)
	config.Disk.Remove("cache")
	config.Disk.Remove("spool")
	w, err := laptop.folder.spool.Create(-1)
	if err != nil {
		t.Fatal(err)
	}
	defer w.Abort()
	if _, err := w.Write(make([]byte, 10<<20)); err != nil {
		t.Error(err)
	}
	f.put(f.nodes[0], data)
	f.get(laptop, data)
	f.eventually(func() error { return demand(laptop.Status().Cache.Blobs == 1, "nothing is cached") })
}

func TestANodeWithoutDescriptorsDoesNotDenyItsCopy(t *testing.T) {
	f, data := newFleet(t).grow(3), randomBlob(100)
	holder := f.node(f.put(f.nodes[0], data).Holders[0])
	holder.config.Disk.(*vfs.Mem).Inject(func(op vfs.Op, _ string) error {
		if op == "open" {
			return syscall.EMFILE
		}
		return nil
	})
	if _, err := holder.Local(context.Background(), blob.KeyOf(data)); !isRetryLater(err) {
		t.Errorf("it says: %v", err)
	}
}
