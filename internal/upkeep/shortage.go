package upkeep

import (
	"maps"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// Received bytes count too, and a refusal costs nearly as much as a small answer. So it is the callers who keep a node
// under its limit. A node that is short still answers whatever comes, if only with "later", and is never taken for dead.

// A Shortage is the set of priorities for which a node has no room to answer. It takes five bits, for Vital has none.
type Shortage uint8

func shortageOf(p Priority) Shortage { return 1 << p >> 1 }

// A hold is a peer's shortage, for as long as it is believed.
type hold struct {
	Shortage
	until peer.Time
}

const (
	// holdTime is how long a peer's word on its shortage stands. Its room has grown by a large exchange by then.
	holdTime = MaxExchange / Rate * time.Second
	// LongestTurn bounds how long a caller stays away.
	LongestTurn = 20 * time.Second
	// turnRate is the bytes a second that turns are spaced for: what is left beside the ring's gossip.
	turnRate = Rate * 3 / 4
	// maxHolds is several times the peers in a node's views.
	maxHolds = 512
)

// Shortage is what the node tells others with each message. It keeps changes of configuration away only while its minute is
// quite full: each needs most of a list, and those that wait for one member pile up in the next minute.
func (c *Ceiling) Shortage(now peer.Time) Shortage {
	if c.FitsAnswer(now, Routine, 0) {
		return 0
	}
	s := shortageOf(Routine)
	if c.shut || !c.MayOverdraw(now, 0, 0) {
		s |= shortageOf(Puts) | shortageOf(Absence)
	}
	if c.shut || !c.FitsAnswer(now, Holders, 0) && !c.others.lasts(now, Holders) {
		s |= shortageOf(Holders)
	}
	return s
}

// NoteShortage takes what a peer's message has said of its room.
func (c *Ceiling) NoteShortage(now peer.Time, id ring.ID, s Shortage) {
	switch {
	case s > 0:
		c.hold(now, id, hold{s, max(now+holdTime, c.holds[id].until)})
	case len(c.holds) > 0:
		delete(c.holds, id)
	}
}

// NoteTurn takes a peer's word on when it will have room for work that it has turned away.
func (c *Ceiling) NoteTurn(now peer.Time, id ring.ID, p Priority, wait time.Duration) {
	c.hold(now, id, hold{c.holds[id].Shortage | shortageOf(p), now + min(wait, LongestTurn)})
}

func (c *Ceiling) hold(now peer.Time, id ring.ID, h hold) {
	if c.holds == nil {
		c.holds = map[ring.ID]hold{}
	}
	if len(c.holds) == maxHolds {
		maps.DeleteFunc(c.holds, func(_ ring.ID, h hold) bool { return now >= h.until })
		if len(c.holds) > maxHolds/2 { // those that matter will soon say it again
			clear(c.holds)
		}
	}
	c.holds[id] = h
}

// Welcomes reports whether a peer is thought to have room for work of a priority.
func (c *Ceiling) Welcomes(now peer.Time, id ring.ID, p Priority) bool {
	h := c.holds[id]
	return now >= h.until || h.Shortage&shortageOf(p) == 0
}

// GiveTurn says how long a caller must wait whose exchange does not fit. Turns come one behind the other, so that each
// caller is turned away about once. When the line is full they go by lot, or the same few would always be served.
func (c *Ceiling) GiveTurn(now peer.Time, p Priority, bytes int, lot uint64) time.Duration {
	const leastCost = 500 // or small requests would be back before they had paid for being turned away
	inLine := func(bytes int) time.Duration { return time.Duration(bytes) * time.Second / turnRate }
	wait := max(0, c.nextTurn[p]-now, inLine(-c.Room(now, p))) + inLine(max(bytes, leastCost))
	if wait > LongestTurn {
		const scatter = 0x9e3779b97f4a7c15
		return LongestTurn - time.Duration(lot*scatter>>8)%(LongestTurn/2)
	}
	c.nextTurn[p] = now + wait
	return wait
}
