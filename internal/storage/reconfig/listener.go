package reconfig

import (
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/belief"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/storage/report"
)

// listener passes on to a node's leaders and to its member what exchanges and orders have shown.
type listener struct{ *Reconfigurer }

func (r listener) Merged(now peer.Time, from peer.Contact, theirs *report.Report) {
	r.deputy.lookAt = 0
	if theirs.AsLeader {
		if r.deputy.disbelieved == from.ID {
			r.deputy.disbelieved = 0
		}
		r.member.spoke(now, theirs.Span, true)
		for _, l := range r.leaders {
			l.overhear(now, from, theirs)
		}
		return
	}
	for _, l := range r.leaders {
		if l.span.Overlaps(theirs.Span) {
			l.heardUnasked(now, from, theirs)
		}
	}
}

// Renewed drops what a keeper's former run has reported. An heir tells only the first keeper of each list, and a quick reboot
// does not show in the view. So a deputy would go on proposing the former run for a minute.
func (r listener) Renewed(now peer.Time, m quorum.Member) {
	r.deputy.lookAt = 0
	for _, l := range r.leaders {
		f := find(l.followers, m.ID)
		if f != nil && !f.calling && !l.isFirstInList() {
			*f = follower{Contact: f.Contact, listed: f.listed, notUntil: max(now, f.heardAt+budget.Call)} // clones may take turns
			l.reviewAt = 0
		}
	}
}

func (r listener) Disbelieved(p partition.ID, id ring.ID) bool {
	return slices.ContainsFunc(r.leaders, func(l *leader) bool {
		f := find(l.followers, id)
		return l.span.Contains(p) && f != nil && f.isSilent() && f.disbelieved
	})
}

// Refused has the leader raise the floor above configurations that it would not take. Nothing else retires them,
// since their other members may never hear of them. Meanwhile their teller leaves every read in doubt, and cannot drain.
func (r listener) Refused(refused *belief.Rumour) {
	const maxLeap = 1 << 10        // or a forger could use the epochs up
	if len(refused.Configs) == 0 { // it told of a gap
		return
	}
	epoch := refused.Configs[len(refused.Configs)-1].Epoch
	if epoch > r.Index.Vote(refused.First).History.Newest().Epoch+maxLeap {
		return
	}
	if refused.ByLeader && refused.Dispensable && r.isDeputyOf(refused.Teller) {
		r.deputy.disbelieved = refused.Teller
	}
	for _, l := range r.leaders {
		if l.span.Overlaps(refused.Span) {
			l.refusedEpoch = max(l.refusedEpoch, epoch)
			if f := find(l.followers, refused.Teller); f != nil {
				f.disbelieved = true
			}
		}
	}
}

// Ordered has the leaders look again at once.
func (r listener) Ordered() {
	for _, l := range r.leaders {
		l.reviewAt = 0
	}
}

// Vouched also has them call their followers without delay.
func (r listener) Vouched() {
	r.Ordered()
	for _, l := range r.leaders {
		for _, f := range l.followers {
			if !f.isSilent() {
				f.tries, f.notUntil = 0, 0
			}
		}
	}
}
