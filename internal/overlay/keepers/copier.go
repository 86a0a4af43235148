package keepers

import (
	"cmp"
	"slices"
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/upkeep"
	"driftwood/internal/wire"
)

const (
	// sourceLife is the mean time before the lot is drawn again, and a neighbour asked who has won it.
	// That bounds how long a liar is believed.
	sourceLife = 2 * time.Minute
	// sourceChoice is how many of the next keepers may be the source. They know the list even while their views are a few short.
	sourceChoice = 20
	// sourceTries is how often the source is polled before the next on the list is.
	sourceTries = 2
	// mostSilent keepers in a row are all silent by chance once in 65,000 times, even when half have died.
	mostSilent = 16
	// firstSearch is the first pause between polls that bring no list. It doubles up to minPause.
	firstSearch = minPause / 16
)

// pleas are the priorities with which a node taps one keeper after another, so that those with most room get the followers.
// After the last it calls unasked, for it can do nothing without a list.
var pleas = [...]upkeep.Priority{upkeep.Routine, upkeep.Puts, upkeep.Ring}

// copier keeps the list of a node that is no keeper, by polling a source: one of the keepers after it.
// Without a source it polls a ring neighbour, which names one.
type copier struct {
	port      *gossip.Port
	neighbour func(keeper bool) (peer.Info, bool)
	relay     relay

	list     []peer.Info // clockwise from the node
	whole    bool
	drained  drained
	copies   uint64 // grows with each change
	source   peer.Contact
	lot      uint8
	listedBy ring.ID // who gave the list, and will tell of a change

	asked            ring.ID     // whom the poll in flight went to
	had              []peer.Info // the list that it described
	misses           int         // since the last reply
	askedAt          peer.Time   // when the first of those left
	polledAt, pollAt peer.Time
	pause, search    time.Duration
	refusals         int  // of taps, since the last reply
	tapping          bool // it has yet to be let in
	early            bool // the next poll is out of turn
	inVain           bool // the last was, and brought no news
	disowned         bool // a keeper of the list has said that it lies too far off, so many have come since
}

func (c *copier) picture() peer.Keepers {
	self := c.port.Self.ID
	picture := peer.Keepers{Arc: ring.Arc{First: self, Last: self}, List: c.without(self), Copied: true}
	if len(c.list) > 0 {
		if picture.Arc.Last = c.list[len(c.list)-1].ID; c.whole {
			picture.Arc = ring.Whole
		}
	}
	return picture
}

// without is a copy of the list that lacks one keeper.
func (c *copier) without(id ring.ID) []peer.Info {
	return slices.DeleteFunc(slices.Clone(c.list), func(keeper peer.Info) bool { return keeper.ID == id })
}

func (c *copier) index(id ring.ID) int {
	return slices.IndexFunc(c.list, func(keeper peer.Info) bool { return keeper.ID == id })
}

func (c *copier) set(list []peer.Info, whole bool) {
	if whole != c.whole || !slices.Equal(list, c.list) {
		c.list, c.whole = list, whole
		c.copies++
	}
}

func (c *copier) take(l *listing) {
	sortFrom(c.port.Self.ID, l.list)
	c.set(slices.CompactFunc(l.list, func(a, b peer.Info) bool { return a.ID == b.ID }), l.whole)
}

// pollBy brings the next poll forward, unless one is in flight.
func (c *copier) pollBy(at peer.Time) {
	if c.asked == 0 {
		c.pollAt = min(c.pollAt, at)
		c.port.WakeAt(c.pollAt)
	}
}

// met is told of a keeper that has spoken. If the list should have all and lacks it, the turn that came with that list may be far off:
// a network's first keepers have long lines. So the node asks early, by a new lot, and never again after it has done so in vain.
func (c *copier) met(now peer.Time, keeper ring.ID) {
	if c.whole && len(c.list) > 0 && c.asked == 0 && !c.inVain && c.pollAt > now+2*minPause && c.index(keeper) < 0 {
		c.lot++
		c.source, c.early = Source(c.list, c.port.Self.ID, c.lot).Contact, true
		c.pollBy(now + minPause)
	}
}

// tick polls, if it is time to.
func (c *copier) tick(now peer.Time) {
	if now < c.pollAt {
		c.port.WakeAt(c.pollAt)
		return
	}
	to, relayed := c.relay.next(now, c.port.Self)
	if !relayed {
		to = c.next(now)
	}
	c.asked, c.polledAt, c.pollAt = 0, now, now+minPause
	if to.ID != 0 {
		c.ask(now, to, to == c.source && c.hasChoice() && c.port.IsStranger(now, to))
	}
	c.port.WakeAt(c.pollAt)
}

// isAtALoss reports whether the node has no list that is of use. It then gives wrong windows, so it taps nobody and waits in no line.
func (c *copier) isAtALoss() bool { return len(c.list) == 0 || c.disowned }

// hasChoice reports whether another keeper would do for a source.
func (c *copier) hasChoice() bool {
	return c.refusals < len(pleas) && len(c.list) > 1 && !c.isAtALoss()
}

// ask polls a peer, or first taps it.
func (c *copier) ask(now peer.Time, to peer.Contact, taps bool) {
	c.asked, c.had, c.tapping = to.ID, c.list, taps
	c.pollAt = now + c.port.Patience(c.port.Self.Campus)*time.Duration(1+c.misses/copySize)
	if taps {
		c.port.Tap(now, to.Addr, gossip.Copy, pleas[c.refusals], nil, func(now peer.Time, a gossip.TapAnswer) { c.tapped(now, to, a) })
		return
	}
	c.port.Send(now, to, gossip.Copy, func(w *wire.Writer) {
		w.U8(c.lot)
		w.Uvarint(uint64(len(c.list)))
		for _, print := range fingerprints(c.list, gossip.Stamp(now)) {
			w.U16(print)
		}
	})
}

func (c *copier) tapped(now peer.Time, to peer.Contact, answer gossip.TapAnswer) {
	at := c.index(to.ID)
	switch {
	case c.asked != to.ID || !c.tapping:
	case !answer.Keeper && at >= 0 && !c.list[at].Stable && len(c.list) > 1: // a lab must say whether it has drained
		c.set(c.without(to.ID), c.whole)
		c.asked, c.source, c.pollAt = 0, Source(c.list, c.port.Self.ID, c.lot).Contact, now
	case answer.LetIn || !answer.Keeper:
		c.ask(now, to, false)
	default:
		c.asked, c.source, c.lot, c.pollAt = 0, peer.Contact{}, c.lot+1, now
		if c.refusals++; len(c.list) > 1 {
			c.source = Source(c.list, c.port.Self.ID, c.lot).Contact
		}
	}
	c.port.WakeAt(c.pollAt)
}

// next picks whom to poll. When the source falls silent it is each of the list in turn. If a long run is silent,
// the list is given up.
func (c *copier) next(now peer.Time) peer.Contact {
	if c.asked == 0 {
		c.misses, c.askedAt = 0, now
	} else {
		c.misses++
	}
	switch {
	case c.misses >= sourceTries+min(max(len(c.list), 4), mostSilent) && c.port.Blames(now, c.askedAt):
		c.set(nil, false)
		c.source, c.misses = peer.Contact{}, 0
	case c.misses >= sourceTries && len(c.list) > 0:
		c.source = c.list[(c.index(c.source.ID)+1)%len(c.list)].Contact
	case c.misses >= sourceTries:
		c.source = peer.Contact{}
	}
	if c.source.ID == 0 {
		direct := c.isAtALoss() && c.lot%2 == 0 && c.misses == 0
		neighbour, _ := c.neighbour(direct)
		if !direct || !neighbour.Keeper {
			return neighbour.Contact
		}
		c.source = neighbour.Contact
	}
	return c.source
}

// receive takes a listing, and returns the keepers that it names.
func (c *copier) receive(now peer.Time, m *gossip.Message) (named []peer.Info) {
	l, ok := readListing(m, c.had)
	if m.From.ID != c.asked || !ok {
		return nil
	}
	if c.takeRelayed(now, m, &l) { // by which the first keepers find each other
		return l.list
	}
	wasSource := c.asked == c.source.ID
	if wasSource && l.covers {
		c.refusals = 0
	}
	if c.asked = 0; !m.Role.Keeper {
		if at := c.index(m.From.ID); at >= 0 && c.list[at].Stable && !m.From.Stable {
			c.drained.add(c.list[at])
		}
		c.set(c.without(m.From.ID), c.whole)
	}
	c.pause, c.pollAt = l.pause, now+max(l.pause, l.rest)
	c.inVain, c.early = c.early && len(l.list) <= len(c.had), false
	switch {
	case l.covers && m.Role.Keeper && len(l.list) > 0:
		for _, at := range l.drained {
			if int(at) < len(c.had) {
				c.drained.add(c.had[at])
			}
		}
		for _, keeper := range l.list {
			if !c.port.Self.Keeper { // or else it has the lab's own word, which may be later than this list
				c.drained.remove(keeper.ID)
			}
		}
		c.take(&l)
		c.search, c.listedBy, c.disowned = firstSearch, m.From.ID, false
		switch {
		case wasSource && l.keeps:
		case c.index(m.From.ID) >= sourceChoice: // newcomers have pushed it out, and will soon do that to any but the nearest
			c.source = Source(c.list[:sourceChoice/4], c.port.Self.ID, c.lot).Contact
		default:
			c.source = Source(c.list, c.port.Self.ID, c.lot).Contact
		}
	case wasSource && l.busy && (!c.isAtALoss() || c.search != firstSearch && l.pause == minPause): // it waits for its turn
	case wasSource && !m.Role.Keeper && len(c.list) > 0: // many may have resigned, and the neighbours' lists are as old
		c.source, c.pollAt = Source(c.list, c.port.Self.ID, c.lot).Contact, now+firstSearch
	case wasSource: // a new source costs a handshake, so only the first is sought at once
		c.disowned = c.disowned || !l.busy && c.index(m.From.ID) >= 0
		c.source, c.lot, c.pollAt, c.search = peer.Contact{}, c.lot+1, now+c.search, minPause
	case len(l.list) > 0 && l.list[0].ID != c.port.Self.ID:
		c.source, c.pollAt = Source(l.list, c.port.Self.ID, c.lot).Contact, now
		return l.list
	case len(c.list) > 0: // if no neighbour knows a keeper, only a poll of the list can show that all have gone
		c.source, c.pollAt = Source(c.list, c.port.Self.ID, c.lot).Contact, now
	default:
		c.lot, c.pollAt, c.search = c.lot+1, now+c.search, min(2*c.search, minPause)
	}
	if wasSource && c.port.Rand.Int64N(int64(sourceLife)) < int64(max(l.pause, l.rest)) {
		c.source, c.lot = peer.Contact{}, c.lot+1
	}
	return l.list
}

// Source draws a follower's source by lot (rendezvous hashing). So all keepers have as many followers,
// however long the gaps between them, and few followers move when the list changes.
func Source(list []peer.Info, follower ring.ID, lot uint8) peer.Info {
	draw := func(keeper peer.Info) uint64 {
		return gossip.Mix(uint64(keeper.ID) ^ gossip.Mix(uint64(follower)+uint64(lot)))
	}
	return slices.MaxFunc(list[:min(len(list), sourceChoice)], func(a, b peer.Info) int { return cmp.Compare(draw(a), draw(b)) })
}
