package reconfig

import (
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/quorum"
)

// MayRecord guesses whether a partition can record a key, and asks nobody: every member that is in this node's view
// is taken to answer, as the run in which it was last met.
// A keeper that is only on the partition's preference list goes by the nearest partition that it keeps, which has most of the same members.
func (r *Reconfigurer) MayRecord(p partition.ID) bool {
	if list, _ := placement.PreferenceList(r.Overlay.Keepers(), p); placement.Includes(list, r.Self.ID) {
		p = r.Role.Ranges().Nearest(p)
	}
	return !r.presumed(p).refuses()
}

func (r *Reconfigurer) presumed(p partition.ID) piece {
	mine := r.Index.Vote(p)
	votes := []quorum.Vote{mine}
	for _, m := range mine.History.Current().Members {
		if met, has := r.Met(m.ID); has {
			m = met
		}
		if r.InView(m.ID) && m.ID != r.Self.ID {
			votes = append(votes, quorum.Vote{Member: m, History: mine.History})
		}
	}
	return piece{span: partition.Span{First: p, Last: p}, votes: votes, orders: r.Index.OrdersOn(p)}
}

// Outlook is MayRecord, corrected by what the partition's leader has heard from the members. Any other node's word is only passing.
func (r *Reconfigurer) Outlook(now peer.Time, p partition.ID) env.Outlook {
	guess := r.presumed(p).obstacle()
	if guess == env.NoObstacle {
		return env.Outlook{}
	}
	i := slices.IndexFunc(r.leaders, func(l *leader) bool { return l.span.Contains(p) })
	if i < 0 {
		return env.Outlook{Obstacle: guess, Passing: true}
	}
	l := r.leaders[i]
	if l.counts.guessed && l.counts.refusing == 0 { // it has asked nobody, and the members may be beyond its view
		return env.Outlook{}
	}
	pieces := l.pieces()
	heard := pieces[slices.IndexFunc(pieces, func(heard piece) bool { return heard.span.Contains(p) })]
	if heard.obstacle() == env.NoQuorum && !slices.ContainsFunc(heard.history().Pending(), l.foundMissing) {
		return env.Outlook{} // its own calls are behind, as when many labs resign at once. They still vote
	}
	changing := now-max(l.movedAt, l.change.proposedAt) < budget.Settle
	return env.Outlook{Obstacle: heard.obstacle(), Passing: l.hasUnheard() || changing || l.pause == standingBy}
}

// foundMissing reports whether the leader knows of a member's absence from a call of its own.
func (l *leader) foundMissing(m quorum.Member) bool {
	f := find(l.followers, m.ID)
	return l.waitsInVainFor(m) && (f == nil || f.link != presumedGone)
}

func (p piece) obstacle() env.Obstacle {
	switch {
	case !p.refuses():
		return env.NoObstacle
	case p.history().Empty():
		return env.NoHistory
	case p.tally().PutsAwaitVouch():
		return env.Rebooted
	case p.tally().HasUnvouched():
		return env.LostAndRebooted
	}
	return env.NoQuorum
}
