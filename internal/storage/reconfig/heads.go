package reconfig

import (
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/neighbours"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/storage/report"
)

// While keepers multiply, every list would change again and again, and each old member would be called by all the
// leaders that have come since. So leaders then stand by, and only a few act, each for a whole block of partitions:
//
//  1. A configuration is sparse once newcomers have over half of the list.
//  2. It is replaced a block at a time, by the block's first keeper, its head, with that one's own list.
//  3. A block is a sixteenth of the configuration's width, or a dozen keepers' partitions if that is more.
//     So a member answers a few dozen heads, however the fleet has grown, and the blocks narrow as in a tree.
//  4. Where no head acts, ever smaller blocks get their turn, and at last every leader acts for itself.
//
// Once the lists are still, each leader takes its own partitions over as usual. Package neighbours has the sizes of the blocks.

// maxHeaded is the runs of a block that one leader may take on, since each of its reports has them all.
const maxHeaded = 8

// isSparse is the first rule. Those who have died have not made way for newcomers, and those who return are none.
// A node that has just restarted cannot tell. Those of a boom come in waves (package role), each too small to be worth a head.
func (l *leader) isSparse(c quorum.Config) bool {
	if len(l.list) < peer.WindowSize || len(c.Members) == 0 || l.HasOnlyRestarted() || l.boom.Lately {
		return false
	}
	pushedOut := func(m quorum.Member) bool { return !placement.Includes(l.list, m.ID) && !l.HasLeftView(m.ID) }
	isNew := func(k peer.Info) bool { return neighbours.HasID(c.Members, k.ID) || !l.IsBack(k) }
	left := len(slices.DeleteFunc(slices.Clone(c.Members), pushedOut))
	bearsThreeDeaths := c.Quorum() > 3                                // as half a list does
	if l.Role.Stable && bearsThreeDeaths && 2*left > len(c.Members) { // a pilot's still works, and a change now would soon need another
		return false
	}
	return left < peer.WindowSize/2 && left+len(slices.DeleteFunc(slices.Clone(l.list), isNew)) < peer.WindowSize/2
}

// A turn counts the time for which a leader has seen one configuration stay sparse.
type turn struct {
	of       quorum.ConfigID
	since    peer.Time
	headedAt peer.Time // when a head last called
}

// blockSize is that of the blocks whose turn it is at a partition. It is zero once every leader is to act for itself.
func (l *leader) blockSize(now peer.Time, p partition.ID) int {
	least := neighbours.LeastBlock(l.Overlay.Keepers().List, p)
	size := max(least, neighbours.ShareOf(neighbours.Oldest(l.Index.Vote(p).History), p)) >> ((now - l.turn.since) / neighbours.TurnTime)
	if size < least {
		return 0
	}
	return size
}

// leavesToHead reports whether one of the leader's configurations is sparse, and a head may yet replace it. It makes this node one in its turn.
func (l *leader) leavesToHead(now peer.Time) bool {
	sparse := slices.DeleteFunc(l.Index.In(l.span), func(mine report.Run) bool { return !l.isSparse(neighbours.Oldest(mine.Value.History)) })
	if len(sparse) == 0 {
		l.turn = turn{}
		return false
	}
	p := l.span.Roundest()
	if !slices.ContainsFunc(sparse, func(mine report.Run) bool { return mine.Contains(p) }) {
		p = sparse[0].Roundest()
	}
	if current := l.Index.Vote(p).History.Current(); current.ConfigID != l.turn.of || l.turn.since == 0 {
		l.turn = turn{of: current.ConfigID, since: l.turnsFrom(now, current)}
	}
	size := l.blockSize(now, p)
	if size != 0 && size <= p.Roundness() && l.Growth.Lately(now, neighbours.HeadTime) && !l.headsBlock() {
		head := &leader{Reconfigurer: l.Reconfigurer, span: partition.Block(p, size), list: l.list, turn: l.turn, startAt: now, change: change{proposedAt: now}}
		head.share = neighbours.ShareOf(neighbours.Oldest(l.Index.Vote(p).History), p)
		l.leaders = append(l.leaders, head)
	}
	isHeaded := l.turn.headedAt != 0 && now-l.turn.headedAt < neighbours.TurnTime || l.headsBlock()
	return size != 0 || isHeaded && now-l.turn.since < neighbours.HeadTime
}

// turnsFrom is when the first turn at a configuration began. If that takes no puts, the heads have had their turns while the leader
// sought it: the end of a block that its head left out would else wait for both in a row.
func (l *leader) turnsFrom(now peer.Time, c quorum.Config) peer.Time {
	if len(c.Members) >= quorum.MinMembers || l.fetching.since == 0 {
		return now
	}
	return min(now, l.fetching.since+neighbours.TurnTime)
}

// awaitsView reports whether a new keeper's short list, or wide span, may only be all that it has found so far. Many such leaders would propose
// overlapping lists of a few members, and each of those would have to be retired everywhere.
func (l *leader) awaitsView(now peer.Time) bool {
	isNew := l.Index.Start == keyindex.FirstStart && now < l.Role.TurnCameAt()+2*budget.Settle
	isSettled := l.Growth.Small && now-l.movedAt >= l.Waits.Still
	isEarly := func(h quorum.History) bool { return len(h.Current().Members) < neighbours.SmallestConfig }
	if !isNew || isSettled || !l.AnyHistory(l.span, isEarly) || l.Overlay.Population() < peer.WindowSize {
		return false
	}
	reach := ring.Arc{First: l.Self.ID, Last: l.list[len(l.list)-1].ID}.Share()
	return len(l.list) < peer.WindowSize || l.span.Arc().Share() > reach/2
}

// awaitsWave reports whether a wave of keepers has yet to show in full in the views. Until then a view has holes, and its lists are wrong.
// The configurations from before the wave serve meanwhile, unless they are a network's first.
func (l *leader) awaitsWave(now peer.Time) bool {
	isFirst := l.isFounding() && l.Overlay.Keepers().Count() < 2*peer.WindowSize
	isDeadLab := func(m quorum.Member) bool { return l.Directory.IsLost(m.ID) && l.HasLeftView(m.ID) }
	needsLeader := func(h quorum.History) bool {
		return h.Unsettled() > 1 || l.HasRebooted(h) || slices.ContainsFunc(h.Current().Members, isDeadLab)
	}
	return l.boom.Large && l.Growth.Lately(now, neighbours.TurnTime*2) && !isFirst && !l.AnyHistory(l.span, needsLeader)
}

// standsBy reports whether the leader leaves its partitions alone, since they have only gained keepers, and are gaining more or have a head.
func (l *leader) standsBy(now peer.Time) bool {
	if l.isHead() || now < l.change.busyUntil || l.AnyHistory(l.span, l.wouldSpread) {
		return false
	}
	needsLeader := func(h quorum.History) bool {
		c := h.Current()
		hasLost := slices.ContainsFunc(c.Members, l.seemsGone) || l.Index.Orders.Gone.Among(c) != 0
		return h.Unsettled() > 1 || hasLost || l.HasRebooted(h) || l.awaited(h) || !h.Empty() && len(l.list) == peer.WindowSize && l.hasOutrun(c)
	}
	return l.awaitsView(now) || l.awaitsWave(now) || l.leavesToHead(now) || l.Growth.Lately(now, 0) && !l.AnyHistory(l.span, needsLeader)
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
	l.priority = urgent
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

// hasOnlyBeenScouted reports whether a follower's report is from before the leader had a history to give it. A head may have since.
func (f *follower) hasOnlyBeenScouted() bool {
	return f.listed && f.report != nil && !f.report.CatchingUp && slices.ContainsFunc(f.report.Runs, func(theirs report.Run) bool { return theirs.Value.History.Empty() })
}

// briefSuccessors gives the history to those who would lead if the laptops resigned, as they may at any moment.
func (l *leader) briefSuccessors(now peer.Time) {
	for i, k := range l.list[:min(len(l.list), neighbours.BlockKeepers)] {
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

func (l *leader) isHead() bool { return l.share != 0 }

func (r *Reconfigurer) headsBlock() bool { return slices.ContainsFunc(r.leaders, (*leader).isHead) }

// isAnothers reports whether another leader has taken over some of a head's block.
func (l *leader) isAnothers(h quorum.History, p partition.ID) bool {
	if !l.isHead() || h.Empty() || l.hasProposed(h.Newest()) {
		return false
	}
	return !l.isSparse(neighbours.Oldest(h)) || neighbours.ShareOf(neighbours.Oldest(h), p) < l.share/2
}

func (l *leader) hasProposed(c quorum.Config) bool { return neighbours.ProposerOf(c) == l.Self.ID }

// skips reports whether a head has no more to decide on a piece. It makes one change, since the next may need a smaller block.
func (l *leader) skips(p piece) bool {
	return l.isAnothers(p.history(), p.span.First) || l.isHead() && l.hasReplaced(p.history())
}

// gathers reports whether a head waits until it can change all of its block at once.
func (l *leader) gathers(now peer.Time, ready, all []piece) bool {
	return l.isHead() && len(ready) < len(all) && now-l.startAt < budget.Call
}

// hasReplaced reports whether the current configuration is one that the head has made in this post.
func (l *leader) hasReplaced(h quorum.History) bool {
	return l.hasProposed(h.Current()) && h.Current().Epoch > l.turn.of.Epoch
}

// narrow ends a head's block at the first run of another's that has nothing to do behind it, and reports whether any is left.
func (l *leader) narrow() bool {
	if runs := l.Index.In(l.span); len(runs) > maxHeaded && l.change.busyUntil == 0 {
		l.span.Last = runs[maxHeaded-1].Last
	}
	for _, mine := range slices.Backward(l.Index.In(l.span)) {
		h := mine.Value.History
		switch anothers := l.isAnothers(h, mine.First); {
		case anothers && mine.First == l.span.First:
			return false
		case anothers:
			l.span.Last = mine.First - 1
		case !l.hasReplaced(h):
			return true
		}
	}
	return true
}

// isDone reports whether a head has seen its change through, or should give up.
func (l *leader) isDone(now peer.Time) bool {
	overtaken := !placement.Includes(l.list[:min(len(l.list), neighbours.MayLead)], l.Self.ID)
	if now-l.startAt >= neighbours.HeadTime || overtaken {
		return true
	}
	runs := l.Index.In(l.span)
	untold := func(f *follower) bool { return f.report != nil && !l.agreesWith(f, runs) }
	return l.hasFinished(runs) && (now >= l.change.busyUntil+budget.Call || !slices.ContainsFunc(l.followers, untold))
}

func (l *leader) hasFinished(runs []report.Run) bool {
	return !slices.ContainsFunc(runs, func(mine report.Run) bool {
		h := mine.Value.History
		return !l.isAnothers(h, mine.First) && (h.Unsettled() != 1 || l.isSparse(h.Current()) && !l.hasReplaced(h))
	})
}

// tellsLater reports whether a head keeps its news from a follower until it has finished. It may first have to see others'
// changes through, in which that one has no part.
func (l *leader) tellsLater(f *follower, runs []report.Run) bool {
	if !l.isHead() || f.report == nil || f.stale || l.hasFinished(runs) {
		return false
	}
	return !slices.ContainsFunc(runs, func(mine report.Run) bool {
		h, isNeeded := mine.Value.History, false
		for _, c := range h.Active {
			isNeeded = isNeeded || neighbours.HasID(c.Pending(), f.ID) && (c.ConfigID != h.Newest().ConfigID || f.report.CatchingUp)
		}
		theirs, _ := f.report.Vote(mine.First)
		return isNeeded || l.hasReplaced(h) && theirs.History.Current().Compare(h.Current().ConfigID) < 0
	})
}

// reviewHead brings this node's post as a head up to date, or ends it. Its list stays as it is once the change has begun.
func (r *Reconfigurer) reviewHead(now peer.Time) {
	i := slices.IndexFunc(r.leaders, (*leader).isHead)
	if i < 0 {
		return
	}
	head := r.leaders[i]
	if list, complete := placement.PreferenceList(r.Overlay.Keepers(), head.span.First); complete && head.change.busyUntil == 0 {
		head.list = list
	}
	head.reviewAt = 0
	hasBlock := head.narrow()
	if !hasBlock || head.isDone(now) {
		r.leaders = slices.Delete(r.leaders, i, i+1)
	}
}
