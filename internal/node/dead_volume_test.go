package node

import (
	"fmt"
	"slices"
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/disk/vfs"
)

// All but two of a blob's holders lose their volumes: no read ever returns, as with a hard NFS mount. Their processes run on.
func TestCopiesOnVolumesThatNeverAnswerAreReplaced(t *testing.T) {
	f, data := newFleet(t), randomBlob(100)
	addLab := func() {
		config := f.config()
		terms := config.Credential.Terms
		terms.Campus = fmt.Sprint("campus-", len(f.nodes)%3)
		config.Credential, config.AlwaysOn = f.issuer.Issue(terms), true
		f.start(config)
	}
	for range 6 {
		addLab()
	}
	f.grow(6).put(f.nodes[0], data)
	f.awaitCopies(data, 4)

	lacks := func(n *Node) bool { _, has := n.folder.store.Size(blob.KeyOf(data)); return !has }
	holders := func() []*Node { return slices.DeleteFunc(slices.Clone(f.nodes), lacks) }
	sick := holders()[:len(holders())-2]
	var releases []func()
	for _, n := range sick {
		// The journal still works, and so gives no sign.
		release := n.config.Disk.(*vfs.Mem).Hang(func(op vfs.Op) bool { return op == vfs.OpRead })
		defer release()
		releases = append(releases, release)
	}
	addLab() // for a start on a busy machine may have left a copy on all six
	f.eventually(func() error { return demand(len(holders())-len(sick) >= 3, "only two copies can be read") })

	for i, n := range sick {
		releases[i]()
		f.eventually(func() error { return demand(n.Status().Keeper, "it does not keep again") })
	}
}
