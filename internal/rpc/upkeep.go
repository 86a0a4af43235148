package rpc

import (
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/upkeep"
	"driftwood/internal/wire"
)

// terms open every request of upkeep, so that the callee can tell whether it has room before it does anything.
// Those of a plain Call are zero, which is upkeep.Vital.
type terms struct {
	priority upkeep.Priority
	cost     int // IP bytes of the whole exchange
}

const (
	termsSize, costUnit = 2, 64
	// envelope is what the layers below add to a frame, and processSize what this one adds to a body.
	envelope, processSize = 62, 5
	// A request over announceAbove is first announced, so that one which is turned away has cost little.
	announceAbove = partSize
	// An exchange of up to trifle is answered whatever the room, since to turn it away would cost nearly as much.
	trifle = 4 * costUnit
)

func (t terms) write(w *wire.Writer) {
	w.U8(uint8(t.priority))
	w.U8(uint8((t.cost + costUnit - 1) / costUnit))
}

func readTerms(r *wire.Reader) terms {
	return terms{min(upkeep.Priority(r.U8()), upkeep.Routine), int(r.U8()) * costUnit}
}

// onTheWire is about the IP bytes that a body takes.
func onTheWire(body int) int { return body + (body/partSize+1)*envelope }

// Maintain is Call for upkeep, with about the bytes that the reply's body may have. It does nothing, and reports false,
// if either end has no room for the exchange.
// An exchange that is larger than upkeep.MaxExchange goes as if it were not, and other work then waits for longer.
func Maintain[M any, P Readable[M]](e *Endpoint, now peer.Time, to peer.Contact, kind Kind, priority upkeep.Priority,
	request Message, replyBytes int, done func(peer.Time, M, Reply),
) bool {
	if !e.MayMaintain(now, to, priority, replyBytes) {
		return false
	}
	c := newCall[M, P](e, peer.Info{Contact: to}, kind, request, done)
	t := terms{priority, min(onTheWire(len(c.request))+onTheWire(processSize+replyBytes), upkeep.MaxExchange)}
	granted := to.ID == e.Self.ID || e.Ceiling.Grant(now, priority, t.cost)
	if !granted {
		return false
	}
	var w wire.Writer
	t.write(&w)
	copy(c.request, w)
	if len(c.request) > announceAbove {
		c.announce = append([]byte{noteAnnounce}, w...)
	}
	c.priority, c.invited = priority, t.cost
	e.Ceiling.Invite(t.cost)
	e.begin(now, c)
	return true
}

// afterRing begins a plain Call. While the ceiling yields to the ring, one of upkeep waits for a floor, however urgent it is.
func (e *Endpoint) afterRing(now peer.Time, c *outgoing) {
	competes := rules[c.kind].class == Maintenance && c.to.ID != e.Self.ID && e.Ceiling.Yields(now)
	if granted := !competes || e.Ceiling.Grant(now, upkeep.Puts, onTheWire(len(c.request))); granted {
		e.begin(now, c)
	} else {
		e.Alarms.Set(now+time.Second, func(now peer.Time) { e.afterRing(now, c) })
	}
}

// MayMaintain reports whether Maintain would begin an exchange of so many bytes.
func (e *Endpoint) MayMaintain(now peer.Time, to peer.Contact, priority upkeep.Priority, bytes int) bool {
	bytes = min(bytes, upkeep.MaxExchange) + e.handshake(now, to)
	return to.ID == e.Self.ID || e.Ceiling.Affords(now, priority, bytes) && e.Ceiling.Welcomes(now, to.ID, priority)
}

func (e *Endpoint) handshake(now peer.Time, with peer.Contact) (bytes int) {
	if e.Peers.Met(now, with) {
		return 0
	}
	return upkeep.Handshake
}

// Wasted counts bytes as maintenance although the kind of their call does not show it: those of a repair that
// delivered nothing, or of a call that no client has asked for.
func (e *Endpoint) Wasted(now peer.Time, bytes int) {
	e.bytes[Maintenance] += int64(bytes)
	e.upkeep[e.handling] += int64(bytes)
	e.Ceiling.Charge(now, bytes)
}

// AsUpkeep has a request and its reply count as maintenance, although their kind is a client's.
func (e *Endpoint) AsUpkeep(from peer.Identity, respond Respond) Respond {
	return func(now peer.Time, reply Message) {
		respond(now, reply)
		if from.ID != e.Self.ID {
			e.Wasted(now, from.Cost+Size(reply))
		}
	}
}

// UpkeepOf counts the maintenance that some kinds of call have caused. What was wasted outside any call is put down to Query.
func (e *Endpoint) UpkeepOf(kinds ...Kind) (bytes int64) {
	for _, kind := range kinds {
		bytes += e.upkeep[kind]
	}
	return bytes
}

// Delivered takes back bytes of upkeep that were repair after all, since they brought keys to a node that lacked them.
func (e *Endpoint) Delivered(now peer.Time, bytes int) {
	e.bytes[Repair] += int64(bytes)
	e.Wasted(now, -bytes)
}

// admit sets room aside for a request of upkeep, or else tells its sender to come back later.
func (e *Endpoint) admit(now peer.Time, from peer.Identity, f frame, t terms) (invited int, ok bool) {
	if from.ID == e.Self.ID {
		return 0, true
	}
	t.cost = min(t.cost, upkeep.MaxExchange)
	granted := e.Ceiling.GrantAnswer(now, t.priority, t.cost)
	if granted || t.cost <= trifle {
		e.Ceiling.Invite(t.cost)
		return t.cost, true
	}
	e.count(now, f.kind, from.Cost+e.send(now, from.Contact, frameWorking, f.kind, f.number, note(noteLater, 0)))
	return 0, false
}

// settle gives back up to so many of the bytes that were set aside for a call.
func (e *Endpoint) settle(invited *int, bytes int) {
	if bytes = min(bytes, *invited); bytes > 0 {
		*invited -= bytes
		e.Ceiling.Settle(bytes)
	}
}
