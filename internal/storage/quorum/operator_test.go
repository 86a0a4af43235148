package quorum

import (
	"maps"
	"slices"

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
	for i, r := range w.runs {
		w.runs[i].defiant = r.defiant || r.ID == id && !r.stopped
	}
}

// A command is a write-off that has abandoned the partition, and has yet to replace its quorum. The zero value is none.
type command struct {
	roll   Roll
	date   int64
	afresh bool
}

// callRoll is the first half of a write-off that names some machines, and that some runs answer. It reports whether it abandons the partition.
func (w *world) callRoll(named func(ring.ID) bool, founderIsKnown bool, runs ...int) bool {
	roll := Roll{}
	for id := range ring.ID(len(w.campuses)) {
		earlier := w.mistake == countEarlierWriteOffs && w.orders.Gone[id] != 0
		if w.mistake != trustARestoredAuthority || id < MinMembers {
			roll[id] = Attendance{Named: named(id) || earlier, Founder: founderIsKnown && id == 0}
		}
	}
	var answers []Vote
	for _, i := range runs {
		a := roll[w.runs[i].ID]
		a.Answered = true
		roll[w.runs[i].ID], answers = a, append(answers, w.runs[i].Vote)
	}
	merged := tally(answers).History
	if w.mistake == askOneHistory {
		merged = answers[0].History
	}
	if w.command = (command{}); merged.Lost(w.orders.Gone, answers) && w.mayLeaveOut(roll, roll.Absent(), merged.Empty()) {
		w.command = command{roll, w.date, merged.Empty()}
	}
	return w.command.roll != nil
}

// confirm is the second half: some runs take the gap, and show it. It reports whether the quorum may now be replaced.
func (w *world) confirm(runs ...int) bool {
	c := w.command
	if c.roll == nil {
		return false
	}
	c.roll = maps.Clone(c.roll)
	for _, i := range runs {
		r := &w.runs[i]
		r.hasGap = w.mistake != replaceWithoutGap
		w.learn(r, History{})
		a := c.roll[r.ID]
		a.Answered, a.HasGap = true, true
		c.roll[r.ID] = a
	}
	awaited := slices.DeleteFunc(c.roll.WithoutGap(), func(id ring.ID) bool { return w.mistake == excuseTheNamed && c.roll[id].Named })
	if w.command = c; !w.mayLeaveOut(c.roll, awaited, c.afresh) {
		return false
	}
	w.orders.Replaced, w.command = c.date, command{}
	for _, r := range w.runs {
		if !r.stopped && !r.hasGap && !slices.Contains(awaited, r.ID) {
			w.overlooked |= 1 << r.ID
		}
	}
	return true
}

func (w *world) mayLeaveOut(roll Roll, ids []ring.ID, afresh bool) bool {
	switch w.mistake {
	case leaveOutTwo:
		return len(ids) <= 2 && !slices.Contains(ids, 0)
	case leaveOutTheFounder:
		return len(ids) <= 1
	}
	return roll.MayLeaveOut(ids, afresh)
}

func (w *world) isWrittenOff(id ring.ID) bool { return w.orders.Gone[id] != 0 }

// replaceLost is both halves, for a write-off that names every machine that has been written off so far.
func (w *world) replaceLost(runs ...int) bool {
	return w.callRoll(w.isWrittenOff, false, runs...) && w.confirm(runs...)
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

// fold makes a stand-in for each kind of gap, and the next time one for all.
func (w *world) fold(i int) {
	w.folds += 32
	w.runs[i].History = w.runs[i].History.foldedBeyond(int(w.folds/32%2)*maxKinds, -1, firstStandIn+w.folds)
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
