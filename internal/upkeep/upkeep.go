// Package upkeep is the one ceiling on a node's maintenance traffic, the overlay's and storage's together.
//
// Every byte of maintenance that the node sends or receives is charged to it, whoever began the exchange. The node
// starts an exchange, or answers one in full, only if there is room for all of it, and the less urgent the work,
// the more room it must leave behind. Nobody may overdraw. Work that does not fit is not queued here: its owner
// finds it again at its next look.
//
// The room is what no minute will miss that is still to end, if Rate is kept for each of its seconds to come. So after
// a calm half of a minute's bytes can go at once, which is when a failure needs them, and yet the ring is never starved.
// On top of that come only the requests that find no room. Those are small, they are answered with "later", and their
// senders then stay away.
package upkeep

import (
	"time"

	"driftwood/internal/peer"
)

const (
	// Limit is the promise: IP bytes a second, sent plus received, in any minute.
	Limit = 5000
	// perMinute leaves a twelfth of the limit for requests that have to be turned away.
	perMinute = 60 * Limit * 11 / 12
	// Rate is the bytes a second by which the room grows, at the least. It is above the fastest gossip.
	Rate = 2300
	// calmRate is what a keeper spends when nothing happens.
	calmRate = 1400
	// MaxExchange is the most that one exchange may cost.
	MaxExchange = 10_000

	leaveForAntiEntropy = 40_000
	// headStart is room for a dozen heartbeats, or a long report.
	headStart = 4000
)

// Priority says who goes first when there is not room for all.
type Priority uint8

const (
	Ring    Priority = iota // the gossip that keeps the ring and the keepers' views, and the authority's orders
	Holders                 // finding out that a copy is gone
	Puts                    // configurations for which puts wait
	Routine                 // comparing what is thought to be the same already, and the fingers
	Absence                 // configurations that only a 404 needs
)

// leaves is what each priority must leave for the more urgent ones.
var leaves = [...]int{Ring: 0, Holders: 15_000, Puts: 25_000, Routine: leaveForAntiEntropy, Absence: 50_000}

// Ceiling is one node's. The zero Ceiling has had nothing charged.
type Ceiling struct {
	seconds [61]int32 // the bytes of each, the latest first
	beside  [61]int32 // the same, of bytes that took no room
	second  int64     // the latest, which has yet to end
	spare   int       // the room that there was at its start
	invited int
	total   int64
}

// Room is how many bytes work of a priority may take now. It is negative while that work must wait.
func (c *Ceiling) Room(now peer.Time, p Priority) int {
	c.refill(now)
	return c.spare - int(c.seconds[0]) - leaves[p] - c.invited
}

// Fits reports whether an exchange that costs so many bytes in all may go ahead.
func (c *Ceiling) Fits(now peer.Time, p Priority, bytes int) bool { return bytes <= c.Room(now, p) }

// FitsAnswer is Fits for an exchange that another node has begun. It leaves a little more room, so that no stream
// of requests keeps this node from making its own.
func (c *Ceiling) FitsAnswer(now peer.Time, p Priority, bytes int) bool {
	return c.Fits(now, p, bytes+headStart)
}

// TurnAway counts the bytes of a request that was refused or ignored. They hold up less urgent work, but a flood
// of them can stop neither the ring's gossip nor this node's watch on its copies.
func (c *Ceiling) TurnAway(now peer.Time, bytes int) { c.ChargeSparing(now, Holders, bytes) }

// ChargeSparing counts bytes that could not wait for room, but leaves some for work of a priority.
func (c *Ceiling) ChargeSparing(now peer.Time, spared Priority, bytes int) {
	charged := max(0, min(bytes, c.Room(now, spared)-headStart*3/2))
	c.Charge(now, charged)
	c.total += int64(bytes - charged)
}

// Charge counts bytes that were sent or received. A negative number takes back bytes that turned out
// to be repair, because they delivered something.
func (c *Ceiling) Charge(now peer.Time, bytes int) {
	c.refill(now)
	c.seconds[0] = int32(min(int(c.seconds[0])+bytes, perMinute)) // more would keep nothing out for longer
	c.total += int64(bytes)
}

// Count is for bytes that take no room from other work, and that only Slack shows.
func (c *Ceiling) Count(now peer.Time, bytes int) {
	c.refill(now)
	c.beside[0] = int32(min(int(c.beside[0])+bytes, perMinute))
}

// Slack is how many more bytes the node can spend before some minute is over the limit, by all that it has spent,
// if it then needs no more than in a calm.
func (c *Ceiling) Slack(now peer.Time) int {
	c.refill(now)
	slack, past := perMinute, 0
	for age := range c.seconds {
		past += int(c.seconds[age]) + int(c.beside[age])
		slack = min(slack, perMinute-past-(60-age)*calmRate)
	}
	return slack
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
	copy(c.beside[passed:], c.beside[:])
	clear(c.beside[:passed])
	c.second, c.spare = second, perMinute
	past := 0
	for age, bytes := range c.seconds {
		past += int(bytes)
		c.spare = min(c.spare, perMinute-past-(60-age)*Rate)
	}
}
