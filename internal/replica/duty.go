package replica

import (
	"math"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/replica/ledger"
	"driftwood/internal/replica/placement"
	"driftwood/internal/ring"
)

// duty is this node's place among the keepers, as its view of them has it.
type duty struct {
	role     peer.Role
	stable   bool
	draining bool
	resting  bool
	needed   bool // stable nodes are scarce

	judged     bool
	scarceFrom peer.Time // since when the view has said so, or zero
	stayUntil  peer.Time // it will not resign before
	stay       time.Duration

	seen map[ring.ID]bool // the keepers that the view has had

	version   uint64 // of the view that the stretches come from
	changedAt peer.Time
	stretches placement.Stretches // those whose window has this node
}

const (
	// A view must be short of stable nodes for a while before it drafts a laptop. The larger the fleet, the
	// likelier that it is the view which has failed, and the dearer the mistake.
	leastPatience, patiencePerNode, mostPatience = 3 * time.Second, 20 * time.Millisecond, 5 * time.Minute
	// A node that is drafted again stays twice as long each time, so a noisy estimate cannot make it flap.
	firstStay, longestStay = 10 * time.Second, time.Hour
)

// SetStable says whether this machine has proved to stay up, or was declared always-on.
func (n *Node) SetStable(stable bool) { n.duty.stable = stable }

// SetResting resigns for a while, as if the machine slept: it keeps its copies, which count again after.
func (n *Node) SetResting(resting bool) { n.duty.resting = resting }

// Drain resigns for good, and hands every copy over. It is done when Stats shows no copies.
func (n *Node) Drain() {
	n.duty.draining = true
	n.repair.Drain()
}

func (n *Node) reviewDuty(now peer.Time) {
	d := &n.duty
	changed := d.version != n.Overlay.KeepersVersion()
	if n.Overlay.Ready() && (changed || !d.judged || d.scarceFrom != 0 || d.needed && now >= d.stayUntil) {
		n.judgeScarcity(now)
	}
	// A clerk that cannot sync can tell nobody of a ledger, and would keep the next keeper from its post.
	willing := n.Self.MayStore && !d.draining && !d.resting && n.canSync() && !n.Overlay.Guest()
	role := peer.Role{Keeper: willing && (d.stable || d.needed), Stable: willing && d.stable, Shed: n.repair.Shed()}
	if role != d.role {
		d.role, changed = role, true
		n.Overlay.SetRole(now, role)
	}
	if changed {
		n.redrawStretches(now)
	}
}

func (n *Node) judgeScarcity(now peer.Time) {
	d, first := &n.duty, !n.duty.judged
	d.judged = true
	switch scarce := placement.StableScarce(n.Overlay.Keepers(), n.Overlay.Population(), n.Self.Campus, d.needed); {
	case !scarce:
		d.scarceFrom = 0
		d.needed = d.needed && now < d.stayUntil
	case d.needed:
	case first && n.scarcityIsPlain():
		d.needed = true
	case d.scarceFrom == 0:
		d.scarceFrom = now
	case now-d.scarceFrom >= n.scarcePatience():
		if now-d.stayUntil > longestStay {
			d.stay = 0
		}
		d.stay = min(max(2*d.stay, firstStay), longestStay)
		d.needed, d.scarceFrom, d.stayUntil = true, 0, now+d.stay
	}
}

// scarcityIsPlain reports whether a node that has just started may believe its first view, which may be only
// a part of the truth: other laptops store already, or the fleet is too small for a mistake to cost much.
func (n *Node) scarcityIsPlain() bool {
	keepers := n.Overlay.Keepers().List
	return slices.ContainsFunc(keepers, func(k peer.Info) bool { return !k.Stable }) || len(keepers) > 0 && n.scarcePatience() == leastPatience
}

func (n *Node) scarcePatience() time.Duration {
	return min(max(time.Duration(n.Overlay.Population())*patiencePerNode, leastPatience), mostPatience)
}

func (n *Node) redrawStretches(now peer.Time) {
	d := &n.duty
	d.version = n.Overlay.KeepersVersion()
	d.noteKeepers(n.Overlay.Keepers())
	var stretches placement.Stretches
	if d.role.Keeper {
		stretches = placement.StretchesOf(n.Overlay.Keepers(), n.Self.ID)
	}
	if stretches.Equal(d.stretches) {
		return
	}
	d.stretches, d.changedAt = stretches, now
	n.appointClerks(now)
	n.repair.Assign(now, stretches)
}

// stretchAt returns the stretch of a slice whose window has this node, or nil.
func (d *duty) stretchAt(slice placement.Slice) *placement.Stretch { return d.stretches.At(slice) }

// handoverLimit is about twice what it takes new keepers to relieve the first few.
const handoverLimit = 3 * time.Second

// handingOver reports whether this node's windows have just changed, and one of them still has no ledger, or a
// roster that bears fewer crashes than the fleet could. At worst that is the founder's roster of one.
func (n *Node) handingOver(now peer.Time) bool {
	d := &n.duty
	if !d.judged || d.role.Keeper && len(d.stretches) == 0 {
		return true
	}
	enough := min(int(math.Round(n.Overlay.Population())), ledger.SeatsForTwoCrashes)
	fragile := func(run placement.Run[ledger.Standing]) bool {
		l := run.Value.Ledger
		return l.Empty() || slices.ContainsFunc(l.Rosters, func(r ledger.Roster) bool { return len(r.Seats) < enough })
	}
	unreviewed := d.version != n.Overlay.KeepersVersion() // the windows follow the view only at the next beat
	return (unreviewed || now-d.changedAt < handoverLimit) &&
		slices.ContainsFunc(d.stretches, func(s placement.Stretch) bool { return slices.ContainsFunc(n.standings.In(s.Span), fragile) })
}
