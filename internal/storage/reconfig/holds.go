package reconfig

import (
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/neighbours"
	"driftwood/internal/storage/quorum"
)

// A hold is why a change that has a cause waits all the same. Each wave of changes costs a keeper as much whatever it changes,
// so those that wait become one.
type hold string

const (
	noHold hold = ""
	// This comes before any cause is looked for.
	wouldShrink hold = "keepers that are alive do not answer"
)

// holds are tried in this order. The last has effects, and so is reached only if no other applies.
var holds = []struct {
	hold    hold
	applies func(l *leader, now peer.Time, p proposal) bool
}{
	{"one member keeps restarting", (*leader).isRestless},
	{"a silent campus may only be cut off", (*leader).keepsCampus},
	{"the list is still moving", func(l *leader, now peer.Time, _ proposal) bool { return l.waitsForList(now) }},
	{"a split may heal", (*leader).awaitsHeal},
	{"it has just been changed behind a cut", (*leader).hasJustChanged},
	{"the rest of a campus may be booting", (*leader).awaitsCampus},
}

func (l *leader) holdOn(now peer.Time, p proposal) hold {
	for _, row := range holds {
		if row.applies(l, now, p) {
			return row.hold
		}
	}
	return noHold
}

// maxRestless members in crash loops are too few for a quorum.
const maxRestless = 2

// isRestless reports whether the last proposals were all for a member or two, and nothing waits for another. A change for each reboot in a crash loop
// would leave no room for those that matter.
func (l *leader) isRestless(now peer.Time, p proposal) bool {
	isTheSame := len(p.changed(nil)) > 0 && len(p.changed(l.restless)) == len(l.restless) && len(l.restless) <= maxRestless
	return !l.counts.any() && isTheSame && l.restlessFor >= 2*len(l.restless) && now-l.change.proposedAt < 2*budget.Settle
}

// keepsCampus reports whether a proposal would give up some margin for a campus that has only just fallen silent, while nothing waits for it.
func (l *leader) keepsCampus(now peer.Time, p proposal) bool {
	return !l.counts.any() && !l.pressed && now-l.change.wantedAt < l.Waits.Campus && l.dropsCampus(p.pieces[0].history().Newest(), without(p.next, p.kept))
}

// dropsCampus reports whether a proposal has less margin, and leaves out only whole campuses, which are silent.
// If others go too, a wait would let the losses add up to a quorum.
func (l *leader) dropsCampus(c, next quorum.Config) bool {
	if slices.ContainsFunc(l.followers, (*follower).waitsToBeOutbid) { // only the proposal brings that one back
		return false
	}
	goesAlone := func(m quorum.Member) bool {
		return !neighbours.HasID(next.Members, m.ID) && slices.ContainsFunc(next.Members, func(kept quorum.Member) bool { return kept.Campus == m.Campus })
	}
	return next.Margin() < c.Margin() && l.missesSome(c, next) && !slices.ContainsFunc(c.Members, goesAlone)
}

// missesSome reports whether a proposal leaves out members that have neither resigned nor been pushed out.
func (l *leader) missesSome(c, next quorum.Config) bool {
	return slices.ContainsFunc(c.Members, func(m quorum.Member) bool {
		f := find(l.followers, m.ID)
		return !neighbours.HasID(next.Members, m.ID) && (f == nil || f.report == nil)
	})
}

// waitsForList reports whether the list is still moving, and the leader can wait for it.
func (l *leader) waitsForList(now peer.Time) bool {
	justBack := l.Index.Start != keyindex.FirstStart && now < min(l.StartedAt+2*l.Waits.Stir, l.movedAt+l.Waits.Still)
	lacksMany := func(h quorum.History) bool {
		return len(h.Current().Members)-len(neighbours.Listed(h.Current(), l.list)) > deadMembers
	}
	if justBack && l.AnyHistory(l.span, lacksMany) { // its view is filling
		return true
	}
	small := func(h quorum.History) bool {
		return !h.Newest().Open || len(h.Newest().Members) < neighbours.SmallestConfig
	}
	pressing := l.pressed || l.counts.refusing > 0 || l.AnyHistory(l.span, l.isEndangered) // deaths may keep coming
	return now < l.stillAt(l.Waits) && !pressing && !l.AnyHistory(l.span, small)
}

// awaitsHeal reports whether lab machines have lost so many that no change would bring the 404s back, while puts go on.
// Most such cuts soon heal, and a change would then cost three times as much to undo.
func (l *leader) awaitsHeal(now peer.Time, p proposal) bool {
	gains := func(p piece) bool {
		c := p.history().Newest()
		return len(c.Members) < peer.WindowSize || c.RetirableBy(quorum.Voters(p.votes)) // a small network's changes are cheap
	}
	needsChange := func(h quorum.History) bool {
		c := h.Current()
		return h.Unsettled() > 1 || l.hasOutrun(c) || l.Index.Orders.Gone.Among(c) != 0 || slices.ContainsFunc(c.Members, l.mayHaveResigned)
	}
	mayWait := l.Role.Stable && !l.pressed && l.counts.refusing == 0 && now-l.change.wantedAt < l.Waits.Drift
	return mayWait && !l.AnyHistory(l.span, needsChange) && !slices.ContainsFunc(p.pieces, gains)
}

// hasJustChanged reports whether a leader whose 404s wait anyway has just made a change that serves its puts. Behind a cut its list fills up
// one keeper at a time, and each change takes three rounds, in which every report also has the configurations that are in doubt.
func (l *leader) hasJustChanged(now peer.Time, p proposal) bool {
	cannotWait := func(each piece) bool {
		h := each.history()
		isSmall := len(h.Newest().Members) < neighbours.SmallestConfig
		return isSmall || !h.Newest().Open || each.refuses() || l.isEndangered(h) || l.compare(now, h.Newest(), p.next).awaited
	}
	isRecent := l.restlessFor > 0 && now-l.change.proposedAt < 2*budget.Settle
	return isRecent && l.Role.Stable && l.counts.doubting > 0 && !l.pressed && !slices.ContainsFunc(p.pieces, cannotWait)
}

// awaitsCampus reports whether a member has rebooted, and others of its campus may be about to come back too. It has them asked.
// After a power cut they come within seconds of each other, and each would bring about a change of its own.
func (l *leader) awaitsCampus(now peer.Time, p proposal) (awaits bool) {
	c := p.pieces[0].history().Current()
	for _, m := range c.Members {
		sharesCut := func(other quorum.Member) bool { return other.Campus == m.Campus && l.HasMetHeirOf(other) }
		f := find(l.followers, m.ID)
		if f == nil || !f.listed || now-l.change.wantedAt >= l.Waits.Still/3 || sharesCut(m) || !slices.ContainsFunc(c.Members, sharesCut) {
			continue
		}
		f.stale = f.stale || !f.isSilent() && max(f.heardAt, f.overheardAt) < l.change.wantedAt-budget.Answer
		awaits = awaits || f.isSilent() || f.stale
	}
	return awaits
}
