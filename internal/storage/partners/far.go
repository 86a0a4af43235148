package partners

import (
	"cmp"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/placement"
)

// A full lab has about as many partners beyond its view as in it, and each of those takes a handshake of its own. They are seldom
// the only witnesses: a blob's other holders are near, and have the far one in their views. So a node that starts takes its far partners
// to be as its log has them, and asks them over two minutes. It asks at once wherever a blob has lost a copy, or has no near holder.

const (
	// nearPartners on each side are at least all that the keepers' view has.
	nearPartners = peer.WindowSize + 2
	// farTime is for how long after the start of repair a far partner may be taken for granted.
	farTime = 2 * budget.Refresh
)

// presumeFar is the last step of the loading.
func (t *Table) presumeFar(now peer.Time) {
	own, _ := t.search(t.Self.ID)
	for step := nearPartners; step < len(t.list)-nearPartners; step++ {
		if p := t.list[(own+step)%len(t.list)]; p.IsKnownLab() && p.Keeper && p.AbsentFrom == 0 {
			p.presumed, p.askedAt, p.beatAt = true, now, t.SettleAt+time.Duration(t.Rand.Int64N(int64(farTime)))
			t.judge(now, p)
		}
	}
}

// inDoubt picks those of a blob's presumed holders that must now be asked. live counts its other copies, this node's too.
func (t *Table) inDoubt(presumed []*partner, live int) []*partner {
	switch {
	case len(presumed) == 0 || live+len(presumed) < placement.Copies:
		return presumed
	case live == 1:
		apart := func(id ring.ID) uint64 { return min(t.Self.ID.DistanceTo(id), id.DistanceTo(t.Self.ID)) }
		return []*partner{slices.MinFunc(presumed, func(a, b *partner) int { return cmp.Compare(apart(a.ID), apart(b.ID)) })}
	}
	return nil
}

// doubt ends a presumption: the partner is then one that has yet to be tried, and is next.
func (p *partner) doubt() { p.presumed, p.Judged, p.beatAt, p.firstAt = false, false, 0, 0 }
