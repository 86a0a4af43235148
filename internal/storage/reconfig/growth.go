package reconfig

import (
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/quorum"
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
// Once the lists are still, each leader takes its own partitions over as usual.

const (
	fanOut = 16
	// blockKeepers leaves the last list of a block half of the head's.
	blockKeepers = peer.WindowSize / 2
	// maxHeaded is the runs of a block that one leader may take on, since each of its reports has them all.
	maxHeaded = 8
	// turnTime is how long heads have, before blocks of half the size get their turn.
	turnTime = 2 * budget.Call
	// headTime is how long a head tries.
	headTime = 3 * budget.Settle
)

// growth tells whether the keepers after this node are multiplying, by over a hundredth each second.
type growth struct {
	list         []peer.Info
	level, until peer.Time // each newcomer raises the level, and growth lasts while that is ahead of the clock
	wasFull      bool      // its own list, at some time
	small        bool      // the network has less than one list, so changes are cheap
}

// note counts the newcomers. Those that fill the end of the list after deaths are none.
func (g *growth) note(now peer.Time, view peer.Keepers, self ring.ID, isBack func(peer.Info) bool) {
	const perNewcomer, ignored, longest = 4 * time.Second, 3, 2 * turnTime
	list := view.From(self, peer.WindowSize)
	for _, k := range list {
		fillsUp := g.wasFull && len(g.list) > 0 && self.DistanceTo(k.ID) > self.DistanceTo(g.list[len(g.list)-1].ID)
		if !placement.Includes(g.list, k.ID) && !fillsUp && !isBack(k) {
			g.level = min(max(g.level, now-ignored*perNewcomer)+perNewcomer, now+longest)
		}
	}
	if g.level > now {
		g.until = g.level
	}
	g.wasFull = g.wasFull || len(list) == peer.WindowSize && !view.Copied
	g.list, g.small = slices.Clone(list), view.Arc.IsWhole() && len(list) < peer.WindowSize
}

// lately reports whether it has gone on within some time.
func (g *growth) lately(now peer.Time, within time.Duration) bool {
	return !g.small && g.until > 0 && now < g.until+within
}

// oldest is the first configuration that still waits for a machine, or the zero Config.
func oldest(h quorum.History) quorum.Config {
	if i := slices.IndexFunc(h.Active, func(c quorum.Config) bool { return !c.Settled() }); i >= 0 {
		return h.Active[i]
	}
	return quorum.Config{}
}

// isBack reports whether a keeper in the view has been out of it, as in a split.
func (x *exchanger) isBack(k peer.Info) bool { return x.Directory.WasLost(k.ID) }

// hasOnlyRestarted reports whether all the growth that this process has seen may be its own view filling.
func (x *exchanger) hasOnlyRestarted() bool {
	return x.Index.Start != keyindex.FirstStart && x.growth.until < x.StartedAt+headTime
}

// isSparse is the first rule. Those who have died have not made way for newcomers, and those who return are none.
// A node that has just restarted cannot tell. Those of a boom come in waves (package role), each too small to be worth a head.
func (l *leader) isSparse(c quorum.Config) bool {
	if len(l.list) < peer.WindowSize || len(c.Members) == 0 || l.hasOnlyRestarted() || l.boom.Lately {
		return false
	}
	pushedOut := func(m quorum.Member) bool { return !placement.Includes(l.list, m.ID) && !l.hasLeftView(m.ID) }
	isNew := func(k peer.Info) bool { return hasID(c.Members, k.ID) || !l.isBack(k) }
	left := len(slices.DeleteFunc(slices.Clone(c.Members), pushedOut))
	bearsThreeDeaths := c.Quorum() > 3                                // as half a list does
	if l.Role.Stable && bearsThreeDeaths && 2*left > len(c.Members) { // a pilot's still works, and a change now would soon need another
		return false
	}
	return left < peer.WindowSize/2 && left+len(slices.DeleteFunc(slices.Clone(l.list), isNew)) < peer.WindowSize/2
}

func countListed(c quorum.Config, list []peer.Info) int {
	return len(slices.DeleteFunc(slices.Clone(c.Members), func(m quorum.Member) bool { return !placement.Includes(list, m.ID) }))
}

// isFromHead reports whether a report is about a block that its sender may be changing. This node's view may lag the head's.
func (x *exchanger) isFromHead(now peer.Time, theirs *report) bool {
	span, teller := theirs.span, theirs.member.ID
	if !theirs.asLeader || span.Len() > span.First.Roundness() || !x.growth.lately(now, headTime) {
		return false
	}
	list, _ := placement.PreferenceList(x.Overlay.Keepers(), span.First)
	seemsSparse := countListed(oldest(x.Index.Vote(span.First).History), list) < largeConfig
	return seemsSparse && isAmongFirst(teller, span.First, list) || proposerOf(x.Index.Vote(span.Last).History.Newest()) == teller
}

// leastBlock is the size of the largest block around a partition that has at most blockKeepers.
func leastBlock(keepers []peer.Info, p partition.ID) int {
	for size := 1; size < partition.Everything.Len(); size *= 2 {
		outside := func(k peer.Info) bool { return !partition.Block(p, 2*size).Contains(partition.At(k.ID)) }
		if len(slices.DeleteFunc(slices.Clone(keepers), outside)) > blockKeepers {
			return size
		}
	}
	return partition.Everything.Len()
}

// shareOf is the size of the blocks of which fanOut would cover a configuration's members and one of its partitions.
// The first few keepers of a network stand for the whole ring, wherever they are.
func shareOf(c quorum.Config, p partition.ID) int {
	places := []ring.ID{p.Start()}
	for _, m := range c.Members {
		places = append(places, m.ID)
	}
	slices.Sort(places)
	width := partition.Everything.Len()
	for i, last := range places {
		if first := places[(i+1)%len(places)]; len(c.Members) >= smallestConfig/2 && first != last {
			width = min(width, int(partition.At(last-first)))
		}
	}
	size := 1
	for size*fanOut < width {
		size *= 2
	}
	return size
}

// A turn counts the time for which a leader has seen one configuration stay sparse.
type turn struct {
	of       quorum.ConfigID
	since    peer.Time
	headedAt peer.Time // when a head last called
}

// blockSize is that of the blocks whose turn it is at a partition. It is zero once every leader is to act for itself.
func (l *leader) blockSize(now peer.Time, p partition.ID) int {
	least := leastBlock(l.Overlay.Keepers().List, p)
	size := max(least, shareOf(oldest(l.Index.Vote(p).History), p)) >> ((now - l.turn.since) / turnTime)
	if size < least {
		return 0
	}
	return size
}

// leavesToHead reports whether one of the leader's configurations is sparse, and a head may yet replace it. It makes this node one in its turn.
func (l *leader) leavesToHead(now peer.Time) bool {
	sparse := slices.DeleteFunc(l.Index.In(l.span), func(mine run) bool { return !l.isSparse(oldest(mine.Value.History)) })
	if len(sparse) == 0 {
		l.turn = turn{}
		return false
	}
	p := l.span.Roundest()
	if !slices.ContainsFunc(sparse, func(mine run) bool { return mine.Contains(p) }) {
		p = sparse[0].Roundest()
	}
	if current := l.Index.Vote(p).History.Current(); current.ConfigID != l.turn.of || l.turn.since == 0 {
		l.turn = turn{of: current.ConfigID, since: l.turnsFrom(now, current)}
	}
	size := l.blockSize(now, p)
	if size != 0 && size <= p.Roundness() && l.growth.lately(now, headTime) && !l.headsBlock() {
		head := &leader{Reconfigurer: l.Reconfigurer, span: partition.Block(p, size), list: l.list, turn: l.turn, startAt: now, openedAt: now}
		head.share = shareOf(oldest(l.Index.Vote(p).History), p)
		l.leaders = append(l.leaders, head)
	}
	isHeaded := l.turn.headedAt != 0 && now-l.turn.headedAt < turnTime || l.headsBlock()
	return size != 0 || isHeaded && now-l.turn.since < headTime
}

// turnsFrom is when the first turn at a configuration began. If that takes no puts, the heads have had their turns while the leader
// sought it: the end of a block that its head left out would else wait for both in a row.
func (l *leader) turnsFrom(now peer.Time, c quorum.Config) peer.Time {
	if len(c.Members) >= quorum.MinMembers || l.fetching.since == 0 {
		return now
	}
	return min(now, l.fetching.since+turnTime)
}

// awaitsView reports whether a new keeper's short list, or wide span, may only be all that it has found so far. Many such leaders would propose
// overlapping lists of a few members, and each of those would have to be retired everywhere.
func (l *leader) awaitsView(now peer.Time) bool {
	isNew := l.Index.Start == keyindex.FirstStart && now < l.Role.TurnCameAt()+2*budget.Settle
	isSettled := l.growth.small && now-l.movedAt >= l.Waits.Still
	isEarly := func(h quorum.History) bool { return len(h.Current().Members) < smallestConfig }
	if !isNew || isSettled || !l.anyHistory(l.span, isEarly) || l.Overlay.Population() < peer.WindowSize {
		return false
	}
	reach := ring.Arc{First: l.Self.ID, Last: l.list[len(l.list)-1].ID}.Share()
	return len(l.list) < peer.WindowSize || l.span.Arc().Share() > reach/2
}

// awaitsWave reports whether a wave of keepers has yet to show in full in the views. Until then a view has holes, and its lists are wrong.
// The configurations from before the wave serve meanwhile, unless they are a network's first.
func (l *leader) awaitsWave(now peer.Time) bool {
	isFirst := l.isFounding() && l.Overlay.Keepers().Count() < 2*peer.WindowSize
	isDeadLab := func(m quorum.Member) bool { return l.Directory.IsLost(m.ID) && l.hasLeftView(m.ID) }
	needsLeader := func(h quorum.History) bool {
		return h.Unsettled() > 1 || l.hasRebooted(h) || slices.ContainsFunc(h.Current().Members, isDeadLab)
	}
	return l.boom.Large && l.growth.lately(now, turnTime*2) && !isFirst && !l.anyHistory(l.span, needsLeader)
}

// standsBy reports whether the leader leaves its partitions alone, since they have only gained keepers, and are gaining more or have a head.
func (l *leader) standsBy(now peer.Time) bool {
	if l.isHead() || now < l.busyUntil || l.anyHistory(l.span, l.wouldSpread) {
		return false
	}
	needsLeader := func(h quorum.History) bool {
		c := h.Current()
		hasLost := slices.ContainsFunc(c.Members, l.seemsGone) || l.writeOffs.gone.Among(c) != 0
		return h.Unsettled() > 1 || hasLost || l.hasRebooted(h) || l.awaited(h) || !h.Empty() && len(l.list) == peer.WindowSize && l.hasOutrun(c)
	}
	return l.awaitsView(now) || l.awaitsWave(now) || l.leavesToHead(now) || l.growth.lately(now, 0) && !l.anyHistory(l.span, needsLeader)
}

// wouldSpread reports whether a working configuration could not bear the loss of a campus, and one with a boom's newcomers could.
// That change does not wait for the boom's end, which may be minutes away.
func (l *leader) wouldSpread(h quorum.History) bool {
	c, next := h.Current(), quorum.Config{}
	if !l.boom.Lately || len(c.Members) < smallestConfig || c.Spread() {
		return false
	}
	for _, k := range l.list {
		next.Members = append(next.Members, quorum.Member{ID: k.ID, Campus: k.Campus})
	}
	return next.Spread()
}

// guessCounts is count for a leader that has stood by, and has only its view to go on.
func (l *leader) guessCounts() {
	l.refusing, l.doubting = 0, 0
	l.counted = l.counted || l.Index.Start == keyindex.FirstStart // a view does not show who has rebooted with this node
	for _, mine := range l.Index.In(l.span) {
		h := mine.Value.History
		present := slices.DeleteFunc(h.Pending(), func(m quorum.Member) bool { return l.seemsGone(m) && !l.mayHaveResigned(m) })
		if _, records := h.Current().Backers(present); !records || len(h.Current().Members) < quorum.MinMembers {
			l.refusing += mine.Len()
		}
		if !h.SoundAmong(present) {
			l.doubting += mine.Len()
		}
	}
}

// standBy is all that it does meanwhile. It gets a history, so that clients are led to the members.
func (l *leader) standBy(now peer.Time) {
	l.priority = urgent
	if l.anyHistory(l.span, quorum.History.Empty) {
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
	return f.listed && f.report != nil && !f.report.catchingUp && slices.ContainsFunc(f.report.runs, func(theirs run) bool { return theirs.Value.History.Empty() })
}

// briefSuccessors gives the history to those who would lead if the laptops resigned, as they may at any moment.
func (l *leader) briefSuccessors(now peer.Time) {
	for i, k := range l.list[:min(len(l.list), blockKeepers)] {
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
	unborn := func(theirs run) bool { return len(theirs.Value.History.Current().Members) < quorum.MinMembers }
	if f.report != nil && !slices.ContainsFunc(f.report.runs, unborn) {
		return true
	}
	return !slices.ContainsFunc(l.Index.In(l.span), func(mine run) bool { return !unborn(mine) && !hasID(mine.Value.History.Current().Members, f.ID) })
}

func (l *leader) isHead() bool { return l.share != 0 }

func (r *Reconfigurer) headsBlock() bool { return slices.ContainsFunc(r.leaders, (*leader).isHead) }

// isAnothers reports whether another leader has taken over some of a head's block.
func (l *leader) isAnothers(h quorum.History, p partition.ID) bool {
	if !l.isHead() || h.Empty() || l.hasProposed(h.Newest()) {
		return false
	}
	return !l.isSparse(oldest(h)) || shareOf(oldest(h), p) < l.share/2
}

func (l *leader) hasProposed(c quorum.Config) bool { return proposerOf(c) == l.Self.ID }

// proposerOf is the head that made a configuration, if one did.
func proposerOf(c quorum.Config) ring.ID {
	if len(c.Members) < quorum.MinMembers {
		return 0
	}
	return c.Members[0].ID
}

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
	if runs := l.Index.In(l.span); len(runs) > maxHeaded && l.busyUntil == 0 {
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
	overtaken := !placement.Includes(l.list[:min(len(l.list), mayLead)], l.Self.ID)
	if now-l.startAt >= headTime || overtaken {
		return true
	}
	runs := l.Index.In(l.span)
	untold := func(f *follower) bool { return f.report != nil && !l.agreesWith(f, runs) }
	return l.hasFinished(runs) && (now >= l.busyUntil+budget.Call || !slices.ContainsFunc(l.followers, untold))
}

func (l *leader) hasFinished(runs []run) bool {
	return !slices.ContainsFunc(runs, func(mine run) bool {
		h := mine.Value.History
		return !l.isAnothers(h, mine.First) && (h.Unsettled() != 1 || l.isSparse(h.Current()) && !l.hasReplaced(h))
	})
}

// tellsLater reports whether a head keeps its news from a follower until it has finished. It may first have to see others'
// changes through, in which that one has no part.
func (l *leader) tellsLater(f *follower, runs []run) bool {
	if !l.isHead() || f.report == nil || f.stale || l.hasFinished(runs) {
		return false
	}
	return !slices.ContainsFunc(runs, func(mine run) bool {
		h, isNeeded := mine.Value.History, false
		for _, c := range h.Active {
			isNeeded = isNeeded || hasID(c.Pending(), f.ID) && (c.ConfigID != h.Newest().ConfigID || f.report.catchingUp)
		}
		theirs, _ := f.report.vote(mine.First)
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
	if list, complete := placement.PreferenceList(r.Overlay.Keepers(), head.span.First); complete && head.busyUntil == 0 {
		head.list = list
	}
	head.reviewAt = 0
	hasBlock := head.narrow()
	if !hasBlock || head.isDone(now) {
		r.leaders = slices.Delete(r.leaders, i, i+1)
	}
}

// mayHead reports whether a keeper is near enough before a partition to be the head of its block, while keepers multiply.
func (x *exchanger) mayHead(now peer.Time, id ring.ID, p partition.ID) bool {
	if !x.growth.lately(now, headTime) || x.hasOnlyRestarted() || len(x.Overlay.Keepers().List) < peer.WindowSize {
		return false
	}
	c := oldest(x.Index.Vote(p).History)
	least := leastBlock(x.Overlay.Keepers().List, partition.At(x.Self.ID))
	return hasID(c.Members, x.Self.ID) && int(p-partition.At(id)) < max(least, shareOf(c, p))
}
