package rpc

import (
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
)

// A request is remembered with its reply, so that a repeat is not handled twice and gets the same parts.
const (
	// maxLife ends a request that a caller keeps alive for ever.
	maxLife = 5 * time.Minute
	// Load is counted in parts. These bound the memory that all callers, and any one, can tie up.
	maxLoad        = 16384
	maxLoadPerPeer = 2048
)

type served struct {
	calls map[callID]*incoming
	load  map[ring.ID]int
	total int
}

type callID struct {
	from   peer.Contact // with the address, for two processes may run on one credential
	number uint32
}

type incoming struct {
	kind     Kind
	request  assembly
	handled  bool
	answered bool
	reply    []byte
	load     int
	began    peer.Time
	heard    peer.Time
}

func (s *served) charge(id callID, c *incoming, parts int) {
	c.load += parts
	s.total += parts
	if s.load[id.from.ID] += parts; s.load[id.from.ID] == 0 {
		delete(s.load, id.from.ID)
	}
}

func (s *served) forget(id callID) {
	if c := s.calls[id]; c != nil {
		s.charge(id, c, -c.load)
		delete(s.calls, id)
	}
}

func (s *served) handled(from peer.Identity, number uint32) bool {
	c := s.calls[callID{from.Contact, number}]
	return c != nil && c.handled
}

func (e *Endpoint) receiveRequest(now peer.Time, from peer.Identity, kind Kind, number uint32, p part) {
	s, id := &e.served, callID{from.Contact, number}
	c := s.calls[id]
	if c == nil {
		if s.load[from.ID] >= min(maxLoadPerPeer, maxLoad-s.total) { // so the greedy leave room for the rest
			return
		}
		c = &incoming{kind: kind, began: now, request: assembly{parts: make([][]byte, p.of)}}
		s.calls[id] = c
		s.charge(id, c, p.of)
		e.forgetLater(now, id, c)
	}
	c.heard = now
	switch {
	case c.kind != kind:
	case c.handled && p.index > 0: // one part of a repeat is enough to act on
	case c.answered:
		e.send(now, from.Contact, frameReply, kind, number, c.reply)
	case c.handled:
		e.send(now, from.Contact, frameWorking, kind, number, nil)
	case p.of == len(c.request.parts):
		request, whole := c.request.add(p)
		if !whole {
			return
		}
		c.handled, c.request = true, assembly{}
		e.handlers[kind](now, from, request, func(now peer.Time, reply []byte) {
			if s.calls[id] == c {
				c.answered, c.reply = true, reply
				s.charge(id, c, len(reply)/partSize)
				e.send(now, from.Contact, frameReply, kind, number, reply)
				// A repair makes thousands of calls a second, and must leave the keeper room for its clients'.
				// A reply of one part cannot be mixed with another, so a repeat may as well be handled anew.
				if from.MayStore && len(reply) <= partSize && s.load[from.ID] > maxLoadPerPeer/4 {
					s.forget(id)
				}
			}
		})
	}
}

func (e *Endpoint) forgetLater(now peer.Time, id callID, c *incoming) {
	const step = budget.Call / 4 // so that one wake-up forgets many
	e.Alarms.Set((now + budget.Call + step).Truncate(step), func(now peer.Time) {
		switch {
		case e.served.calls[id] != c:
		case now-c.heard < budget.Call/2 && now-c.began < maxLife:
			e.forgetLater(now, id, c)
		default:
			e.served.forget(id)
		}
	})
}
