package topology

import (
	"math"
	"slices"
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// Shape is what tells one ranked view from another.
type Shape struct {
	Kind     gossip.Kind // of its requests
	Side     int         // how many peers it keeps on each side
	Batch    int         // how many a reply offers on each side
	Parallel int         // exchanges in flight between rounds
	Tries    uint8       // how often hearsay is asked before it is dropped
	Thrifty  bool        // whether repairs of the outer entries wait for the byte budget
	// Pardon, if set, is how long after giving a peer up the view tries it again on a neighbour's old word.
	// In a wide view, a neighbour has new word of a far peer only every minute or two.
	Pardon time.Duration
}

// View is T-Man's ranked view: the nearest peers on both sides of a node, of all that it is offered.
//
// A peer is hearsay until it speaks to us, and only then verified. Hearsay is never used, passed on, or
// allowed to displace anything, and only our own timeouts evict. So a lie costs us two datagrams.
type View struct {
	Shape
	port    *gossip.Port
	rumours gossip.Rumours
	graves  *gossip.Tombstones

	verified table // the first Side are successors, and the last Side predecessors
	hearsay  table
	departed []departure

	window  window   // where a peer must lie to be wanted
	arc     ring.Arc // where verified is thought to be complete
	changes uint64

	roundsFull int // it counts down once the view is no longer full
	calmRounds int // begun since it last changed
	allowance  int // repairs left in this round on an empty budget

	// fingerRanks, if set, lets requests ask for fingers too.
	fingerRanks func() slotRanks
}

// departure is a recent eviction, which exchanges mention so that others check for themselves.
type departure struct {
	id   ring.ID
	role peer.Role
	at   peer.Time
	// news is set until it has been announced, if we found it out by ourselves.
	news bool
}

const (
	// Requests mention a departure for as long as word takes to cross a view. It is kept for longer,
	// to tell any asker that still lists the peer.
	departureFresh, departureLife = 8 * time.Second, time.Minute
	// freshEnough is how recently a peer must have spoken for us to ignore a report that it is gone.
	freshEnough = time.Second
	// reachSpans bounds the window while a place is vacant, in spans of the view's inner half.
	// Otherwise any far-off peer would take the place, only to lose it again.
	reachSpans = 3
)

// NewView makes an empty view. It consults graves about hearsay, and adds its own evictions to them.
func NewView(shape Shape, port *gossip.Port, rumours gossip.Rumours, graves *gossip.Tombstones) *View {
	v := &View{Shape: shape, port: port, rumours: rumours, graves: graves, verified: make(table, 0, 2*shape.Side+1)}
	v.changed()
	return v
}

// Len is the number of verified peers.
func (v *View) Len() int { return len(v.verified) }

// Full reports whether no place is vacant.
func (v *View) Full() bool { return len(v.verified) == 2*v.Side }

// Peers lists the verified peers clockwise from the node.
func (v *View) Peers() []peer.Info { return v.verified.infos() }

// Arc is the stretch of the ring, around the node, in which it thinks that it knows everybody.
func (v *View) Arc() ring.Arc { return v.arc }

// Changes grows whenever Peers or Arc change.
func (v *View) Changes() uint64 { return v.changes }

// Heard takes the word of a peer that belongs in this view if it is near enough.
func (v *View) Heard(now peer.Time, m *gossip.Message) {
	self := v.port.Self.ID
	if !v.concerns(m.From.ID) {
		return
	}
	i, known := v.verified.search(self, m.From.ID)
	if !known {
		// A peer that asks as a neighbour is taken at its word, which spares a newcomer half of its exchanges.
		// Any other must answer first, and so must one that has fallen silent before.
		if !m.Answers() && (m.Kind != v.Kind || v.graves.Has(m.From.ID)) {
			v.Offer(gossip.Descriptor{Info: m.From, Heard: now}, m.From.ID)
			return
		}
		v.hearsay.remove(self, m.From.ID)
		if !v.window.holds(self, m.From.ID) {
			return
		}
		v.verified = slices.Insert(v.verified, i, entry{})
		v.departed = slices.DeleteFunc(v.departed, func(d departure) bool { return d.id == m.From.ID })
	}
	e := &v.verified[i]
	differs := e.Info != m.From
	e.spoke(now, m)
	e.answered = e.answered || m.Kind == v.Kind+1
	if len(v.verified) > 2*v.Side {
		v.verified = slices.Delete(v.verified, v.Side, v.Side+1)
	}
	if differs {
		v.changed()
	}
}

// concerns is a quick test that most senders fail.
func (v *View) concerns(id ring.ID) bool { return !v.Full() || v.window.holds(v.port.Self.ID, id) }

// Offer ranks a peer that somebody has spoken of.
func (v *View) Offer(d gossip.Descriptor, from ring.ID) {
	self := v.port.Self.ID
	if d.ID == self || !v.window.holds(self, d.ID) || v.Compare(d) {
		return
	}
	source := gossip.SourceOf(from)
	i, known := v.hearsay.search(self, d.ID)
	if known || v.graves.Refuses(&d) || v.hearsay.fullOf(source, 2*v.Batch) {
		return
	}
	v.hearsay = slices.Insert(v.hearsay, i, entry{Descriptor: d, source: source})
	if len(v.hearsay) > 2*v.Side {
		v.hearsay = slices.Delete(v.hearsay, v.Side, v.Side+1)
	}
}

// Compare reports whether d's peer is verified. If d is newer and disagrees on its role, the peer will be asked.
func (v *View) Compare(d gossip.Descriptor) bool {
	e := v.verified.find(v.port.Self.ID, d.ID)
	if e != nil && d.Heard > e.Heard && d.Role != e.Role {
		e.due = true
	}
	return e != nil
}

// Doubt checks on a peer at once, whatever the budget.
func (v *View) Doubt(now peer.Time, id ring.ID) {
	if e := v.verified.find(v.port.Self.ID, id); e != nil && e.tries == 0 {
		v.ask(now, e)
	}
}

// Drop takes out a peer that does not belong, and reports whether it was verified.
func (v *View) Drop(now peer.Time, id ring.ID) bool { return v.drop(now, id, false) }

func (v *View) drop(now peer.Time, id ring.ID, news bool) bool {
	self := v.port.Self.ID
	if e := v.hearsay.find(self, id); e != nil {
		v.port.Credit.Charge(now, e.source)
		v.hearsay.remove(self, id)
		v.graves.Add(id, now)
	}
	i, known := v.verified.search(self, id)
	if !known {
		return false
	}
	role := v.verified[i].Role
	v.verified = slices.Delete(v.verified, i, i+1)
	v.graves.Add(id, now)
	if len(v.departed) == maxAnnounced {
		v.departed = slices.Delete(v.departed, 0, 1)
	}
	v.departed = append(v.departed, departure{id, role, now, news})
	if n := len(v.verified); n > v.Side {
		// A peer halfway out on that side knows who comes next.
		if i < v.Side {
			v.verified[v.Side/2].due = true
		} else {
			v.verified[n-1-v.Side/2].due = true
		}
	}
	v.changed()
	return true
}

// Refresh blames nobody for the requests in flight, and makes the node known to all its neighbours again.
// It is for a node that has slept or moved.
func (v *View) Refresh() {
	v.verified.forgive()
	v.hearsay.forgive()
	for i := range v.verified {
		v.verified[i].due = true
	}
}

func (v *View) changed() {
	v.changes++
	v.calmRounds = 0
	if v.Full() {
		v.roundsFull = 2
	}
	v.window, v.arc = v.findWindow(), v.findArc()
	self := v.port.Self.ID
	v.hearsay = slices.DeleteFunc(v.hearsay, func(e entry) bool { return !v.window.holds(self, e.ID) })
}

func (v *View) findWindow() window {
	self, n := v.port.Self.ID, len(v.verified)
	if v.Full() {
		return window{self.DistanceTo(v.verified[v.Side-1].ID), v.verified[v.Side].ID.DistanceTo(self)}
	}
	if n <= v.Side {
		return unlimited
	}
	span := v.verified[n-v.Side/2].ID.DistanceTo(v.verified[v.Side/2-1].ID)
	if span > math.MaxUint64/(2*reachSpans) {
		return unlimited
	}
	return window{reachSpans * span, reachSpans * span}
}

// findArc decides where the successors end and the predecessors begin, if they do not meet.
func (v *View) findArc() ring.Arc {
	n := len(v.verified)
	if v.Full() {
		return v.arcWithout(v.Side)
	}
	widest, width := 0, 0.0
	for gap := 0; gap <= n; gap++ {
		if w := 1 - v.arcWithout(gap).Share(); w > width {
			widest, width = gap, w
		}
	}
	// Were these all the peers, what is the chance that random ids leave so wide a gap?
	const unbelievable = 1e-5
	if chance := float64(n+1) * math.Pow(1-width, float64(n)); n > 0 && chance < unbelievable {
		return v.arcWithout(widest)
	}
	if v.roundsFull > 0 && n >= 2*v.Side-v.Batch {
		return v.arcWithout(n / 2) // the vacancies may yet be filled
	}
	return ring.Whole
}

// arcWithout is all of the ring but the gap before the i'th verified peer; past the last, before the node.
func (v *View) arcWithout(i int) ring.Arc {
	arc := ring.Arc{First: v.port.Self.ID, Last: v.port.Self.ID}
	if i < len(v.verified) {
		arc.First = v.verified[i].ID
	}
	if i > 0 {
		arc.Last = v.verified[i-1].ID
	}
	return arc
}

// density estimates how many peers of this view's kind there are on the whole ring.
func (v *View) density() float64 {
	if n := float64(len(v.verified)); !v.arc.IsWhole() {
		return max(n+1, (n-1)/v.arc.Share())
	}
	return float64(len(v.verified) + 1)
}
