package reconfig

import (
	"maps"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/quorum"
)

// writeOffs is the operator's word on machines that are gone. Nothing else ends a doubt: time does not.
type writeOffs struct {
	// gone and revoked are those of the index's orders.
	gone    quorum.WriteOffs
	revoked map[ring.ID]bool
	latest  time.Time
	// seen is the lab machines that have been in this node's view and are not written off, the latest last.
	seen []ring.ID
	// draining is when some of those last said that they drain. They are not missed.
	draining map[ring.ID]peer.Time
	// stoodBy is for how long each keeper has been in the view while this node lacked a history. One that has had
	// the time to bring it has none, so to write it off gives up nothing, and is no reason to start afresh.
	stoodBy map[ring.ID]time.Duration
	// pertinent is the machines around here that an order has given up.
	pertinent map[ring.ID]bool
	// called is the dates of the orders that were signed during this run, and when it learnt of each. Only those start
	// a lost history afresh. Any other may speak of an earlier loss, and would leave a gap for nothing.
	called map[int64]peer.Time
}

func newWriteOffs(orders quorum.Orders) writeOffs {
	return writeOffs{
		gone: orders.Gone, revoked: orders.Revoked, draining: map[ring.ID]peer.Time{}, stoodBy: map[ring.ID]time.Duration{},
		pertinent: map[ring.ID]bool{}, called: map[int64]peer.Time{},
	}
}

const (
	maxSeen = 1024
	// orderInForce is long enough for every leader to ask everybody once more.
	orderInForce = 10 * time.Minute
)

// add takes one name of an order. It is pertinent if the machine may have had a lost history.
func (w *writeOffs) add(view peer.Keepers, id ring.ID, issued time.Time, pertinent bool) {
	if issued.UnixMilli() <= w.gone[id] {
		return
	}
	if w.gone[id] = issued.UnixMilli(); issued.After(w.latest) {
		w.latest = issued
	}
	if delete(w.pertinent, id); pertinent {
		w.pertinent[id] = true
	}
	if !placement.Includes(view.List, id) {
		w.seen = slices.DeleteFunc(w.seen, func(other ring.ID) bool { return other == id })
	}
}

func (w *writeOffs) call(now peer.Time, issued time.Time) {
	maps.DeleteFunc(w.called, func(_ int64, at peer.Time) bool { return now-at >= orderInForce })
	w.called[issued.UnixMilli()] = now
}

// calledWithin reports whether the order that names a machine was signed during this run, and came lately.
func (w *writeOffs) calledWithin(now peer.Time, id ring.ID, period time.Duration) bool {
	at, called := w.called[w.gone[id]]
	return called && now-at < period
}

// inForce lists the pertinent machines whose order may start a lost history afresh.
func (w *writeOffs) inForce(now peer.Time) []ring.ID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(w.pertinent)), func(id ring.ID) bool { return !w.calledWithin(now, id, orderInForce) })
}

// explains reports whether the orders give up a quorum of one of a history's configurations.
func (w *writeOffs) explains(h quorum.History) bool {
	return slices.ContainsFunc(h.Active, w.gone.WereQuorum)
}

// mayExplain reports whether they could have done so for a later one: they name a quorum's worth of machines around here.
func (w *writeOffs) mayExplain(h quorum.History, view peer.Keepers) bool {
	named := 0
	for id := range w.gone {
		if view.Arc.Contains(id) {
			named++
		}
	}
	return h.Empty() && len(w.gone) > 0 || slices.ContainsFunc(h.Active, func(c quorum.Config) bool { return named >= c.Quorum() })
}

// asOf is the date for a new configuration.
func (w *writeOffs) asOf() int64 { return max(0, w.latest.UnixMilli()) }

// epoch is where a history starts afresh: the order's date, which is above any that the lost one can have reached.
func (w *writeOffs) epoch() uint32 {
	const since = 1_735_689_600 // 2025, which keeps epochs believable to any clock for thirty years
	const most = 1<<30 - 1<<24  // even if the order's date is wrong
	return uint32(min(max(0, w.latest.Unix()-since), most))
}

func (w *writeOffs) note(now peer.Time, wall time.Time, view peer.Keepers) {
	// An order can arrive before the view has noticed the deaths that it speaks of.
	w.seen = slices.DeleteFunc(w.seen, func(id ring.ID) bool {
		lately := wall.Sub(time.UnixMilli(w.gone[id])).Abs() < budget.Refresh || w.calledWithin(now, id, budget.Refresh)
		return lately && !placement.Includes(view.List, id)
	})
	for _, k := range view.List {
		if k.Stable && !slices.Contains(w.seen, k.ID) {
			w.seen = append(w.seen[max(0, len(w.seen)+1-maxSeen):], k.ID)
		}
	}
	for _, id := range view.Drained {
		if !placement.Includes(view.List, id) {
			w.noteDrain(now, id, true)
		}
	}
	maps.DeleteFunc(w.draining, func(id ring.ID, at peer.Time) bool {
		isBack := now-at > budget.Settle && placement.Includes(view.List, id)
		return isBack || !slices.Contains(w.seen, id)
	})
}

// noteDrain takes a node's own word on whether it drains.
func (w *writeOffs) noteDrain(now peer.Time, id ring.ID, draining bool) {
	if delete(w.draining, id); draining && slices.Contains(w.seen, id) {
		w.draining[id] = now
	}
}

// givesUp reports whether an order has just given up the lost history of a list. It must name a machine that may have had it.
// Or it names the list's keepers, whose disks may all have been emptied, so that those it leaves out are no quorum.
func (w *writeOffs) givesUp(now peer.Time, list, view []peer.Info) bool {
	const timeToBring = 2 * budget.Settle // and for a view to lose the dead
	named := w.inForce(now)
	for _, id := range named {
		if w.stoodBy[id] < timeToBring && !placement.Includes(view, id) {
			return true
		}
	}
	leftOut := slices.DeleteFunc(slices.Clone(list), func(k peer.Info) bool { return w.latest.Sub(time.UnixMilli(w.gone[k.ID])) < orderInForce })
	return len(named) > 0 && len(leftOut) < quorum.Config{Members: make([]quorum.Member, len(list))}.Quorum()
}

// noteLack is told at each beat whether some partition that this node keeps has no history.
func (w *writeOffs) noteLack(lacking bool, view peer.Keepers) {
	if !lacking {
		clear(w.stoodBy)
		return
	}
	for _, k := range view.List {
		w.stoodBy[k.ID] += budget.Beat
	}
}

func (w *writeOffs) vanished(view peer.Keepers) []ring.ID {
	return slices.DeleteFunc(slices.Clone(w.seen), func(id ring.ID) bool {
		_, drains := w.draining[id]
		return drains || len(view.List) > 0 && !view.Arc.Contains(id) || placement.Includes(view.List, id)
	})
}
