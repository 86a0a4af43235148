package partners

import (
	"driftwood/internal/blob"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/placement"
)

// An away copy spares a blob the haste of repair. But one that has missed a tag may take itself for dead,
// so it counts only if it is known to have them all. Until then it is merely down.

// staleness is what a partner may lack of the tags.
type staleness struct {
	hasAgreed bool                      // on the digests, in this run
	retagged  keyset.Table[keyset.None] // the shared copies that have gained a tag since
}

func (t *Table) noteGrown(key blob.Key) {
	for _, id := range t.Inventory.Others(key) {
		if p := t.find(id); p != nil {
			p.retagged.Put(key, keyset.None{})
		}
	}
}

// worthOf is that of a partner's copy of one blob. Of the tags from before this run, only those matter that something has since ended.
func (t *Table) worthOf(p *partner, key blob.Key) placement.State {
	if p.Worth != placement.Away || t.Expiry == nil || !t.Expiry.IsFreeing() {
		return p.Worth
	}
	if _, isRetagged := p.retagged.Get(key); isRetagged || !p.hasAgreed && t.Expiry.HadDeadTags(key) {
		return placement.Down
	}
	return placement.Away
}

// Expiry is what package freeing knows.
type Expiry interface {
	// IsFreeing reports whether anything can be freed at all.
	IsFreeing() bool
	// HadDeadTags reports whether a copy with only the earlier tags of this node's could be dead.
	HadDeadTags(blob.Key) bool
}
