package reconfig

import (
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/neighbours"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/storage/report"
)

// While keepers multiply, every list would change again and again. So a leader whose configuration still works stands by until they stop.

// awaitsView reports whether a new keeper's short list may only be all that it has found so far. Many such leaders would propose
// overlapping lists of a few members, and each of those would have to be retired everywhere.
func (l *leader) awaitsView(now peer.Time) bool {
	isNew := l.Index.Start == keyindex.FirstStart && now < l.Role.TurnCameAt()+2*budget.Settle
	isSettled := l.Growth.Small && now-l.movedAt >= l.Waits.Still
	isEarly := func(h quorum.History) bool { return len(h.Current().Members) < neighbours.SmallestConfig }
	return isNew && !isSettled && len(l.list) < peer.WindowSize && l.AnyHistory(l.span, isEarly) && l.Overlay.Population() >= peer.WindowSize
}

// awaitsWave reports whether a wave of keepers has yet to show in full in the views. Until then a view has holes, and its lists are wrong.
// The configurations from before the wave serve meanwhile, unless they are a network's first.
func (l *leader) awaitsWave(now peer.Time) bool {
	isFirst := l.isFounding() && l.Overlay.Keepers().Count() < 2*peer.WindowSize
	isDeadLab := func(m quorum.Member) bool { return l.Directory.Labs.IsLost(m.ID) && l.HasLeftView(m.ID) }
	needsLeader := func(h quorum.History) bool {
		return h.Unsettled() > 1 || l.HasRebooted(h) || slices.ContainsFunc(h.Current().Members, isDeadLab)
	}
	return l.boom.Large && l.Growth.Lately(now, neighbours.GrowthStep*2) && !isFirst && !l.AnyHistory(l.span, needsLeader)
}

// standsBy reports whether the leader leaves its partitions alone, since they have only gained keepers, and are gaining more.
func (l *leader) standsBy(now peer.Time) bool {
	if now < l.change.busyUntil || l.AnyHistory(l.span, l.wouldSpread) {
		return false
	}
	needsLeader := func(h quorum.History) bool {
		c := h.Current()
		hasLost := slices.ContainsFunc(c.Members, l.seemsGone) || l.Index.Orders.Gone.Among(c) != 0
		return h.Unsettled() > 1 || hasLost || l.HasRebooted(h) || l.awaited(h) || !h.Empty() && len(l.list) == peer.WindowSize && l.hasOutrun(c)
	}
	return l.awaitsView(now) || l.awaitsWave(now) || l.Growth.Lately(now, 0) && !l.AnyHistory(l.span, needsLeader)
}

// wouldSpread reports whether a working configuration could not bear the loss of a campus, and one with a boom's newcomers could.
// That change does not wait for the boom's end, which may be minutes away.
func (l *leader) wouldSpread(h quorum.History) bool {
	c, next := h.Current(), quorum.Config{}
	if !l.boom.Lately || len(c.Members) < neighbours.SmallestConfig || c.Spread() {
		return false
	}
	for _, k := range l.list {
		next.Members = append(next.Members, quorum.Member{ID: k.ID, Campus: k.Campus})
	}
	return next.Spread()
}

// guessCounts is count for a leader that has stood by, and has only its view to go on.
func (l *leader) guessCounts() {
	l.counts.refusing, l.counts.doubting = 0, 0
	l.counted = l.counted || l.Index.Start == keyindex.FirstStart // a view does not show who has rebooted with this node
	for _, mine := range l.Index.In(l.span) {
		h := mine.Value.History
		present := slices.DeleteFunc(h.Pending(), func(m quorum.Member) bool { return l.seemsGone(m) && !l.mayHaveResigned(m) })
		if _, records := h.Current().Backers(present); !records || len(h.Current().Members) < quorum.MinMembers {
			l.counts.refusing += mine.Len()
		}
		if !h.SoundAmong(present) {
			l.counts.doubting += mine.Len()
		}
	}
}

// standBy is all that it does meanwhile. It gets a history, so that clients are led to the members.
func (l *leader) standBy(now peer.Time) {
	if l.AnyHistory(l.span, quorum.History.Empty) {
		l.scout(now)
	} else {
		l.briefSuccessors(now)
	}
	l.fetchHistory(now)
}

// scout asks one follower for a history, and then twice as many each time, since whoever has one spells it out.
func (l *leader) scout(now peer.Time) {
	room := 1
	for _, f := range l.followers {
		if f.calling {
			room--
		} else if f.heardAt != 0 {
			room++
		}
	}
	for _, f := range l.followers {
		if room > 0 && f.listed && !f.calling && f.heardAt == 0 {
			room--
			l.contact(now, f)
		}
	}
}

// hasOnlyBeenScouted reports whether a follower's report is from before the leader had a history to give it.
func (f *follower) hasOnlyBeenScouted() bool {
	return f.listed && f.report != nil && !f.report.CatchingUp && slices.ContainsFunc(f.report.Runs, func(theirs report.Run) bool { return theirs.Value.History.Empty() })
}

// briefSuccessors gives the history to those who would lead if the laptops resigned, as they may at any moment.
func (l *leader) briefSuccessors(now peer.Time) {
	for i, k := range l.list[:min(len(l.list), peer.WindowSize/2)] {
		f := find(l.followers, k.ID)
		if i > 0 && l.list[i-1].Stable {
			return
		}
		if f != nil && !f.calling && now >= f.notUntil && !l.hasHistory(f) {
			l.contact(now, f)
		}
	}
}

// hasHistory reports whether a follower is thought to know a configuration that can record keys, for all of the leader's span.
func (l *leader) hasHistory(f *follower) bool {
	unborn := func(theirs report.Run) bool { return len(theirs.Value.History.Current().Members) < quorum.MinMembers }
	if f.report != nil && !slices.ContainsFunc(f.report.Runs, unborn) {
		return true
	}
	return !slices.ContainsFunc(l.Index.In(l.span), func(mine report.Run) bool {
		return !unborn(mine) && !neighbours.HasID(mine.Value.History.Current().Members, f.ID)
	})
}
