package reconfig

import (
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/quorum"
)

// This file has what is put off or left out to stay under the limit on upkeep, in a fleet of any size. No put waits for any of it.

const (
	// changeBytes is what a node spends on a change of one list that it leads, and again on those of the lists that it follows.
	changeBytes = 22_000
	// searchGap spreads the searches for silent members. All leaders seek the same ones, and so ask the same few nodes.
	searchGap = 2 * budget.Call
)

// A stir is moves of a list or a view that follow each other closely.
type stir struct{ stirredAt, movedAt peer.Time }

func (s *stir) move(now peer.Time, w Waits) {
	if now-s.movedAt >= w.Still || s.stirredAt == 0 {
		s.stirredAt = now
	}
	s.movedAt = now
}

// stillAt is when to stop waiting for its end, unless it goes on.
func (s stir) stillAt(w Waits) peer.Time { return min(s.movedAt+w.Still, s.stirredAt+w.Stir) }

// A thrift is a stretch in which the node is close to the limit.
type thrift struct {
	from, last peer.Time
	leads      int       // lists
	notUntil   peer.Time // a keeper has rebooted, and waits for its votes, or an order has come
}

// waitsForSlack reports whether work on a history should wait, since a change might take some minute over the limit.
// It may only if the history needs nothing but its newcomers, or its 404s.
func (t *thrift) waitsForSlack(x *exchanger, now peer.Time, h quorum.History) bool {
	if x.Calls.Paced || x.Ceiling.Slack(now) >= changeBytes*(1+t.leads) { // a large fleet waits for room
		return false
	}
	if t.last == 0 || now-t.last > budget.Settle {
		t.from = now
	}
	t.last = now
	c, until := h.Newest(), t.from+x.Waits.Thrift
	if h.Unsettled() > 1 {
		until = t.from + x.Waits.Doubt
	}
	sturdy := c.Open && len(c.Members) >= smallestConfig && (h.Unsettled() > 1 || c.Margin() == quorum.MaxMargin)
	goneOrRebooted := func(m quorum.Member) bool {
		met, has := x.met[m.ID]
		return has && met != m || m.ID == x.Self.ID && m != x.Index.Member || x.hasLeftView(m.ID)
	}
	return sturdy && now >= t.notUntil && now < until && !slices.ContainsFunc(c.Members, goneOrRebooted)
}

// pacer is a leader's reckoning of what it can put off.
type pacer struct{ *leader }

func (l *leader) pace() pacer { return pacer{l} }

// putsOff reports whether the leader should ask nobody yet. While its list moves no change would be made, what it heard
// would have to be asked again, and followers whose views lag would need witnesses for it.
func (l pacer) putsOff(now peer.Time) bool {
	return !l.isUrgent() && now >= l.busyUntil && !l.anyHistory(l.span, func(h quorum.History) bool {
		c := h.Newest()
		return !(now < l.stillAt(l.Waits) && l.seemsToTakePuts(now, c)) && !(l.listsEnough(c) && l.thrift.waitsForSlack(&l.exchanger, now, h))
	})
}

// seemsToTakePuts is for a large configuration, and a leader that has yet to ask. Without a margin, reboots can stop puts.
func (l pacer) seemsToTakePuts(now peer.Time, c quorum.Config) bool {
	_, enough := c.Backers(slices.DeleteFunc(slices.Clone(c.Members), func(m quorum.Member) bool { return l.hasLeftView(m.ID) }))
	return enough && c.Open && len(c.Members) >= largeConfig && (c.Margin() > 0 || now >= l.thrift.notUntil)
}

// listsEnough reports whether a put finds a quorum of a configuration on the preference list, with one to spare.
func (l pacer) listsEnough(c quorum.Config) bool {
	listed := slices.DeleteFunc(slices.Clone(c.Members), func(m quorum.Member) bool { return !placement.Includes(l.list, m.ID) })
	_, enough := c.Backers(listed[min(1, len(listed)):])
	return enough
}

// calledBy is when a leader should have called, about something that has shown in its view as in this node's.
func (m *member) calledBy(h quorum.History, since peer.Time) peer.Time {
	if c := h.Newest(); !h.Empty() && len(c.Members) < largeConfig || m.awaited(h) && c.Margin() == 0 {
		return since + budget.Call
	}
	return max(since, min(m.stillAt(m.Waits), since+m.Waits.Stir)) + budget.Call
}

// onlyTakesIn reports whether a proposal is for newcomers alone: every member is still there, and it bears no more failures.
func (l pacer) onlyTakesIn(c, next quorum.Config) bool {
	lacks := func(m quorum.Member) bool {
		f := find(l.followers, m.ID)
		return m != l.Index.Member && (f == nil || f.report == nil || f.report.member != m || !f.report.keeper)
	}
	return c.Open && len(c.Members) >= smallestConfig/2 && next.Margin() <= c.Margin() &&
		!slices.ContainsFunc(c.Members, lacks) && l.listsEnough(c)
}

// isPushedOut reports whether a follower is still a keeper, as it was, though newcomers have its place in the list.
func (l pacer) isPushedOut(f *follower) bool {
	k, inView := l.Directory.InView(f.ID)
	return inView && k.Contact == f.Contact && !k.Failing
}

// wentWithOthers reports whether a lab machine has left the view in a cut or a mass failure. The view has then called it
// often enough. If it has only resigned, it reports.
func (l pacer) wentWithOthers(now peer.Time, id ring.ID) bool {
	manyGone := func(h quorum.History) bool { return l.countGone(h.Newest().Members) > deadMembers }
	return l.Directory.IsLost(id) && l.hasLeftView(id) && !l.Peers.Congested(now) && l.anyHistory(l.span, manyGone)
}

// sparesSearch reports whether the search for a silent member waits for room.
func (l pacer) sparesSearch(now peer.Time, f *follower) bool {
	return l.lacksRoom(now, 2*peer.WindowSize) && !l.mayBeThronged(f)
}

// maySearch reports whether the leader may look up a silent member now. A lab machine that returns shows in the view, or reports.
func (l pacer) maySearch(now peer.Time, f *follower) bool {
	if !l.Directory.IsLost(f.ID) || !l.hasLeftView(f.ID) || !l.Directory.NeedsLookup(now, f.ID) {
		return true
	}
	if now < l.searchAt {
		return false
	}
	l.searchAt = now + searchGap
	return true
}
