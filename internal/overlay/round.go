package overlay

import (
	"slices"
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/overlay/tman"
	"driftwood/internal/peer"
)

const (
	// fewSamples is when the sample view borrows from the routing table.
	fewSamples = 3
	// seekPause is how often a node that knows nobody looks, while it has bytes to spare.
	seekPause = 300 * time.Millisecond
)

// doRound is peer sampling's turn. T-Man's views keep their own time.
func (o *Overlay) doRound(now peer.Time) {
	o.round++
	// A little jitter keeps nodes that started together from staying in step. It only ever shortens a round.
	o.roundAt = now + o.port.Round - time.Duration(o.port.Rand.Int64N(int64(o.port.Round/32)))
	if !o.routable && o.round > 1 { // most nodes are in by then
		o.tapRemembered(now)
	}
	if o.port.Standing == gossip.Untested {
		return
	}
	if !o.table.Ring.Full() {
		for i := range o.samples.Len() {
			d := o.samples.At(i)
			(*wiring)(o).Offer(now, d, d.ID)
		}
	}
	o.table.Round(now)
	if !o.routable {
		return
	}
	o.findKeepers(now)
	if d, ok := o.table.Random(); ok && o.samples.Len() <= fewSamples {
		o.samples.Add(d)
	}
	o.samples.Round(now, o.round)
	if o.table.Placed() || o.Guest() {
		o.knock(now)
	}
}

// lonely reports whether the node knows no live peer.
func (o *Overlay) lonely() bool {
	if o.Guest() {
		return !slices.ContainsFunc(o.table.Fingers.Members(), func(e tman.Entry) bool { return !e.Missed() })
	}
	return len(o.table.Ring.Members()) == 0
}

// unhelped reports whether a newcomer has referrals left, and only one peer, which may be too busy to name others.
func (o *Overlay) unhelped() bool {
	return len(o.table.Ring.Members()) == 1 && len(o.seeds.referrals) > 0
}

// seek gives a lonely node's empty view a partner. This is all that a newcomer does to join.
func (o *Overlay) seek(now peer.Time) {
	if !o.lonely() && !o.unhelped() {
		return
	}
	if now >= o.seekAt {
		o.seekAt = now + o.port.Round
		if granted := o.port.GrantHaste(now, true); granted {
			o.seekAt = now + seekPause
			o.retrySeed(now)
		}
		if to, ok := o.anybody(); ok {
			o.introduce(now, to)
		}
	}
	o.port.WakeAt(o.seekAt)
}

// insist keeps a newcomer's test from slowing down once a member has answered it. The network is there, so its requests are being lost.
func (o *Overlay) insist(now peer.Time) {
	if o.port.Standing != gossip.Untested || len(o.seeds.tried) == 0 || o.round <= 2 {
		return
	}
	if now >= o.seekAt {
		o.seekAt = now + seekPause
		if granted := o.port.GrantHaste(now, true); granted {
			o.reach.Hurry(now)
		}
	}
	o.port.WakeAt(o.seekAt)
}

// retrySeed is for a guest that has lost all its fingers. No member will call it, and anybody picks mostly among those that it has just missed.
func (o *Overlay) retrySeed(now peer.Time) {
	if !o.Guest() || !o.routable {
		return
	}
	seed, ok := o.nextSeed()
	if ok {
		o.introduce(now, seed)
	}
}

func (o *Overlay) introduce(now peer.Time, to peer.Contact) {
	if o.Guest() {
		o.table.Fingers.Introduce(now, to)
	} else {
		o.table.Ring.Introduce(now, to)
	}
}

// anybody picks a peer that is known to be live, or else takes turns among all that might be.
func (o *Overlay) anybody() (peer.Contact, bool) {
	if o.unhelped() {
		return o.seeds.nextReferral(), true
	}
	// A node that has yet to find its place does not check on its fingers. Its one acquaintance may die, and
	// nothing would tell it: so it also keeps trying the others.
	if d, ok := o.table.Random(); ok && (o.routable || o.port.Rand.IntN(2) == 0) {
		return d.Contact, true
	}
	if o.routable && o.port.Rand.IntN(4) > 0 {
		if silent, ok := o.reservoir.Next(); ok {
			return peer.Contact{Addr: silent.Addr}, true
		}
	}
	return o.nextSeed()
}

// lookUpSelf is a guest's way to its own part of the ring. No client waits for that, so it is upkeep.
func (o *Overlay) lookUpSelf(now peer.Time, withWindow bool, done func(peer.Time, peer.Found)) {
	o.port.Ceiling.Bill(func() { o.router.Lookup(now, o.port.Self.ID, withWindow, done) })
}

// findKeepers gives a guest a keeper to copy from.
func (o *Overlay) findKeepers(now peer.Time) {
	if !o.Guest() || o.lonely() || o.lookingUp || !o.keepers.Lost(now) {
		return
	}
	o.lookingUp = true
	o.lookUpSelf(now, true, func(now peer.Time, found peer.Found) {
		o.lookingUp = false
		if (*wiring)(o).foundSelf(now, found); found.OK {
			o.keepers.Suggest(now, found.Window)
		}
	})
}
