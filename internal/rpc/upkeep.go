package rpc

import (
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/upkeep"
	"driftwood/internal/wire"
)

// terms open every request of upkeep, so that the callee can tell whether it has room before it does anything.
type terms struct {
	priority upkeep.Priority
	cost     int // IP bytes of the whole exchange
}

const (
	termsSize, costUnit = 2, 64
	// envelope is what the layers below add to a frame, and processSize what this one adds to a body.
	envelope, processSize = 62, 5
	// A request over announceAbove is first announced, so that one which is turned away has cost little.
	announceAbove = 400
	// deepestDebt is what the ceiling leaves of a minute's promised bytes.
	deepestDebt = 60 * upkeep.Limit / 12
	// longestTurn bounds how long a caller stays away.
	longestTurn = 30 * time.Second
	// turnRate is the bytes a second that the turns are spaced for: what is left beside the ring's gossip and the callee's own calls.
	turnRate = upkeep.Rate * 3 / 4
)

// reserve is how much of the watch on the copies is as urgent as the ring's gossip, which under heavy churn would leave
// it nothing for minutes. An endpoint has one for its own calls, and one for those of others.
var reserve = peer.Allowance{Rate: 700, Burst: 3000}

// inReserve also holds while the ceiling is in debt, as the gossip's calm rounds go on. A debt can last for a minute.
func (e *Endpoint) inReserve(now peer.Time, reserve *peer.Allowance, t terms) bool {
	room := e.Ceiling.Room(now, upkeep.Ring)
	return t.priority == upkeep.Holders && t.cost <= reserve.Left(now) && (t.cost <= room || room < 0 && room > -deepestDebt)
}

// draw pays for an exchange out of a reserve, if it can.
func (e *Endpoint) draw(now peer.Time, reserve *peer.Allowance, t terms) bool {
	can := e.inReserve(now, reserve, t)
	if can {
		reserve.Spend(now, t.cost)
	}
	return can
}

func (t terms) write(w *wire.Writer) {
	w.U8(uint8(t.priority))
	w.U8(uint8((t.cost + costUnit - 1) / costUnit))
}

func readTerms(r *wire.Reader) terms {
	return terms{min(max(upkeep.Priority(r.U8()), upkeep.Holders), upkeep.Routine), int(r.U8()) * costUnit}
}

// onTheWire is about the IP bytes that a body takes.
func onTheWire(body int) int { return body + (body/partSize+1)*envelope }

// Maintain is Call for upkeep, with about the bytes that the reply's body may have. It does nothing, and reports false,
// if the exchange does not fit under this node's ceiling, or the peer has said "later" and that time has not come.
// An exchange that is larger than upkeep.MaxExchange goes as if it were not, and other work then waits for longer.
func Maintain[M any, P Readable[M]](e *Endpoint, now peer.Time, to peer.Contact, kind Kind, priority upkeep.Priority,
	request Message, replyBytes int, done func(peer.Time, M, Reply),
) bool {
	if !e.MayMaintain(now, to, priority, replyBytes) {
		return false
	}
	c := newCall[M, P](e, peer.Info{Contact: to}, kind, request, done)
	t := terms{priority, min(onTheWire(len(c.request))+onTheWire(processSize+replyBytes), upkeep.MaxExchange)}
	if to.ID != e.Self.ID && !e.Ceiling.Fits(now, priority, t.cost) && !e.draw(now, &e.reserve, t) {
		return false
	}
	var w wire.Writer
	t.write(&w)
	if copy(c.request, w); len(c.request) > announceAbove {
		c.announce = append([]byte{noteAnnounce}, w...)
	}
	c.priority, c.invited = priority, t.cost
	e.Ceiling.Invite(t.cost)
	e.begin(now, c)
	return true
}

// MayMaintain reports whether Maintain would begin an exchange of so many bytes.
func (e *Endpoint) MayMaintain(now peer.Time, to peer.Contact, priority upkeep.Priority, bytes int) bool {
	t := e.Peers.trouble[to.ID]
	fits := e.Ceiling.Fits(now, priority, min(bytes, upkeep.MaxExchange)) || e.inReserve(now, &e.reserve, terms{priority, bytes})
	return to.ID == e.Self.ID || (now >= t.turn || priority < t.refused) && fits
}

// Wasted counts bytes as maintenance although the kind of their call does not show it: a lookup's that was made
// for upkeep.
func (e *Endpoint) Wasted(now peer.Time, bytes int) {
	e.bytes[Maintenance] += int64(bytes)
	e.Ceiling.Charge(now, bytes)
}

// CountAsReconfiguration is Wasted for the lookups and pulls that a change of configuration needs.
func (e *Endpoint) CountAsReconfiguration(now peer.Time, bytes int) { e.count(now, Report, bytes) }

// InVain counts the bytes of a repair that delivered nothing. They could not wait for room, so they take only what
// the watch on the copies does not need: a node that has lost its targets must still notice that it has lost its partners.
func (e *Endpoint) InVain(now peer.Time, bytes int) {
	e.bytes[Maintenance] += int64(bytes)
	e.Ceiling.TurnAway(now, bytes)
}

// Delivered takes back bytes of upkeep that were repair after all, since they brought keys to a node that lacked them.
func (e *Endpoint) Delivered(now peer.Time, bytes int) {
	e.bytes[Repair] += int64(bytes)
	e.Wasted(now, -bytes)
}

// admit sets room aside for a request of upkeep, or else tells its sender when to come back. Those who are turned
// away are given turns one behind the other, so that each is turned away about once.
func (e *Endpoint) admit(now peer.Time, from peer.Identity, f frame, t terms) (invited int, ok bool) {
	if from.ID == e.Self.ID {
		return 0, true
	}
	if t.cost = min(t.cost, upkeep.MaxExchange); e.Ceiling.FitsAnswer(now, t.priority, t.cost) || e.draw(now, &e.served.reserve, t) {
		e.Ceiling.Invite(t.cost)
		return t.cost, true
	}
	const leastCost = 500 // or small requests would be back before they had paid for being turned away
	inLine := func(bytes int) time.Duration { return time.Duration(bytes) * time.Second / turnRate }
	next := &e.served.nextTurn[t.priority]
	wait := max(0, *next-now, inLine(-e.Ceiling.Room(now, t.priority))) + inLine(max(t.cost, leastCost))
	if wait <= longestTurn {
		*next = now + wait
	} else { // the line is full, so the caller draws a lot, or the same few would always be served
		const scatter = 0x9e3779b97f4a7c15
		wait = longestTurn - time.Duration((uint64(from.ID)+uint64(f.number))*scatter>>8)%(longestTurn/2)
	}
	later := note(noteLater, uint64(wait.Milliseconds()))
	e.turnAway(now, f.kind, from.Cost+e.send(now, from.Contact, frameWorking, f.kind, f.number, later))
	return 0, false
}

// turnAway counts bytes that this node did not invite, and does nothing for.
func (e *Endpoint) turnAway(now peer.Time, kind Kind, bytes int) {
	class := rules[kind].class
	if e.bytes[class] += int64(bytes); class == Maintenance {
		e.Ceiling.TurnAway(now, bytes)
	}
}

// settle gives back up to so many of the bytes that were set aside for a call.
func (e *Endpoint) settle(invited *int, bytes int) {
	if bytes = min(bytes, *invited); bytes > 0 {
		*invited -= bytes
		e.Ceiling.Settle(bytes)
	}
}
