// Package rpc is the request layer under lookups and storage. It makes requests and replies out of unreliable
// messages, and it alone decides how long to wait, when to ask again, and whom to ask next. It does no I/O.
//
//	Call      asks one peer, and gives up on silence or on work that has stalled, never on slowness
//	Canvass   asks peers from a ranked list, as few at a time as will do
//	Maintain  is Call for upkeep, which must fit under the ceilings at both ends
//	Peers     is who is silent, the round trips, the gauge of overload, and the one budget for extra work
//
// So a failure costs little more than the calm. A request's first attempt and its first failover are free.
// Whatever else it does because of silence is paid for by the calls that succeed.
package rpc

import (
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/upkeep"
	"driftwood/internal/wire"
)

// Config joins an Endpoint to its surroundings. All of a node's endpoints share its Peers and its Ceiling.
type Config struct {
	Self    peer.Identity
	Sender  peer.Sender
	Alarms  *Alarms
	Peers   *Peers
	Ceiling *upkeep.Ceiling
	// Offence, if set, is told what a member has done that no honest one does.
	Offence func(now peer.Time, id ring.ID, what string)
	// First is the number of its first call. It should be random: a peer may remember those of an earlier process.
	First uint32
}

// Endpoint makes the calls of one layer of a node, and takes those of others.
type Endpoint struct {
	Config
	Processes

	handlers map[Kind]handler
	number   uint32
	open     map[uint32]*outgoing
	served   served
	slow     slowPeers
	bytes    [classes]int64
	upkeep   [kinds]int64 // the part of bytes[Maintenance] that each kind has taken
	handling Kind         // of the frame that is being received, or Query
}

// NewEndpoint returns one that answers nothing until it is told to Handle something.
func NewEndpoint(config Config) *Endpoint {
	return &Endpoint{
		Config: config, handling: Query, number: config.First, handlers: map[Kind]handler{}, open: map[uint32]*outgoing{}, slow: slowPeers{},
		served: served{calls: map[callID]*incoming{}, load: map[ring.ID]int{}},
	}
}

// Reply is how a call ended.
type Reply struct {
	OK    bool // else the peer was silent, had stalled, has no right to answer, or said Later
	Later bool // the peer is there, but has no room for this upkeep now
	// Stalled says that the peer is there, but its work has shown no progress for too long.
	Stalled bool
	From    peer.Identity
	Body    []byte
	RTT     time.Duration // without any handshake; zero if the request had to be repeated
	Cost    int           // IP bytes, both ways
}

// Receive takes a frame from a member.
func (e *Endpoint) Receive(now peer.Time, from peer.Identity, message []byte) {
	f, ok := readFrame(message)
	if !ok {
		return
	}
	defer func(outer Kind) { e.handling = outer }(e.handling)
	e.handling = f.kind
	switch {
	case f.typ == frameReply || f.typ == frameWorking:
		e.receiveReply(now, from, f)
	case e.handlers[f.kind] == nil:
	// Room is set aside for all of a request's parts, and nothing that a reader may ask takes two.
	case !rules[f.kind].mayAsk(from) || f.of > 1 && !publisher(from) && !keeper(from):
		if e.Offence != nil {
			e.Offence(now, from.ID, "it asks for what its certificate gives no right to")
		}
	default:
		e.receiveRequest(now, from, f)
	}
}

// Bytes counts the IP bytes, sent and received, of one class of calls.
func (e *Endpoint) Bytes(class Class) int64 { return e.bytes[class] }

func (e *Endpoint) count(now peer.Time, kind Kind, bytes int) {
	class := rules[kind].class
	e.bytes[class] += int64(bytes)
	if class == Maintenance {
		e.upkeep[kind] += int64(bytes)
		e.Ceiling.Charge(now, bytes)
	}
}

// outgoing is a call that has not ended.
type outgoing struct {
	to      peer.Info // its campus is needed only for a prompt kind
	kind    Kind
	request []byte
	done    func(peer.Time, Reply)
	// overdue, if set, is called once when another peer had better be asked. It reports whether one was.
	overdue func(peer.Time) bool
	sharing func() int // as in a Canvass
	// unwanted, if set, reports that the caller has lost interest, so the request is not sent again.
	unwanted func() bool
	// forOther is as in Canvass.
	forOther bool
	// near, if set, is the patience of CallNear.
	near time.Duration
	// lingers is set if done is also to hear a reply that comes after the call was given up.
	lingers bool

	announce []byte // is sent in place of the request, until the callee has room for that
	priority upkeep.Priority
	invited  int // bytes set aside under the ceiling

	number         uint32
	began, triedAt peer.Time
	tries, sent    int
	sentAt         peer.Time
	unanswered     int // tries since the peer was last heard
	heard          bool
	doubted        bool
	replaced       bool
	hastened       bool
	progress       uint64
	movedAt        peer.Time // when the progress last grew
	toldAt         peer.Time // when the peer last told of it
	reply          assembly
	cost           int
}

const (
	// firstWait is well above a handshake and a round trip between campuses, and laterWait allows for full queues too.
	firstWait, laterWait = 200 * time.Millisecond, 300 * time.Millisecond
	// patience is counted in tries and not in time, so that a node that has slept blames nobody for it.
	patience = 4
	// swampedWait is each wait of a vital call while processors are far behind. A keeper tells of no lag beyond half a second,
	// though it may be several. A copy that is given up is made all the same, and then once more elsewhere.
	swampedWait = 2500 * time.Millisecond
	// leastPatience is longer than a busy machine's pause, which four round trips on one campus are not.
	leastPatience = 250 * time.Millisecond
	// stall is how long a peer that is at work may show no progress before another is asked as well.
	// Transfers that share a link take turns, so each may pause for longer.
	stall, longestStall = time.Second, 5 * time.Second
	// slowLink is half of the slowest uplink from which puts are promised, in bytes a second.
	slowLink = 256 << 10
	// The callee is told when a reply of so many parts has arrived, or a run of them would use up the caller's room there.
	longReply = 4
)

func (e *Endpoint) begin(now peer.Time, c *outgoing) {
	c.began, c.triedAt, c.movedAt = now, now, now
	e.renumber(c)
	e.try(now, c)
	if rules[c.kind].hasty && c.to.ID != e.Self.ID {
		e.hasten(now, c)
	}
}

// try looks at a call whose wait is over. It ends it, or sends it again if that is worth it, and waits once more.
func (e *Endpoint) try(now peer.Time, c *outgoing) {
	rule, congested := rules[c.kind], e.Peers.Congested(now)
	if now-c.triedAt > rule.memory() { // this node has slept, which is no stall of the peer's
		c.movedAt = now
	}
	unwanted := c.unwanted != nil && c.unwanted()
	if c.unanswered == patience || c.heard && c.unanswered == 0 && now-c.movedAt > max(rule.work, stall) || unwanted {
		silent := c.unanswered == patience || !c.heard && (c.overdue == nil || c.unanswered > 1) && !congested
		if silent && !rule.public && c.near == 0 { // which goes to an id and an address that any member can have named
			e.Peers.noteSilence(now, c.to.ID)
		}
		if !c.heard && rule.toKeepers {
			e.Peers.outage.noteMiss(now, c.began)
		}
		if !c.heard && now-c.began >= patience*slowWait && e.isSlow(now, c) {
			e.slow.giveUp(now, c.to.ID)
		}
		if c.lingers && !c.heard {
			e.linger(now, c)
			return
		}
		e.end(now, c, Reply{Stalled: c.heard && c.unanswered == 0})
		return
	}
	if overdue := c.overdue; overdue != nil && !congested && c.isOverdue(now) {
		c.overdue = nil
		c.replaced = overdue(now)
	}
	switch {
	case rule.reassures && c.heard && c.tries == 1:
	case c.reply.have > 0 && rule.isAskedAnew(len(c.reply.parts)) && now-c.triedAt <= rule.memory()/2:
		e.sendRequest(now, c)
	// The peer has shown that it has the request: just now, or with a part of its reply.
	case c.heard && c.unanswered == 0 || c.reply.have > 0 && c.unanswered < patience-1:
		e.transmit(now, c, frameWaiting, c.reply.lacking())
	case e.mayRepeat(now, c):
		if c.reply.have > 0 || now-c.triedAt > rule.memory()/2 && !rule.vital {
			e.renumber(c)
		}
		e.sendRequest(now, c)
	}
	c.triedAt = now
	c.tries++
	c.unanswered++
	number := c.number
	moot := func() bool { return e.open[number] != c }
	e.Alarms.SetUnless(now+max(e.wait(now, c, congested), e.Peers.Slack(now)/2), moot, func(now peer.Time) { e.try(now, c) })
}

// linger gives a call up, and asks no more. A peer that was only slow has done the work, so its reply is still passed on.
func (e *Endpoint) linger(now peer.Time, c *outgoing) {
	number := c.number
	e.Alarms.SetUnless(now+remembered, func() bool { return e.open[number] != c }, func(peer.Time) { delete(e.open, number) })
	c.done(now, Reply{})
}

func (c *outgoing) isOverdue(now peer.Time) bool {
	switch {
	case !c.heard && rules[c.kind].work == 0:
		return c.unanswered > 0
	case c.unanswered > 0:
		return c.unanswered > 1 // a peer that is at work says so only when it is asked again
	}
	if c.sharing == nil {
		return c.heard && now-c.movedAt > min(stall, rules[c.kind].work/4)
	}
	sharing := max(1, c.sharing())
	grace := min(stall*time.Duration(sharing), longestStall)
	return c.heard && (now-c.movedAt > grace || float64(c.progress) < slowLink/float64(sharing)*(now-c.began-2*grace).Seconds())
}

// mayRepeat lets every request go twice. More is extra work, if it is for a client.
func (e *Endpoint) mayRepeat(now peer.Time, c *outgoing) bool {
	switch rule := rules[c.kind]; {
	case c.sent == 0:
		return true
	case rule.prompt && c.replaced: // a query that was only late would be answered twice
		return false
	case now-c.sentAt < e.Peers.Slack(now): // it, or its answer, is likely to be waiting for a processor
		return false
	case rule.toKeepers && !c.heard && e.Peers.Dark(now): // its one repeat is best kept until the keeper may be back
		return c.sent == 1 && c.unanswered == patience-1
	case rule.broad && !c.heard && e.Peers.Dark(now):
		return false
	case c.sent == 1 || c.heard:
		return true
	case c.near > 0 && c.unanswered == 2 && e.Peers.Met(now, c.to.Contact): // a peer that is falling behind would get four for one
		return false
	case rule.public, rule.broad, c.doubted, e.Peers.Silent(now, c.to.ID):
		return false
	default:
		return rule.class != Client || !e.Peers.Unanswered(now) && e.Peers.AffordFor(now, c.forOther, 1)
	}
}

func (e *Endpoint) wait(now peer.Time, c *outgoing, congested bool) (wait time.Duration) {
	switch {
	case rules[c.kind].patient:
		return 9 * time.Second / patience
	case e.isSlow(now, c):
		return slowWait
	case rules[c.kind].vital && c.near == 0 && e.Peers.Swamped(now):
		return swampedWait
	case c.near > 0 && c.unanswered == 1 && c.heard: // it waits for another campus
		return min(max(c.near/2, 2*(now-c.began)), 2*firstWait)
	case c.near > 0 && c.unanswered == 2:
		return 2 * c.near / (patience + 1)
	case c.near > 0:
		return c.near / (patience + 1)
	case rules[c.kind].prompt && c.unanswered == patience:
		return max(0, c.began+leastPatience-now)
	case rules[c.kind].prompt:
		return e.Peers.Timeout(c.to.Campus) << (c.unanswered / 3)
	case c.tries == 1:
		wait = firstWait
	case c.unanswered == 1 && c.heard && rules[c.kind].queues(): // or asking after the work would cost more than doing it
		return min(max(laterWait, now-c.began), rules[c.kind].memory()/4)
	case c.unanswered == 1 && now-c.began > 2*stall: // long work is asked after less often
		wait = 2 * laterWait
	default:
		wait = laterWait
	}
	if congested {
		wait *= 3
	}
	return wait
}

func (e *Endpoint) sendRequest(now peer.Time, c *outgoing) {
	if c.sent, c.sentAt = c.sent+1, now; c.announce != nil {
		e.transmit(now, c, frameWaiting, c.announce)
	} else {
		e.transmit(now, c, frameRequest, c.request)
	}
}

func (e *Endpoint) transmit(now peer.Time, c *outgoing, typ frameType, body []byte) {
	e.spend(now, c, e.send(now, c.to.Contact, typ, c.kind, c.number, body))
}

// spend counts a call's bytes, first against what was set aside for it.
func (e *Endpoint) spend(now peer.Time, c *outgoing, bytes int) {
	c.cost += bytes
	e.count(now, c.kind, bytes)
	e.settle(&c.invited, bytes)
}

// renumber starts a call afresh. A peer that has restarted, or has forgotten the call while this node
// slept, answers anew, and the parts of that answer must not be joined to those of its first.
func (e *Endpoint) renumber(c *outgoing) {
	if e.open[c.number] == c {
		delete(e.open, c.number)
	}
	e.number++
	e.open[e.number], c.number, c.reply = c, e.number, assembly{}
}

func (e *Endpoint) end(now peer.Time, c *outgoing, reply Reply) {
	delete(e.open, c.number)
	e.settle(&c.invited, c.invited)
	reply.Cost = c.cost
	c.done(now, reply)
}

func (e *Endpoint) receiveReply(now peer.Time, from peer.Identity, f frame) {
	c := e.open[f.number]
	behind := f.typ == frameWorking && len(f.bytes) > 0 && f.bytes[0] == noteBehind
	known := c != nil && c.to.ID == from.ID && c.kind == f.kind
	// Most hops of a lookup are idle laptops, which would hide the keepers' lag.
	if (!known || behind || !c.heard) && from.MayStore && from.ID != e.Self.ID && f.of == 1 && !rules[f.kind].prompt {
		e.Peers.lag.noteKeeper(now, from.ID, f.lag)
	}
	if rules[f.kind].class == Maintenance && !behind && (!known || !c.heard) {
		e.slow.note(now, from.ID, !known || now-c.began > firstWait+2*laterWait)
	}
	if behind || !known {
		e.count(now, f.kind, from.Cost)
		return
	}
	if e.spend(now, c, from.Cost); !rules[f.kind].mayAnswer(from) {
		e.end(now, c, Reply{})
		return
	}
	first, took := !c.heard, now-max(c.began, from.Welcomed)
	c.unanswered, c.heard = 0, true
	if e.Peers.noteHeard(from.ID); first && from.ID != e.Self.ID {
		e.noteFirstWord(now, c, from, f.typ, took)
	}
	if f.typ == frameWorking {
		e.receiveNote(now, c, from, wire.NewReader(f.bytes))
		return
	}
	body, whole := c.reply.add(f.part)
	if !whole {
		return
	}
	if f.of >= longReply {
		e.transmit(now, c, frameWaiting, []byte{noteReceived})
	}
	reply := Reply{OK: true, From: from, Body: body}
	if c.tries == 1 && !c.hastened {
		reply.RTT = took
	}
	e.end(now, c, reply)
}

// noteFirstWord learns from a peer's first sign of life. After it, the time is the work's and not the network's.
func (e *Endpoint) noteFirstWord(now peer.Time, c *outgoing, from peer.Identity, typ frameType, took time.Duration) {
	rule := rules[c.kind]
	if rule.class == Client {
		e.Peers.earn()
	}
	if rule.toKeepers {
		e.Peers.outage.noteAnswer(now)
	}
	if typ == frameReply && rule.work == 0 && c.sent == 1 && !c.hastened {
		e.Peers.NoteRoundTrip(now, from, took)
	} else if typ == frameReply && from.MayStore {
		e.Peers.gauge.note(now, took)
	}
}

func (e *Endpoint) receiveNote(now peer.Time, c *outgoing, from peer.Identity, r *wire.Reader) {
	switch what, number := r.U8(), r.Uvarint(); {
	case what == noteProgress && rules[c.kind].progresses:
		if c.toldAt = now; number > c.progress {
			c.progress, c.movedAt = number, now
		}
	case what == noteGoOn && c.announce != nil:
		c.announce, c.movedAt = nil, now
		e.transmit(now, c, frameRequest, c.request)
	case what == noteLater && rules[c.kind].class == Maintenance:
		e.Ceiling.HoldBack(now, from.ID, c.priority)
		e.end(now, c, Reply{Later: true, From: from})
	}
}
