package campus

import (
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
)

// notices keep homes told of what this node can lend, when it is not reading. A home's halls die with it.
type notices struct {
	reads    []read     // the latest last
	followed []blob.Key // have yet to be told in this pass
	passes   int
	dueAt    peer.Time
}

// A read is a body that this node has got, and the home that knows so.
type read struct {
	key  blob.Key
	home ring.ID
}

const (
	// maxReads is a few lectures' worth.
	maxReads = 32
	// The first pass over the followed courses tells of firstPace keys in a noticeGap. Later ones only make up for homes that have changed.
	firstPace, laterPace, noticeGap = 256, 8, time.Second
)

// Beat is the upkeep. It sends nothing unless a home has changed, or the node follows courses for its campus.
func (c *Campus) Beat(now peer.Time) {
	c.followHomes(now)
	c.announce(now, c.nextFollowed(now))
}

// followHomes tells of the last reads whose homes have changed.
func (c *Campus) followHomes(now peer.Time) {
	var keys []blob.Key
	for i, r := range c.notices.reads {
		if home, ok := c.homeOf(now, r.key); ok && home.ID != r.home {
			c.notices.reads[i].home = home.ID
			keys = append(keys, r.key)
		}
	}
	c.announce(now, keys)
}

func (n *notices) noteRead(r read) {
	n.reads = append(n.reads[max(0, len(n.reads)+1-maxReads):], r)
}

func (c *Campus) nextFollowed(now peer.Time) []blob.Key {
	n := &c.notices
	if n.dueAt == 0 { // the roster has yet to come
		n.dueAt = now + budget.Settle/2
	}
	if c.Followed == nil || now < n.dueAt {
		return nil
	}
	if len(n.followed) == 0 {
		n.followed = c.Followed()
		n.passes++
	}
	pace := laterPace
	if n.passes == 1 {
		pace = firstPace
	}
	keys := n.followed[:min(pace, len(n.followed))]
	n.followed, n.dueAt = n.followed[len(keys):], now+noticeGap
	if len(n.followed) == 0 {
		n.dueAt = now + budget.Refresh
	}
	return keys
}

func (c *Campus) homeOf(now peer.Time, key blob.Key) (peer.Contact, bool) {
	for _, home := range c.Overlay.Homes(key.Position()) {
		if !c.shuns(now, home.ID) {
			return home.Contact, true
		}
	}
	return peer.Contact{}, false
}

// announce tells each key's home that this node has the body, if it still does.
func (c *Campus) announce(now peer.Time, keys []blob.Key) {
	var homes []peer.Contact
	bodies := map[peer.Contact][]held{}
	for _, key := range keys {
		home, known := c.homeOf(now, key)
		if !known || !c.lends() || home.ID == c.Self.ID || !c.hasWhole(key) {
			continue
		}
		if bodies[home] == nil {
			homes = append(homes, home)
		}
		bodies[home] = append(bodies[home], held{key, c.passToShare(key)})
	}
	for _, home := range homes {
		for some := range slices.Chunk(bodies[home], maxHeld) {
			c.Calls.Tell(now, home, rpc.Have, have{lender: c.describe(), bodies: some})
		}
	}
}
