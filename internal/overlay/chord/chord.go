// Package chord routes by Chord's rule (Stoica et al., 2001) over two T-Man views: the ring neighbours and
// the fingers. It has none of Chord's own maintenance.
package chord

import (
	"math"
	"slices"
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/overlay/tman"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/upkeep"
)

// side is twelve, so that when half of 60,000 nodes die only a handful lose a whole side.
const side = 12

// Eight tries keep a whole ring right at 10% loss; a finger or a rumour that is wrongly dropped costs next to nothing.
// Neighbours are told of each other's deaths, but only a sweep finds a dead finger before a lookup does. So the fingers' slows
// only after a minute without any death, which is rare at 4% churn a minute.
var (
	ringShape = tman.Shape{
		Kind: gossip.Ring, Calm: 2, Sweep: gossip.Trickle{Brisk: 15 * time.Second, Longest: 15 * time.Second},
		Burst: 2, Meets: 2, Priority: upkeep.Holders, Imposes: upkeep.Puts, Tries: 8, HearsayTries: 2,
	}
	fingerShape = tman.Shape{
		Kind: gossip.Finger, Calm: 1.5, Sweep: gossip.Trickle{Brisk: time.Minute, Longest: 5 * time.Second},
		Burst: 2, Meets: 0.6, Priority: upkeep.Routine, Imposes: upkeep.Routine, Tries: 3, HearsayTries: 2,
	}
)

// Table is a node's routing table. A guest's ring view stays empty.
type Table struct {
	Ring    *tman.Nearest
	Fingers *tman.Fingers

	port          *gossip.Port
	host          tman.Host
	logPopulation float64 // a running mean of our peers' estimates
}

// New makes a table that knows nobody.
func New(now peer.Time, port *gossip.Port, host tman.Host) *Table {
	t := &Table{port: port, host: host, Fingers: tman.NewFingers(now, fingerShape, port, host)}
	port.Fingered = peer.Allowance{Rate: 1.5 * fingerShape.Calm / port.Round.Seconds(), Burst: 10} // half again its fair share
	port.Visited = peer.Allowance{Rate: 0.5, Burst: 2 * side}                                      // all its neighbours
	t.Unplace(now)
	return t
}

// Unplace forgets the node's neighbours, as it must when it turns out to be a guest.
func (t *Table) Unplace(now peer.Time) {
	t.Ring, t.Fingers.Floor = tman.NewNearest(now, ringShape, side, t.port, t.host), 0
}

// Placed reports whether the node has found its place on the ring, and so may answer for keys.
func (t *Table) Placed() bool { return t.Ring.Placed() }

// Round has the fingers begin where the successors end. The two overlap a little, since it is
// from its nearest fingers that a node hears of the next ones.
func (t *Table) Round(now peer.Time) {
	// Gets hang on the fingers. Only a keeper has a better use for the room.
	t.Fingers.Priority = upkeep.Holders
	if t.port.Self.Keeper {
		t.Fingers.Priority = fingerShape.Priority
	}
	self, near, far := t.port.Self.ID, t.Ring.Members(), t.Fingers.Members()
	if t.Ring.Full() {
		t.Fingers.Floor = self.DistanceTo(near[side-2].ID)
		t.Fingers.Offer(now, near[side-1].Descriptor, near[side-1].ID)
	} else if t.port.Standing == gossip.Member {
		for i := range far {
			t.Ring.Offer(now, far[i].Descriptor, far[i].ID)
		}
	}
}

// Receive handles the exchanges of both views.
func (t *Table) Receive(now peer.Time, m *gossip.Message) {
	switch m.Kind {
	case gossip.Ring:
		t.Ring.Answer(now, m, t.ownEstimate())
	case gossip.Finger:
		if t.Fingers.Answer(now, m, t.ownEstimate()); t.port.Fingered.Allows(now) {
			t.port.Fingered.Spend(now, 1)
		}
	case gossip.RingReply:
		t.notePopulation(t.Ring.Absorb(now, m))
	case gossip.FingerReply:
		t.notePopulation(t.Fingers.Absorb(now, m))
	}
}

func (t *Table) ownEstimate() float64 {
	if !t.Placed() || !t.Ring.Full() && t.Ring.Busy() {
		return 0
	}
	return t.Ring.Density()
}

// notePopulation averages in a peer's estimate. One view of 24 is off by a fifth; fingers see other
// parts of the ring. No one report moves the mean by more than a tenth.
func (t *Table) notePopulation(estimate float64) {
	switch {
	case estimate == 0:
	case t.logPopulation == 0:
		t.logPopulation = math.Log2(estimate)
	default:
		mean := math.Log2(t.Population())
		t.logPopulation = mean + max(-1, min(1, math.Log2(estimate)-mean))/8
	}
}

// Population estimates the number of members. It is exact while they all fit in the ring view.
func (t *Table) Population() float64 {
	own, others := t.Ring.Density(), math.Exp2(t.logPopulation)
	switch {
	case t.ownEstimate() == 0:
		return max(own, others)
	case t.Ring.Arc().IsWhole() || t.logPopulation == 0:
		return own
	}
	// Our own view is noisier, but notices a sudden change first.
	return max(float64(len(t.Ring.Members())+1), own/2, min(others, own*2))
}

// Neighbours lists the ring view, nearest first on both sides. In a small ring the two lists overlap.
func (t *Table) Neighbours() (successors, predecessors []peer.Info) {
	peers := t.Ring.Members().Infos()
	after, before := len(peers), 0
	if arc := t.Ring.Arc(); !arc.IsWhole() {
		after, _ = t.Ring.Members().Search(t.port.Self.ID, arc.Last+1)
		after, before = max(after, 1), min(after, len(peers)-1)
	}
	predecessors = slices.Clone(peers[max(before, len(peers)-side):])
	slices.Reverse(predecessors)
	return peers[:min(after, side)], predecessors
}

// Successor is the nearest member clockwise, or the node itself if it has none.
func (t *Table) Successor() ring.ID {
	if near := t.Ring.Members(); len(near) > 0 {
		return near[0].ID
	}
	return t.port.Self.ID
}

// Random picks a neighbour or a finger, if there is one. It tries to avoid those that have missed.
func (t *Table) Random() (gossip.Descriptor, bool) {
	return t.Prefer(func(peer.Info) bool { return true })
}

// Prefer is Random, but picks a peer that suits if any such has been answering.
func (t *Table) Prefer(suits func(peer.Info) bool) (d gossip.Descriptor, ok bool) {
	near, far := t.Ring.Members(), t.Fingers.Members()
	count := len(near) + len(far)
	if count == 0 {
		return d, false
	}
	answering := false
	for start, i := t.port.Rand.IntN(count), 0; i < count; i++ {
		var e *tman.Entry
		if at := (start + i) % count; at < len(near) {
			e = &near[at]
		} else {
			e = &far[at-len(near)]
		}
		if !e.Missed() && suits(e.Info) {
			return e.Descriptor, true
		}
		if !answering {
			d, answering = e.Descriptor, !e.Missed()
		}
	}
	return d, true
}

// Doubt has a peer asked for a sign of life, if it is in use.
func (t *Table) Doubt(now peer.Time, id ring.ID) {
	t.Ring.Doubt(now, id)
	t.Fingers.Doubt(now, id)
}
