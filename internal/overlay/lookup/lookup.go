// Package lookup finds the owner of a position on the ring, after Stoica et al., "Chord" (2001).
//
// Lookups are recursive, and the owner answers straight to the origin (Dabek et al., 2004). Each hop is a call of
// package rpc, so a lost datagram or a dead finger costs one round trip on that hop alone. A member that
// acknowledges a lookup and then drops it costs more: the origin starts again by another first hop.
// A node with no place on the ring has a member look up for it.
package lookup

import (
	"cmp"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"driftwood/internal/overlay/chord"
	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/upkeep"
)

const (
	// Patience is how long a lookup may take in all: a get that waits longer has missed its promise.
	Patience = 2 * time.Second
	// attemptTime is when the origin starts again. Under churn 99.9% of lookups are answered sooner.
	attemptTime = 400 * time.Millisecond
	// maxOpen bounds the lookups that a node has started, and those that it is passing on. It allows 30,000 a second.
	maxOpen = 2048
	// maxOpenEach is one peer's share.
	maxOpenEach = maxOpen / 8
	// surelyOpen is what a peer may have though others have filled the table, which grows to twice its size for that.
	surelyOpen = 2
)

// Routes is what lookups need of the ring.
type Routes interface {
	Placed() bool
	Route(target ring.ID, avoid, dead []ring.ID) chord.Hop
	Toward(target ring.ID, avoid, dead []ring.ID) (peer.Info, bool)
	Relay(target ring.ID, avoid []ring.ID) (peer.Info, bool)
	Neighbour(id ring.ID) (peer.Info, bool)
	Doubt(now peer.Time, id ring.ID)
}

// Config joins a Router to its node.
type Config struct {
	Self   func() peer.Info
	Routes Routes
	// Window is the keepers from a target on, with which an owner answers if it is asked for them.
	Window func(target ring.ID) []peer.Info
	// IPv6, if set, is the node's address of that family, which need not be valid.
	IPv6   func() netip.AddrPort
	Sender peer.Sender
	Peers  *rpc.Peers
	Rand   *rand.Rand
	// Ceiling is charged with what this node does for the upkeep of others. An origin books its own part.
	Ceiling *upkeep.Ceiling
}

// Router starts, forwards and answers lookups. It is a peer.Layer.
type Router struct {
	Config
	alarms rpc.Alarms
	calls  *rpc.Endpoint

	started    map[uint64]*started
	held       map[ring.ID]int // the lookups in progress that each peer has handed to this node
	holding    int
	seen       [32]uint64 // the latest queries: one that has come by two ways must not go on twice
	seenNext   int
	informants informants
}

// started is a lookup whose origin is this node.
type started struct {
	query
	done      func(peer.Time, peer.Found)
	began     peer.Time
	firstHops []ring.ID
	forGuest  bool
	over      bool
}

func (s *started) isOver() bool { return s.over }

// New makes a router.
func New(config Config) *Router {
	r := &Router{Config: config, started: map[uint64]*started{}, held: map[ring.ID]int{}}
	r.calls = rpc.NewEndpoint(rpc.Config{
		Self: peer.Identity{Contact: r.Self().Contact}, Sender: r.Sender, Alarms: &r.alarms, Peers: r.Peers,
		Ceiling: cmp.Or(r.Ceiling, new(upkeep.Ceiling)), First: r.Rand.Uint32(),
	})
	rpc.Handle(r.calls, rpc.Query, r.serveQuery)
	rpc.Handle(r.calls, rpc.Answer, r.serveAnswer)
	rpc.Handle(r.calls, rpc.LookUp, r.serveLookUp)
	return r
}

// Receive implements peer.Layer.
func (r *Router) Receive(now peer.Time, from peer.Identity, message []byte) {
	r.calls.Receive(now, from, message)
}

// Tick implements peer.Layer.
func (r *Router) Tick(now peer.Time) { r.alarms.Ring(now) }

// Deadline implements peer.Layer.
func (r *Router) Deadline() peer.Time { return r.alarms.Next() }

// Bytes counts the IP bytes of lookups' messages, sent and received.
func (r *Router) Bytes() int64 { return r.calls.Bytes(rpc.Client) }

// UpkeepBytes is the part of Bytes that went on upkeep.
func (r *Router) UpkeepBytes() int64 { return r.calls.Bytes(rpc.Maintenance) }

func (r *Router) bill(now peer.Time, q question, bytes int) {
	if q.upkeep {
		r.calls.Wasted(now, bytes)
	}
}

// Lookup calls done exactly once, within Patience, and perhaps before it returns.
func (r *Router) Lookup(now peer.Time, target ring.ID, withWindow bool, done func(peer.Time, peer.Found)) {
	q := question{target: target, window: withWindow, upkeep: r.Ceiling.Billing()}
	if withWindow {
		q.dead = r.informants.about(now, target)
	}
	r.start(now, q, false, done)
}

// Search is Lookup for the address of a member. It ends at one of the member's neighbours, so that one whom thousands
// seek hears from none of them. The member may have died a few seconds ago.
func (r *Router) Search(now peer.Time, id ring.ID, done func(peer.Time, peer.Found)) {
	r.start(now, question{target: id, search: true, upkeep: r.Ceiling.Billing()}, false, done)
}

// AskForIPv6 is Lookup for a member's IPv6 address, which only that member knows.
func (r *Router) AskForIPv6(now peer.Time, id ring.ID, done func(peer.Time, peer.Found)) {
	r.start(now, question{target: id, ipv6: true, upkeep: true}, false, done)
}

func (r *Router) start(now peer.Time, q question, forGuest bool, done func(peer.Time, peer.Found)) {
	if len(r.started) >= maxOpen {
		done(now, peer.Found{})
		return
	}
	s := &started{query: query{question: q, id: r.Rand.Uint64()}, done: done, began: now, forGuest: forGuest}
	r.started[s.id] = s
	r.alarms.SetUnless(now+Patience, s.isOver, func(now peer.Time) { r.finish(now, s, peer.Found{}) })
	r.attempt(now, s)
}

// attempt sends a lookup off by a new first hop. The second attempt is free, unless the network is only slow.
func (r *Router) attempt(now peer.Time, s *started) {
	s.attempt++
	r.alarms.SetUnless(now+attemptTime, s.isOver, func(now peer.Time) {
		if !r.Peers.Congested(now) && (s.attempt == 1 || r.Peers.AffordFor(now, s.forGuest, rpc.LookupCalls)) {
			r.attempt(now, s)
		}
	})
	if r.Routes.Placed() {
		self := r.Self()
		s.origin, s.originCampus = self.Contact, self.Campus
		r.forward(now, &hop{query: s.query, began: s.began, avoid: slices.Clone(s.firstHops), own: s})
	} else if to, found := r.Routes.Relay(s.target, slices.Concat(s.firstHops, s.dead)); found {
		s.firstHops = append(s.firstHops, to.ID)
		rpc.Call(r.calls, now, to.Contact, rpc.LookUp, s.question, func(now peer.Time, a answer, reply rpc.Reply) {
			if r.bill(now, s.question, reply.Cost); !reply.OK {
				r.Routes.Doubt(now, to.ID)
			} else if a.OK {
				r.take(now, s, reply.From, a.Found)
			}
		})
	}
}

// serveLookUp looks up for a guest, whose firewall would drop an answer from an owner to whom it has sent nothing.
func (r *Router) serveLookUp(now peer.Time, from peer.Identity, q question, respond rpc.Respond) {
	if q.upkeep {
		respond = r.calls.AsUpkeep(from, respond)
	}
	if !r.Routes.Placed() || len(r.started) >= maxOpen/2 || !r.hold(from.ID) {
		respond(now, answer{})
		return
	}
	r.start(now, q, true, func(now peer.Time, found peer.Found) {
		r.release(from.ID)
		found.Hops++
		respond(now, answer{Found: found})
	})
}

func (r *Router) serveAnswer(now peer.Time, from peer.Identity, a answer, respond rpc.Respond) {
	respond(now, rpc.Raw{})
	if s := r.started[a.id]; s != nil && a.OK {
		r.bill(now, s.question, from.Cost+rpc.Size(rpc.Raw{}))
		r.take(now, s, from, a.Found)
	}
}

// take ends a lookup with another member's answer, unless that is plainly false.
func (r *Router) take(now peer.Time, s *started, from peer.Identity, found peer.Found) {
	if owner := &found.Owner; owner.ID == from.ID { // what it has proved counts for more than what it says
		if owner.Campus = from.Campus; !from.MayStore {
			owner.Role = peer.Role{}
		}
		if !gossip.Dialable(owner.Addr) {
			owner.Addr = from.Addr
		}
	}
	if s.window && !s.over {
		// The zero id is whoever answers at an address, and so may be the sender too.
		if !from.MayStore && slices.ContainsFunc(found.Window, func(keeper peer.Info) bool { return keeper.ID == from.ID || keeper.ID == 0 }) {
			if s.passOver(from.ID) { // it poses as a keeper
				r.attempt(now, s)
			}
			return
		}
		if !from.MayStore {
			found.Hearsay = true
			r.informants.add(now, s.target, from.ID)
		}
		if found.Owner.ID != from.ID && !found.Owner.Keeper {
			r.informants.add(now, s.target, found.Owner.ID)
		}
	}
	r.finish(now, s, found)
}

func (r *Router) finish(now peer.Time, s *started, found peer.Found) {
	if !s.over {
		s.over = true
		delete(r.started, s.id)
		s.done(now, found)
	}
}

func (r *Router) hold(from ring.ID) bool {
	if held := r.held[from]; r.holding >= 2*maxOpen || r.holding >= maxOpen && held >= surelyOpen || held >= maxOpenEach {
		return false
	}
	r.holding++
	r.held[from]++
	return true
}

func (r *Router) release(from ring.ID) {
	r.holding--
	if r.held[from]--; r.held[from] == 0 {
		delete(r.held, from)
	}
}
