package reconfig

import (
	"maps"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
)

// Who leads is only a habit, and two leaders do no harm. As a rule it is the first keeper of the preference list.
//
// A network starts otherwise. While it is so small that all lists have the same keepers, one configuration serves
// the whole ring, and a change costs one round of calls in place of one for each keeper. Its members are in order
// of seniority, and the first that is in view leads. Once the keepers outnumber a list, that one proposes an
// ordinary configuration, and the lists' own leaders take over for good.

const (
	// crashLoop is how soon a second restart must follow for a node to be passed over, and for how long it is.
	crashLoop = 20 * time.Second
	// A few keepers too many may be dead ones, until views have had so long to show it.
	fewTooMany, crowdedFor = 4, 2 * budget.Settle
)

// forWholeRing reports whether a configuration is a small network's. Those are of even lines, like the founder's.
func forWholeRing(c quorum.Config) bool { return c.Line%2 == 0 && !c.Marginless }

// seniors lists the members that could lead the whole ring, in order. There are none once the lists' leaders have begun.
func (x *exchanger) seniors(now peer.Time) (seniors []peer.Info) {
	var newest quorum.Config
	for _, run := range x.Index.In(partition.Everything) {
		if c := run.Value.History.Newest(); !forWholeRing(c) {
			return nil
		} else if c.Compare(newest.ConfigID) > 0 {
			newest = c
		}
	}
	for _, m := range newest.Members {
		if k, inView := x.Directory.InView(m.ID); inView && !x.loops(now, m.ID) {
			seniors = append(seniors, k)
		}
	}
	return seniors
}

// postOf returns who leads a partition that has this preference list, and how far that one's post reaches from there.
func (x *exchanger) postOf(now peer.Time, p partition.ID, list []peer.Info) (peer.Info, partition.Span) {
	if seniors := x.seniors(now); len(seniors) > 0 {
		return seniors[0], partition.Everything
	}
	if x.blank() && len(x.Overlay.Keepers().List) <= peer.WindowSize+fewTooMany { // any keeper can tell it all
		return list[len(list)/2], partition.Everything
	}
	return x.firstOf(now, list), partition.LedFrom(p, list[0].ID)
}

// blank reports whether this node has no history at all.
func (x *exchanger) blank() bool { return x.Index.Runs() == 1 && x.Index.Vote(0).History.Empty() }

// firstOf passes over a keeper in a crash loop, which would never finish anything. If the next two are in one as well,
// the power is coming and going for all.
func (x *exchanger) firstOf(now peer.Time, list []peer.Info) peer.Info {
	return list[max(0, slices.IndexFunc(list[:min(len(list), 3)], func(k peer.Info) bool { return !x.loops(now, k.ID) }))]
}

func (x *exchanger) loops(now peer.Time, id ring.ID) bool {
	last := x.restarts[id]
	return last[0] != 0 && now-last[1] < crashLoop
}

// noteRestart keeps a keeper's restart for as long as another would make a loop of it.
func (x *exchanger) noteRestart(now peer.Time, id ring.ID) {
	maps.DeleteFunc(x.restarts, func(_ ring.ID, last [2]peer.Time) bool { return now-last[1] > crashLoop })
	if x.Overlay.Keepers().Arc.Contains(id) {
		x.restarts[id] = [2]peer.Time{x.restarts[id][1], now}
	}
}

// takePosts has a leader for each span that this node leads.
func (r *Reconfigurer) takePosts(now peer.Time) {
	old, view, seniors := r.leaders, r.Overlay.Keepers(), r.seniors(now)
	r.leaders = nil
	take := func(span partition.Span, list []peer.Info) {
		l := &leader{Reconfigurer: r, startAt: now + budget.Answer, proposedAt: now}
		if i := slices.IndexFunc(old, func(l *leader) bool { return l.span.Last == span.Last && l.span.First <= span.First }); i >= 0 {
			l = old[i] // its votes cover what is left of its partitions
			old = slices.Delete(old, i, i+1)
		} else if r.blank() && !r.crowded { // the leader of the whole ring may be about to call
			l.startAt = now + budget.Settle/2
		} else if r.Index.Vote(span.First).History.Empty() {
			l.startAt = now + budget.Call/2
		}
		if l.span != span || !slices.EqualFunc(l.list, list, func(a, b peer.Info) bool { return a.Contact == b.Contact }) {
			l.movedAt, l.reviewAt = now, 0
		}
		l.span, l.list = span, list
		r.leaders = append(r.leaders, l)
	}
	r.crowdedAt = since(r.crowdedAt, now, len(view.List) > peer.WindowSize)
	r.crowded = r.crowdedAt != 0 && (now-r.crowdedAt >= crowdedFor || len(view.List) > peer.WindowSize+fewTooMany)
	if r.senior = len(seniors) > 0 && seniors[0].ID == r.Self.ID; r.senior {
		r.seniorAt = now
	}
	// When the lists' leaders are to take over, it has yet to open its last configuration, and to tell them.
	if r.senior || len(seniors) == 0 && r.seniorAt != 0 && now-r.seniorAt < budget.Settle && r.Role.Current().Keeper {
		take(partition.Everything, view.From(r.Self.ID, peer.WindowSize))
	}
	for _, own := range r.Role.Ranges() {
		if len(seniors) == 0 && r.firstOf(now, own.Keepers).ID == r.Self.ID {
			take(own.Span, own.Keepers)
		}
	}
}
