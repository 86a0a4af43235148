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
	moveAt   peer.Time  // when new homes are told of them, or zero
	followed []blob.Key // have yet to be told in this pass
	follows  bool       // any course, as the latest pass began
	passes   int
	dueAt    peer.Time
}

// A read is a body that this node has got, and the home that knows so.
type read struct {
	key  blob.Key
	home ring.ID
	at   peer.Time
}

const (
	// maxReads is a few lectures' worth.
	maxReads = 32
	// longestSpread is a second for each member of a usual campus.
	longestSpread = 30 * time.Minute
	// The first pass over the followed courses tells of firstPace keys in a noticeGap. Later ones only make up for homes that have changed.
	firstPace, laterPace, noticeGap = 256, 8, time.Second
)

// Beat is the upkeep. It sends nothing unless a home has changed, or the node follows courses for its campus.
//
// A whole campus hears of a change at once. So each node waits for a time of its own, which brings a home a notice a second at most.
func (c *Campus) Beat(now peer.Time) {
	n := &c.notices
	switch {
	case n.moveAt == 0 && slices.ContainsFunc(n.reads, func(r read) bool { return c.hasMoved(now, r) }):
		spread := min(time.Duration(c.Overlay.Population()+1)*time.Second, longestSpread)
		n.moveAt = now + time.Duration(c.Rand.Int64N(int64(spread)))
	case n.moveAt != 0 && now >= n.moveAt:
		n.moveAt = 0
		c.announce(now, c.movedSince(now, 0), true)
	}
	c.announce(now, c.nextFollowed(now), false)
}

// followHomes is for a get that has lost its home. The class is still reading, so it tells of its latest reads at once.
func (c *Campus) followHomes(now peer.Time) {
	if !c.Peers.Troubled(now) { // else the next home is no better
		c.announce(now, c.movedSince(now, now-budget.Settle), false)
	}
}

func (c *Campus) hasMoved(now peer.Time, r read) bool {
	home, ok := c.homeOf(now, r.key)
	return ok && home.ID != r.home
}

// movedSince lists the reads from some time on whose homes have changed, and takes the new ones to be told.
func (c *Campus) movedSince(now, since peer.Time) (keys []blob.Key) {
	for i, r := range c.notices.reads {
		if home, ok := c.homeOf(now, r.key); ok && home.ID != r.home && r.at >= since {
			c.notices.reads[i].home = home.ID
			keys = append(keys, r.key)
		}
	}
	return keys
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
		n.follows = len(n.followed) > 0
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
func (c *Campus) announce(now peer.Time, keys []blob.Key, isUpkeep bool) {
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
			notice := have{lender: c.describe(), isUpkeep: isUpkeep, bodies: some}
			c.Calls.Tell(now, home, rpc.Have, notice)
			if isUpkeep {
				c.Calls.Wasted(now, rpc.Size(notice))
			}
		}
	}
}
