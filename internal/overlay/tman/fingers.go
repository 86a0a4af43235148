package tman

import (
	"math/bits"
	"slices"
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// Fingers are in base 16: a slot is a first non-zero hex digit of the clockwise distance, and its place.
// That nearly halves Chord's hops at no cost in traffic, since the exchanges a round are fixed.
const (
	digitBits     = 4
	slotsPerLevel = 1<<digitBits - 1
	levels        = 5 // enough for ten million nodes, with the successors
	slotCount     = levels * slotsPerLevel

	// fingersOffered is how many better fingers one reply may offer.
	fingersOffered = 4
	// farWeight is how much more often a finger on another campus is checked. When dead it costs a lookup
	// five times the timeout; any more, and the near ones would be silent for long enough to lose their sessions.
	farWeight = 3
	// keepAlive is when a near finger goes before the far ones, since its session would lapse at two minutes.
	keepAlive = 100 * time.Second
	// leastRest is how many rounds a finger is left alone once it has been heard, so that a few are not asked all the time.
	// A guest has nobody else from whose answers it could tell that it is not cut off.
	leastRest = 5
)

// slotOf is the slot for a distance, or slotCount if it is too short for any.
func slotOf(distance uint64) int {
	level := bits.LeadingZeros64(distance) / digitBits
	if level >= levels {
		return slotCount
	}
	return level*slotsPerLevel + int(distance>>(64-digitBits*(level+1))) - 1
}

// slotEnd is the longest distance in a slot.
func slotEnd(slot int) uint64 {
	level, digit := slot/slotsPerLevel, uint64(slot%slotsPerLevel+1)
	return (digit+1)<<(64-digitBits*(level+1)) - 1
}

// merit orders the peers that could fill a slot. Any of them makes as much progress as another, so the
// choice is free to favour the node's own campus, which makes most hops of a lookup cost a millisecond.
type merit uint8

const (
	vacant merit = iota
	otherCampus
	ownCampus
)

func meritOf(candidate, own peer.Campus) merit {
	if candidate == own {
		return ownCampus
	}
	return otherCampus
}

// shortfalls is a finger view's summary. It holds, in two bits for each slot, how far that is from having a peer
// of the best merit. Slots past its end want nobody.
type shortfalls []byte

func (s shortfalls) toBeat(slot int) merit {
	if slot >= slotCount || slot/4 >= len(s) {
		return ownCampus
	}
	return ownCampus - min(ownCampus, merit(s[slot/4]>>(slot%4*2)&3))
}

func (s shortfalls) set(slot int, toBeat merit) {
	s[slot/4] = s[slot/4]&^(3<<(slot%4*2)) | byte(ownCampus-toBeat)<<(slot%4*2)
}

// Fingers is a view of Chord's long links, after Montresor, Jelasity and Babaoglu, "Chord on demand" (2005).
// It has one member for each slot. Peers for vacant slots rank first, and the far ones, which serve most lookups.
type Fingers struct {
	View
	// Floor is the distance up to which slots are left to the successors.
	Floor uint64
}

// NewFingers makes an empty view.
func NewFingers(now peer.Time, shape Shape, port *gossip.Port, host Host) *Fingers {
	f := new(Fingers)
	f.View = newView(now, shape, f, 2*fingersOffered, port, host)
	return f
}

func (f *Fingers) slot(id ring.ID) int { return slotOf(f.port.Self.ID.DistanceTo(id)) }

func (f *Fingers) inUse(slot int) bool { return slot < slotCount && slotEnd(slot) > f.Floor }

// holder finds the entry of t in id's slot, or else the place to insert one.
func (f *Fingers) holder(t Table, id ring.ID) (index int, found bool) {
	i, _ := t.Search(f.port.Self.ID, id)
	slot := f.slot(id)
	if i > 0 && f.slot(t[i-1].ID) == slot {
		return i - 1, true
	}
	return i, i < len(t) && f.slot(t[i].ID) == slot
}

func (f *Fingers) merit(info *peer.Info) merit { return meritOf(info.Campus, f.port.Self.Campus) }

func (f *Fingers) rank(info *peer.Info) (rank int, wanted bool) {
	slot := f.slot(info.ID)
	if i, held := f.holder(f.members, info.ID); held {
		return 1 + slotCount + slot, f.inUse(slot) && f.merit(info) > f.merit(&f.members[i].Info)
	}
	return 1 + slot, f.inUse(slot)
}

func (f *Fingers) insert(t *Table, e Entry) {
	if i, held := f.holder(*t, e.ID); !held {
		*t = slices.Insert(*t, i, e)
	} else if f.merit(&e.Info) > f.merit(&(*t)[i].Info) {
		(*t)[i] = e
	}
}

func (f *Fingers) review(peer.Time) {
	for len(f.members) > 0 && !f.inUse(f.slot(f.members[0].ID)) {
		f.members = slices.Delete(f.members, 0, 1)
	}
}

// Placed is always true, since no finger is of rank zero.
func (f *Fingers) Placed() bool { return true }

func (f *Fingers) idlePeer(now peer.Time) *Entry {
	e := f.stalest(now, func(e *Entry) peer.Time {
		if e.Campus != f.port.Self.Campus || now-e.Heard > keepAlive {
			return farWeight * (now - e.Heard)
		}
		return now - e.Heard
	})
	if e != nil && e.answered && f.port.Standing == gossip.Member && now-e.Heard < leastRest*f.port.Round {
		return nil
	}
	if e != nil && len(f.members) < fewFingers && peer.StandIns.Contains(f.port.Self.Addr.Addr()) {
		f.sweepAt = max(f.sweepAt, now+f.Sweep.Longest) // few members bear all such guests, and each exchange costs double by TCP
	}
	return e
}

func (f *Fingers) summarise(_ peer.Time, w *wire.Writer) {
	s := make(shortfalls, (slotCount+3)/4)
	for slot := range slotCount {
		if f.inUse(slot) {
			s.set(slot, vacant)
		}
	}
	for _, t := range [...]Table{f.members, f.hearsay} {
		for i := range t {
			s.set(f.slot(t[i].ID), max(s.toBeat(f.slot(t[i].ID)), f.merit(&t[i].Info)))
		}
	}
	for len(s) > 1 && s[len(s)-1] == 0 {
		s = s[:len(s)-1]
	}
	w.Raw(s)
}

// answer offers peers that would improve the asker's slots, those of its own campus first.
// A peer is offered once for each time that it is heard from, so one that many know is not made known to all.
func (f *Fingers) answer(_ peer.Time, m *gossip.Message, known []Table) (offers []gossip.Descriptor) {
	s, start := shortfalls(slices.Clone(m.Body.Rest())), f.port.Rand.IntN(slotCount)
	for _, wanted := range [...]merit{ownCampus, otherCampus} {
		for _, t := range known[:2] { // the keepers' view would make keepers everybody's fingers
			for i := 0; i < len(t) && len(offers) < fingersOffered; i++ {
				e := &t[(start+i)%len(t)]
				slot := slotOf(m.From.ID.DistanceTo(e.ID))
				if meritOf(e.Campus, m.From.Campus) == wanted && wanted > s.toBeat(slot) && !e.Missed() && !e.lent {
					e.lent = true
					s.set(slot, wanted)
					offers = append(offers, e.Descriptor)
				}
			}
		}
	}
	return offers
}
