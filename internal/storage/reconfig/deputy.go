package reconfig

import (
	"cmp"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/quorum"
)

// A keeper in a crash loop stays first in its list, and never finishes a change. So the second keeper, its deputy,
// leads as well when the first has kept restarting, or has left dead members in place: it may crash before it says a word.
type deputy struct {
	restartedAt peer.Time // when the leader was last seen to restart
	troubledAt  peer.Time // since when either sign has shown, or zero
	until       peer.Time // it stands in until then, or zero
	restedAt    peer.Time // dead members may be beyond any leader's help, so they count again only from then
}

const (
	// deputyPatience outlasts any change that a well leader makes.
	deputyPatience = 15 * time.Second
	standIn        = 2 * budget.Settle
)

// review reports whether the deputy has begun or ceased to stand in.
func (d *deputy) review(now peer.Time, hasDead bool) (changed bool) {
	was := d.until != 0
	looping := d.restartedAt != 0 && now-d.restartedAt < budget.Settle
	if d.troubledAt = cmp.Or(d.troubledAt, now); !looping && (!hasDead || now < d.restedAt) {
		d.troubledAt = 0
	}
	if d.troubledAt != 0 && now-d.troubledAt >= deputyPatience {
		d.until, d.restedAt = now+standIn, now+standIn+budget.Refresh
	} else if now >= d.until {
		d.until = 0
	}
	return was != (d.until != 0)
}

func (r *Reconfigurer) isDeputy(own placement.Range) bool {
	return len(own.Keepers) > 1 && own.Keepers[1].ID == r.Self.ID
}

// Restarted is told when a node's messages show a new run.
func (r *Reconfigurer) Restarted(now peer.Time, id ring.ID) {
	if slices.ContainsFunc(r.Role.Ranges(), func(own placement.Range) bool { return r.isDeputy(own) && own.Keepers[0].ID == id }) {
		r.deputy.restartedAt = now
	}
}

// neglected reports whether a range's newest configuration has more dead members than a leader would leave.
func (r *Reconfigurer) neglected(own placement.Range) bool {
	if !r.isDeputy(own) {
		return false
	}
	dead := r.countGone(r.Index.Vote(own.Last).History.Newest().Members)
	return dead > deadMembers || dead == deadMembers && r.Role.Stable
}

// hasLeftView reports whether this node's view would show a node if it were a keeper, and does not.
func (r *Reconfigurer) hasLeftView(id ring.ID) bool {
	_, inView := r.Directory.InView(id)
	return !inView && r.Overlay.Keepers().Arc.Contains(id)
}

// countGone counts the members that have left the view.
func (r *Reconfigurer) countGone(members []quorum.Member) int {
	return len(slices.DeleteFunc(slices.Clone(members), func(m quorum.Member) bool { return !r.hasLeftView(m.ID) }))
}
