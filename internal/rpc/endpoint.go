// Package rpc makes requests and replies out of unreliable messages: it repeats a request until it is
// answered, cuts long ones into parts, and tells a slow peer from a silent one. It does no I/O.
package rpc

import (
	"bytes"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/wire"
)

// A frame is: type (2 bits) and kind (6), call number (4 bytes), part (1), parts (1), and the part's bytes.
const (
	frameRequest = iota << 6
	frameReply
	frameWorking // "I have your request, and no answer yet"
	frameWaiting // "I still want that answer", in place of a repeat of the whole request; with a byte, "no longer"

	kindMask   = 1<<6 - 1
	headerSize = 7
	partSize   = peer.MaxMessage - headerSize
	maxParts   = 96
	// The callee is told when a reply of so many parts has arrived, or a run of them would use up the caller's room there.
	longReply = 4
	// MaxBody bounds a request or a reply.
	MaxBody = maxParts * partSize
)

const (
	// firstRetry is well above a round trip between campuses, with full queues at both ends.
	firstRetry = 200 * time.Millisecond
	laterRetry = 300 * time.Millisecond
	// patience is counted in tries and not in time, so that a node that has slept blames nobody for it.
	patience = 4
	// A call is late once its second try has gone unanswered too.
	lateAfterTries = 2
)

// Reply is how a call ended.
type Reply struct {
	OK   bool // else the peer was silent, worked for too long, or has no right to answer
	From peer.Identity
	Body []byte
	RTT  time.Duration // without any handshake; zero if the request had to be repeated
	Cost int           // IP bytes, both ways
}

// Config joins an Endpoint to its surroundings.
type Config struct {
	Self     peer.Identity
	Sender   peer.Sender
	Alarms   *Alarms
	Overload *budget.Overload
	Quotas   *budget.Quotas
	// First is the number of its first call. It should be random: a peer may remember those of an earlier process.
	First uint32
}

// Endpoint makes one node's calls, and takes those of others.
type Endpoint struct {
	Config
	// Witness is empty until its owner sets it.
	Witness
	handlers [kinds]handler
	number   uint32
	open     map[uint32]*outgoing
	served   served
	bytes    [classes]int64
}

// handler answers a request by calling respond once, at once or later, or never. It may keep request.
type handler func(now peer.Time, from peer.Identity, request []byte, respond func(now peer.Time, reply []byte))

type outgoing struct {
	to         peer.Contact
	kind       Kind
	request    []byte
	began      peer.Time
	giveUp     peer.Time
	triedAt    peer.Time
	tries      int
	cost       int
	unanswered int
	gauged     bool // it has been counted as late or as timely
	heard      bool
	reply      assembly
	done       func(peer.Time, Reply)
}

// NewEndpoint returns one that answers nothing until it is told to Handle something.
func NewEndpoint(config Config) *Endpoint {
	return &Endpoint{
		Config: config, number: config.First,
		open:   map[uint32]*outgoing{},
		served: served{calls: map[callID]*incoming{}, load: map[ring.ID]int{}},
	}
}

// Bytes counts the IP bytes, sent and received, of one class of calls.
func (e *Endpoint) Bytes(class Class) int64 { return e.bytes[class] }

// CountAsMaintenance adds bytes that the kind of their call does not show to be: a lookup's, or those of
// a pull that delivered nothing.
func (e *Endpoint) CountAsMaintenance(bytes int) { e.bytes[Maintenance] += int64(bytes) }

// call sends a request, to this node itself if need be. It calls done once and later: with the reply,
// after about a second of silence, or when the peer has worked for longer than limit.
func (e *Endpoint) call(now peer.Time, to peer.Contact, kind Kind, request []byte, limit time.Duration, done func(peer.Time, Reply)) {
	e.number++
	c := &outgoing{to: to, kind: kind, request: request, began: now, triedAt: now, giveUp: now + limit, done: done}
	e.open[e.number] = c
	e.try(now, e.number, c)
}

func (e *Endpoint) try(now peer.Time, number uint32, c *outgoing) {
	if c.unanswered == patience || now >= c.giveUp && c.unanswered == 0 && c.tries > 0 {
		delete(e.open, number)
		c.done(now, Reply{Cost: c.cost})
		return
	}
	wait := laterRetry
	if c.tries == 0 {
		wait = firstRetry
	}
	wait = e.Overload.Patience(now, wait)
	if c.unanswered == lateAfterTries {
		e.gauge(now, c, true)
	}
	// The peer has shown that it has the request: just now, or with a part of its reply.
	if c.tries > 0 && c.unanswered == 0 || c.reply.have > 0 && c.unanswered < patience-1 {
		c.cost += e.send(now, c.to, frameWaiting, c.kind, number, nil)
	} else {
		if c.reply.have > 0 || now-c.triedAt > budget.Call/2 {
			number = e.renumber(number, c)
		}
		c.cost += e.send(now, c.to, frameRequest, c.kind, number, c.request)
	}
	c.triedAt = now
	c.tries++
	c.unanswered++
	e.Alarms.SetUnless(now+wait, func() bool { return e.open[number] != c }, func(now peer.Time) { e.try(now, number, c) })
}

func (e *Endpoint) gauge(now peer.Time, c *outgoing, late bool) {
	// A heartbeat goes to those that are thought to be silent, too.
	if !c.gauged && c.to.ID != e.Self.ID && c.kind != Heartbeat {
		c.gauged = true
		e.Overload.NoteCall(now, late)
	}
}

// renumber starts a call afresh. A peer that has restarted, or has forgotten the call while this node
// slept, answers anew, and the parts of that answer must not be joined to those of its first.
func (e *Endpoint) renumber(old uint32, c *outgoing) uint32 {
	delete(e.open, old)
	e.number++
	e.open[e.number], c.reply = c, assembly{}
	return e.number
}

func (e *Endpoint) send(now peer.Time, to peer.Contact, frame uint8, kind Kind, number uint32, body []byte) (cost int) {
	parts := max(1, (len(body)+partSize-1)/partSize)
	if parts > maxParts {
		return 0 // to the peer it is as if it were lost
	}
	for part := range parts {
		piece := body[part*partSize : min(len(body), (part+1)*partSize)]
		w := make(wire.Writer, 0, headerSize+len(piece))
		w.U8(frame | uint8(kind))
		w.U32(number)
		w.U8(uint8(part))
		w.U8(uint8(parts))
		w.Raw(piece)
		if to.ID == e.Self.ID {
			e.Alarms.Set(now, func(now peer.Time) { e.Receive(now, e.Self, w) })
		} else {
			cost += e.Sender.Send(now, to, w)
		}
	}
	e.bytes[rules[kind].class] += int64(cost)
	return cost
}

// Receive takes a frame from a member.
func (e *Endpoint) Receive(now peer.Time, from peer.Identity, message []byte) {
	r := wire.NewReader(message)
	head, number := r.U8(), r.U32()
	p := part{index: int(r.U8()), of: int(r.U8()), bytes: r.Rest()}
	if !r.OK() || p.index >= p.of || p.of > maxParts || len(p.bytes) > partSize {
		return
	}
	frame, kind := head&^kindMask, Kind(head&kindMask)
	if kind >= kinds || frame == frameRequest && e.handlers[kind] == nil {
		return
	}
	// Room is set aside for all of a request's parts, and nothing that a reader may ask takes two.
	if frame == frameRequest && (!rules[kind].mayAsk(from) || p.of > 1 && !publisher(from) && !keeper(from)) {
		e.Quotas.Complain(now, from.ID, "it asks for what its certificate gives no right to")
		return
	}
	e.bytes[rules[kind].class] += int64(from.Cost)
	if frame == frameWaiting && len(p.bytes) > 0 {
		e.served.forget(callID{from.Contact, number})
		return
	}
	if frame == frameRequest || frame == frameWaiting && e.served.handled(from, number) {
		e.receiveRequest(now, from, kind, number, p)
		return
	}
	c := e.open[number]
	if c == nil || frame == frameWaiting || c.to.ID != from.ID || c.kind != kind {
		return
	}
	if !rules[kind].mayAnswer(from) {
		delete(e.open, number)
		c.done(now, Reply{Cost: c.cost})
		return
	}
	// After a sign that the peer is at work, the time is the work's and not the network's.
	if frame == frameReply && !c.heard && c.to.ID != e.Self.ID {
		e.Overload.NoteReply(now, now-c.began)
	}
	c.unanswered, c.heard, c.cost = 0, true, c.cost+from.Cost
	e.gauge(now, c, now-c.began > firstRetry+laterRetry)
	if frame != frameReply {
		return
	}
	if body, whole := c.reply.add(p); whole {
		if delete(e.open, number); p.of >= longReply {
			c.cost += e.send(now, c.to, frameWaiting, kind, number, []byte{0})
		}
		reply := Reply{OK: true, From: from, Body: body, Cost: c.cost}
		if c.tries == 1 {
			reply.RTT = now - max(c.began, from.Welcomed)
		}
		c.done(now, reply)
	}
}

type part struct {
	index, of int
	bytes     []byte
}

// assembly collects the parts of a body, from as many tries as it takes.
type assembly struct {
	parts [][]byte
	have  int
}

func (a *assembly) add(p part) (body []byte, whole bool) {
	if len(a.parts) != p.of {
		*a = assembly{parts: make([][]byte, p.of)}
	}
	if a.parts[p.index] == nil {
		a.parts[p.index] = append([]byte{}, p.bytes...)
		a.have++
	}
	if a.have < p.of {
		return nil, false
	}
	return bytes.Join(a.parts, nil), true
}
