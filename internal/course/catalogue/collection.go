package catalogue

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"driftwood/internal/blob"
	"driftwood/internal/ring"
)

// A rank is a place in the log. A volume has the one just after all that it holds.
type rank struct{ batch, serial uint32 }

// A collection is the pieces of the catalogue that a node has in memory. The zero one is empty.
type collection struct {
	mu     sync.Mutex
	pieces map[blob.Key]ranked
	newest map[ring.ID]*piece // has each author's newest drawer; nil after a change
}

type ranked struct {
	*piece
	rank
}

func (c *collection) has(key blob.Key) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.pieces[key].piece != nil
}

func (c *collection) add(key blob.Key, r rank, p *piece) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.pieces == nil {
		c.pieces = map[blob.Key]ranked{}
	}
	c.pieces[key], c.newest = ranked{p, r}, nil
}

// keepOnly drops the pieces that a reading did not want. If it was not complete, those stay that have somebody's newest drawer.
func (c *collection) keepOnly(wanted map[blob.Key]rank, complete bool) {
	inUse := map[*piece]bool{}
	if !complete {
		for _, p := range c.drawers() {
			inUse[p] = true
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for key, held := range c.pieces {
		switch r, isWanted := wanted[key]; {
		case isWanted && r != held.rank:
			c.pieces[key], c.newest = ranked{held.piece, r}, nil
		case !isWanted && !inUse[held.piece]:
			delete(c.pieces, key)
			c.newest = nil
		}
	}
}

// drawers returns the piece that has each author's newest drawer. The map never changes.
func (c *collection) drawers() map[ring.ID]*piece {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.newest != nil {
		return c.newest
	}
	c.newest = map[ring.ID]*piece{}
	oldestFirst := func(a, b ranked) int { return cmp.Or(cmp.Compare(a.batch, b.batch), cmp.Compare(a.serial, b.serial)) }
	for _, held := range slices.SortedFunc(maps.Values(c.pieces), oldestFirst) {
		for _, d := range held.drawers {
			c.newest[d.author] = held.piece
		}
	}
	return c.newest
}
