package topology

import (
	"math/bits"
	"slices"
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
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
	// extraCandidates is how many more a round may try while the budget allows, as a newcomer's does.
	extraCandidates = 6
	// Trying a better finger for a slot that has one costs a handshake, and the larger the ring, the longer there
	// are better ones to try. So that traffic does not grow with it, a node may try upgradeBurst at once, and
	// then one in each upgradePace rounds (journal/simulator.md).
	upgradeBurst, upgradePace = 64, 3
	// keepAlive is when a near finger goes before the far ones. Its session would lapse at two minutes, and the
	// 60 fingers of a very large ring take nearly that long to go round.
	keepAlive = 100 * time.Second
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

// rank orders the peers that could fill a slot. Any of them makes as much progress as another, so the
// choice is free to favour the node's own campus, which makes most hops of a lookup cost a millisecond.
type rank uint8

const (
	vacant rank = iota
	otherCampus
	ownCampus
)

func rankOf(candidate, own peer.Campus) rank {
	if candidate == own {
		return ownCampus
	}
	return otherCampus
}

// slotRanks holds, in two bits for each slot, the rank that a peer must beat. Slots past its end want nobody.
type slotRanks []byte

func (r slotRanks) at(slot int) rank {
	if slot >= slotCount || slot/4 >= len(r) {
		return ownCampus
	}
	return rank(r[slot/4] >> (slot % 4 * 2) & 3)
}

func (r slotRanks) raise(slot int, to rank) {
	if to > r.at(slot) {
		r[slot/4] = r[slot/4]&^(3<<(slot%4*2)) | byte(to)<<(slot%4*2)
	}
}

// fingers are a node's long links: for each slot at most one verified finger, and one candidate.
type fingers struct {
	port        *gossip.Port
	rumours     gossip.Rumours
	graves      *gossip.Tombstones
	verified    table
	candidates  table
	floor       uint64 // slots that end at or below this distance are left to the successors
	thrift      bool   // on an empty budget: whether it is a candidate's turn
	upgradeDebt int    // in rounds
}

func (f *fingers) slot(id ring.ID) int { return slotOf(f.port.Self.ID.DistanceTo(id)) }

func (f *fingers) wanted(slot int) bool { return slot < slotCount && slotEnd(slot) > f.floor }

// holder finds the entry of t in id's slot, or else the place to insert one.
func (f *fingers) holder(t table, id ring.ID) (index int, found bool) {
	i, _ := t.search(f.port.Self.ID, id)
	slot := f.slot(id)
	if i > 0 && f.slot(t[i-1].ID) == slot {
		return i - 1, true
	}
	return i, i < len(t) && f.slot(t[i].ID) == slot
}

// toBeat is e's rank, less one if it would rather be replaced by an equal.
func (f *fingers) toBeat(e *entry) rank {
	r := rankOf(e.Campus, f.port.Self.Campus)
	if e.replaceable {
		r--
	}
	return r
}

func (f *fingers) beats(info *peer.Info, t table) bool {
	i, held := f.holder(t, info.ID)
	return !held || t[i].ID != info.ID && rankOf(info.Campus, f.port.Self.Campus) > f.toBeat(&t[i])
}

func (f *fingers) put(t *table, e entry) *entry {
	i, held := f.holder(*t, e.ID)
	if held {
		(*t)[i] = e
	} else {
		*t = slices.Insert(*t, i, e)
	}
	return &(*t)[i]
}

func (f *fingers) heard(now peer.Time, m *gossip.Message) {
	self := f.port.Self.ID
	e := f.verified.find(self, m.From.ID)
	if e == nil && !m.Answers() {
		if !m.Crowded {
			f.offer(gossip.Descriptor{Info: m.From, Heard: now}, m.From.ID)
		}
		return
	}
	chosen := f.candidates.remove(self, m.From.ID)
	if e == nil {
		_, held := f.holder(f.verified, m.From.ID)
		if !f.wanted(f.slot(m.From.ID)) || held && (m.Crowded || !f.beats(&m.From, f.verified)) {
			return
		}
		e = f.put(&f.verified, entry{Descriptor: gossip.Descriptor{Info: m.From}, answered: chosen})
	}
	e.spoke(now, m)
	// Guests do not count toward crowding, so they must let go of the member they joined through by themselves.
	e.replaceable = m.ReplaceMe || !e.answered && f.port.Standing != gossip.Member
}

func (f *fingers) offer(d gossip.Descriptor, from ring.ID) {
	source := gossip.SourceOf(from)
	if f.wanted(f.slot(d.ID)) && f.beats(&d.Info, f.verified) && f.beats(&d.Info, f.candidates) &&
		!f.graves.Refuses(&d) && !f.candidates.fullOf(source, 2*fingersOffered) {
		f.put(&f.candidates, entry{Descriptor: d, source: source})
	}
}

func (f *fingers) drop(id ring.ID) {
	f.verified.remove(f.port.Self.ID, id)
	f.candidates.remove(f.port.Self.ID, id)
}

func (f *fingers) doubt(now peer.Time, id ring.ID) {
	if e := f.verified.find(f.port.Self.ID, id); e != nil && e.tries == 0 {
		f.ask(now, e)
	}
}

// round exchanges with two fingers: a candidate if there is one, and the longest silent.
// A guest, which gives nothing back, and a node that is short of bytes make do with one.
func (f *fingers) round(now peer.Time) {
	unwanted := func(e entry) bool { return !f.wanted(f.slot(e.ID)) }
	f.verified = slices.DeleteFunc(f.verified, unwanted)
	f.candidates = slices.DeleteFunc(f.candidates, func(e entry) bool { return unwanted(e) || !f.beats(&e.Info, f.verified) })

	f.upgradeDebt = max(0, f.upgradeDebt-1)
	exchanges, candidates := 2, 1
	switch level := f.port.Budget.Level(now); {
	case level <= 0 || f.port.Saving(now):
		exchanges, f.thrift = 1, !f.thrift
		if !f.thrift {
			candidates = 0
		}
	case level > 1.0/3:
		candidates += extraCandidates
	}
	if f.port.Standing == gossip.Guest {
		exchanges = 1
	}
	if f.askCandidates(now, candidates) {
		exchanges--
	}
	staleness := func(e *entry) time.Duration {
		if e.Campus != f.port.Self.Campus || now-e.Heard > keepAlive {
			return farWeight * (now - e.Heard)
		}
		return now - e.Heard
	}
	for range exchanges {
		if e := f.verified.stalest(staleness); e != nil {
			f.ask(now, e)
		}
	}
}

// askCandidates asks up to limit, those for vacant slots first, and reports whether there were any.
func (f *fingers) askCandidates(now peer.Time, limit int) bool {
	asked := 0
	for _, wantHeld := range [...]bool{false, true} {
		for i := len(f.candidates) - 1; i >= 0 && asked < limit; i-- { // far slots serve the most lookups
			e := &f.candidates[i]
			if _, held := f.holder(f.verified, e.ID); held == wantHeld && e.tries == 0 && (!held || f.affordUpgrade()) {
				f.ask(now, e)
				asked++
			}
		}
	}
	return asked > 0
}

func (f *fingers) affordUpgrade() bool {
	if f.upgradeDebt >= upgradeBurst*upgradePace {
		return false
	}
	f.upgradeDebt += upgradePace
	return true
}

func (f *fingers) tick(now peer.Time) {
	for _, e := range f.candidates.retry(now, f.port, hearsayTries, f.ask) {
		f.port.Credit.Charge(now, e.source)
		f.drop(e.ID)
		f.graves.Add(e.ID, now)
	}
	for _, e := range f.verified.retry(now, f.port, fingerTries, f.ask) {
		f.drop(e.ID)
		f.graves.Add(e.ID, now)
		f.rumours.Silent(now, e.Info)
	}
}

func (f *fingers) ask(now peer.Time, e *entry) {
	q := request{fingerRanks: f.ranks()}
	e.asked(now, f.port)
	f.port.Send(now, e.Contact, gossip.Finger, q.write)
}

func (f *fingers) ranks() slotRanks {
	ranks := make(slotRanks, (slotCount+3)/4)
	for slot := range slotCount {
		if !f.wanted(slot) {
			ranks.raise(slot, ownCampus)
		}
	}
	for _, t := range [...]table{f.verified, f.candidates} {
		for i := range t {
			ranks.raise(f.slot(t[i].ID), f.toBeat(&t[i]))
		}
	}
	const allSatisfied = 0b10_10_10_10
	ranks[len(ranks)-1] |= allSatisfied & 0b11_00_00_00 // the place after the last slot
	for len(ranks) > 0 && ranks[len(ranks)-1] == allSatisfied {
		ranks = ranks[:len(ranks)-1]
	}
	return ranks
}

// offerFingers adds entries that would improve the asker's slots, those of its own campus first.
// It starts at a random place, so that those who ask the same node do not all get the same peers.
func (p *reply) offerFingers(q *request, asker *peer.Info, start int, tables ...table) {
	if len(q.fingerRanks) == 0 {
		return
	}
	ranks, left := slices.Clone(q.fingerRanks), fingersOffered
	for _, wanted := range [...]rank{ownCampus, otherCampus} {
		for _, t := range tables {
			for i := 0; i < len(t) && left > 0; i++ {
				e := &t[(start+i)%len(t)]
				slot := slotOf(asker.ID.DistanceTo(e.ID))
				if rankOf(e.Campus, asker.Campus) == wanted && wanted > ranks.at(slot) && e.trusted() && !e.crowded {
					ranks.raise(slot, wanted)
					p.offer(e.Descriptor)
					left--
				}
			}
		}
	}
}
