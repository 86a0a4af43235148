package tman

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/upkeep"
	"driftwood/internal/wire"
)

// This file is how two Nearest views are compared. A request is
//
//	the asker's window | the arc that it vouches for | a Bloom filter of the peers that it has
//
// A peer that falls silent is left out of the filter, and whoever finds a member of its own missing from one asks that member itself.

// maxDoubts is how many members one summary may put in doubt. It bounds what an ignorant or lying peer can cost.
const maxDoubts = 3

// unheardWhileShort is for how many rounds a member that has spoken is above such doubt, while the node is short of room.
const unheardWhileShort = 4

// A filter has a byte for each peer and a few more, so about one test in a hundred finds a peer that was never put in.
type filter []byte

const filterSlack, filterProbes = 8, 6

// probe tests a peer's bits, and sets them too if it is to add the peer.
func (f filter) probe(info *peer.Info, salt uint16, add bool) (has bool) {
	hash, has := gossip.Hash(info, salt), len(f) > 0
	for i := 0; i < filterProbes && len(f) > 0; i, hash = i+1, bits.RotateLeft64(hash, 11) {
		bit, _ := bits.Mul64(hash, uint64(8*len(f)))
		if has = has && f[bit/8]>>(bit%8)&1 != 0; add {
			f[bit/8] |= 1 << (bit % 8)
		}
	}
	return has
}

func (n *Nearest) summarise(now peer.Time, w *wire.Writer) {
	has := make(filter, len(n.members)+len(n.hearsay)+filterSlack)
	for _, t := range [...]Table{n.members, n.hearsay} {
		for i := range t {
			if !t[i].silent {
				has.probe(&t[i].Info, gossip.Stamp(now), true)
			}
		}
	}
	writeArc(w, n.window)
	writeArc(w, n.vouched())
	w.Raw(has)
}

func (n *Nearest) answer(now peer.Time, m *gossip.Message, known []Table) []gossip.Descriptor {
	window, vouched, has := readArc(&m.Body), readArc(&m.Body), filter(m.Body.Rest())
	if !m.Body.OK() {
		return nil
	}
	lacks := func(e *Entry, on ring.Arc) bool {
		return e.ID != m.From.ID && on.Contains(e.ID) && !has.probe(&e.Info, m.Stamp, false)
	}
	// That the asker lacks members which it ought to have is a reason to ask them, and no more.
	// After a shock bytes are short, and an asker that lacks several is mostly wrong itself.
	left, unheard := maxDoubts, n.port.Round
	if !n.port.Affords(now, upkeep.Routine) && n.members.count(func(e *Entry) bool { return lacks(e, vouched) }) > 1 {
		left, unheard = 1, unheardWhileShort*n.port.Round
	}
	for i := 0; i < len(n.members) && left > 0 && m.Standing == gossip.Member && n.admits(&m.From); i++ {
		if e := &n.members[i]; e.tries == 0 && now-e.Heard > unheard && lacks(e, vouched) {
			n.doubt(now, e)
			left--
		}
	}
	var lacking []*Entry
	for _, t := range known {
		for i := range t {
			if e := &t[i]; !e.Missed() && !e.doubted && n.admits(&e.Info) && lacks(e, window) {
				lacking = append(lacking, e)
			}
		}
	}
	if n.Kind == gossip.Ring && !n.arc.Contains(m.From.ID) { // any peer will do as a step on its way
		isThronged := n.port.IsThronged(now)
		roomy := slices.DeleteFunc(slices.Clone(lacking), func(e *Entry) bool { return e.crowded && isThronged || n.port.Ceiling.WasShort(now, e.ID) })
		if len(roomy) > len(lacking)/3 {
			lacking = roomy
		}
	}
	return n.bestFor(m.From.ID, lacking)
}

// bestFor ranks peers from the asker's place, and picks the nearest on each side by turns.
func (n *Nearest) bestFor(asker ring.ID, peers []*Entry) (offers []gossip.Descriptor) {
	slices.SortFunc(peers, func(a, b *Entry) int { return cmp.Compare(asker.DistanceTo(a.ID), asker.DistanceTo(b.ID)) })
	peers = slices.CompactFunc(peers, func(a, b *Entry) bool { return a.ID == b.ID })
	perSide := n.batch()
	if !n.arc.Contains(asker) {
		perSide = 2 // the asker is far away, and needs a direction more than a crowd
	}
	for i := range min(len(peers), 2*perSide) {
		offers = append(offers, peers[[...]int{i / 2, len(peers) - 1 - i/2}[i%2]].Descriptor)
	}
	return offers
}

// vouched is where the node's not having a peer means something. That is nowhere while it is still learning.
func (n *Nearest) vouched() ring.Arc {
	if n.Learning() || !n.Settled() {
		return ring.Arc{First: n.port.Self.ID, Last: n.port.Self.ID}
	}
	return n.arc
}

// writeArc widens an arc to what eight bytes can say.
func writeArc(w *wire.Writer, a ring.Arc) {
	if a.IsWhole() {
		a = ring.Whole
	}
	w.U32(uint32(a.First >> 32))
	w.U32(uint32(a.Last >> 32))
}

func readArc(r *wire.Reader) ring.Arc {
	return ring.Arc{First: ring.ID(r.U32()) << 32, Last: ring.ID(r.U32())<<32 | math.MaxUint32}
}
