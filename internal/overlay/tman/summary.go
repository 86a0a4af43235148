package tman

import (
	"cmp"
	"math"
	"slices"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// This file is how two Nearest views are compared. In the calm a digest shows that they agree.
//
//	brief request   the asker's window
//	its reply       the arc that the answerer vouches for | a digest of its peers in both arcs
//	full request    the asker's window | the arc that it vouches for | a fingerprint of each peer that it has
//	its reply       the arc that the answerer vouches for | those fingerprints that it does not have
//
// Nobody announces a death. A peer that falls silent is left out of its watcher's summaries, and whoever
// finds a member of its own missing from a summary asks that member for a sign of life.

// maxDoubts is how many members one summary may put in doubt. It bounds what an ignorant or lying peer can cost.
const maxDoubts = 3

func (n *Nearest) summarise(now peer.Time, w *wire.Writer, inFull bool) {
	writeArc(w, n.window)
	if inFull {
		writeArc(w, n.vouched())
		w.Raw(n.fingerprints(gossip.Stamp(now)))
	}
}

func (n *Nearest) answer(now peer.Time, m *gossip.Message, known []Table) ([]gossip.Descriptor, []byte) {
	var w wire.Writer
	window := readArc(&m.Body)
	writeArc(&w, n.vouched())
	if w.Flags(m.Body.More()); !m.Body.More() {
		w.U32(n.digest(window, coarse(n.vouched()), m.From.ID))
		return nil, w
	}
	theirArc, theirs, ours := readArc(&m.Body), gossip.ReadFingerprints(&m.Body, 4*n.Side), n.fingerprints(m.Stamp)
	n.doubtMissing(now, m, theirArc, func(e *Entry) bool { return !theirs.Has(&e.Info, m.Stamp) })
	w.Raw(theirs.Without(ours.With(&n.port.Self, m.Stamp)))
	return n.bestFor(now, m.From.ID, known, func(e *Entry) bool { return window.Contains(e.ID) && !theirs.Has(&e.Info, m.Stamp) }), w
}

func (n *Nearest) compare(now peer.Time, m *gossip.Message) {
	var inFull bool
	theirArc := readArc(&m.Body)
	if m.Body.Flags(&inFull); !inFull {
		if m.Body.U32() != n.digest(coarse(n.window), theirArc, m.From.ID) && m.Body.OK() && n.members.Find(n.port.Self.ID, m.From.ID) != nil {
			n.differs = m.From.ID
			n.hurry(now)
		}
		return
	}
	lacking := gossip.ReadFingerprints(&m.Body, 4*n.Side)
	n.doubtMissing(now, m, theirArc, func(e *Entry) bool { return lacking.Has(&e.Info, m.Stamp) })
}

// bestFor ranks the peers that the node knows from the asker's place, and picks the nearest that it lacks.
func (n *Nearest) bestFor(now peer.Time, asker ring.ID, known []Table, lacks func(*Entry) bool) (offers []gossip.Descriptor) {
	// When many have died at once, a peer that has not spoken since is as likely dead, and would cost the asker three hellos.
	fresh := func(e *Entry) bool {
		return !e.Missed() && (!n.inMassLoss(now) || e.Heard > n.massLossFrom)
	}
	var lacking []*Entry
	for _, t := range known {
		for i := range t {
			if e := &t[i]; e.ID != asker && fresh(e) && n.admits(&e.Info) && lacks(e) {
				lacking = append(lacking, e)
			}
		}
	}
	slices.SortFunc(lacking, func(a, b *Entry) int { return cmp.Compare(asker.DistanceTo(a.ID), asker.DistanceTo(b.ID)) })
	lacking = slices.CompactFunc(lacking, func(a, b *Entry) bool { return a.ID == b.ID })
	perSide := n.batch()
	if !n.arc.Contains(asker) {
		perSide = 2 // the asker is far away, and needs a direction more than a crowd
	}
	for i, e := range lacking {
		if i < perSide || len(lacking)-i <= perSide {
			offers = append(offers, e.Descriptor)
		}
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

// doubtMissing takes it as a reason to ask, and no more, that a peer lacks members which it ought to have.
func (n *Nearest) doubtMissing(now peer.Time, m *gossip.Message, theirArc ring.Arc, missing func(*Entry) bool) {
	if !m.Body.OK() || m.Standing != gossip.Member || !n.admits(&m.From) {
		return
	}
	left := maxDoubts
	for i := range n.members {
		e := &n.members[i]
		if left > 0 && e.tries == 0 && now-e.Heard > n.port.Round && theirArc.Contains(e.ID) && missing(e) {
			n.doubt(now, e)
			left--
		}
	}
}

// has yields the peers that the node would not want to be offered.
func (n *Nearest) has(yield func(*Entry) bool) {
	for _, t := range [...]Table{n.members, n.hearsay} {
		for i := range t {
			if !t[i].silent && !yield(&t[i]) {
				return
			}
		}
	}
}

func (n *Nearest) fingerprints(salt uint16) gossip.Fingerprints {
	prints := make(gossip.Fingerprints, 0, 2*(len(n.members)+len(n.hearsay)+1))
	for e := range n.has {
		prints = prints.With(&e.Info, salt)
	}
	return prints
}

// digest leaves out the partner, just as the partner's digest lacks this node.
func (n *Nearest) digest(a, b ring.Arc, partner ring.ID) (sum uint32) {
	for e := range n.has {
		if e.ID != partner && a.Contains(e.ID) && b.Contains(e.ID) {
			sum += uint32(gossip.Hash(&e.Info))
		}
	}
	return sum
}

// coarse widens an arc to what its eight bytes on the wire can say.
func coarse(a ring.Arc) ring.Arc {
	if a.IsWhole() {
		return ring.Whole
	}
	return ring.Arc{First: a.First &^ math.MaxUint32, Last: a.Last | math.MaxUint32}
}

func writeArc(w *wire.Writer, a ring.Arc) {
	a = coarse(a)
	w.U32(uint32(a.First >> 32))
	w.U32(uint32(a.Last >> 32))
}

func readArc(r *wire.Reader) ring.Arc {
	return ring.Arc{First: ring.ID(r.U32()) << 32, Last: ring.ID(r.U32())<<32 | math.MaxUint32}
}
