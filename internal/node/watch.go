package node

import (
	"driftwood/internal/blob"
)

// Watch is shelf.Shelf.Watch, for course.Library.
func (n *Node) Watch(r blob.Range, grown func(ready int64)) (blob.Excerpt, bool) {
	w := n.shelf.Watch(r, grown)
	return w, w != nil
}

func (n *Node) carried() int64 { return n.sockets.bulk.Stats().Received }

// Proof implements course.Proven.
func (l loan) Proof() blob.Proof { return l.outline.Proof() }
