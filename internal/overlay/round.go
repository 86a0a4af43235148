package overlay

import (
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
)

const (
	// knockPace is the rounds between knocks on the doors of silent peers, which find the far side of a healed cut.
	knockPace = 3
	// walkOdds is the mean number of rounds between walks from a random sample. They untangle a ring that
	// looks right from everywhere, and yet winds round twice.
	walkOdds = 60
	// fewSamples is when the sample view borrows from the topology.
	fewSamples = 3
	// seekPause is how often a node that has never found anybody looks. Later it looks once a round.
	seekPause = 300 * time.Millisecond
)

// doRound is the gossip that goes on however quiet things are.
func (o *Overlay) doRound(now peer.Time) {
	o.round++
	// A little jitter keeps nodes that started together from staying in step. It only ever shortens a round.
	o.roundAt = now + o.port.Round - time.Duration(o.port.Rand.Int64N(int64(o.port.Round/32)))
	o.port.Crowding.EndRound()
	if o.port.Standing == gossip.Untested {
		return
	}
	if o.topology.Vacant() || o.topology.Lonely() {
		for i := range o.samples.Len() {
			d := o.samples.At(i)
			o.topology.Offer(d, d.ID)
		}
	}
	o.topology.Round(now)
	if !o.routable {
		return
	}
	o.keepers.Round(now)
	o.findKeepers(now)
	if d, ok := o.topology.Random(); ok && o.samples.Len() <= fewSamples {
		o.samples.Add(d)
	}
	o.samples.Round(now, o.round)
	if o.topology.Placed() {
		o.lookForOtherRings(now)
	}
}

// lookForOtherRings is what merges the ring after a split, however long that lasted.
func (o *Overlay) lookForOtherRings(now peer.Time) {
	random := o.port.Rand
	if d, ok := o.samples.Random(); ok {
		o.topology.TellOfStranger(now, d.Contact)
		if random.IntN(walkOdds) == 0 {
			o.topology.Walk(now, d.Info)
		}
	}
	if o.round%knockPace != 0 {
		return
	}
	if silent, ok := o.reservoir.Random(random); ok {
		o.topology.Knock(now, peer.Contact{Addr: silent.Addr}) // whoever is there now
	}
	// After a long cut, churn has replaced all who remember the other side, and only the join addresses are
	// common ground. A whole ring knocks there about once a round.
	if len(o.seeds.join) > 0 && random.Float64()*max(4, o.Population()) < knockPace {
		o.topology.Knock(now, peer.Contact{Addr: o.seeds.join[random.IntN(len(o.seeds.join))]})
	}
}

// seek starts a walk for a node that knows no live peer. This is all that a newcomer does to join.
func (o *Overlay) seek(now peer.Time) {
	if !o.topology.Lonely() {
		return
	}
	if now >= o.seekAt {
		o.seekAt = now + o.port.Round
		if !o.routable {
			o.seekAt = now + seekPause
		}
		switch to, ok := o.anybody(); {
		case !ok:
		case o.Guest():
			o.topology.Knock(now, to)
		default:
			o.topology.Walk(now, peer.Info{Contact: to})
		}
	}
	o.port.WakeAt(o.seekAt)
}

// anybody picks a peer that is known to be live, or else takes turns among all that might be.
func (o *Overlay) anybody() (peer.Contact, bool) {
	// A node that has yet to find its place does not check on its fingers. Its one acquaintance may die, and
	// nothing would tell it: so it also keeps trying the others.
	checked := o.topology.Placed() || o.Guest()
	if d, ok := o.topology.Random(); ok && (checked || o.port.Rand.IntN(2) == 0) {
		return d.Contact, true
	}
	if o.routable {
		switch o.port.Rand.IntN(3) {
		case 0:
			if d, ok := o.samples.Random(); ok {
				return d.Contact, true
			}
		case 1:
			if silent, ok := o.reservoir.Random(o.port.Rand); ok {
				return silent.Contact, true
			}
		}
	}
	return o.nextSeed()
}

// findKeepers gives a guest its first keepers. It has no ring neighbours to bring it a hint.
func (o *Overlay) findKeepers(now peer.Time) {
	picture := o.keepers.Current()
	if !o.Guest() || o.lookingUp || picture.Arc.IsWhole() || len(picture.List) >= peer.WindowSize {
		return
	}
	o.lookingUp = true
	o.router.Lookup(now, o.port.Self.ID, true, func(now peer.Time, found peer.Found) {
		o.lookingUp = false
		(*wiring)(o).foundSelf(now, found)
		for _, keeper := range found.Window {
			if gossip.Dialable(keeper.Addr) {
				o.keepers.Offer(gossip.Descriptor{Info: keeper, Heard: now}, found.Owner.ID)
			}
		}
	})
}
