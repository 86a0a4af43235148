package lookup

import (
	"cmp"
	"slices"

	"driftwood/internal/mark"
	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
)

const (
	// maxHops ends a lookup that goes round in circles while two rings merge.
	maxHops = 20
	// maxAsked bounds what one node spends on one query.
	maxAsked = 12
)

// A hop is a query that no next node has yet taken over.
type hop struct {
	query
	began  peer.Time // when the lookup did, by this node's clock
	avoid  []ring.ID // who has been tried as a step on the way
	failed []ring.ID // whose call has ended without their taking it
	next   peer.Info
	own    *started // if this node is the origin
	from   ring.ID  // or else who passed it on
}

// serveQuery says whether it takes a query over. If not, the sender goes elsewhere.
func (r *Router) serveQuery(now peer.Time, from peer.Identity, q query, respond rpc.Respond) {
	if slices.Contains(r.seen[:], q.identity()) {
		respond(now, rpc.Yes(true))
		return
	}
	takes := r.Routes.Placed() && r.hold(from.ID)
	if respond(now, rpc.Yes(takes)); !takes {
		return
	}
	r.seen[r.seenNext], r.seenNext = q.identity(), (r.seenNext+1)%len(r.seen)
	if q.origin.ID == from.ID {
		q.origin = from.Contact // which is proved; and a founder may not know its own address yet
	}
	h := &hop{query: q, from: from.ID, began: now - q.age}
	r.bill(now, h.question, from.Cost+rpc.Size(rpc.Yes(true)))
	r.forward(now, h)
}

// forward passes a query on, or answers it if this node turns out to be the owner.
//
// A step on the way is replaced as soon as it is overdue. A presumed owner is passed over only once its call has
// failed, since that changes the answer and not just the way.
func (r *Router) forward(now peer.Time, h *hop) {
	if sought, near := r.Routes.Neighbour(h.target); h.search && near {
		if r.answer(now, h, sought); h.own == nil {
			r.release(h.from)
		}
		return
	}
	c := &rpc.Canvass[rpc.Yes, *rpc.Yes]{Endpoint: r.calls, Kind: rpc.Query, Width: func() int { return 1 }}
	c.ForOther = h.own == nil || h.own.forGuest
	c.Ranked = func(now peer.Time) []peer.Info {
		// A hop that was only late has the query too, so each failover may fork it. The copies must not outlive
		// the lookup, or they go on multiplying in the very queues that they fill (journal/decisions/overload.md).
		h.next = r.next(now, h)
		h.age = now - h.began + r.Peers.OneWay(h.next.Campus)
		if h.next.ID == r.Self().ID || h.age >= Patience || h.hops >= maxHops || c.Count() >= maxAsked {
			return nil
		}
		return []peer.Info{h.next}
	}
	c.Request = func(to peer.Contact) rpc.Message {
		if h.own != nil {
			h.own.firstHops = append(h.own.firstHops, to.ID)
		}
		onward := h.query
		onward.hops++
		return onward
	}
	c.Overdue = func(now peer.Time, to peer.Info) {
		h.avoid = append(h.avoid, to.ID)
		r.Routes.Doubt(now, to.ID)
	}
	end := func() {
		if c.Close(); h.own == nil {
			r.release(h.from)
		}
	}
	c.Heard = func(now peer.Time, to peer.Info, taken rpc.Yes, reply rpc.Reply) {
		r.bill(now, h.question, reply.Cost)
		if h.avoid, h.failed = append(h.avoid, to.ID), append(h.failed, to.ID); taken {
			end()
		}
	}
	c.Changed = func(now peer.Time) {
		if isOwner := h.next.ID == r.Self().ID; isOwner || len(c.Waiting()) == 0 || h.age >= Patience || h.own != nil && h.own.over {
			end()
			if isOwner && r.mayAnswerAsOwner(h) {
				r.answer(now, h, r.Self())
			}
		}
	}
	c.Advance(now)
}

// next is Chord's choice among the peers that have not been found wanting.
func (r *Router) next(now peer.Time, h *hop) peer.Info {
	target := h.target
	if h.search {
		target-- // or whoever has the member as a finger would go straight to it
	}
	for {
		switch next := r.Routes.Route(target, h.avoid, h.dead); {
		case !next.Owner && r.Peers.Silent(now, next.To.ID):
			h.avoid = append(h.avoid, next.To.ID)
		case next.Owner && (next.Silent || slices.Contains(h.failed, next.To.ID)) && h.passOver(next.To.ID):
		case next.Owner && next.To.ID == h.from:
			// It has just passed the query on, so this node's view has a gap, as a newcomer's does. Sent back, the query would go in a circle.
			mark.Hit("a query's presumed owner has just passed it on")
			if step, ok := r.Routes.Toward(target, h.avoid, h.dead); ok {
				return step
			}
			return next.To
		default:
			return next.To
		}
	}
}

// mayAnswerAsOwner is false while this node only stands in for a silent member that it has not dropped, which may just have paused.
// The origin then tries again, and in the end fails. One that is after keepers or an address does not care who answers.
func (r *Router) mayAnswerAsOwner(h *hop) bool {
	if h.window || h.search || len(h.dead) == 0 {
		return true
	}
	return r.Routes.Route(h.target, nil, nil).To.ID == r.Self().ID
}

// answer tells the origin whose the target is.
func (r *Router) answer(now peer.Time, h *hop, owner peer.Info) {
	found := peer.Found{OK: true, Owner: owner, Hops: int(h.hops)}
	if h.ipv6 && !h.search && r.IPv6 != nil {
		found.Owner.Addr = cmp.Or(r.IPv6(), owner.Addr)
	}
	if h.window {
		found.Window = r.Window(h.target)
	}
	if s := r.started[h.id]; s != nil && h.origin.ID == r.Self().ID {
		r.finish(now, s, found)
	} else if h.origin.ID != r.Self().ID && gossip.Dialable(h.origin.Addr) {
		c := rpc.Canvass[rpc.Raw, *rpc.Raw]{
			Endpoint: r.calls, Kind: rpc.Answer, Request: func(peer.Contact) rpc.Message { return answer{h.id, found} },
			Heard: func(now peer.Time, _ peer.Info, _ rpc.Raw, reply rpc.Reply) { r.bill(now, h.question, reply.Cost) },
		}
		c.Ask(now, peer.Info{Contact: h.origin, Campus: h.originCampus})
	}
}
