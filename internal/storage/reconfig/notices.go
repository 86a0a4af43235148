package reconfig

import (
	"cmp"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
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

// advertise posts the partitions that wait for this node, and whose keepers may not know of it.
func (m *member) advertise(now peer.Time) {
	if now < m.advertiseAt {
		return
	}
	m.advertiseAt = now + budget.Call/2
	spans := m.leftBehind()
	if len(spans) == 0 {
		m.posting = wait{}
		return
	}
	if due := m.posting.try(now, budget.Refresh/2); due {
		m.Directory.Post(now, spans)
	}
}

// leftBehind joins two such spans if this node has the history of all between them, which will do for any leader there.
func (m *member) leftBehind() (spans []partition.Span) {
	joins := false
	for _, mine := range m.Index.In(partition.Everything) {
		switch h := mine.Value.History; {
		case h.Empty():
			joins = false
		case !h.Awaits(m.Index.Member) || !m.isLeftBehind(mine.Span, h.Current()):
		case joins:
			spans[len(spans)-1].Last = mine.Last
		default:
			spans, joins = append(spans, mine.Span), true
		}
	}
	return spans
}

// isLeftBehind reports whether some preference list of a span may have no member of its configuration.
// How far a list reaches is judged by the keepers around this node.
func (m *member) isLeftBehind(span partition.Span, c quorum.Config) bool {
	if m.Overlay.Population() < largeFleet && len(c.Members) >= smallestConfig/2 {
		return false // their reports wait for no room, and cost less than all their notices would
	}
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
			mine.asLeader = true
			l.exchange(now, poster, mine, func(peer.Time, *report) {})
		}
	})
}

// hasOutrun reports whether the list lacks a quorum of a configuration. Each put or 404 must then look its members up,
// which costs more than to replace it, so that does not wait for room.
func (l *leader) hasOutrun(c quorum.Config) bool { return !c.Settled() && !l.pace().listsEnough(c) }

func (l *leader) hasOutrunSome(h quorum.History) bool {
	return slices.ContainsFunc(h.Active, l.hasOutrun)
}

// mayBeThronged reports whether a silent member is worth another try soon. Thousands of leaders may be calling one that
// its lists have outrun, and this node has never had it in view, so only a lookup or a call has missed it.
func (l *leader) mayBeThronged(f *follower) bool {
	const mostTries = 6
	few := func(h quorum.History) bool { return len(h.Current().Members) < smallestConfig }
	unseen := l.Directory.LeftAt(f.ID) == 0 && (!l.hasLeftView(f.ID) || l.Calls.Paced && l.anyHistory(l.span, few))
	return unseen && f.tries < mostTries && l.anyHistory(l.span, l.hasOutrunSome)
}
