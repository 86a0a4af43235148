// Package topology pulls a node's successors, predecessors and fingers toward those of a perfect Chord
// ring, after Jelasity, Montresor and Babaoglu, "T-Man" (2009) and "Chord on demand" (2005).
//
// There is no join, leave or stabilise protocol. A node ranks the peers that it hears of, keeps the best,
// and asks them for better ones. Starting, losing a neighbour and merging after a split are all that.
package topology

import (
	"math"
	"slices"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// ringShape has twelve a side, so that when half of 60,000 nodes die only a handful lose a whole side.
var ringShape = Shape{Kind: gossip.Ring, Side: 12, Batch: 4, Parallel: 2, Tries: hearsayTries, Thrifty: true}

// Topology is a member's ring view and fingers. A guest has only fingers.
type Topology struct {
	port    *gossip.Port
	rumours gossip.Rumours
	graves  gossip.Tombstones
	ring    *View
	fingers fingers
	walk    walk

	// hint names a peer that every ring neighbour should hear of.
	hint func(asker ring.ID) (gossip.Descriptor, bool)

	placed                bool
	placedAt, successorAt peer.Time
	stranger              gossip.Descriptor
	logPopulation         float64 // a running mean of our peers' estimates
}

// New makes a topology that knows nobody. Replies to ring neighbours also carry what hint returns.
func New(port *gossip.Port, rumours gossip.Rumours, hint func(asker ring.ID) (gossip.Descriptor, bool)) *Topology {
	t := &Topology{port: port, rumours: rumours, hint: hint}
	t.fingers = fingers{port: port, rumours: rumours, graves: &t.graves}
	t.Unplace()
	return t
}

// Found makes the node a ring of one.
func (t *Topology) Found(now peer.Time) { t.placed, t.placedAt = true, now }

// Unplace forgets the node's neighbours, as it must when it turns out to be a guest.
func (t *Topology) Unplace() {
	t.placed, t.walk, t.fingers.floor = false, walk{}, 0
	t.ring = NewView(ringShape, t.port, t.rumours, &t.graves)
	t.ring.allowance = emptyAllowance
	t.ring.fingerRanks = func() slotRanks {
		if !t.placed {
			return nil // those who are passed on the way would only offer fingers that do not fit
		}
		return t.fingers.ranks()
	}
}

// Placed reports whether the node has found its place on the ring, and so may answer for keys.
func (t *Topology) Placed() bool { return t.placed }

// Lonely reports whether the node knows no live peer, and is not looking for one.
func (t *Topology) Lonely() bool {
	if t.member() {
		return t.ring.Len() == 0 && !t.walk.running
	}
	return len(t.fingers.verified) == 0
}

func (t *Topology) member() bool { return t.port.Standing == gossip.Member }

// Heard takes the word of a member that has sent any message.
func (t *Topology) Heard(now peer.Time, m *gossip.Message) {
	if t.member() && t.ring.concerns(m.From.ID) {
		var former entry
		if t.ring.Len() > 0 {
			former = t.ring.verified[0]
		}
		t.ring.Heard(now, m)
		t.noteSuccessor(now, m, former)
	}
	t.fingers.heard(now, m)
}

// Offer ranks a peer that somebody has spoken of.
func (t *Topology) Offer(d gossip.Descriptor, from ring.ID) {
	if t.port.Standing != gossip.Guest {
		t.ring.Offer(d, from)
	}
	t.fingers.offer(d, from)
}

// Doubt checks on a peer, if it is in use.
func (t *Topology) Doubt(now peer.Time, id ring.ID) {
	t.ring.Doubt(now, id)
	t.fingers.doubt(now, id)
}

// Drop takes out a peer that does not belong on the ring.
func (t *Topology) Drop(now peer.Time, id ring.ID) {
	t.ring.Drop(now, id)
	t.fingers.drop(id)
}

// Refresh is for a node that has slept or moved: see View.Refresh.
func (t *Topology) Refresh() {
	t.ring.Refresh()
	t.fingers.verified.forgive()
	t.fingers.candidates.forgive()
}

// seeking reports whether a member has yet to find its place.
func (t *Topology) seeking() bool { return t.member() && !t.placed }

// Round does a round's exchanges.
func (t *Topology) Round(now peer.Time) {
	if t.seeking() && t.walk.running {
		return
	}
	if t.member() {
		if !t.ring.Full() {
			for _, e := range t.fingers.verified {
				t.ring.Offer(e.Descriptor, e.ID)
			}
		}
		t.ring.Round(now)
	}
	t.setFingerFloor()
	if !t.seeking() {
		t.fingers.round(now)
	}
}

func (t *Topology) setFingerFloor() {
	// A guest only needs a first hop, so the fifteen far slots will do, unless the fleet is too small to fill any.
	const firstLevel, enough = 1<<(64-digitBits) - 1, 4
	switch far, _ := t.fingers.verified.search(t.port.Self.ID, t.port.Self.ID+firstLevel); {
	case t.ring.Full():
		t.fingers.floor = t.ring.window.after
	case t.member():
	case len(t.fingers.verified)-far >= enough:
		t.fingers.floor = firstLevel
	default:
		t.fingers.floor = 0
	}
}

// Tick handles timeouts.
func (t *Topology) Tick(now peer.Time) {
	t.tickWalk(now)
	t.ring.Tick(now)
	t.fingers.tick(now)
}

// Repair follows up what the latest messages and timeouts have shown.
func (t *Topology) Repair(now peer.Time) {
	if !t.member() || t.seeking() && t.walk.running {
		return
	}
	t.ring.Repair(now)
	if !t.placed && t.ring.Settled() {
		t.Found(now)
	}
}

// Receive handles the messages of the ring view, the fingers and walks.
func (t *Topology) Receive(now peer.Time, m *gossip.Message) {
	switch m.Kind {
	case gossip.Ring, gossip.Finger, gossip.Walk:
		if q, ok := readRequest(&m.Body); ok {
			t.answer(now, m, &q)
		}
	case gossip.RingReply, gossip.FingerReply, gossip.WalkReply:
		p, ok := readReply(&m.Body, now)
		if !ok {
			return
		}
		t.ring.absorb(now, m, &p)
		if m.Kind == gossip.FingerReply {
			t.notePopulation(p.population)
		} else if m.Kind == gossip.WalkReply && t.member() {
			t.walkOn(now, m, &p)
		}
	case gossip.Stranger:
		t.receiveStranger(now, m)
	}
}

func (t *Topology) answer(now peer.Time, m *gossip.Message, q *request) {
	var p reply
	near, far := t.ring.verified, t.fingers.verified
	switch m.Kind {
	case gossip.Ring:
		t.ring.suspect(now, m, q.departed)
		p.departed = t.ring.listedBy(q, m)
		p.offerNeighbours(q, m, t.ring.Batch, near, far)
		if d, ok := t.hint(m.From.ID); ok {
			p.offer(d)
		}
	case gossip.Walk:
		p.offerSteps(m.From.ID, near, far)
		p.offerNeighbours(q, m, walkBatch, near, far)
	case gossip.Finger:
		if m.Standing == gossip.Member {
			t.port.Crowding.Count()
		}
		if t.placed {
			p.population = t.ring.density()
		}
	}
	p.offerFingers(q, &m.From, t.port.Rand.IntN(slotCount), far, near)
	p.send(now, t.port, m)
}

// notePopulation averages in a finger's estimate. One view of 24 is off by a fifth; fingers see other
// parts of the ring. No one report moves the mean by more than a fifth.
func (t *Topology) notePopulation(estimate float64) {
	switch {
	case estimate == 0:
	case t.logPopulation == 0:
		t.logPopulation = math.Log2(estimate)
	default:
		t.logPopulation += max(-1, min(1, math.Log2(estimate)-t.logPopulation)) / 4
	}
}

// Population estimates the number of members. It is exact while they all fit in the ring view.
func (t *Topology) Population() float64 {
	own, others := t.ring.density(), math.Exp2(t.logPopulation)
	switch {
	case !t.member():
		return others
	case t.ring.arc.IsWhole() || t.logPopulation == 0:
		return own
	}
	// Our own view is noisier, but notices a sudden change first.
	return max(float64(t.ring.Len()+1), own/2, min(others, own*2))
}

// Ring lists the ring view clockwise.
func (t *Topology) Ring() []peer.Info { return t.ring.Peers() }

// Neighbour finds a peer in the ring view.
func (t *Topology) Neighbour(id ring.ID) (peer.Info, bool) {
	if e := t.ring.verified.find(t.port.Self.ID, id); e != nil {
		return e.Info, true
	}
	return peer.Info{}, false
}

// Neighbours lists the ring view, nearest first on both sides. In a small ring the two lists overlap.
func (t *Topology) Neighbours() (successors, predecessors []peer.Info) {
	peers := t.ring.Peers()
	after, before := len(peers), 0
	if arc := t.ring.arc; !arc.IsWhole() {
		after, _ = t.ring.verified.search(t.port.Self.ID, arc.Last+1)
		before = after
		after, before = max(after, 1), min(before, len(peers)-1)
	}
	predecessors = slices.Clone(peers[max(before, len(peers)-t.ring.Side):])
	slices.Reverse(predecessors)
	return peers[:min(after, t.ring.Side)], predecessors
}

// Successor is the nearest verified peer clockwise, or the node itself if it has none.
func (t *Topology) Successor() ring.ID {
	if t.ring.Len() == 0 {
		return t.port.Self.ID
	}
	return t.ring.verified[0].ID
}

// Fingers lists the fingers clockwise.
func (t *Topology) Fingers() []peer.Info { return t.fingers.verified.infos() }

// Vacant reports whether the ring view has room for more.
func (t *Topology) Vacant() bool { return t.member() && !t.ring.Full() }

// Random picks a neighbour or a finger, if there is one. It tries to avoid those that have missed.
func (t *Topology) Random() (d gossip.Descriptor, ok bool) {
	near, far := t.ring.verified, t.fingers.verified
	count := len(near) + len(far)
	if count == 0 {
		return d, false
	}
	for start, i := t.port.Rand.IntN(count), 0; i < count; i++ {
		var e *entry
		if at := (start + i) % count; at < len(near) {
			e = &near[at]
		} else {
			e = &far[at-len(near)]
		}
		if d = e.Descriptor; e.trusted() {
			break
		}
	}
	return d, true
}
