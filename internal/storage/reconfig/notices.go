package reconfig

import (
	"cmp"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/directory"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/upkeep"
)

// When keepers multiply faster than configurations change, whole preference lists are new, and nobody on them has a history.
// The few members that have it are then owed to thousands of leaders, and cannot call them all. So each posts a notice
// (directory/board.go), and a leader that lacks a history fetches it from one of them, by an ordinary exchange.
// Neither side waits for the ceiling, since puts wait for them, and the work that either starts does not grow with the fleet.

// A wait spaces the tries at something ever wider, by a quarter of the time for which it has not moved.
type wait struct {
	since, triedAt peer.Time
	tries          int
}

// try reports whether another try is due, and notes it if so.
func (w *wait) try(now peer.Time, longest time.Duration) bool {
	w.since = cmp.Or(w.since, now)
	if w.triedAt != 0 && now-w.triedAt < min(max((now-w.since)/4, budget.Call/2), longest) {
		return false
	}
	w.triedAt, w.tries = now, w.tries+1
	return true
}

// advertise posts the partitions that wait for this node, if their keepers may not know of it.
// Boards are few, so it first makes sure of that for one of them, and only a few members of a configuration try at a time.
func (m *member) advertise(now peer.Time) {
	const posters = 4
	if now < m.advertiseAt {
		return
	}
	m.advertiseAt = now + budget.Call/2
	spans, starts := m.leftBehind()
	if len(spans) == 0 {
		m.posting = wait{}
		return
	}
	due := m.posting.try(now, budget.Refresh/2)
	sample := starts[m.Rand.IntN(len(starts))]
	members := m.Index.Vote(sample).History.Current().Members
	if !due || m.Rand.IntN(len(members)) >= posters {
		return
	}
	m.Directory.Locate(now, sample, func(now peer.Time, found directory.Located) {
		if !found.FirstHand {
			m.Calls.Wasted(now, budget.LookupBytes)
		}
		listed := slices.DeleteFunc(slices.Clone(members), func(m quorum.Member) bool { return !placement.Includes(found.Keepers, m.ID) })
		if len(listed) < quorum.MinMembers {
			m.Directory.Post(now, spans)
		}
	})
}

// leftBehind joins two such spans if this node has the history of all between them, which will do for any leader there.
// It also returns the first partition of each of their runs.
func (m *member) leftBehind() (spans []partition.Span, starts []partition.ID) {
	joins := false
	for _, mine := range m.Index.In(partition.Everything) {
		switch h := mine.Value.History; {
		case h.Empty():
			joins = false
		case !h.Awaits(m.Index.Member) || !m.isLeftBehind(mine.Span, h.Current()):
		case joins:
			spans[len(spans)-1].Last, starts = mine.Last, append(starts, mine.First)
		default:
			spans, starts, joins = append(spans, mine.Span), append(starts, mine.First), true
		}
	}
	return spans, starts
}

// isLeftBehind reports whether some preference list of a span may have no member of its configuration.
// How far a list reaches is judged by the keepers around this node.
func (m *member) isLeftBehind(span partition.Span, c quorum.Config) bool {
	view := m.Overlay.Keepers()
	if !m.Role.Current().Keeper { // the others may have resigned too
		return c.Includes(m.Index.Member)
	}
	if view.Arc.IsWhole() && len(view.List) <= peer.WindowSize {
		return false
	}
	reach := view.Arc.Share() * peer.WindowSize / float64(max(1, len(view.List)))
	far := func(other quorum.Member) bool {
		return ring.Arc{First: span.First.Start(), Last: other.ID}.Share() > reach
	}
	return len(slices.DeleteFunc(slices.Clone(c.Members), far)) < quorum.BearsTwoCrashes
}

// fetchHistory asks a member that has posted a notice, once the followers have begun to answer and have none.
func (l *leader) fetchHistory(now peer.Time) {
	runs := l.Index.In(l.span)
	runs = slices.DeleteFunc(runs, func(mine run) bool { return !mine.Value.History.Empty() })
	if len(runs) == 0 || !slices.ContainsFunc(l.followers, func(f *follower) bool { return f.heardAt != 0 }) {
		return
	}
	if due := l.fetching.try(now, budget.Refresh); !due {
		return
	}
	lacking := runs[l.Rand.IntN(len(runs))].First
	l.Directory.Posters(now, lacking, l.fetching.tries, func(now peer.Time, poster peer.Contact) {
		if poster.ID != l.Self.ID && l.Index.Vote(lacking).History.Empty() {
			mine := l.compose(l.span, nil)
			mine.asLeader, mine.priority = true, upkeep.Vital
			l.exchange(now, poster, mine, func(peer.Time, *report) {})
		}
	})
}

// hasOutrun reports whether the list lacks a quorum of a configuration, with one to spare. Each put or 404 must then
// look its members up, which costs more than to replace it.
func (l *leader) hasOutrun(c quorum.Config) bool {
	listed := l.listed(c)
	_, enough := c.Backers(listed[min(1, len(listed)):])
	return !c.Settled() && !enough
}

// priorityFor lets a call to a member that its lists have left behind wait for nothing. All their puts wait for it, and there may be
// more of them than its ceiling would let it answer in an hour.
func (l *leader) priorityFor(f *follower) upkeep.Priority {
	leftBehind := func(c quorum.Config) bool { return hasID(c.Pending(), f.ID) && len(l.listed(c)) < quorum.MinMembers }
	if !f.listed && l.mayBeThronged(f) && l.anyHistory(l.span, func(h quorum.History) bool { return slices.ContainsFunc(h.Active, leftBehind) }) {
		return upkeep.Vital
	}
	if !f.listed && f.silent && f.tries > 2 { // it reports by itself if it returns
		return upkeep.Routine
	}
	return l.priority
}

func (l *leader) hasOutrunSome(h quorum.History) bool {
	return slices.ContainsFunc(h.Active, l.hasOutrun)
}

// mayBeThronged reports whether a silent member is worth another try soon. Thousands of leaders may be calling one that
// its lists have outrun, and this node has never had it in view, so only a lookup or a call has missed it.
func (l *leader) mayBeThronged(f *follower) bool {
	const mostTries = 6
	few := func(h quorum.History) bool { return len(h.Current().Members) < smallestConfig }
	unseen := l.Directory.LeftAt(f.ID) == 0 && (!l.hasLeftView(f.ID) || l.anyHistory(l.span, few))
	return unseen && f.tries < mostTries && l.anyHistory(l.span, l.hasOutrunSome)
}

// isFounding reports whether some of the leader's partitions have no history, or still wait for the founder.
func (l *leader) isFounding() bool {
	isFounders := func(c quorum.Config) bool { return len(c.Members) < quorum.MinMembers && !c.Settled() }
	return l.anyHistory(l.span, func(h quorum.History) bool { return h.Empty() || slices.ContainsFunc(h.Active, isFounders) })
}

// holdsOn reports whether a founding leader keeps the partitions that are now a newcomer's, who leads nothing until it has a view.
// It must still be near enough to their start to be believed.
func (l *leader) holdsOn(now peer.Time) bool {
	list, _ := placement.PreferenceList(l.Overlay.Keepers(), l.span.First)
	return now < l.startAt+budget.Settle && l.isFounding() && placement.Includes(list[:min(len(list), mayLead)], l.Self.ID)
}

// hasOverstayed reports whether it has such partitions, and no more reason to.
func (l *leader) hasOverstayed(now peer.Time) bool {
	own := l.Role.Ranges().At(l.span.Last)
	return own != nil && own.Span != l.span && !l.holdsOn(now)
}
