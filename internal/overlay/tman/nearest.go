package tman

import (
	"math"
	"slices"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

const (
	// reachSpans bounds the window while a place is vacant, in spans of the view's inner half.
	// Otherwise any far-off peer would take the place, only to lose it again.
	reachSpans = 3
	// refillRounds is how long after it was last full a view expects to fill again.
	refillRounds = 2
	// gapRounds is how long a view takes to learn of any peers in a gap, at the worst.
	gapRounds = 10
)

// Nearest is a view of the peers nearest to the node on both sides. A peer's rank is the number
// of members between it and the node.
type Nearest struct {
	View
	Side int // how many members it keeps on each side: the first Side are successors, and the last Side predecessors

	window    ring.Arc // where a peer must lie to be wanted
	arc       ring.Arc // where the members are thought to be all that there are
	refilling peer.Time
	evenAt    peer.Time // when it was last full, or had no unlikely gap
	placed    bool
	mourned   ring.ID // the latest successor to fall silent
}

// NewNearest makes an empty view.
func NewNearest(now peer.Time, shape Shape, side int, port *gossip.Port, host Host) *Nearest {
	n := &Nearest{Side: side, window: ring.Whole, arc: ring.Whole, refilling: now, evenAt: now}
	n.View = newView(now, shape, n, 2*n.batch(), port, host)
	return n
}

// batch is how many peers a reply offers on each side.
func (n *Nearest) batch() int { return min(n.Side/3, maxOffers/2) }

// Full reports whether no place is vacant.
func (n *Nearest) Full() bool { return len(n.members) == 2*n.Side }

// Arc is the stretch of the ring, around the node, in which it thinks that it knows everybody.
func (n *Nearest) Arc() ring.Arc { return n.arc }

// Density estimates how many peers of this view's kind there are on the whole ring.
func (n *Nearest) Density() float64 {
	count := float64(len(n.members))
	return max(count+1, (count-1)/n.arc.Share())
}

// Learning reports whether the view has heard of many peers that it has yet to meet.
func (n *Nearest) Learning() bool { return len(n.hearsay) > n.Side/3 }

// Settled reports whether the nearest member on each side has been asked for better ones, and had none.
func (n *Nearest) Settled() bool {
	self, m, h := n.port.Self.ID, n.members, n.hearsay
	if len(m) == 0 || !m[0].answered || !m[len(m)-1].answered {
		return false
	}
	return len(h) == 0 || self.DistanceTo(h[0].ID) > self.DistanceTo(m[0].ID) &&
		self.DistanceTo(h[len(h)-1].ID) < self.DistanceTo(m[len(m)-1].ID)
}

// Placed reports whether the view has ever been settled, or was founded.
func (n *Nearest) Placed() bool {
	n.placed = n.placed || n.Settled()
	return n.placed
}

// Found makes the node a ring of one.
func (n *Nearest) Found() { n.placed = true }

func (n *Nearest) rank(info *peer.Info) (rank int, wanted bool) {
	if !n.window.Contains(info.ID) {
		return 0, false
	}
	i, _ := n.members.Search(n.port.Self.ID, info.ID)
	return min(i, len(n.members)-i), true
}

func (n *Nearest) insert(t *Table, e Entry) {
	i, _ := t.Search(n.port.Self.ID, e.ID)
	if *t = slices.Insert(*t, i, e); len(*t) > 2*n.Side {
		*t = slices.Delete(*t, n.Side, n.Side+1)
	}
}

// idlePeer is the successor once a round, so that every node has a watcher and is told of every loss, and otherwise
// the longest unheard. The predecessor is left to call first.
func (n *Nearest) idlePeer(now peer.Time) *Entry {
	m, round := n.members, n.port.Round
	if i := slices.IndexFunc(m, func(e Entry) bool { return !e.Missed() }); i >= 0 && m[i].tries == 0 && now-m[i].askedAt > round*3/4 {
		return &m[i]
	}
	if last := len(m) - 1; last >= 0 && m[last].tries == 0 && now-m[last].Heard > round*3/2 {
		return &m[last]
	}
	return n.stalest(now, func(e *Entry) peer.Time { return now - e.Heard })
}

func (n *Nearest) review(now peer.Time) {
	if n.Full() {
		n.refilling = now + refillRounds*n.port.Round
	}
	if arc := n.findArc(now); arc != n.arc {
		n.arc = arc
		n.changes++
	}
	n.window = n.findWindow()
	// The nearest peers know best who is nearer still, however they came into the view.
	for i := range n.members {
		if e := &n.members[i]; !e.answered && (i == 0 || i == len(n.members)-1) {
			n.doubt(now, e)
		}
	}
	n.mourn(now)
}

func (n *Nearest) findWindow() ring.Arc {
	self, count := n.port.Self.ID, len(n.members)
	if n.Full() {
		return n.arc
	}
	if count <= n.Side {
		return ring.Whole
	}
	span := n.members[count-n.Side/2].ID.DistanceTo(n.members[n.Side/2-1].ID)
	if span > math.MaxUint64/(2*reachSpans) {
		return ring.Whole
	}
	return ring.Arc{First: self - ring.ID(reachSpans*span), Last: self + ring.ID(reachSpans*span)}
}

// findArc decides where the successors end and the predecessors begin, if they do not meet.
func (n *Nearest) findArc(now peer.Time) ring.Arc {
	count := len(n.members)
	if n.Full() {
		n.evenAt = now
		return n.arcWithout(n.Side)
	}
	widest, width := 0, 0.0
	for gap := 0; gap <= count; gap++ {
		if w := 1 - n.arcWithout(gap).Share(); w > width {
			widest, width = gap, w
		}
	}
	// Were these all the peers, what is the chance that random ids leave so wide a gap?
	// An unlikely one is true of some fleet, so it is believed once it has lasted. Else nobody would ever keep its keys.
	const unlikely, unbelievable = 1e-5, 1e-12
	if chance := float64(count+1) * math.Pow(1-width, float64(count)); count == 0 || chance >= unlikely {
		n.evenAt = now
	} else if chance < unbelievable || now < n.evenAt+gapRounds*n.port.Round {
		return n.arcWithout(widest)
	}
	if now < n.refilling && count >= 2*n.Side-n.Side/3 {
		return n.arcWithout(count / 2)
	}
	return ring.Whole
}

// arcWithout is all of the ring but the gap before the i'th member; past the last, before the node.
func (n *Nearest) arcWithout(i int) ring.Arc {
	arc := ring.Arc{First: n.port.Self.ID, Last: n.port.Self.ID}
	if i < len(n.members) {
		arc.First = n.members[i].ID
	}
	if i > 0 {
		arc.Last = n.members[i-1].ID
	}
	return arc
}
