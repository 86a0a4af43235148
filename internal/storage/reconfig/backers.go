package reconfig

import (
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/neighbours"
	"driftwood/internal/storage/quorum"
)

// A proposal opens once a quorum has synced it, so a leader need not tell all of a large configuration of each step.

// chooseBackers spares the members of large configurations that a quorum can do without. They hear of a proposal
// once it is open, and of a retirement at the next call. No read is covered without a backer, who knows of both.
func (l *leader) chooseBackers() {
	voters := []quorum.Member{l.Index.Member}
	for _, f := range l.followers {
		if f.spared = f.listed && f.report != nil && !f.report.CatchingUp && !f.report.Draining; f.spared {
			voters = append(voters, f.report.Member)
		}
	}
	for _, run := range l.Index.In(l.span) {
		c := run.Value.History.Current()
		backers, _ := c.Backers(l.AsMembers(c, voters))
		for _, f := range l.followers {
			f.spared = f.spared && len(c.Members) >= neighbours.SmallestConfig && c.Includes(f.report.Member) && !neighbours.HasID(backers, f.ID)
		}
	}
}

// chooseCanvass marks those who must see a proposal before it opens: a quorum of each run, with members that have left the list
// only if the rest are too few. While a fleet grows those are many.
func (l *leader) chooseCanvass() {
	var able []*follower
	voters := []quorum.Member{l.Index.Member}
	for _, f := range l.followers {
		if f.backs = f.report == nil || f.report.CatchingUp || f.report.Draining || !f.report.Keeper; !f.backs {
			able, voters = append(able, f), append(voters, f.report.Member)
		}
	}
	for _, run := range l.Index.In(l.span) {
		c := run.Value.History.Current()
		backers, enough := c.Backers(l.AsMembers(c, voters))
		for _, f := range able {
			f.backs = f.backs || !enough || len(c.Members) < neighbours.SmallestConfig || neighbours.HasID(backers, f.ID) && neighbours.HasID(c.Members, f.ID)
		}
	}
}

// isBystander reports whether a proposal can open without a follower, which is not in it or has just said that it keeps.
func (l *leader) isBystander(now peer.Time, f *follower) bool {
	return !f.backs && (!f.listed || now-f.heardAt < 2*budget.Call)
}

// isFreshNewcomer reports whether a follower cannot back a proposal, and has just said that it keeps, so that it need not see it.
func (l *leader) isFreshNewcomer(now peer.Time, f *follower) bool {
	isMember := func(h quorum.History) bool {
		return slices.ContainsFunc(h.Active, func(c quorum.Config) bool { return c.Open && neighbours.HasID(c.Members, f.ID) })
	}
	return f.report != nil && now-f.heardAt < 2*budget.Call && !l.AnyHistory(l.span, isMember)
}
