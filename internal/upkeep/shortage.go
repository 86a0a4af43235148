package upkeep

import (
	"maps"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// Received bytes count too, and a refusal costs nearly as much as a small answer. So it is the callers who keep a node
// under its limit. A node that is short still answers whatever comes, if only with "later", and is never taken for dead.

// A Shortage is how many steps a node's room is below what Routine work needs. It takes five bits.
type Shortage uint8

const (
	step = 5000
	// exhausted says besides that the floor for Holders is used up.
	exhausted Shortage = 31

	// A caller stays away for a second for each holdRate bytes that its work lacks. The watch on the copies waits for watchHold.
	holdRate, watchHold, longestHold = Limit / 2, 10 * time.Second, 30 * time.Second
	// maxHolds is several times the peers in a node's views.
	maxHolds = 512
	// promiseTime is how long a stranger that has been let in may take to come.
	promiseTime = time.Second / 4
)

// shortOf is the least Shortage that keeps work of a priority away.
func shortOf(p Priority) Shortage {
	if p <= Holders {
		return exhausted
	}
	return Shortage((leaves[Routine]-leaves[p])/step + 1)
}

// A hold is a peer's latest word on its room.
type hold struct {
	Shortage
	toldAt peer.Time
	// refusedUntil outlasts later words, which cannot show that the peer finds this node beyond its share.
	refusedUntil peer.Time
}

// Shortage is what the node tells others with each message.
func (c *Ceiling) Shortage(now peer.Time) Shortage {
	lack := headStart - c.Room(now, Routine)
	switch {
	case lack <= 0:
		return 0
	case c.shut:
		return shortOf(Puts)
	case !c.FitsAnswer(now, Holders, 0) && !c.others.lasts(now, Holders):
		return exhausted
	}
	return Shortage(min((lack+step-1)/step, int(exhausted-1)))
}

// NoteShortage takes what a peer's message has said of its room.
func (c *Ceiling) NoteShortage(now peer.Time, id ring.ID, s Shortage) {
	if s == 0 {
		delete(c.holds, id)
		return
	}
	if c.holds == nil {
		c.holds = map[ring.ID]hold{}
	}
	if len(c.holds) == maxHolds {
		maps.DeleteFunc(c.holds, func(_ ring.ID, h hold) bool { return now-h.toldAt >= time.Minute })
		if len(c.holds) > maxHolds/2 { // those that matter will soon say it again
			clear(c.holds)
		}
	}
	c.holds[id] = hold{s, now, c.holds[id].refusedUntil}
}

// HoldBack keeps work of a priority from a peer for a while, as if that had said that it has no room.
func (c *Ceiling) HoldBack(now peer.Time, id ring.ID, p Priority) {
	c.NoteShortage(now, id, max(c.holds[id].Shortage, shortOf(p)))
	if p == Holders {
		c.holds[id] = hold{exhausted, now, now + watchHold}
	}
}

// Welcomes reports whether a peer is thought to have room for work of a priority.
func (c *Ceiling) Welcomes(now peer.Time, id ring.ID, p Priority) bool {
	h := c.holds[id]
	if p > Ring && now < h.refusedUntil {
		return false
	}
	if p <= Ring || h.Shortage < shortOf(p) {
		return true
	}
	if p == Holders {
		return now-h.toldAt >= watchHold
	}
	lack := time.Duration(h.Shortage-shortOf(p)+1) * step
	return now-h.toldAt >= min(lack*time.Second/holdRate, longestHold)
}

// WasShort reports whether a peer has lacked room in its latest word, within a minute. Where any peer will do, another is better.
func (c *Ceiling) WasShort(now peer.Time, id ring.ID) bool {
	h := c.holds[id]
	return h.Shortage > 0 && now-h.toldAt < time.Minute
}

// LetIn answers a stranger that asks whether it may call, and sets room aside for its first exchange.
func (c *Ceiling) LetIn(now peer.Time, p Priority) bool {
	if now >= c.promisedUntil {
		c.promised, c.promisedUntil = 0, now+promiseTime
	}
	granted := c.others.draw(now, p, FirstContact) || c.FitsAnswer(now, p, c.promised+FirstContact)
	if granted {
		c.promised += FirstContact
	}
	return granted
}
