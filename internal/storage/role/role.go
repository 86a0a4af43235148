// Package role decides whether this node is a keeper, with what weight, and of which partitions.
package role

import (
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/quorum"
)

// Role is this node's place among the keepers, as its view of them has it.
type Role struct {
	// What the host says of the machine.
	Stable   bool
	Off      placement.Hours   // its usual absence
	Closure  placement.Closure // by the hours that it was told
	Closing  bool              // it is about to be switched off, or usually is by now
	Resting  bool              // it resigns for a while, as if it slept
	Draining bool              // it resigns for good
	// Recovering is set if it drains of its own accord, which it may stop doing at any time.
	Recovering bool
	// Unreadable is set while its disk does not answer. It then rests, and its copies count for nothing.
	Unreadable bool
	// IndexFill is the share of its room for key records that is in use.
	IndexFill float64
	// Run is which member it is.
	Run quorum.Member

	env                *env.Env
	current            peer.Role
	card               peer.Card
	grain              grain
	draft              draft
	nights             nights
	turn               turn
	sounding           sounding
	keptAt, reviewedAt peer.Time
	weighAt            peer.Time // before which its weight only falls to zero, since each change goes to its whole view
	healthyAt          peer.Time
	version            uint64 // of the view that the ranges come from
	ranges             placement.Ranges
}

// draft is whether laptops must store, for want of stable machines.
type draft struct {
	needed, judged bool
	fillsIn        bool // see fillIn
	leftOn         bool // see peer.Role
	hadPlenty      bool
	firstRun       bool
	isNew          bool      // in its first run, it has yet to see a keeper
	stable         int       // keepers in the view, when it was last judged
	scarceFrom     peer.Time // since when the view has said so, or zero
	stayUntil      peer.Time // it will not resign before
	stay           time.Duration
	byDay          labs // in the last view that had enough
}

const (
	// A view must be short of stable nodes for a while before it drafts a laptop. The larger the fleet, the
	// likelier that it is the view which has failed, and the dearer the mistake.
	leastPatience, patiencePerNode, mostPatience = 3 * time.Second, 20 * time.Millisecond, 5 * time.Minute
	firstPatiencePerNode                         = 200 * time.Millisecond
	// A node that is drafted again stays twice as long each time, so a noisy estimate cannot make it flap.
	longestStay = time.Hour
)

// New returns the role of a node that is no keeper until its first Review.
func New(e *env.Env) *Role { return &Role{env: e} }

// Volunteer has the founder keep from the start, and until it has had time to hand over.
func (r *Role) Volunteer(now peer.Time) {
	r.draft.needed, r.draft.stayUntil, r.turn.cameAt = true, now+budget.Settle, max(1, now)
}

// Arrive says that the node has never run before, so that an empty view is no sign that keepers are scarce.
func (r *Role) Arrive() { r.draft.firstRun, r.draft.isNew = true, true }

// Current is what the node gossips.
func (r *Role) Current() peer.Role { return r.current }

// CopiesCount reports whether this node may tell anybody that it has a copy. Repair, drains and all the operator's tools
// go by the holder's own answer, so they agree. A node whose copies do not count is to them as one that is switched off.
func (r *Role) CopiesCount() bool { return !r.Unreadable && !r.Narrow() }

// CopiesStay reports whether another copy may be deleted on the strength of this node's, once that has been read.
func (r *Role) CopiesStay() bool { return r.CopiesCount() && !r.Draining }

// TakesCopies reports whether a put may count on this node.
func (r *Role) TakesCopies() bool { return r.current.Keeper && !r.Resting && r.CopiesStay() }

// TakesNoMore reports whether it will neither take a copy nor vouch for one again, until the node is restarted.
func (r *Role) TakesNoMore() bool { return !r.env.Self.MayStore || r.Draining && !r.Recovering }

// Ranges are the partitions whose records this node keeps. The caller must not change them.
func (r *Role) Ranges() placement.Ranges { return r.ranges }

// KeptLately reports whether a leader may still put this node into a configuration, on its word that it is a keeper.
func (r *Role) KeptLately() bool { return r.keptAt != 0 && r.reviewedAt-r.keptAt < budget.Settle/2 }

// Drafted reports whether stable machines are scarce.
func (r *Role) Drafted() bool { return r.draft.needed }

// Idle reports whether the node is no keeper, and is not about to become one.
func (r *Role) Idle() bool { return r.draft.judged && !r.current.Keeper && r.draft.scarceFrom == 0 }

// Spare is Idle, but stays true while a node that has seen enough stable machines waits for some of them to return, which takes minutes.
func (r *Role) Spare() bool { return r.Idle() || !r.current.Keeper && r.draft.hadPlenty }

// Reviewed reports whether the ranges are those of the present view.
func (r *Role) Reviewed() bool { return r.version == r.env.Overlay.KeepersVersion() }

// Review follows the view, the store and the disk's health. It reports whether the role or the view has changed.
func (r *Role) Review(now peer.Time, healthy bool) (changed bool) {
	overlay, d := r.env.Overlay, &r.draft
	changed = !r.Reviewed()
	if overlay.Ready() && (changed || !d.judged || d.scarceFrom != 0 || d.needed && now >= d.stayUntil) {
		r.judgeScarcity(now)
	}
	if healthy {
		r.healthyAt = now
	}
	r.judgeSparing(now)
	r.judgeClosing(now)
	able := r.env.Self.MayStore && !r.Draining && !overlay.Guest() && !r.Spared()
	rests := r.Resting || !r.CopiesCount()
	wanted := (!rests || r.lastResort()) && (r.Stable || d.needed || d.fillsIn) && !r.HandedOver()
	next := peer.Role{Keeper: able && (healthy || !r.relieved(now)) && wanted && r.hasTurn(now), Stable: able && r.Stable}
	if r.reviewedAt = now; next.Keeper {
		r.keptAt, healthy, next.LeftOn = now, healthy && !rests, d.leftOn && now-d.byDay.closedAt < placement.LongestWeekend
		if next.Nightly, next.Failing = r.Stable && (r.Off != 0 || r.Closing), !healthy; healthy && r.env.Bodies.Writable() {
			next.Weight = r.weigh(now)
		}
	}
	if next.Keeper {
		r.reviewCard(now, changed || !r.current.Keeper)
		changed = changed || !r.Reviewed()
	}
	if next != r.current {
		r.current, changed = next, true
		overlay.SetRole(now, next)
	}
	if changed {
		if r.version, r.ranges = overlay.KeepersVersion(), nil; next.Keeper {
			r.ranges = placement.RangesOf(overlay.Keepers(), r.env.Self.ID)
		}
	}
	return changed
}

// lastResort reports whether a resting node must still be a keeper, since readers would find no other. It then only serves.
func (r *Role) lastResort() bool {
	return r.draft.judged && !slices.ContainsFunc(r.env.Overlay.Keepers().List, func(k peer.Info) bool { return k.ID != r.env.Self.ID && !k.Failing })
}

// relieved reports whether a node that cannot sync should resign. As a leader it can tell nobody of a history,
// and keeps the next keeper from its post. But disks fill together, and if all resigned no get would find a copy.
// So it first says that it is failing, and goes only if enough others then do not. While several are failing,
// the rest must be able to bear two crashes, for the configurations will have nobody else.
func (r *Role) relieved(now peer.Time) bool {
	keepers, enough := r.env.Overlay.Keepers().List, placement.SafeCopies
	well := 0
	for _, k := range keepers {
		switch {
		case k.ID == r.env.Self.ID:
		case k.Failing:
			enough = quorum.BearsTwoCrashes
		default:
			well++
		}
	}
	return well >= max(enough, len(keepers)/4) && (!r.current.Keeper || now-r.healthyAt > budget.Settle/2)
}

// weigh lets a store say at once that it is full, and anything else only now and then.
func (r *Role) weigh(now peer.Time) uint8 {
	used, limit := r.env.Bodies.Space()
	was := r.current.Weight
	if !r.current.Keeper {
		return placement.Weight(1, used, limit)
	}
	if next := placement.Weight(was, used, limit); next != was && (next == 0 || now >= r.weighAt) {
		r.weighAt = now + budget.Refresh/2
		return next
	}
	return was
}

func (r *Role) judgeScarcity(now peer.Time) {
	overlay, d, first := r.env.Overlay, &r.draft, !r.draft.judged
	d.judged, d.isNew = true, d.isNew && len(overlay.Keepers().List) == 0
	stable := len(slices.DeleteFunc(slices.Clone(overlay.Keepers().List), func(k peer.Info) bool { return !k.Stable }))
	filling := stable > d.stable // as it is while machines that started together find each other
	d.stable, d.leftOn = stable, false
	switch scarce := placement.StableScarce(overlay.Keepers(), overlay.Population(), r.env.Self.Campus, d.needed); {
	case !scarce:
		d.scarceFrom, d.hadPlenty, d.byDay = 0, true, labsIn(overlay.Keepers())
		d.needed, d.fillsIn = d.needed && now < d.stayUntil, false
	case d.needed && overlay.Boom(now).Large: // it resigns with a wave, so that both cost one change of each list
		d.stayUntil = max(d.stayUntil, r.nextWave(now, 0))
	case d.needed:
	case r.onlyClosed(now):
		d.leftOn = r.Stable
		r.fillIn(now)
	case r.hearsOfNight():
		r.fillIn(now)
	case r.env.Peers.Congested(now), r.labsAwaitTurns(now):
		d.scarceFrom = now // a node that is late does not trust its view, and is in no state to take on more
	case first && stable == 0 && len(overlay.Keepers().List) > 0: // only laptops store
		d.needed = true
	case d.scarceFrom == 0 || filling:
		d.scarceFrom = now
	case now-d.scarceFrom >= r.patience():
		if now-d.stayUntil > longestStay {
			d.stay = 0
		}
		d.stay = min(max(2*d.stay, budget.Settle), longestStay)
		d.needed, d.scarceFrom, d.stayUntil = true, 0, now+d.stay
	}
}

// patience outlasts a reboot of the stable machines, if there have been enough of them. While those in reach can
// still take puts and bear a few crashes it outlasts most cuts too, for to draft every laptop costs more than the cut itself.
func (r *Role) patience() time.Duration {
	least := leastPatience
	if r.draft.hadPlenty && r.draft.stable >= 2*placement.SafeCopies && r.withRoom() >= placement.SafeCopies {
		least = mostPatience
	} else if r.draft.hadPlenty && r.draft.stable >= placement.SafeCopies {
		least = budget.Settle * 3 / 2
	} else if r.draft.isNew { // among many that start together, the ring is not yet right enough to lead to one
		least = 2 * budget.Settle
	} else if r.draft.firstRun && r.draft.stable > 0 && r.draft.stable < placement.SafeCopies && !r.draft.hadPlenty { // more labs may be starting with it
		least = min(max(least, time.Duration(r.env.Overlay.Population())*firstPatiencePerNode), 2*budget.Settle)
	}
	if r.draft.stable > 0 && len(r.env.Overlay.Keepers().List) >= peer.WindowSize { // laptops that are about to resign may have crowded the labs out
		least = max(least, 3*budget.Settle)
	}
	return min(max(time.Duration(r.env.Overlay.Population())*patiencePerNode, least), mostPatience)
}

// withRoom counts the keepers in view that take new copies.
func (r *Role) withRoom() (count int) {
	for _, k := range r.env.Overlay.Keepers().List {
		if k.Weight > 0 {
			count++
		}
	}
	return count
}
