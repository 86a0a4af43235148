package node

import (
	"bytes"
	"slices"
	"sync"

	"driftwood/internal/blob"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/lru"
)

const (
	siteTakedownsFile = "site-takedowns"
	// maxSiteTakedowns is how many are remembered. The copies of older ones have long been erased.
	maxSiteTakedowns = 1 << 14
	keySize          = len(blob.Key{})
)

// siteTakedowns is the keys that the public site has said are taken down, which outlast a restart. That is one member's word and no order.
// So it binds this node's own reads, and erases the copies that can be fetched again, but never touches the store.
type siteTakedowns struct {
	node *Node

	saving sync.Mutex
	text   []byte // of the file: the keys, oldest first

	mu   sync.Mutex
	keys lru.Cache[blob.Key, bool]
}

func openSiteTakedowns(n *Node) (*siteTakedowns, error) {
	text, err := vfs.ReadFile(n.folder.fs, siteTakedownsFile, int64(maxSiteTakedowns*keySize))
	if vfs.UnlessAbsent(err) != nil && !vfs.IsDamage(err) {
		return nil, err
	}
	t := &siteTakedowns{node: n, text: text[:len(text)-len(text)%keySize]}
	for key := range slices.Chunk(t.text, keySize) {
		t.keys.Put(blob.Key(key), true, maxSiteTakedowns)
	}
	return t, nil
}

// Has implements site.Takedowns.
func (t *siteTakedowns) Has(key blob.Key) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	has, _ := t.keys.Peek(key)
	return has
}

// Add implements site.Takedowns. The key is on the disk before any reader is told, unless the disk fails.
func (t *siteTakedowns) Add(key blob.Key) {
	t.saving.Lock()
	defer t.saving.Unlock()
	if t.Has(key) {
		return
	}
	n := t.node
	t.text = append(t.text[max(0, len(t.text)-(maxSiteTakedowns-1)*keySize):], key[:]...)
	text := bytes.Clone(t.text) // a write that hangs outlives the lock
	if err := n.folder.fs.Save(siteTakedownsFile, func() error { return vfs.WriteFile(n.folder.fs, siteTakedownsFile, text) }); err != nil {
		n.log.Error("cannot note a takedown in the data folder: check the disk", "key", key, "err", err)
	}
	t.mu.Lock()
	t.keys.Put(key, true, maxSiteTakedowns)
	t.mu.Unlock()
	n.shelf.Uncache(key)
	if ban := n.banFollowed.Load(); ban != nil {
		(*ban)([]blob.Key{key})
	}
}
