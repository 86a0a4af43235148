package gossip

import (
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// maxTombstones outlasts the rumours of a mass failure: it is more than twice a ring view.
const maxTombstones = 64

// Tombstones are the latest peers that a node gave up on. Without them, neighbours hand a dead peer
// back and forth for ever.
type Tombstones struct{ stones []tombstone }

type tombstone struct {
	id ring.ID
	at peer.Time
}

// Add refuses all word of id that is no newer than at.
func (t *Tombstones) Add(id ring.ID, at peer.Time) {
	if i := slices.IndexFunc(t.stones, func(s tombstone) bool { return s.id == id }); i >= 0 {
		at = max(at, t.stones[i].at)
		t.stones = slices.Delete(t.stones, i, i+1)
	} else if len(t.stones) == maxTombstones {
		t.stones = slices.Delete(t.stones, 0, 1)
	}
	t.stones = append(t.stones, tombstone{id, at})
}

// Pardon forgets that a peer was given up on, if that was before a time.
func (t *Tombstones) Pardon(id ring.ID, before peer.Time) {
	t.stones = slices.DeleteFunc(t.stones, func(s tombstone) bool { return s.id == id && s.at < before })
}

// Has reports whether a peer was given up on lately.
func (t *Tombstones) Has(id ring.ID) bool {
	return slices.ContainsFunc(t.stones, func(s tombstone) bool { return s.id == id })
}

// Refuses reports whether d shows no life since its peer was given up on.
func (t *Tombstones) Refuses(d *Descriptor) bool {
	for _, s := range t.stones {
		if s.id == d.ID {
			return d.Heard <= s.at
		}
	}
	return false
}
