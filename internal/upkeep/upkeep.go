// Package upkeep is the one account of a node's maintenance traffic, for all its layers and for a fleet of any size.
//
// Every byte of maintenance that the node sends or receives is charged to it, whoever began the exchange. The room is what
// no minute will miss that is still to end, if Rate is kept for each of its seconds to come. Three rules keep the limit:
//
//   - A node begins an exchange only if it has room for all of it. The less urgent the work, the more it must leave.
//   - Every message tells of its sender's room. A peer that has heard that there is none stays away, so each overshoots once at most.
//   - A stranger asks first, at a twelfth of a handshake's price, and comes only if it is let in.
//
// What cannot wait is the watch on the neighbours and the floors below, and Rate is kept for those.
package upkeep

import (
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

const (
	// Limit is the promise: IP bytes a second, sent plus received, in any minute.
	Limit = 5000
	// perMinute leaves a twentieth of the limit for what arrives before its senders have heard that there is no room.
	perMinute = 60 * Limit * 19 / 20
	// Rate is the bytes a second by which the room grows, at the least. The rest of a minute's bytes can go at once.
	Rate = 1500
	// calmRate is about what a keeper spends when nothing happens.
	calmRate = 1150
	// Handshake is what a first exchange costs besides its messages, and FirstContact about all of it.
	Handshake, FirstContact = 650, 900
	// MaxExchange is the most that one exchange may cost.
	MaxExchange = 10_000
	// headStart is room for a dozen heartbeats, or a long report.
	headStart = 4000
)

// Priority says who goes first when there is not room for all.
type Priority uint8

const (
	Vital   Priority = iota // never waits, and so must be rare or small, or give a machine its vote back
	Ring                    // the nearest neighbours, the keepers' views, and the authority's new orders
	Holders                 // finding out that a copy is gone, and the ring's outer neighbours
	Puts                    // configurations for which puts wait
	Absence                 // configurations for which 404s wait
	Routine                 // comparing what is thought to be the same already, fingers, samples and old orders
	priorities
)

// leaves is what each priority must leave for the more urgent ones.
var leaves = [priorities]int{Ring: 5000, Holders: 20_000, Puts: 35_000, Absence: 60_000, Routine: 90_000}

// Trouble shows first in gossip, and what it brings on cannot wait. So Puts and the priorities below it also leave what gossip
// would take in gossipAhead seconds, at its rate over the last gossipMemory or so.
const gossipAhead, gossipMemory = 45, 16

// forGossip is never more than Routine leaves anyway, on which gossip's own meetings draw.
func (c *Ceiling) forGossip() int { return min(gossipAhead*c.gossipRate, leaves[Routine]) }

// A floor is what a priority may spend whatever the room, so that no flood, no debt and no earlier process stops it.
// It is drawn on first, and charged like any other bytes. So it adds nothing to a minute that the priority has filled by itself.
type floor struct{ rate, burst time.Duration } // bytes a second, and bytes

// Third copies hang on the first two, whose bursts meet a whole view of keepers and ask sixty partners.
var floorOf = [priorities]floor{Ring: {400, 45_000}, Holders: {300, 12_000}, Puts: {100, 15_000}, Absence: {25, 1000}}

// floors is until when each has been used.
type floors [priorities]peer.Time

func (f *floors) lasts(now peer.Time, p Priority) bool {
	rate, burst := floorOf[p].rate, floorOf[p].burst
	return rate > 0 && f[p] < now+burst*time.Second/rate
}

func (f *floors) draw(now peer.Time, p Priority, bytes int) bool {
	if !f.lasts(now, p) {
		return false
	}
	f[p] = max(f[p], now) + time.Duration(bytes)*time.Second/floorOf[p].rate
	return true
}

// Ceiling is one node's account. The zero Ceiling has had nothing charged.
type Ceiling struct {
	seconds [61]int32 // the bytes of each, the latest first
	second  int64     // the latest, which has yet to end
	spare   int       // the room that there was at its start
	invited int
	total   int64
	told    int64 // the total at the last Statement
	billing bool  // see Bill
	shut    bool  // see Shut

	gossip, gossipRate int // its bytes in the latest second, and in each of those before
	yieldsUntil        peer.Time

	own, others floors // for the exchanges that this node begins, and for the rest
	holds       map[ring.ID]hold

	promised      int // to strangers that have just been let in
	promisedUntil peer.Time
}

// Room is how many bytes work of a priority may take now. It is negative while that work must wait.
func (c *Ceiling) Room(now peer.Time, p Priority) int {
	if c.shut {
		return -perMinute
	}
	c.refill(now)
	room := c.spare - int(c.seconds[0]) - c.invited
	if p > Ring && c.Yields(now) {
		room = min(room, leaves[Holders])
	}
	if p >= Puts {
		return room - max(leaves[p], c.forGossip())
	}
	return room - leaves[p]
}

// Yield leaves the priorities below Ring only their floors, until some time. A full link drops gossip as readily as the rest,
// so the ring can go first only if the rest stays away.
func (c *Ceiling) Yield(until peer.Time) { c.yieldsUntil = until }

// Yields reports whether that time has yet to come.
func (c *Ceiling) Yields(now peer.Time) bool { return now < c.yieldsUntil }

// Fits reports whether this node has room for an exchange that costs so many bytes in all.
func (c *Ceiling) Fits(now peer.Time, p Priority, bytes int) bool {
	return p == Vital || bytes <= c.Room(now, p)
}

// MayOverdraw is Fits for work that has waited long. It may take what the priorities leave for each other, but nothing that gossip needs.
func (c *Ceiling) MayOverdraw(now peer.Time, bytes int) bool {
	return bytes <= c.Room(now, Vital)-c.forGossip() && !c.Yields(now)
}

// FitsAnswer is Fits for an exchange that another node has begun. It leaves a little more room, so that no stream
// of requests keeps this node from making its own.
func (c *Ceiling) FitsAnswer(now peer.Time, p Priority, bytes int) bool {
	return c.Fits(now, p, bytes+headStart)
}

// Affords is Fits, but also holds while the priority's floor lasts.
func (c *Ceiling) Affords(now peer.Time, p Priority, bytes int) bool {
	return c.Fits(now, p, bytes) || c.own.lasts(now, p)
}

// Grant is Affords for an exchange that will then begin.
func (c *Ceiling) Grant(now peer.Time, p Priority, bytes int) bool {
	return c.own.draw(now, p, bytes) || c.Fits(now, p, bytes)
}

// GrantAnswer is Grant for an exchange that another node has begun. It refuses only what the node's Shortage has warned of.
func (c *Ceiling) GrantAnswer(now peer.Time, p Priority, bytes int) bool {
	return !c.shut && c.others.draw(now, p, bytes) || c.FitsAnswer(now, p, 0)
}

// Bill has the lookups that begin during a call count as upkeep, at every node on their way. Billing reports whether they do now.
func (c *Ceiling) Bill(begin func()) {
	was := c.billing
	c.billing = true
	begin()
	c.billing = was
}

func (c *Ceiling) Billing() bool { return c != nil && c.billing }

// Charge counts bytes that were sent or received. A negative number takes back bytes that turned out
// to be repair, because they delivered something.
func (c *Ceiling) Charge(now peer.Time, bytes int) {
	c.total += int64(bytes)
	if c.shut {
		return
	}
	c.refill(now)
	c.seconds[0] = int32(min(int(c.seconds[0])+bytes, perMinute)) // more would keep nothing out for longer
}

// ChargeGossip is Charge for the overlay.
func (c *Ceiling) ChargeGossip(now peer.Time, bytes int) {
	if c.Charge(now, bytes); !c.shut {
		c.gossip += bytes
	}
}

// Shut handles a message from a member that has had more than its share, and has not held back when it was asked to.
// Nothing fits meanwhile, and what is charged takes no room: nobody can help what is sent to it, and must not be stopped by that.
func (c *Ceiling) Shut(handle func()) {
	was := c.shut
	c.shut = true
	handle()
	c.shut = was
}

// Invite sets room aside for an answer that the node has asked for. Settle must follow, when it
// has come and been charged, or is no longer expected.
func (c *Ceiling) Invite(bytes int) { c.invited += bytes }

// Settle ends an Invite of the same size.
func (c *Ceiling) Settle(bytes int) { c.invited -= bytes }

// Total is all that has been charged.
func (c *Ceiling) Total() int64 { return c.total }

func (c *Ceiling) refill(now peer.Time) {
	second := int64(now/time.Second) + 1
	if second <= c.second {
		return
	}
	passed := min(second-c.second, int64(len(c.seconds)))
	copy(c.seconds[passed:], c.seconds[:])
	clear(c.seconds[:passed])
	for range passed {
		c.gossipRate, c.gossip = c.gossipRate+(c.gossip-c.gossipRate)/gossipMemory, 0
	}
	c.second = second
	c.reckon()
}

// reckon finds the room at the start of a second.
func (c *Ceiling) reckon() {
	c.spare = perMinute
	past := 0
	for age, bytes := range c.seconds {
		past += int(bytes)
		c.spare = min(c.spare, perMinute-past-(60-age)*Rate)
	}
}
