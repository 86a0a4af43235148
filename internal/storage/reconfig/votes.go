package reconfig

import (
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/storage/neighbours"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/storage/report"
)

// A configuration whose missing votes add up to a quorum can never be retired, and only the operator can then end the doubt.
// So two kinds of work race against the next failure, and never wait for the ceiling on upkeep: giving a machine that is back its vote,
// and replacing the dead in a configuration that can bear few more. See journal/decisions/votes-before-the-ceiling.md.

// restoresVotes reports whether the leader's work on a history is of either kind.
func (l *leader) restoresVotes(h quorum.History) bool {
	return l.awaitsHeir(h) || l.hasVacancy(h) || l.isEndangered(h)
}

// awaitsHeir reports whether a member is back in another run, which has yet to take its place, or to hand off for it.
func (l *leader) awaitsHeir(h quorum.History) bool {
	hasHeir := func(m quorum.Member) bool { return l.HasMetHeirOf(m) || l.Index.Member.HeirOf(m) }
	isEmptied := func(m quorum.Member) bool { latest, met := l.Met(m.ID); return met && !latest.ActsFor(m) }
	return slices.ContainsFunc(h.Current().Members, isEmptied) ||
		slices.ContainsFunc(h.Active, func(c quorum.Config) bool { return slices.ContainsFunc(c.Pending(), hasHeir) })
}

// hasVacancy reports whether the current configuration is smaller than the preference list, so that some keeper has no vote and is needed.
// While a fleet outgrows its first configurations, many more keepers are about to come. That then counts only if one is back.
func (l *leader) hasVacancy(h quorum.History) bool {
	size := len(h.Current().Members)
	outgrown := l.boom.Large || l.boom.Lately && size < neighbours.LargeConfig && l.Overlay.Keepers().Count() > peer.WindowSize
	return size > 0 && size < len(l.list) && (!outgrown || slices.ContainsFunc(l.list, l.IsBack))
}

// isEndangered reports whether some configuration can still be retired, and a few more deaths would end that.
func (l *leader) isEndangered(h quorum.History) bool {
	return slices.ContainsFunc(h.Active, func(c quorum.Config) bool {
		present := slices.DeleteFunc(slices.Clone(c.Members), l.seemsGone)
		return !c.Settled() && c.RetirableBy(present) && isDepleted(c, len(c.Members)-len(present))
	})
}

// isDepleted reports whether a configuration that has lost so many members has little slack left.
func isDepleted(c quorum.Config, gone int) bool {
	return gone > deadMembers || gone > 0 && len(c.Members) < neighbours.LargeConfig
}

// lacksVote reports whether this node has rebooted, and by a history does not count as voting yet. listed says that it keeps that partition.
func (r *Reconfigurer) lacksVote(h quorum.History, listed bool) bool {
	members := h.Current().Members
	isNeeded := listed && r.Index.HasRebooted() && len(members) < peer.WindowSize && !slices.Contains(members, r.Index.Member)
	return isNeeded || hasFormerRun(h, r.Index.Member)
}

// seemsOutdated reports whether most members of the current configuration have left the view.
func (r *Reconfigurer) seemsOutdated(h quorum.History) bool {
	return 2*r.CountGone(h.Current().Members) > len(h.Current().Members)
}

// awaitsVote reports whether the follower, when it last reported, had yet to hear that its former run is retired.
func (f *follower) awaitsVote() bool {
	return f.report != nil && slices.ContainsFunc(f.report.Runs, func(theirs report.Run) bool { return hasFormerRun(theirs.Value.History, f.report.Member) })
}

// hasFormerRun reports whether a configuration that still waits for some machine has a member to which m is heir.
// Until none has, m does not count as voting.
func hasFormerRun(h quorum.History, m quorum.Member) bool {
	return slices.ContainsFunc(h.Active, func(c quorum.Config) bool { return !c.Settled() && slices.ContainsFunc(c.Members, m.HeirOf) })
}
