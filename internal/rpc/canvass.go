package rpc

import (
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// A Canvass puts one kind of request to peers, and none of them twice. Its owner fills in the exported fields.
// It asks whomever it is told to Ask, and keeps Width calls going to the best of Ranked.
//
// A peer that is overdue no longer counts, so the next is asked too, and whichever answers is heard. The first such
// failover is free, and the rest wait for the budget for extra work. Peers that were silent a moment ago are asked last.
type Canvass[M any, P Readable[M]] struct {
	*Endpoint
	Kind    Kind
	Request func(to peer.Contact) Message
	// KindFor may be nil. It overrules Kind for each peer.
	KindFor func(to peer.Contact) Kind
	// Ranked and Width may be nil. Ranked is whom to ask next, best first. It may have those who were asked already.
	Ranked func(now peer.Time) []peer.Info
	Width  func() int
	// Sharing may be nil. It is how many transfers share the link on which the peers' progress depends.
	// A peer at work is then overdue if it gets far less than its share of a slow link.
	Sharing func() int
	// Heard is called as each call ends, Overdue (which may be nil) as one becomes so, and Changed after either.
	Heard   func(now peer.Time, to peer.Info, m M, reply Reply)
	Overdue func(now peer.Time, to peer.Info)
	Changed func(now peer.Time)
	// MustReach may be nil. The request to such a peer is repeated as usual, even after Close.
	MustReach func(ring.ID) bool
	// ForOther is set for a request that is another node's, and may have had its free failover already.
	ForOther bool

	asked     []peer.Contact
	calls     []*outgoing // under way
	missed    int         // calls that were overdue or silent, and whose place nobody has taken
	failovers int
	closed    bool
}

// Ask calls a peer, unless it has been asked or has no address, and reports whether it did.
func (c *Canvass[M, P]) Ask(now peer.Time, to peer.Info) bool {
	if !c.mayAsk(to.Contact) {
		return false
	}
	kind := c.Kind
	if c.KindFor != nil {
		kind = c.KindFor(to.Contact)
	}
	var call *outgoing
	call = newCall[M, P](c.Endpoint, to, kind, c.Request(to.Contact), func(now peer.Time, m M, reply Reply) {
		c.calls = slices.DeleteFunc(c.calls, func(other *outgoing) bool { return other == call })
		if !reply.OK && call.overdue != nil {
			c.missed++
		}
		if !c.closed {
			c.Heard(now, to, m, reply)
			c.Advance(now)
		}
	})
	call.sharing, call.unwanted, call.forOther = c.Sharing, c.Closed, c.ForOther
	if c.MustReach != nil && c.MustReach(to.ID) {
		call.unwanted = nil
	}
	call.overdue = func(now peer.Time) bool {
		asked := len(c.asked)
		if c.missed++; c.Overdue != nil {
			c.Overdue(now, to)
		}
		c.Advance(now)
		return len(c.asked) > asked || c.closed
	}
	c.asked, c.calls = append(c.asked, to.Contact), append(c.calls, call)
	c.begin(now, call)
	return true
}

func (c *Canvass[M, P]) mayAsk(to peer.Contact) bool {
	return !c.closed && !c.Asked(to) && (to.Addr.IsValid() || to.ID == c.Self.ID)
}

// Advance asks as many of Ranked as are wanted, and then calls Changed.
func (c *Canvass[M, P]) Advance(now peer.Time) {
	for c.Ranked != nil && !c.closed && len(c.Expected()) < c.Width() {
		left := slices.DeleteFunc(slices.Clone(c.Ranked(now)), func(to peer.Info) bool { return !c.mayAsk(to.Contact) })
		if len(left) == 0 {
			break
		}
		to := c.Peers.SilentLast(now, left)[0]
		if c.missed > 0 || c.Peers.Silent(now, to.ID) {
			if (c.failovers > 0 || c.ForOther) && !c.Peers.AffordFor(now, c.ForOther, 1) {
				break
			}
			c.failovers, c.missed = c.failovers+1, max(0, c.missed-1)
		}
		c.Ask(now, to)
	}
	if !c.closed && c.Changed != nil {
		c.Changed(now)
	}
}

// Asked reports whether a peer has been called, and Count how many have.
func (c *Canvass[M, P]) Asked(to peer.Contact) bool { return slices.Contains(c.asked, to) }
func (c *Canvass[M, P]) Count() int                 { return len(c.asked) }

// Doubt says that a peer which has been asked is probably gone, so its call is repeated only once.
func (c *Canvass[M, P]) Doubt(to peer.Contact) {
	for _, call := range c.calls {
		call.doubted = call.doubted || call.to.Contact == to
	}
}

// Overloaded says that a peer has answered that it is too busy. As after a silence, to ask another is extra work.
func (c *Canvass[M, P]) Overloaded() { c.missed++ }

// Again lets a peer be asked once more.
func (c *Canvass[M, P]) Again(to peer.Contact) {
	c.asked = slices.DeleteFunc(c.asked, func(other peer.Contact) bool { return other == to })
}

// Waiting lists the peers whose calls have not ended, and Expected those of them that are not overdue.
func (c *Canvass[M, P]) Waiting() []peer.Info  { return c.underWay(true) }
func (c *Canvass[M, P]) Expected() []peer.Info { return c.underWay(false) }

func (c *Canvass[M, P]) underWay(evenOverdue bool) (peers []peer.Info) {
	for _, call := range c.calls {
		if evenOverdue || call.overdue != nil {
			peers = append(peers, call.to)
		}
	}
	return peers
}

// Flowing is the longest that a peer which is still at work has been making progress.
func (c *Canvass[M, P]) Flowing() (longest time.Duration) {
	for _, call := range c.calls {
		if call.progress > 0 {
			longest = max(longest, call.movedAt-call.began)
		}
	}
	return longest
}

// Moved is when a peer that is still at work last made progress, or zero.
func (c *Canvass[M, P]) Moved() (last peer.Time) {
	for _, call := range c.calls {
		if call.progress > 0 {
			last = max(last, call.movedAt)
		}
	}
	return last
}

// Partway counts the peers whose work has lately made progress, and has yet to reach its end.
func (c *Canvass[M, P]) Partway(now peer.Time, end uint64) (count int) {
	for _, call := range c.calls {
		if call.progress > 0 && call.progress < end && now-call.movedAt <= longestStall {
			count++
		}
	}
	return count
}

// Lacking is the progress that the peers which are still at work have yet to tell of.
func (c *Canvass[M, P]) Lacking(end uint64) (sum int64) {
	for _, call := range c.calls {
		sum += int64(end - min(call.progress, end))
	}
	return sum
}

// ShortAt is when a peer that is still at work last said that it had yet to reach the end, or zero.
func (c *Canvass[M, P]) ShortAt(id ring.ID, end uint64) (at peer.Time) {
	for _, call := range c.calls {
		if call.to.ID == id && call.progress < end {
			at = max(at, call.toldAt)
		}
	}
	return at
}

// Rate is the progress in a second of all that are still at work, as they tell it.
func (c *Canvass[M, P]) Rate(now peer.Time) (sum int64) {
	for _, call := range c.calls {
		sum += int64(float64(min(call.progress, 1<<40)) / max(now-call.began, firstWait).Seconds())
	}
	return sum
}

// Close ends it: nobody more is asked or heard.
func (c *Canvass[M, P]) Close()       { c.closed = true }
func (c *Canvass[M, P]) Closed() bool { return c.closed }
