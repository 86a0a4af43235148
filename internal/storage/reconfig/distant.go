package reconfig

import (
	"cmp"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/neighbours"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/storage/report"
)

// Behind a cut between two campuses that both reach a third, a partition has a leader on each. Each would replace
// the other's configuration for ever, since its members on the far campus are silent. So, as in SWIM (Das, Gupta and
// Motivala), a leader asks its followers about such members. Those that the followers still see are only distant.
// It keeps them, as long as puts and reads can do without them on its own side.

const (
	// viewsAgreeAfter is how long after leaving one view a dead keeper has left them all.
	viewsAgreeAfter = 15 * time.Second
	// seenBy is how many followers must see a member. One alone could have the dead kept.
	seenBy = 2
)

// sought lists the silent members of the newest configurations that have long been out of this node's view.
func (l *leader) sought(now peer.Time) (ids []ring.ID) {
	for _, f := range l.followers {
		isMember := func(h quorum.History) bool { return neighbours.HasID(h.Newest().Members, f.ID) }
		if f.isSilent() && len(ids) < report.MaxSought && l.HasLeftView(f.ID) && l.AnyHistory(l.span, isMember) &&
			now-max(l.StartedAt, l.Directory.LeftAt(f.ID)) >= viewsAgreeAfter {
			ids = append(ids, f.ID)
		}
	}
	return ids
}

// hasSought reports whether every follower has been asked about those members, and else has them asked.
func (l *leader) hasSought(now peer.Time) bool {
	sought, all := l.sought(now), true
	for _, f := range l.followers {
		if f.report != nil && slices.ContainsFunc(sought, func(id ring.ID) bool { return !slices.Contains(f.report.Sought, id) }) {
			f.stale, all = true, false
		}
	}
	return all
}

// distant lists the members of a configuration that are silent here, and that followers see.
func (l *leader) distant(c quorum.Config) (members []quorum.Member) {
	for _, m := range c.Members {
		if f := find(l.followers, m.ID); f == nil || !f.isSilent() || !l.HasLeftView(m.ID) || l.Index.Orders.Gone[m.ID] > c.AsOf {
			continue
		}
		if l.isSeen(m.ID, c) {
			members = append(members, m)
		}
	}
	return members
}

// isSeen reports whether enough followers see a member of a configuration. One is enough if there is no quorum
// without it: it could as well keep the list as it is by backing no proposal.
func (l *leader) isSeen(id ring.ID, c quorum.Config) bool {
	var seeing []quorum.Member
	others := []quorum.Member{l.Index.Member}
	for _, f := range l.followers {
		switch {
		case f.report == nil:
		case f.report.Sees(id):
			seeing = append(seeing, f.report.Member)
		default:
			others = append(others, f.report.Member)
		}
	}
	if len(seeing) != 1 {
		return len(seeing) >= seenBy
	}
	_, without := c.Backers(l.AsMembers(c, others))
	_, with := c.Backers(l.AsMembers(c, append(others, seeing...)))
	return with && !without
}

// spareDistant returns the proposal for those pieces that may need a new configuration though distant members count as alive.
func (l *leader) spareDistant(pieces []piece, next quorum.Config) proposal {
	var rest []piece
	here, all := next.Members, slices.Clone(next.Members)
	for _, p := range pieces {
		c, voters := p.history().Newest(), quorum.Voters(p.votes)
		distant := l.distant(c)
		if len(distant) > 0 && c.Open && c.WorksWith(voters) && l.allAccountedFor(c, distant) &&
			(len(c.Members) == peer.WindowSize || !slices.ContainsFunc(here, func(m quorum.Member) bool { return !c.Includes(m) })) {
			continue
		}
		rest = append(rest, p)
		all = append(all, slices.DeleteFunc(distant, func(m quorum.Member) bool { return neighbours.HasID(all, m.ID) })...)
	}
	start := l.anchor
	slices.SortFunc(all, func(a, b quorum.Member) int { return cmp.Compare(start.DistanceTo(a.ID), start.DistanceTo(b.ID)) })
	both := next
	both.Members = all[:min(len(all), peer.WindowSize)]
	if len(all) > len(here) && both.WorksWith(here) {
		return proposal{pieces: rest, next: both}
	}
	return proposal{pieces: rest, next: next}
}

// allAccountedFor reports whether each member is distant, or is a keeper that answers in the same run.
func (l *leader) allAccountedFor(c quorum.Config, distant []quorum.Member) bool {
	return !slices.ContainsFunc(c.Members, func(m quorum.Member) bool {
		f := find(l.followers, m.ID)
		answers := f != nil && f.report != nil && f.report.Member == m && f.report.Keeper
		return m != l.Index.Member && !answers && !slices.Contains(distant, m)
	})
}
