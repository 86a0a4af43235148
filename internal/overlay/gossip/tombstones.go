package gossip

import (
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// maxTombstones outlasts the rumours of a mass failure: it is more than twice a ring view.
const maxTombstones = 64

// pardonAfter is when old word of a peer is believed again: twice the time in which every view loses one that is
// really dead. In a wide view, a neighbour has new word of a far peer only every minute or so.
const pardonAfter = 20 * time.Second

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
		t.stones = slices.Delete(t.stones, i, i+1)
	} else if len(t.stones) == maxTombstones {
		t.stones = slices.Delete(t.stones, 0, 1)
	}
	t.stones = append(t.stones, tombstone{id, at})
}

// Has reports whether a peer was given up on lately.
func (t *Tombstones) Has(id ring.ID) bool {
	return slices.ContainsFunc(t.stones, func(s tombstone) bool { return s.id == id })
}

// Refuses reports whether d shows no life since its peer was given up on, a moment ago.
func (t *Tombstones) Refuses(now peer.Time, d *Descriptor) bool {
	for _, s := range t.stones {
		if s.id == d.ID {
			return d.Heard <= s.at && now-s.at < pardonAfter
		}
	}
	return false
}
