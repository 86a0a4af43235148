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
	// namedAt is when the order came that names a machine, for those that came lately to a node that had long been running.
	namedAt map[ring.ID]peer.Time
	// called has the runs that answered a write-off which starts histories afresh, and when this process learnt of that.
	called map[calledRun]peer.Time
}

type calledRun struct {
	date        int64 // of the write-off
	incarnation uint32
}

func newWriteOffs(orders quorum.Orders) writeOffs {
	return writeOffs{
		gone: orders.Gone, revoked: orders.Revoked,
		draining: map[ring.ID]peer.Time{}, namedAt: map[ring.ID]peer.Time{}, called: map[calledRun]peer.Time{},
	}
}

const (
	maxSeen = 1024
	// orderInForce is long enough for every leader to ask everybody once more.
	orderInForce = 10 * time.Minute
)

// add takes one name of an order.
func (w *writeOffs) add(view peer.Keepers, id ring.ID, issued time.Time) {
	if issued.UnixMilli() <= w.gone[id] {
		return
	}
	if w.gone[id] = issued.UnixMilli(); issued.After(w.latest) {
		w.latest = issued
	}
	if !placement.Includes(view.List, id) {
		w.seen = slices.DeleteFunc(w.seen, func(other ring.ID) bool { return other == id })
	}
}

// startsAfresh reports whether the write-off of a date has come, and is still in force for some voters: one of them has answered it, and that is news.
// Any others may lack a history only because those who have it are away.
func (w *writeOffs) startsAfresh(now peer.Time, date int64, votes []quorum.Vote) bool {
	return w.asOf() >= date && slices.ContainsFunc(votes, func(v quorum.Vote) bool {
		at, called := w.called[calledRun{date, v.Incarnation}]
		return called && now-at < orderInForce
	})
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

// epochOf is where a history starts afresh: the order's date, which is above any that the lost one can have reached.
func epochOf(date int64) uint32 {
	const since = 1_735_689_600 // 2025, which keeps epochs believable to any clock for thirty years
	const most = 1<<30 - 1<<24  // even if the order's date is wrong
	return uint32(min(max(0, time.UnixMilli(date).Unix()-since), most))
}

func (w *writeOffs) note(now peer.Time, wall time.Time, view peer.Keepers) {
	// An order can arrive before the view has noticed the deaths that it speaks of.
	maps.DeleteFunc(w.namedAt, func(_ ring.ID, at peer.Time) bool { return now-at >= budget.Refresh })
	w.seen = slices.DeleteFunc(w.seen, func(id ring.ID) bool {
		_, lately := w.namedAt[id]
		lately = lately || wall.Sub(time.UnixMilli(w.gone[id])).Abs() < budget.Refresh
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

func (w *writeOffs) vanished(view peer.Keepers) []ring.ID {
	return slices.DeleteFunc(slices.Clone(w.seen), func(id ring.ID) bool {
		_, drains := w.draining[id]
		return drains || slices.Contains(view.Drained, id) || len(view.List) > 0 && !view.Arc.Contains(id) || placement.Includes(view.List, id)
	})
}
