package whole

import (
	"fmt"
	"slices"
	"time"

	"driftwood/internal/ring"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
)

// LostDisks lists the nodes that have had a disk destroyed, emptied, damaged, rolled back or cloned.
// One that had drained first counts only if the drain was undone.
func (w *World) LostDisks() (ids []ring.ID) {
	for _, m := range w.Select(func(m *Machine) bool { return len(m.mishaps) > 0 || m.cloned || m.drainWasUndone() }) {
		ids = append(ids, m.ID)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// DoubtIsFinal reports whether some leaders are in doubt, and none of more partitions than the quorum rule
// itself cannot free and the contract lets wait. Every machine that is left must be running.
func (w *World) DoubtIsFinal() bool {
	stuck, doubters := w.stuck(), 0
	for _, m := range w.Members() {
		node := m.Process.Storage
		stats := node.Stats().Reconfig
		unexplained := max(stats.InDoubt, stats.RefusingPuts)
		doubters += min(unexplained, 1)
		for _, own := range node.Role.Ranges() {
			for _, run := range stuck.In(own.Span) {
				if run.Value && own.Keepers[0].ID == m.ID {
					unexplained -= run.Len()
				}
			}
		}
		if unexplained > 0 {
			w.Tell("%v leads %d partitions whose doubt should need no order", m, unexplained)
			w.tellLed(m, func(p partition.ID) bool { return !bool(stuck.At(p)) })
			return false
		}
	}
	return doubters > 0
}

// SomeListIsStuck reports whether the quorum rule waits for an order anywhere, whether or not the leaders know it.
func (w *World) SomeListIsStuck() bool {
	stuck := w.stuck()
	return stuck.Len() > 1 || bool(stuck.At(0))
}

// HistoryIsLost reports whether no running node knows of any configuration of some partition.
func (w *World) HistoryIsLost() bool {
	running := w.Select((*Machine).Running)
	return slices.ContainsFunc(pieces(running), func(span partition.Span) bool { return merged(votes(running, span.First)).Empty() })
}

type flag bool

func (f flag) Equal(other flag) bool { return f == other }

func (w *World) stuck() (stuck partition.Map[flag]) {
	running, lost := w.Select((*Machine).Running), w.LostDisks()
	for _, span := range pieces(running) {
		stuck.Set(span, flag(w.needsOrder(votes(running, span.First), lost)))
	}
	return stuck
}

// pieces cuts the ring wherever one of the machines' histories changes.
func pieces(machines []*Machine) []partition.Span {
	var starts []partition.ID
	for _, m := range machines {
		for _, run := range m.Process.Storage.Index.In(partition.Everything) {
			starts = append(starts, run.First)
		}
	}
	return partition.Pieces(partition.Everything, starts)
}

func votes(machines []*Machine, p partition.ID) (all []quorum.Vote) {
	for _, m := range machines {
		all = append(all, m.Process.Storage.Index.Vote(p))
	}
	return all
}

func merged(votes []quorum.Vote) (h quorum.History) {
	for _, v := range votes {
		h = h.Merge(v.History)
	}
	return h
}

// needsOrder plays a perfect leader, who tells everybody everything. It reports whether even that one
// could not open a new configuration and retire the rest, for want of members whose disks are lost or written off.
// Only the lists that are left can excuse that, by having borne more than the contract promises.
func (w *World) needsOrder(votes []quorum.Vote, lost []ring.ID) bool {
	h := merged(votes)
	if h.Empty() {
		return len(lost) > 0
	}
	next := quorum.Config{ConfigID: quorum.ConfigID{Epoch: h.Newest().Epoch + 1}, Members: []quorum.Member{{}}}
	var tally quorum.Tally
	for _, v := range votes {
		v.History = h.With(next)
		tally.Add(v)
	}
	next.Open = tally.MayOpen(next.ConfigID)
	h = h.With(next)
	for _, v := range votes {
		v.History = h
		h = v.HandOff(quorum.Orders{})
	}
	waits := len(h.Active) > 1 && slices.ContainsFunc(h.Pending(), func(m quorum.Member) bool {
		return slices.Contains(lost, m.ID) || w.writtenOff(m.ID)
	})
	left := slices.DeleteFunc(w.listsOf(h), func(l list) bool { return l.id == next.ConfigID })
	return waits && !w.MustBear(left, (*Machine).Running)
}

// MustBear reports whether the contract promises puts and 404s everywhere with no operator, after what has
// befallen the keepers of these lists. Those that are not present count as lost.
func (w *World) MustBear(lists Lists, present func(*Machine) bool) bool {
	return len(lists) > 0 && !slices.ContainsFunc(lists, func(l list) bool { return !w.bears(l, present) })
}

// bears is the contract's promise. Where the margin is 3, no operator is needed after the restart or the loss of
// any one campus, or the restart of all, with two dead machines besides.
func (w *World) bears(l list, present func(*Machine) bool) bool {
	dead, disturbed := map[ring.ID]bool{}, map[ring.ID]bool{}
	for _, member := range l.members {
		var now quorum.Member
		m := w.byID[member.ID]
		if m != nil && present(m) {
			now = m.Process.Storage.Index.Member
		}
		dead[member.ID] = now.Disk != member.Disk || m.cloned || w.writtenOff(member.ID)
		disturbed[member.ID] = dead[member.ID] || now.Incarnation != member.Incarnation
	}
	return l.margin() == fullMargin &&
		(l.where(func(id ring.ID) bool { return dead[id] }).len() <= besides || l.where(func(id ring.ID) bool { return disturbed[id] }).off(1) <= besides)
}

// Settled reports whether every keeper of every list is running, and has not restarted since it was listed.
func (w *World) Settled() bool {
	return !slices.ContainsFunc(w.Lists(), func(l list) bool {
		return slices.ContainsFunc(l.members, func(member quorum.Member) bool {
			m := w.byID[member.ID]
			return m == nil || !m.Running() || !m.Process.Storage.Index.Member.Is(member)
		})
	})
}

// Lists are lists of keepers.
type Lists []list

// Lists returns every list that the running nodes have not retired between them.
func (w *World) Lists() (lists Lists) {
	running := w.Select((*Machine).Running)
	for _, span := range pieces(running) {
		lists = append(lists, w.listsOf(merged(votes(running, span.First)))...)
	}
	return lists
}

// newsTime is how long a hand-off may take to leave its campus, by way of the leader.
const newsTime = time.Second

// RetiredUntold returns the lists that those who are present cannot retire, and that nobody could until just before a blow.
// Each hand-off is at first on one disk alone, so no rule can keep it from being lost.
func (w *World) RetiredUntold(blow time.Duration, present func(*Machine) bool) (lists Lists) {
	left := w.Select(present)
	for _, span := range pieces(left) {
		var before, then quorum.History
		for _, e := range w.histories {
			if e.span.Contains(span.First) && e.at <= blow {
				if then = then.Merge(e.History); e.at <= blow-newsTime {
					before = then
				}
			}
		}
		for _, c := range merged(votes(left, span.First)).Active {
			if before.Knows(c.ConfigID) && !then.Knows(c.ConfigID) {
				lists = append(lists, w.listOf(c))
			}
		}
	}
	return lists
}

// listsOf includes the proposals. Each may have been opened beyond a cut, and so is waited for like any other list.
func (w *World) listsOf(h quorum.History) (lists Lists) {
	for _, c := range h.Active {
		lists = append(lists, w.listOf(c))
	}
	return lists
}

// Margin is the least of the lists' margins.
func (lists Lists) Margin() int {
	least := min(len(lists), 1) * fullMargin
	for _, l := range lists {
		least = min(least, l.margin())
	}
	return least
}

// TellDoubt adds to the trace what everybody knows of the partitions of the first leader that is in doubt.
func (w *World) TellDoubt() {
	for _, m := range w.Members() {
		if stats := m.Process.Storage.Stats().Reconfig; stats.InDoubt+stats.RefusingPuts > 0 {
			w.tellLed(m, func(partition.ID) bool { return true })
			return
		}
	}
}

func (w *World) tellLed(m *Machine, worth func(partition.ID) bool) {
	for _, own := range m.Process.Storage.Role.Ranges() {
		for _, run := range m.Process.Storage.Index.In(own.Span) {
			if own.Keepers[0].ID == m.ID && worth(run.First) {
				w.tellHistories(run.First)
			}
		}
	}
}

// tellHistories marks a member that has handed off with *, and one whose heir has with +.
func (w *World) tellHistories(p partition.ID) {
	if w.Trace == nil {
		return
	}
	name := func(m quorum.Member) string {
		return fmt.Sprintf("%.4s.%02x.%02x", m.ID, m.Disk>>24, m.Incarnation>>24)
	}
	var texts []string
	voters := map[string][]string{}
	for _, v := range votes(w.Select((*Machine).Running), p) {
		text := fmt.Sprintf("floor %d, retired %v", v.History.Floor, v.History.Retired)
		for _, c := range v.History.Active {
			text += fmt.Sprintf("\n\t\t%v open %v:", c.ConfigID, c.Open)
			for i, m := range c.Members {
				text += " " + name(m) + "*"[:c.HandedOff>>i&1] + "+"[:c.Inherited>>i&1]
			}
		}
		if voters[text] == nil {
			texts = append(texts, text)
		}
		voters[text] = append(voters[text], name(v.Member))
	}
	for _, text := range texts {
		w.Tell("partition %04x, as %v know it: %s", p, voters[text], text)
	}
}
