package tman

import (
	"slices"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// Entry is a peer in a view.
type Entry struct {
	gossip.Descriptor
	askedAt, retryAt peer.Time     // when the first unanswered request left, and when the latest counts as missed
	awayUntil        peer.Time     // of hearsay that has not let the node in
	source           gossip.Source // of hearsay, or of an accusation
	tries            uint8         // requests sent since it last spoke

	sent     bool // the latest of its tries was, and did not only count
	tapping  bool // it is a stranger that has yet to let the node in
	doubted  bool // it is to be asked as soon as may be
	accused  bool // a notice has named it
	silent   bool // it has missed several requests, while other peers have answered theirs
	answered bool // it has replied to an exchange, so it knows us and has told us its best
	crowded  bool // by its latest word
	lent     bool // it is not to be offered as a finger until it has said again that it is not crowded
}

// Missed reports whether a request to the peer has timed out.
func (e *Entry) Missed() bool { return e.tries > 1 }

// Silent reports whether the peer is probably gone, and only waits for its eviction.
func (e *Entry) Silent() bool { return e.silent }

// Table is a list of entries in clockwise order from a node.
type Table []Entry

// Search finds the first entry at or after id, going clockwise from self. It may be one past the end.
func (t Table) Search(self, id ring.ID) (index int, found bool) {
	distance := self.DistanceTo(id)
	low, high := 0, len(t)
	for low < high {
		if mid := (low + high) / 2; self.DistanceTo(t[mid].ID) < distance {
			low = mid + 1
		} else {
			high = mid
		}
	}
	return low, low < len(t) && t[low].ID == id
}

// Find returns id's entry, or nil.
func (t Table) Find(self, id ring.ID) *Entry {
	if i, found := t.Search(self, id); found {
		return &t[i]
	}
	return nil
}

// Infos describes the peers, in the same order.
func (t Table) Infos() []peer.Info {
	infos := make([]peer.Info, len(t))
	for i := range t {
		infos[i] = t[i].Info
	}
	return infos
}

func (t *Table) remove(self, id ring.ID) bool {
	i, found := t.Search(self, id)
	if found {
		*t = slices.Delete(*t, i, i+1)
	}
	return found
}

func (t Table) count(counts func(*Entry) bool) (n int) {
	for i := range t {
		if counts(&t[i]) {
			n++
		}
	}
	return n
}
