package quorum

import (
	"maps"

	"driftwood/internal/ring"
)

// The model's operator never vouches for a machine that was restored or cloned, unless it has been written off since.
// Then it is for the rule to leave that machine out.

// writeOff stops a machine for good, and names it.
func (w *world) writeOff(id ring.ID) {
	for i, r := range w.runs {
		w.runs[i].stopped = r.stopped || r.ID == id
	}
	w.name(id)
}

// name writes a machine off, whether or not it is gone.
func (w *world) name(id ring.ID) {
	gone := WriteOffs{}
	maps.Copy(gone, w.orders.Gone)
	w.date++
	gone[id] = w.date
	w.orders.Gone, w.restored = gone, w.restored&^(1<<id)
}

// resign has a run hear that it is written off, and go on as a newcomer. It reports whether that was news.
func (w *world) resign(i int) bool {
	r := &w.runs[i]
	if w.orders.Gone[r.ID] == r.obeyed {
		return false
	}
	r.obeyed = w.orders.Gone[r.ID]
	r.disown()
	return true
}

// vouch calls the roll of some runs, and signs. It reports whether it named any.
func (w *world) vouch(runs ...int) bool {
	var roll []Reboot
	for _, i := range runs {
		r := w.runs[i]
		if !r.stopped && len(r.former) > 0 {
			roll = append(roll, Reboot{ID: r.ID, Incarnation: r.Incarnation, AsOf: r.obeyed})
		}
		if !r.stopped {
			roll = append(roll, r.History.Reboots()...)
		}
	}
	vouched := map[uint32]bool{}
	for _, run := range roll {
		untrue := w.restored>>run.ID&1 != 0 || run.Incarnation >= firstStandIn && w.restored != 0
		if !untrue && (w.orders.MayVouchFor(run) || w.mistake == vouchForWrittenOff) {
			vouched[run.Incarnation] = true
		}
	}
	maps.Copy(vouched, w.orders.Vouched)
	named := len(vouched) > len(w.orders.Vouched)
	w.orders.Vouched = vouched
	return named
}

// firstStandIn is above every incarnation.
const firstStandIn = 1 << 30

func (w *world) fold(i int) {
	w.folds += 32
	w.runs[i].History = w.runs[i].History.foldedBeyond(0, firstStandIn+w.folds)
}

// views is the orders that a node may have. A vouch may overtake a write-off. To lack a vouch only makes a node more careful.
func (w *world) views() []Orders {
	if w.orders.Gone == nil || w.orders.Vouched == nil {
		return []Orders{w.orders}
	}
	return []Orders{w.orders, {Vouched: w.orders.Vouched}}
}

func (w *world) everybody() (runs []int) {
	for i := range w.runs {
		runs = append(runs, i)
	}
	return runs
}

func (w *world) obey(i int, o Orders) { w.runs[i].History = w.runs[i].HandOff(o).WriteOff(o) }
