package reconfig

import (
	"maps"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/quorum"
)

// Neighbouring preference lists have nearly the same keepers, so they share a configuration and a leader. The ring is
// halved until no part has more than blockKeepers keepers, and each part is a block. Its configuration is its middle
// list, which differs from the others by three members at most. Its leader is the first keeper of its last list, who
// is on them all. A keeper is thus in six configurations or so, and not in 24.
//
// Who leads is only a habit. Views differ for a while, and two leaders do no harm.

const (
	blockKeepers = 6
	// deputies are the keepers after a leader that stand in for it, in turn.
	deputies = 2
	// crashLoop is how soon a second restart must follow for a node to be passed over, and for how long it is.
	crashLoop = 20 * time.Second
)

// blockOf returns a partition's block, if the view reaches far enough to tell.
func blockOf(view peer.Keepers, p partition.ID) (block partition.Span, known bool) {
	block = partition.Span{First: p, Last: p}
	for block != partition.Everything {
		rest := partition.ID(2*block.Len() - 1)
		double := partition.Span{First: p &^ rest, Last: p | rest}
		if arc := double.Arc(); keepersOn(view, arc) > blockKeepers {
			break
		} else if !view.Arc.Contains(arc.First) || !view.Arc.Contains(arc.Last) {
			return block, false
		}
		block = double
	}
	return block, true
}

func keepersOn(view peer.Keepers, arc ring.Arc) (count int) {
	for _, k := range view.List {
		if arc.Contains(k.ID) {
			count++
		}
	}
	return count
}

// leaderOf returns a partition's block and its leader, if the view shows them. A keeper in a crash loop would never
// finish anything, and is passed over. If the next two are in one as well, the power is coming and going for all.
func (x *exchanger) leaderOf(now peer.Time, p partition.ID) (leader peer.Info, block partition.Span, known bool) {
	view := x.Overlay.Keepers()
	block, known = blockOf(view, p)
	list, _ := placement.PreferenceList(view, block.Last)
	if !known || len(list) == 0 {
		return peer.Info{}, block, false
	}
	steady := func(k peer.Info) bool {
		last := x.restarts[k.ID]
		return last[0] == 0 || now-last[1] >= crashLoop
	}
	return list[max(0, slices.IndexFunc(list[:min(len(list), 1+deputies)], steady))], block, true
}

// noteRestart keeps a keeper's restart for as long as another would make a loop of it.
func (x *exchanger) noteRestart(now peer.Time, id ring.ID) {
	maps.DeleteFunc(x.restarts, func(_ ring.ID, last [2]peer.Time) bool { return now-last[1] > crashLoop })
	if x.Overlay.Keepers().Arc.Contains(id) {
		x.restarts[id] = [2]peer.Time{x.restarts[id][1], now}
	}
}

// passOver treats a keeper as if it were in a crash loop.
func (r *Reconfigurer) passOver(now peer.Time, id ring.ID) {
	r.noteRestart(now, id)
	r.noteRestart(now, id)
	r.postsAt = 0
}

// founderAlone reports whether most of a span still has the founder's own configuration. The founder could not answer
// every leader of a large network, so it makes one configuration for all that, whose members then share the work.
func (x *exchanger) founderAlone(span partition.Span, isFounder func(quorum.Member) bool) bool {
	alone, known := 0, 0
	for _, run := range x.Index.In(span) {
		members := run.Value.History.Current().Members
		if known += min(len(members), 1) * run.Len(); len(members) == 1 && isFounder(members[0]) {
			alone += run.Len()
		}
	}
	return 2*alone > known
}

func anybody(quorum.Member) bool { return true }

// takePosts has a leader for each block that this node leads.
func (r *Reconfigurer) takePosts(now peer.Time) {
	old, view := r.leaders, r.Overlay.Keepers()
	r.leaders, r.postsAt = nil, now+budget.Call/2
	take := func(span partition.Span, list []peer.Info, lists placement.Ranges) {
		l := &leader{Reconfigurer: r, startAt: now + budget.Answer, proposedAt: now}
		if i := slices.IndexFunc(old, func(l *leader) bool { return l.span.Covers(span) }); i >= 0 {
			l = old[i] // its votes cover what is left of its partitions
			old = slices.Delete(old, i, i+1)
		}
		if l.span != span || !slices.EqualFunc(l.list, list, func(a, b peer.Info) bool { return a.Contact == b.Contact }) {
			l.movedAt, l.reviewAt = now, 0
		}
		l.span, l.list, l.lists = span, list, lists
		r.leaders = append(r.leaders, l)
	}
	if r.Role.Current().Keeper && r.founderAlone(partition.Everything, r.Index.Member.IsNode) {
		r.foundingUntil = now + budget.Call // it has to tell the members, too
	}
	if now < r.foundingUntil {
		take(partition.Everything, view.From(r.Self.ID, peer.WindowSize), nil)
		return
	}
	var stalled []ring.ID
	for _, own := range r.Role.Ranges() {
		if !placement.Includes(own.Keepers[:min(len(own.Keepers), 1+deputies)], r.Self.ID) {
			continue
		}
		for p := int(own.First); p <= int(own.Last); {
			leader, block, known := r.leaderOf(now, partition.ID(p))
			if p = int(block.Last) + 1; !known {
				break
			}
			if leader.ID == r.Self.ID && own.Contains(block.Last) {
				lists := slices.DeleteFunc(slices.Clone(r.Role.Ranges()), func(other placement.Range) bool { return !other.Overlaps(block) })
				take(block, lists[len(lists)/2].Keepers, lists)
			} else if own.Contains(block.Last) && own.Keepers[1].ID == r.Self.ID && r.hasDead(block.Last) {
				stalled = append(stalled, leader.ID)
			}
		}
	}
	// A leader may crash before it says a word, and so show no loop. Its deputy then sees the dead stay in their places.
	if r.stalledAt = since(r.stalledAt, now, len(stalled) > 0); r.stalledAt != 0 && now-r.stalledAt > rebooting+stillFor {
		r.stalledAt = now + budget.Refresh
		r.passOver(now, stalled[0])
	}
}

func (x *exchanger) hasDead(p partition.ID) bool {
	inView := func(m quorum.Member) bool { return !x.hasLeftView(m.ID) }
	return len(slices.DeleteFunc(slices.Clone(x.Index.Vote(p).History.Newest().Members), inView)) >= deadMembers
}
