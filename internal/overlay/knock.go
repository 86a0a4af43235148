package overlay

import (
	"slices"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/overlay/tman"
	"driftwood/internal/peer"
	"driftwood/internal/upkeep"
)

// Knocks keep peer sampling from forgetting the far side of a cut, however long that lasts.
const (
	// A node knocks where its taps were answered (tap.go): at so many doors in a round, or without room at one in knockPace rounds.
	mostKnocks, knockPace = 4, 5
	// sweepRounds is how long a node takes to knock at all its join addresses, since it may be the only one
	// that knows the right one. The promised 40 rounds allow for two sweeps, in case a knock is lost, and a merge.
	sweepRounds = 16
	// The nodes of a ring of more than sweepers have lost much the same peers. They keep to knockPace, or a heal would have them all
	// meet all that they had lost.
	sweepers = 128
)

func (o *Overlay) knock(now peer.Time) {
	if !o.Guest() {
		o.knockAtJoin(now)
	}
	switch {
	case o.Population() <= sweepers && !o.port.Restarting(now) && o.port.Affords(now, upkeep.Absence):
		o.knocks = mostKnocks
	case o.knocks > 0 || o.round%knockPace == knockPace/2 || !o.Guest() && len(o.table.Ring.Members()) <= fewSamples:
		o.knocks = 1
	}
	o.knockAtStirring(now)
	o.tapDoors(now)
}

func (o *Overlay) knockAtJoin(now peer.Time) {
	var atJoin int
	// After a long cut, churn has replaced all who remember the other side, and only the join addresses are
	// common ground. A whole ring knocks there about once a round.
	if len(o.seeds.join) > 0 && o.port.Rand.Float64()*max(2, o.Population()) < 1 {
		atJoin = 1
	}
	// These are so few that they need not wait for room.
	if !o.seeds.joined {
		atJoin = max(atJoin, o.shareOfSweep(min(len(o.seeds.join), sweepRounds)))
	}
	for range atJoin {
		o.seeds.turn++
		o.enquire(now, o.seeds.join[o.seeds.turn%len(o.seeds.join)])
	}
	if untried := o.seeds.untried; o.seeds.joined && o.port.Affords(now, upkeep.Holders) {
		for range o.shareOfSweep(min(2*len(untried), sweepRounds)) { // twice, for one knock in 25 is lost
			next := untried[0]
			untried = append(slices.Delete(untried, 0, 1), next)
			o.enquire(now, next)
		}
	}
}

func (o *Overlay) knockAtStirring(now peer.Time) {
	for o.knocks > 0 {
		switch door, ok := o.reservoir.NextStirring(); {
		case !ok:
			return
		case o.isNeighbour(door):
			o.reservoir.Drop(door.ID)
		case !o.isListed(door):
			o.knocks--
			o.samples.KnockByName(now, door)
		}
	}
}

// isNeighbour reports whether a peer is back in the ring view or the keepers', or its address is. After a restart or a heal most are,
// and to knock there would cost a shuffle each when bytes are scarcest.
func (o *Overlay) isNeighbour(p peer.Contact) bool {
	for _, t := range [...]tman.Table{o.table.Ring.Members(), o.keepers.Members()} {
		for i := range t {
			if (t[i].ID == p.ID || t[i].Addr == p.Addr) && !t[i].Missed() {
				return true
			}
		}
	}
	return false
}

// isListed reports whether a peer is in a copied list of keepers. That may be out of date, so the peer only misses its turn.
func (o *Overlay) isListed(p peer.Contact) bool {
	picture := o.Keepers()
	return picture.Copied && slices.ContainsFunc(picture.List, func(k peer.Info) bool { return k.Contact == p })
}

// greet has an exchange of T-Man with a stranger that answers a knock. Its few samples may all lie far from this
// node, but if it is on another ring, it may know some that lie near.
func (o *Overlay) greet(now peer.Time, m *gossip.Message) {
	if o.samples.Knocked(m) && !o.Guest() && !o.table.Ring.Arc().Contains(m.From.ID) {
		o.table.Ring.Introduce(now, m.ReplyTo)
	}
}

// shareOfSweep is how many of so many doors fall to this round. Nodes that started together take different rounds.
func (o *Overlay) shareOfSweep(doors int) int {
	step := int((o.round + uint64(o.port.Self.ID)) % sweepRounds)
	return (step+1)*doors/sweepRounds - step*doors/sweepRounds
}
