package reconfig

import (
	"slices"

	"driftwood/internal/storage/neighbours"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
)

// This file says what a leader may do with the votes that it has. It reads no clock.

// With so many configurations in doubt, one more is added only to keep puts going. At maxInDoubt none is.
const manyInDoubt, maxInDoubt = 6, quorum.MaxActive / 4

// A piece is partitions on which the leader and all its followers each have one vote.
type piece struct {
	span   partition.Span
	votes  []quorum.Vote // the leader's first
	orders quorum.Orders
}

func (p piece) history() quorum.History { return p.votes[0].History }

func (p piece) tally() *quorum.Tally {
	t := &quorum.Tally{Orders: p.orders}
	for _, v := range p.votes {
		t.Add(v)
	}
	return t
}

// wouldOpen reports whether a proposal could be opened once every voter had synced it.
func (p piece) wouldOpen(proposal quorum.Config) bool {
	return p.tally().Told(proposal).MayOpen(proposal.ConfigID)
}

// refuses reports whether the voters could take no put.
func (p piece) refuses() bool { return !p.tally().Recorded() }

// awaitsVouch reports whether puts or 404s wait for the operator to vouch for reboots.
func (p piece) awaitsVouch() bool {
	t := p.tally()
	return t.Gap() == quorum.GapAfterReboots || t.PutsAwaitVouch()
}

// A step is what the votes allow a leader to do next. When it does so is for causes.go and holds.go.
type step uint8

const (
	stepWait    step = iota // for votes, for machines or for the operator
	stepOpen                // the newest configuration
	stepPropose             // the next one, once that is due
	stepRefound             // nobody has a history, so start afresh if an order says so
)

// plan chooses the step. abandoned says that the newest configuration, if it is only proposed, had better not open.
func (p piece) plan(next quorum.Config, abandoned bool) step {
	newest := p.history().Newest()
	switch {
	case p.history().Empty():
		return stepRefound
	case newest.Open:
	case abandoned && p.mayTake(next):
		return stepPropose
	case p.tally().MayOpen(newest.ConfigID):
		return stepOpen
	case p.wouldOpen(newest): // it is on its way
		return stepWait
	}
	if p.mayTake(next) {
		return stepPropose
	}
	return stepWait
}

// mayTake reports whether a proposal would be of use. One that cannot open only adds to the doubt.
func (p piece) mayTake(next quorum.Config) bool {
	return len(next.Members) >= quorum.MinMembers && p.mayGrow() && p.wouldOpen(next)
}

// mayGrow reports whether the history may grow. It always may if the current configuration would then be retired.
func (p piece) mayGrow() bool {
	h, voters := p.history(), quorum.Voters(p.votes)
	current := h.Current()
	current.HandedOff = p.orders.Gone.Among(current)
	if h.Unsettled() < manyInDoubt || h.Unsettled() <= maxInDoubt && current.RetirableBy(voters) {
		return true
	}
	const spare = 3
	hasSlack := piece{votes: p.votes[:max(1, len(p.votes)-spare)], orders: p.orders}.tally().Recorded()
	present := slices.DeleteFunc(voters, func(m quorum.Member) bool { return !current.Includes(m) })
	return h.Unsettled() < maxInDoubt && (!hasSlack || 3*len(present) < 2*len(current.Members))
}

// lostNewcomer reports whether a proposal has a member that is new to the partitions, and is silent or has resigned.
// It may be draining, and be switched off in the belief that nobody waits for it.
func (p piece) lostNewcomer(proposal quorum.Config, followers []*follower) bool {
	current := p.history().Current()
	return slices.ContainsFunc(proposal.Members, func(m quorum.Member) bool {
		f := find(followers, m.ID)
		if neighbours.HasID(current.Members, m.ID) || f == nil || f.waitsToBeOutbid() {
			return false
		}
		// The first puts cannot wait until all the laptops that were drafted by mistake have resigned.
		return f.report == nil || !f.report.Keeper && (f.report.Draining || len(current.Members) >= quorum.MinMembers)
	})
}

// inLine has a proposal continue the line of the configurations that it replaces, if it can. Else it starts its own.
func inLine(next quorum.Config, pieces []piece) quorum.Config {
	continued := next
	continued.Line = pieces[0].history().Current().Line
	for _, p := range pieces {
		if line, heldUp := p.history().Line(); heldUp || line != continued.Line || !p.wouldOpen(continued) {
			return next
		}
	}
	return continued
}

// awaitsVoter reports whether a voter has yet to hand off. Even if it is written off, its own word may spare a gap.
func (p piece) awaitsVoter() bool {
	return slices.ContainsFunc(p.votes, func(v quorum.Vote) bool {
		v.History = p.history()
		return !v.HandOff(p.orders).Equal(v.History)
	})
}

// votersKnow reports whether every voter has heard of the configurations whose write-off would leave a gap.
// They believe a gap that they can work out for themselves.
func (p piece) votersKnow() bool {
	return p.history().WrittenOff || !slices.ContainsFunc(p.history().Active, func(c quorum.Config) bool {
		return p.orders.Gone.WereQuorum(c) && slices.ContainsFunc(p.votes, func(v quorum.Vote) bool { return !v.History.Knows(c.ConfigID) })
	})
}
