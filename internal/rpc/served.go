package rpc

import (
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// A request is remembered with its reply, so that a repeat costs no second handling. Nothing rests on that: a busy caller's
// requests are forgotten as they are answered, so that only the work under way limits it, and not its rate.
const (
	// remembered is for how long after the caller was last heard, for most kinds. maxLife ends a request that it keeps alive for ever.
	remembered, maxLife = 2 * time.Second, 30 * time.Minute
	// Load is counted in parts. maxLoad bounds the memory that callers with the same rights can tie up, and maxLoadPerPeer any one.
	maxLoad        = 65536
	maxLoadPerPeer = 2048
	// Beyond greedyLoad a caller gets only one of crowd shares of what is left, so that it takes thousands to use that up.
	greedyLoad, crowd = maxLoad / 4, 1024
)

// reassureAfter is a little before a caller on the same campus would ask again.
const reassureAfter = 32 * time.Millisecond

// A pool is the load of all callers with the same rights, so that readers take no room from publishers, nor either from keepers.
type pool int

const (
	readers pool = iota
	publishers
	keepers

	pools
)

func poolOf(from peer.Identity) pool {
	switch {
	case from.MayStore:
		return keepers
	case from.MayPublish:
		return publishers
	}
	return readers
}

// Shares is a Sender that holds callers to a share of replies. It sees for itself those that are sent at once.
type Shares interface {
	// Drawn is told the IP bytes of a reply that had to wait.
	Drawn(now peer.Time, by peer.Identity, bytes int)
	// Excuse is told those of a reply that has just been sent, and does not count.
	Excuse(bytes int)
}

type served struct {
	calls map[callID]*incoming
	load  map[ring.ID]int
	total [pools]int
}

type callID struct {
	from   peer.Contact // with the address, for two processes may run on one credential
	number uint32
}

// handler answers a request by calling respond once, at once or later, or never. It may keep request.
type handler func(now peer.Time, from peer.Identity, request []byte, respond func(now peer.Time, reply []byte), progress *Progress)

type incoming struct {
	callID
	kind      Kind
	pool      pool
	request   assembly
	handled   bool
	answered  bool
	forgotten bool
	reply     []byte
	progress  Progress
	load      int
	invited   int
	began     peer.Time
	heard     peer.Time
}

// share is the load at which a caller must wait. It shrinks as the pool fills, as in Choudhury and Hahne's dynamic thresholds.
func (s *served) share(p pool) int {
	return max(min(maxLoadPerPeer, greedyLoad-s.total[p]), (maxLoad-s.total[p])/crowd)
}

func (s *served) charge(c *incoming, parts int) {
	c.load += parts
	s.total[c.pool] += parts
	if s.load[c.from.ID] += parts; s.load[c.from.ID] == 0 {
		delete(s.load, c.from.ID)
	}
}

func (e *Endpoint) forget(c *incoming) {
	e.served.charge(c, -c.load)
	e.settle(&c.invited, c.invited)
	delete(e.served.calls, c.callID)
	c.forgotten, c.reply = true, nil
}

func (e *Endpoint) receiveRequest(now peer.Time, from peer.Identity, f frame) {
	c := e.served.calls[callID{from.Contact, f.number}]
	if c == nil {
		if c = e.accept(now, from, f); c == nil {
			return
		}
		defer e.forgetLater(now, c)
	}
	c.heard = now
	e.Peers.noteHeard(from.ID)
	e.count(now, f.kind, from.Cost)
	e.settle(&c.invited, from.Cost)
	switch waiting := f.typ == frameWaiting; {
	case c.kind != f.kind:
	case waiting && len(f.bytes) > 0 && f.bytes[0] == noteReceived:
		if c.answered { // or the work would go on, and no longer count
			e.forget(c)
		}
	case c.handled && f.index > 0: // one part of a repeat is enough to act on
	case c.answered && waiting && len(f.bytes) > 0 && f.bytes[0] == noteLacking:
		e.count(now, c.kind, e.sendParts(now, c.from, frameReply, c.kind, c.number, c.reply, f.bytes[1:]))
	case c.answered:
		e.answer(now, c, frameReply, c.reply)
	case c.handled && c.progress != nil:
		e.answer(now, c, frameWorking, note(noteProgress, uint64(c.progress())))
	case c.handled:
		e.answer(now, c, frameWorking, nil)
	case waiting && len(f.bytes) > 0:
		e.answer(now, c, frameWorking, note(noteGoOn, 0))
	case !waiting && (c.request.parts == nil || f.of == len(c.request.parts)):
		e.served.charge(c, f.of-c.load)
		if request, whole := c.request.add(f.part); whole {
			e.handle(now, from, c, request)
		}
	}
}

// accept opens a call, if the frame can begin one and there is room.
func (e *Endpoint) accept(now peer.Time, from peer.Identity, f frame) *incoming {
	s, r := &e.served, wire.NewReader(f.bytes)
	isUpkeep := rules[f.kind].class == Maintenance
	begins := f.typ == frameRequest && (f.index == 0 || !isUpkeep) || f.typ == frameWaiting && isUpkeep && r.U8() == noteAnnounce
	if rule := rules[f.kind]; begins && rule.class == Client && !rule.prompt {
		e.Peers.Processor.Asked(now)
	}
	stale := from.ID != e.Self.ID && e.Peers.lag.isStale(now) && !rules[f.kind].vital
	if !begins || stale || s.load[from.ID] >= s.share(poolOf(from)) {
		cost := from.Cost
		// Silence would look like a crash, and be met with retries.
		if rule := rules[f.kind]; begins && stale && rule.class == Client && !rule.prompt && !rule.told && f.index == 0 {
			cost += e.send(now, from.Contact, frameWorking, f.kind, f.number, note(noteBehind, 0))
		}
		e.count(now, f.kind, cost)
		return nil
	}
	c := &incoming{callID: callID{from.Contact, f.number}, kind: f.kind, pool: poolOf(from), began: now}
	if isUpkeep {
		var admitted bool
		if c.invited, admitted = e.admit(now, from, f, readTerms(r)); !admitted {
			return nil
		}
	}
	s.calls[c.callID] = c
	s.charge(c, 1)
	return c
}

func (e *Endpoint) handle(now peer.Time, from peer.Identity, c *incoming, request []byte) {
	s := &e.served
	c.handled, c.request = true, assembly{}
	later := false
	e.handlers[c.kind](now, from, request, func(now peer.Time, reply []byte) {
		if c.forgotten {
			return
		}
		c.answered, c.reply, c.progress = true, reply, nil
		s.charge(c, len(reply)/partSize)
		cost := e.answer(now, c, frameReply, reply)
		switch shares, ok := e.Sender.(Shares); {
		case ok && rules[c.kind].encloses && partsOf(reply) == 1:
			shares.Excuse(cost)
		case ok && later:
			shares.Drawn(now, from, cost)
		}
		e.settle(&c.invited, c.invited)
		if rules[c.kind].isAskedAnew(partsOf(reply)) && s.isBusy(c) {
			e.forget(c)
		}
	}, &c.progress)
	later = true
	if rules[c.kind].reassures && !c.answered {
		moot := func() bool { return c.answered || c.forgotten }
		e.Alarms.SetUnless(now+reassureAfter, moot, func(now peer.Time) { e.answer(now, c, frameWorking, nil) })
	}
	if rules[c.kind].told && s.isBusy(c) {
		e.forget(c)
	}
}

// isBusy reports whether a call's caller has used much of its share.
func (s *served) isBusy(c *incoming) bool { return s.load[c.from.ID] > s.share(c.pool)/4 }

func (e *Endpoint) answer(now peer.Time, c *incoming, typ frameType, body []byte) (cost int) {
	cost = e.send(now, c.from, typ, c.kind, c.number, body)
	e.count(now, c.kind, cost)
	e.settle(&c.invited, cost)
	return cost
}

func (e *Endpoint) forgetLater(now peer.Time, c *incoming) {
	if c.forgotten {
		return
	}
	const step = remembered / 4 // so that one wake-up forgets many
	e.Alarms.SetUnless((now + remembered + step).Truncate(step), func() bool { return c.forgotten }, func(now peer.Time) {
		if now-c.heard < rules[c.kind].memory() && now-c.began < maxLife {
			e.forgetLater(now, c)
		} else {
			e.forget(c)
		}
	})
}
