package follow

import (
	"context"

	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/names"
)

// This file keeps what another machine needs to open a course by name, should their campus be cut off.

// Proofs returns the countersignatures of those of the followed courses' notes that are under a label. It does not wait.
func (f *Follower) Proofs(label blob.Label) map[blob.Key][]byte {
	proofs := map[blob.Key][]byte{}
	for _, c := range f.all() {
		if !c.mayName() {
			continue
		}
		for text, proof := range c.snapshot().Whole.Proofs {
			if key, err := blob.ParseKey(text); err == nil && key.Label() == label {
				proofs[key] = proof
			}
		}
	}
	return proofs
}

// keepNotes puts an edition's records on the shelf, and returns the proofs of its notes as far as they can be had.
// This machine's own user needs none of that, so a failure waits for the next recount.
func (c *followed) keepNotes(ctx context.Context, e edition, p *plan) map[string][]byte {
	if c.Prove == nil || e.Record == nil {
		return nil
	}
	proofs := map[string][]byte{}
	for _, note := range names.NotesOf(c.Names.Self.Network, e.Kept) {
		key := blob.NoteKey(note)
		if course.CheckKey(ctx, c.Store, key) != nil || p.need(key, 0) != nil || p.put(key, note) != nil {
			continue
		}
		if proof := e.Proofs[key.String()]; proof != nil {
			proofs[key.String()] = proof
		} else if proof, err := c.Prove(ctx, key); err == nil {
			proofs[key.String()] = proof
		}
	}
	return proofs
}

// Sighted implements names.Follower.
func (f *Follower) Sighted(found names.Resolved) {
	if c := f.named(found.Name.String()); c != nil {
		c.sight(found)
	}
}

// sight takes note of a record. Only a quorum can lead back to an older one.
func (c *followed) sight(found names.Resolved) {
	c.change(func() {
		if found.Confirmed || found.Number >= c.newest.Number {
			c.newest = found
		}
	})
}

// mayName reports whether the newest record that this node knows of lets the name lead to the whole edition.
func (c *followed) mayName() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	whole := names.Edition{Key: c.saved.Whole.Key, Number: c.saved.Whole.Number}
	return c.newest.Number > 0 && !c.newest.IsWithdrawal() && !c.newest.Withdraws(whole)
}
