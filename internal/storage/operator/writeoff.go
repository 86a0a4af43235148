package operator

import (
	"maps"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/quorum"
)

// WriteOffs is the operator's word on machines that are gone. Nothing else ends a doubt: time does not.
type WriteOffs struct {
	gone   quorum.WriteOffs // that of the index's orders
	latest time.Time
	// namedAt is when the order came that names a machine, for those that came lately to a node that had long been running.
	namedAt map[ring.ID]peer.Time
	// called has the runs that answered a write-off which starts histories afresh, and when this process learnt of that.
	called map[calledRun]peer.Time
}

type calledRun struct {
	date        int64 // of the write-off
	incarnation uint32
}

// NewWriteOffs keeps the dates of the orders in gone.
func NewWriteOffs(gone quorum.WriteOffs) *WriteOffs {
	return &WriteOffs{gone: gone, namedAt: map[ring.ID]peer.Time{}, called: map[calledRun]peer.Time{}}
}

// orderInForce is long enough for every leader to ask everybody once more.
const orderInForce = 10 * time.Minute

// add takes one name of an order, and reports whether that is news.
func (w *WriteOffs) add(id ring.ID, issued time.Time) bool {
	if issued.UnixMilli() <= w.gone[id] {
		return false
	}
	if w.gone[id] = issued.UnixMilli(); issued.After(w.latest) {
		w.latest = issued
	}
	return true
}

// StartAfresh reports whether the write-off of a date has come, and is still in force for some voters: one of them has answered it, and that is news.
// Any others may lack a history only because those who have it are away.
func (w *WriteOffs) StartAfresh(now peer.Time, date int64, votes []quorum.Vote) bool {
	return w.AsOf() >= date && slices.ContainsFunc(votes, func(v quorum.Vote) bool {
		at, called := w.called[calledRun{date, v.Incarnation}]
		return called && now-at < orderInForce
	})
}

// Explain reports whether the orders give up a quorum of one of a history's configurations.
func (w *WriteOffs) Explain(h quorum.History) bool {
	return slices.ContainsFunc(h.Active, w.gone.WereQuorum)
}

// MayExplain reports whether they could have done so for a later one: they name a quorum's worth of machines around here.
func (w *WriteOffs) MayExplain(h quorum.History, view peer.Keepers) bool {
	named := 0
	for id := range w.gone {
		if view.Arc.Contains(id) {
			named++
		}
	}
	return h.Empty() && len(w.gone) > 0 || slices.ContainsFunc(h.Active, func(c quorum.Config) bool { return named >= c.Quorum() })
}

// AsOf is the date for a new configuration.
func (w *WriteOffs) AsOf() int64 { return max(0, w.latest.UnixMilli()) }

// EpochOf is where a history starts afresh: the order's date, which is above any that the lost one can have reached.
func EpochOf(date int64) uint32 {
	const since = 1_735_689_600 // 2025, which keeps epochs believable to any clock for thirty years
	const most = 1<<30 - 1<<24  // even if the order's date is wrong
	return uint32(min(max(0, time.UnixMilli(date).Unix()-since), most))
}

// Follow takes up a change of the view. An order can arrive before the view has noticed the deaths that it speaks of.
func (o *Operator) Follow(now peer.Time) {
	w, wall := o.WriteOffs, o.Wall(now)
	maps.DeleteFunc(w.namedAt, func(_ ring.ID, at peer.Time) bool { return now-at >= budget.Refresh })
	o.Directory.Labs.WriteOff(o.Overlay.Keepers(), func(id ring.ID) bool {
		_, lately := w.namedAt[id]
		return lately || wall.Sub(time.UnixMilli(w.gone[id])).Abs() < budget.Refresh
	})
}
