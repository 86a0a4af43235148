package reconfig

import (
	"cmp"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/directory"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/neighbours"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/storage/report"
	"driftwood/internal/upkeep"
)

// When keepers multiply faster than configurations change, whole lists are new, and nobody on them has a history.
// The few members that have it are then owed to thousands of leaders, and cannot call them all. So each posts a notice
// (directory/board.go), and a leader that lacks a history fetches it from one of them, by an ordinary exchange.
// The work that either side starts does not grow with the fleet.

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
	justBack := m.Index.Start != keyindex.FirstStart && now < m.ReadyAt+budget.Settle // its view is filling
	if now < m.advertiseAt || justBack || m.Index.Revision < m.advertiseFrom {
		return
	}
	m.advertiseAt = now + budget.Call/2
	spans, starts := m.leftBehind()
	if len(spans) == 0 {
		m.posting, m.advertiseFrom = wait{}, m.Index.Revision+1
		return
	}
	due := m.posting.try(now, budget.Refresh/2)
	sample := starts[m.Rand.IntN(len(starts))]
	members := m.Index.Vote(sample).History.Current().Members
	if !due || m.Rand.IntN(len(members)) >= posters {
		return
	}
	take := func(now peer.Time, found directory.Located) {
		listed := slices.DeleteFunc(slices.Clone(members), func(m quorum.Member) bool { return !placement.Includes(found.Keepers, m.ID) })
		if len(listed) < quorum.MinMembers {
			m.Directory.Post(now, spans)
		} else { // that leader can ask its own list
			m.advertiseAt = now + budget.Refresh/time.Duration(len(starts))
		}
	}
	m.Ceiling.Bill(func() { m.Directory.Locate(now, sample, take) })
}

// leftBehind joins two such spans if this node has the history of all between them, which will do for any leader there.
// It also returns such a partition of each of their runs.
func (m *member) leftBehind() (spans []partition.Span, starts []partition.ID) {
	joins := false
	for _, mine := range m.Index.In(partition.Everything) {
		h, far := mine.Value.History, mine.First
		if h.Awaits(m.Index.Member) && !m.isLeftBehind(far, h.Current()) {
			far = mine.Last
		}
		switch {
		case h.Empty():
			joins = false
		case !h.Awaits(m.Index.Member) || !m.isLeftBehind(far, h.Current()):
		case joins:
			spans[len(spans)-1].Last, starts = mine.Last, append(starts, far)
		default:
			spans, starts, joins = append(spans, mine.Span), append(starts, far), true
		}
	}
	return spans, starts
}

// isLeftBehind reports whether a partition's list may have no member of its configuration.
// How far a list reaches is judged by the keepers around this node.
func (m *member) isLeftBehind(p partition.ID, c quorum.Config) bool {
	view := m.Overlay.Keepers()
	if !m.Role.Current().Keeper { // the others may have resigned too
		return c.Includes(m.Index.Member)
	}
	if view.Arc.IsWhole() && len(view.List) <= peer.WindowSize {
		return false
	}
	reach := view.Arc.Share() * peer.WindowSize / float64(max(1, len(view.List)))
	far := func(other quorum.Member) bool { return ring.Arc{First: p.Start(), Last: other.ID}.Share() > reach }
	return len(slices.DeleteFunc(slices.Clone(c.Members), far)) < quorum.BearsTwoCrashes
}

// fetchHistory asks a member that has posted a notice, once the followers have begun to answer and have none.
func (l *leader) fetchHistory(now peer.Time) {
	runs := slices.DeleteFunc(l.Index.In(l.span), func(mine report.Run) bool { return !mine.Value.History.Empty() })
	if len(runs) == 0 {
		l.fetching = wait{}
		return
	}
	if l.isScouting() {
		return
	}
	if due := l.fetching.try(now, budget.Refresh); !due {
		return
	}
	lacking := runs[l.Rand.IntN(len(runs))].Roundest()
	had := l.Index.Vote(lacking).History
	fetch := func(now peer.Time, poster peer.Contact) {
		if poster.ID != l.Self.ID && l.Index.Vote(lacking).History.Equal(had) {
			mine := l.Compose(l.span, nil)
			mine.AsLeader, mine.Priority = true, upkeep.Vital
			l.Exchange(now, poster, mine, func(peer.Time, *report.Report) {})
		}
	}
	l.Directory.Posters(now, lacking, l.claim(now, lacking), l.fetching.tries, fetch)
	if len(had.Current().Members) < quorum.MinMembers {
		for _, k := range l.someBefore() {
			fetch(now, k.Contact)
		}
	}
}

// someBefore draws a few of the keepers before this one, lab machines first. A block's members may all be there.
func (l *leader) someBefore() []peer.Info {
	const few = 4
	var labs, laptops []peer.Info
	view := l.Overlay.Keepers().List
	for _, i := range l.Rand.Perm(len(view)) {
		switch k := view[i]; {
		case placement.Includes(l.list, k.ID):
		case k.Stable:
			labs = append(labs, k)
		default:
			laptops = append(laptops, k)
		}
	}
	before := append(labs, laptops...)
	return before[:min(len(before), few)]
}

// isScouting reports whether the first few followers may yet bring a history.
func (l *leader) isScouting() bool {
	const few = 3
	heard := len(slices.DeleteFunc(slices.Clone(l.followers), func(f *follower) bool { return f.heardAt == 0 }))
	return l.AnyHistory(l.span, quorum.History.Empty) && (heard == 0 || heard < min(few, len(l.followers)))
}

// claim is the size of the block for which the leader may ask at a board. Those at the start of large ones go first, and then ever more of the rest.
func (l *leader) claim(now peer.Time, p partition.ID) int {
	return p.Roundness() << min(int((now-l.fetching.since)/neighbours.GrowthStep), 12)
}

// hasOutrun reports whether the list lacks a quorum of a configuration, with one to spare. Each put or 404 must then
// look its members up, which costs more than to replace it.
func (l *leader) hasOutrun(c quorum.Config) bool {
	listed := neighbours.Listed(c, l.list)
	_, enough := c.Backers(listed[min(1, len(listed)):])
	return !c.Settled() && !enough
}

func (l *leader) hasOutrunSome(h quorum.History) bool {
	return slices.ContainsFunc(h.Active, l.hasOutrun)
}

// mayBeThronged reports whether a silent member is worth another try soon. Thousands of leaders may be calling one that
// its lists have outrun, and this node has never had it in view, so only a lookup or a call has missed it.
func (l *leader) mayBeThronged(f *follower) bool {
	const mostTries = 6
	few := func(h quorum.History) bool { return len(h.Current().Members) < neighbours.SmallestConfig }
	unseen := l.Directory.LeftAt(f.ID) == 0 && (!l.HasLeftView(f.ID) || l.AnyHistory(l.span, few))
	return unseen && f.tries < mostTries && l.AnyHistory(l.span, l.hasOutrunSome)
}

// isFounding reports whether some of the leader's partitions have no history, or still wait for the founder.
func (l *leader) isFounding() bool {
	isFounders := func(c quorum.Config) bool { return len(c.Members) < quorum.MinMembers && !c.Settled() }
	return l.AnyHistory(l.span, func(h quorum.History) bool { return h.Empty() || slices.ContainsFunc(h.Active, isFounders) })
}

// holdsOn reports whether a founding leader keeps the partitions that are now a newcomer's, who leads nothing until it has a view.
// It must still be near enough to their start to be believed.
func (l *leader) holdsOn(now peer.Time) bool {
	list, _ := placement.BlockList(l.Overlay.Keepers(), l.span.First)
	return now < l.startAt+budget.Settle && len(list) < peer.WindowSize && l.isFounding() && placement.Includes(list[:min(len(list), neighbours.MayLead)], l.Self.ID)
}

// hasOverstayed reports whether it has such partitions, and no more reason to.
func (l *leader) hasOverstayed(now peer.Time) bool {
	return l.heldOver && !l.holdsOn(now)
}
