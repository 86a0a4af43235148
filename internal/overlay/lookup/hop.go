package lookup

import (
	"math"
	"slices"
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/overlay/topology"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

const (
	// A presumed owner is passed over only after ownerTries misses and ownerTime, since that changes the
	// answer and not just the way. On a LAN three timeouts are shorter than a busy machine's pause.
	ownerTries = 3
	ownerTime  = 250 * time.Millisecond
	// maxSends bounds what one node spends on one query.
	maxSends = 12
	// answerTries is enough at 20% loss, given that the origin also starts again.
	answerTries = 3
)

// forwarding is a query that has yet to be acknowledged by a next hop.
type forwarding struct {
	query
	from  ring.ID   // who passed it to this node
	began peer.Time // when the lookup did, by this node's clock
	avoid []ring.ID // who has been tried as a step on the way

	hop     topology.Hop
	tries   int // of this hop
	sends   int // in all
	since   peer.Time
	retryAt peer.Time
}

// sentTo also takes a late acknowledgement from an earlier choice: that one has the query too.
func (f *forwarding) sentTo(id ring.ID) bool {
	return f.hop.To.ID == id || slices.Contains(f.avoid, id)
}

// forward sends a query to its next hop, or answers it if that is this node.
func (r *Router) forward(now peer.Time, f *forwarding) (to ring.ID, sent bool) {
	hop, ok := r.nextHop(f)
	switch {
	case !ok:
		return 0, false
	case hop.To.ID == r.port.Self.ID:
		r.own(now, f)
		return 0, false
	case f.hops >= maxHops || f.sends >= maxSends:
		return 0, false
	}
	// A hop that was only late has the query too, so each retry may fork it. The copies must not outlive
	// the lookup, or they go on multiplying in the very queues that they fill (journal/overload.md).
	if f.age = now - f.began + r.port.RTT.OneWay(hop.To.Campus); f.age >= Patience {
		return 0, false
	}
	if hop.To.ID != f.hop.To.ID {
		f.tries, f.since = 0, now
	}
	f.hop, f.retryAt = hop, now+r.port.RTT.Timeout(hop.To.Campus)<<max(f.tries-1, 0)
	f.tries++
	f.sends++
	r.forwarding = append(r.forwarding, f)
	r.port.WakeAt(f.retryAt)
	onward := f.query
	onward.hops++
	for range r.copies(now, hop.To.Campus) {
		r.port.Send(now, hop.To.Contact, gossip.Query, onward.write)
	}
	return hop.To.ID, true
}

func (r *Router) nextHop(f *forwarding) (topology.Hop, bool) {
	if f.relay {
		to, ok := r.routes.Relay(f.target, slices.Concat(f.avoid, f.dead))
		return topology.Hop{To: to}, ok
	}
	if !r.routes.Placed() {
		return topology.Hop{}, false
	}
	for {
		hop := r.routes.Route(f.target, f.avoid, f.dead)
		if !hop.Silent || !f.passOver(hop.To.ID) {
			return hop, true
		}
	}
}

func (q *query) passOver(id ring.ID) bool {
	if len(q.dead) == maxDead || slices.Contains(q.dead, id) {
		return false
	}
	q.dead = append(slices.Clip(q.dead), id)
	return true
}

func (r *Router) tickForwarding(now peer.Time) {
	var missed []*forwarding
	r.forwarding = slices.DeleteFunc(r.forwarding, func(f *forwarding) bool {
		if now < f.retryAt {
			r.port.WakeAt(f.retryAt)
			return false
		}
		missed = append(missed, f)
		return true
	})
	for _, f := range missed {
		id := f.hop.To.ID
		r.routes.Doubt(now, id)
		if !f.hop.Owner {
			f.avoid = append(f.avoid, id)
		} else if f.tries >= ownerTries && now-f.since >= ownerTime {
			f.passOver(id)
		}
		if r.retries.take(now) {
			r.forward(now, f)
		}
	}
}

// own answers a query whose target is this node's.
func (r *Router) own(now peer.Time, f *forwarding) {
	q := &f.query
	found := peer.Found{OK: true, Owner: r.port.Self, Hops: int(q.hops)}
	if q.window {
		found.Window = r.window(q.target)
	}
	if q.origin.ID == r.port.Self.ID {
		r.finish(now, q.id, found)
	} else if gossip.Dialable(q.origin.Addr) {
		a := &answering{answer: answer{q.id, found}, from: f.from, to: q.origin, campus: q.originCampus, credit: q.credit()}
		if q.origin.ID == f.from {
			a.credit = math.MaxInt // the link has proved that address
		}
		r.answer(now, a)
	}
}

// answering is an answer that has yet to be acknowledged.
type answering struct {
	answer
	from         ring.ID // who passed on the query
	to           peer.Contact
	campus       peer.Campus
	tries        int
	retryAt      peer.Time
	credit, cost int // IP bytes: what may still be sent, and what the last copy took
}

func (r *Router) answer(now peer.Time, a *answering) {
	r.sendAnswer(now, a)
	if len(r.answering) < maxOpen {
		r.answering = append(r.answering, a)
	}
}

func (r *Router) sendAnswer(now peer.Time, a *answering) {
	a.tries++
	a.retryAt = now + r.port.RTT.Timeout(a.campus)
	r.port.WakeAt(a.retryAt)
	for range r.copies(now, a.campus) {
		if a.cost <= a.credit {
			a.cost = r.port.Send(now, a.to, gossip.Answer, a.write)
			a.credit -= a.cost
		}
	}
}

func (r *Router) tickAnswering(now peer.Time) {
	for _, a := range r.answering {
		if now < a.retryAt {
			r.port.WakeAt(a.retryAt)
		} else if a.cost <= a.credit && r.retries.take(now) {
			r.sendAnswer(now, a)
		} else {
			a.tries = answerTries
		}
	}
	r.answering = slices.DeleteFunc(r.answering, func(a *answering) bool { return a.tries >= answerTries })
}

// copies is two for another campus. A loss there costs a long timeout, and at 1% loss those timeouts are
// the slowest 1% of lookups (journal/lookup-tail.md).
func (r *Router) copies(now peer.Time, campus peer.Campus) int {
	if campus != r.port.Self.Campus && r.retries.ample(now) {
		return 2
	}
	return 1
}

func (r *Router) acknowledge(now peer.Time, m *gossip.Message, id uint64) {
	r.port.Reply(now, m, func(w *wire.Writer) { w.U64(id) })
}
