// Package lookup finds the owner of a position on the ring, after Stoica et al., "Chord" (2001).
//
// Lookups are recursive, and the owner answers straight to the origin (Dabek et al., 2004). Each hop is
// acknowledged, so a lost datagram or a dead finger costs one timeout on that hop alone. A member that
// acknowledges a lookup and then drops it costs more: the origin starts again by another first hop.
package lookup

import (
	"math"
	"slices"
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/overlay/topology"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

const (
	// Patience is how long a lookup may take in all: a get that waits longer has missed its promise.
	Patience = 2 * time.Second
	// attemptTime is when the origin starts again. Under churn 99.9% of lookups are answered sooner.
	attemptTime = 400 * time.Millisecond
	// maxHops ends a lookup that goes round in circles while two rings merge.
	maxHops = 20
	// maxOpen bounds each table of lookups in progress. It allows 30,000 a second.
	maxOpen = 2048
	// maxOpenEach is one peer's share of all three.
	maxOpenEach = maxOpen / 8
)

// Routes is what lookups need of the topology.
type Routes interface {
	Placed() bool
	Route(target ring.ID, avoid, dead []ring.ID) topology.Hop
	Relay(target ring.ID, avoid []ring.ID) (peer.Info, bool)
	Doubt(now peer.Time, id ring.ID)
}

// Router starts, forwards and answers lookups.
type Router struct {
	port   *gossip.Port
	routes Routes
	window func(target ring.ID) []peer.Info

	started    []*started
	forwarding []*forwarding
	answering  []*answering
	seen       [32]uint64 // the latest queries: a lost acknowledgement must not make two of one
	seenNext   int
	retries    retryBudget
	informants informants
}

// started is a lookup whose origin is this node.
type started struct {
	query
	from            ring.ID // the guest that it is for, if any
	done            func(peer.Time, peer.Found)
	firstHops       []ring.ID
	retryAt, expiry peer.Time
}

// New makes a router. An owner answers with window(target) when it is asked for the keepers.
func New(port *gossip.Port, routes Routes, window func(target ring.ID) []peer.Info) *Router {
	return &Router{port: port, routes: routes, window: window}
}

// Lookup calls done exactly once, within Patience, and perhaps before it returns.
func (r *Router) Lookup(now peer.Time, target ring.ID, withWindow bool, done func(peer.Time, peer.Found)) {
	s := &started{query: query{target: target, window: withWindow}, done: done}
	if withWindow {
		s.dead = r.informants.about(now, target)
	}
	r.start(now, s)
}

func (r *Router) start(now peer.Time, s *started) {
	if len(r.started) >= maxOpen {
		s.done(now, peer.Found{})
		return
	}
	s.id, s.expiry = r.port.Rand.Uint64(), now+Patience
	r.started = append(r.started, s)
	r.attempt(now, s)
}

func (r *Router) attempt(now peer.Time, s *started) {
	s.attempt++
	s.origin, s.originCampus, s.relay = r.port.Self.Contact, r.port.Self.Campus, !r.routes.Placed()
	s.retryAt = min(now+attemptTime, s.expiry)
	r.port.WakeAt(s.retryAt)
	if to, sent := r.forward(now, &forwarding{query: s.query, began: s.expiry - Patience, avoid: slices.Clone(s.firstHops)}); sent {
		s.firstHops = append(s.firstHops, to)
	}
}

// finish ends the lookup with that id, if it is still open.
func (r *Router) finish(now peer.Time, id uint64, found peer.Found) {
	i := slices.IndexFunc(r.started, func(s *started) bool { return s.id == id })
	if i < 0 {
		return
	}
	done := r.started[i].done
	r.started = slices.Delete(r.started, i, i+1)
	r.forwarding = slices.DeleteFunc(r.forwarding, func(f *forwarding) bool { return f.id == id })
	done(now, found) // last, for it may start another lookup
}

// Tick handles timeouts.
func (r *Router) Tick(now peer.Time) {
	r.tickForwarding(now)
	r.tickAnswering(now)
	for _, s := range slices.Clone(r.started) {
		switch {
		case now >= s.expiry:
			r.finish(now, s.id, peer.Found{})
		case now >= s.retryAt && r.retries.take(now):
			r.attempt(now, s)
		case now >= s.retryAt:
			s.retryAt = s.expiry
			r.port.WakeAt(s.expiry)
		default:
			r.port.WakeAt(s.retryAt)
		}
	}
}

// Receive handles queries, answers and their acknowledgements.
func (r *Router) Receive(now peer.Time, m *gossip.Message) {
	switch m.Kind {
	case gossip.Query:
		if q, ok := readQuery(&m.Body); ok {
			r.receiveQuery(now, m, q)
		}
	case gossip.Answer:
		if a, ok := readAnswer(&m.Body); ok {
			r.receiveAnswer(now, m, a)
		}
	case gossip.QueryAck:
		id := m.Body.U64()
		r.retries.earn()
		r.forwarding = slices.DeleteFunc(r.forwarding, func(f *forwarding) bool { return f.id == id && f.sentTo(m.From.ID) })
	case gossip.AnswerAck:
		id := m.Body.U64()
		r.answering = slices.DeleteFunc(r.answering, func(a *answering) bool { return a.id == id && a.to.ID == m.From.ID })
	}
}

func (r *Router) receiveAnswer(now peer.Time, m *gossip.Message, a answer) {
	r.acknowledge(now, m, a.id)
	i := slices.IndexFunc(r.started, func(s *started) bool { return s.id == a.id })
	if i < 0 {
		return
	}
	if a.Owner.ID == m.From.ID {
		a.Owner = m.From // what it has proved counts for more than what it says
	}
	if s := r.started[i]; s.window {
		// The zero id is whoever answers at an address, and so may be the sender too.
		if !m.MayStore && slices.ContainsFunc(a.Window, func(keeper peer.Info) bool { return keeper.ID == m.From.ID || keeper.ID == 0 }) {
			if s.passOver(m.From.ID) { // it poses as a keeper
				r.attempt(now, s)
			}
			return
		}
		if !m.MayStore {
			r.informants.add(now, s.target, m.From.ID)
		}
		if s.relay && a.Owner.ID != m.From.ID && !a.Owner.Keeper {
			r.informants.add(now, s.target, a.Owner.ID)
		}
	}
	r.finish(now, a.id, a.Found)
}

// heldFor counts the lookups in progress that a peer has handed to this node.
func (r *Router) heldFor(id ring.ID) int {
	return count(r.started, func(s *started) bool { return s.from == id }) +
		count(r.forwarding, func(f *forwarding) bool { return f.from == id }) +
		count(r.answering, func(a *answering) bool { return a.from == id })
}

func count[T any](list []T, counts func(T) bool) (n int) {
	for _, item := range list {
		if counts(item) {
			n++
		}
	}
	return n
}

func (r *Router) receiveQuery(now peer.Time, m *gossip.Message, q query) {
	// Without an acknowledgement the sender tries again, by when a newcomer has found its place, or goes elsewhere.
	if !r.routes.Placed() || len(r.forwarding) >= maxOpen || q.relay && len(r.started) >= maxOpen/2 ||
		r.heldFor(m.From.ID) >= maxOpenEach {
		return
	}
	r.acknowledge(now, m, q.id)
	if slices.Contains(r.seen[:], q.identity()) {
		return
	}
	r.seen[r.seenNext], r.seenNext = q.identity(), (r.seenNext+1)%len(r.seen)
	if q.origin.ID == m.From.ID {
		q.origin = m.ReplyTo // which is proved; and a founder may not know its own address yet
	}
	if !q.relay {
		r.forward(now, &forwarding{query: q, from: m.From.ID, began: now - q.age})
		return
	}
	// A guest's firewall would drop an answer from the owner, to whom it has sent nothing.
	guest, campus := m.ReplyTo, m.From.Campus
	s := &started{query: query{target: q.target, window: q.window, dead: q.dead}, from: guest.ID}
	s.done = func(now peer.Time, found peer.Found) {
		if found.Hops++; found.OK {
			r.answer(now, &answering{answer: answer{q.id, found}, from: guest.ID, to: guest, campus: campus, credit: math.MaxInt})
		}
	}
	r.start(now, s)
}
