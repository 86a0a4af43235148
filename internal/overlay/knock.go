package overlay

import (
	"slices"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/upkeep"
)

// Knocks keep peer sampling from forgetting the far side of a cut, however long that lasts.
const (
	// knockPace is the most rounds between knocks on the doors of silent peers.
	knockPace = 5
	// sweepRounds is how long a node takes to knock on all its doors, since it may be the only one
	// that knows the right one. The promised 40 rounds allow for two sweeps, in case a knock is lost, and a merge.
	sweepRounds = 16
	// While bytes are short, a ring of more than sweepers shares the work of that many, since its nodes have lost much the same campuses.
	// So it does for mergeRounds after a stranger has answered, or a heal would have them all meet all that they had lost.
	sweepers, mergeRounds = 128, 8
)

func (o *Overlay) knock(now peer.Time) {
	var atJoin, atSilent int
	// After a long cut, churn has replaced all who remember the other side, and only the join addresses are
	// common ground. A whole ring knocks there about once a round.
	if len(o.seeds.join) > 0 && o.port.Rand.Float64()*max(2, o.Population()) < 1 {
		atJoin = 1
	} else if o.round%knockPace == knockPace/2 || len(o.table.Ring.Members()) <= fewSamples {
		atSilent = 1
	}
	// These are so few that they need not wait for room.
	if !o.seeds.joined {
		atJoin = max(atJoin, o.shareOfSweep(min(len(o.seeds.join), sweepRounds)))
	}
	doors := len(o.reservoir.Peers())
	if o.round < o.merging || !o.port.Affords(now, upkeep.Absence) {
		doors = int(float64(doors) * min(1, sweepers/o.Population()))
	}
	if doors > sweepRounds/knockPace && o.port.Affords(now, upkeep.Holders) {
		atSilent = max(atSilent, o.shareOfSweep(doors))
	}
	for range atJoin {
		o.seeds.turn++
		o.samples.Knock(now, o.seeds.join[o.seeds.turn%len(o.seeds.join)], o.seeds.doors()...)
	}
	if untried := o.seeds.untried; o.seeds.joined && o.port.Affords(now, upkeep.Holders) {
		for range o.shareOfSweep(min(2*len(untried), sweepRounds)) { // twice, for one knock in 25 is lost
			next := untried[0]
			untried = append(slices.Delete(untried, 0, 1), next)
			o.samples.Knock(now, next, o.seeds.doors()...)
		}
	}
	for range atSilent {
		if silent, ok := o.reservoir.Next(); ok && o.isNeighbour(silent) {
			o.reservoir.Drop(silent.ID)
		} else if ok {
			o.samples.Knock(now, silent.Addr)
		}
	}
}

// isNeighbour reports whether a peer is back in the ring view or the keepers'. After a restart or a heal most are,
// and to knock there would cost a shuffle each when bytes are scarcest.
func (o *Overlay) isNeighbour(p peer.Info) bool {
	self := o.port.Self.ID
	return o.table.Ring.Members().Find(self, p.ID) != nil || o.keepers.Members().Find(self, p.ID) != nil
}

// greet has an exchange of T-Man with a stranger that answers a knock. Its few samples may all lie far from this
// node, but if it is on another ring, it may know some that lie near.
func (o *Overlay) greet(now peer.Time, m *gossip.Message) {
	if o.samples.Knocked(m) && !o.Guest() && !o.table.Ring.Arc().Contains(m.From.ID) {
		o.table.Ring.Introduce(now, m.ReplyTo)
		o.merging = o.round + mergeRounds
	}
}

// shareOfSweep is how many of so many doors fall to this round. Nodes that started together take different rounds.
func (o *Overlay) shareOfSweep(doors int) int {
	step := int((o.round + uint64(o.port.Self.ID)) % sweepRounds)
	return (step+1)*doors/sweepRounds - step*doors/sweepRounds
}
