package whole

import (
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

// DoubtIsFinal reports whether some leaders are in doubt or refuse puts, and none for more partitions than the
// contract lets wait for the operator. Every machine that is left must be running.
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

// SomeListIsStuck reports whether a list must wait for the operator anywhere, whether or not the leaders know it.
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
	running, fateOf := w.Select((*Machine).Running), w.fates((*Machine).Running)
	for _, span := range pieces(running) {
		stuck.Set(span, flag(w.needsOperator(merged(votes(running, span.First)), fateOf)))
	}
	return stuck
}

// A fate is what has become of a member of a list.
type fate int

const (
	voting   fate = iota // it runs, or an heir that is vouched for does, or it has drained
	rebooted             // an heir runs that is not vouched for
	lost
)

// fates tells the fate of any member. Machines that are not present count as lost. So does the heir on a disk that was
// restored or cloned, since it may know nothing of that member.
func (w *World) fates(present func(*Machine) bool) func(quorum.Member) fate {
	vouched, lostDisks := w.AllVouchedFor(), w.LostDisks()
	return func(member quorum.Member) fate {
		m := w.byID[member.ID]
		if m != nil && m.Destroyed && !slices.Contains(lostDisks, m.ID) {
			return voting
		}
		if m == nil || !present(m) {
			return lost
		}
		switch self := m.Process.Storage.Index.Member; {
		case self.Incarnation == member.Incarnation:
			return voting
		case self.Disk != member.Disk || m.disk.old:
			return lost
		case vouched:
			return voting
		}
		return rebooted
	}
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

// needsOperator reports whether the keepers that vote are no quorum of the current list, or some list has lost a
// member whose word it cannot do without.
func (w *World) needsOperator(h quorum.History, fateOf func(quorum.Member) fate) bool {
	if h.Empty() {
		return len(w.LostDisks()) > 0
	}
	if !w.listOf(h.Current()).hasQuorumOf(func(m quorum.Member) bool { return fateOf(m) == voting }) {
		return true
	}
	return slices.ContainsFunc(h.Active, func(c quorum.Config) bool {
		awaited := unheard(c)
		mayHide := w.listOf(c).hasQuorumOf(func(m quorum.Member) bool { return fateOf(m) != voting && slices.Contains(awaited, m) })
		return mayHide && slices.ContainsFunc(c.Pending(), func(m quorum.Member) bool { return fateOf(m) == lost })
	})
}

// MustBear reports whether the contract promises puts and 404s everywhere with no further word of the operator's, after
// what has befallen the keepers of these lists: in each, those who vote are a quorum, and the rest are none.
func (w *World) MustBear(lists Lists, present func(*Machine) bool) bool {
	fateOf := w.fates(present)
	votes := func(m quorum.Member) bool { return fateOf(m) == voting }
	fails := func(l list) bool {
		return !l.hasQuorumOf(votes) || l.hasQuorumOf(func(m quorum.Member) bool { return !votes(m) })
	}
	return len(lists) > 0 && !slices.ContainsFunc(lists, fails)
}

// Settled reports whether every keeper of every list is running, and has neither rebooted nor found its clone since it was listed.
func (w *World) Settled() bool {
	return !slices.ContainsFunc(w.Lists(), func(l list) bool {
		return slices.ContainsFunc(l.members, func(member quorum.Member) bool {
			m := w.byID[member.ID]
			if m == nil || !m.Running() {
				return true
			}
			self := m.Process.Storage.Index.Member
			return !self.Is(member) || m.cloned && self.Disk != member.Disk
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
		if !c.Settled() {
			lists = append(lists, w.listOf(c))
		}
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
