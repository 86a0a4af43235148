package whole

import (
	"slices"
	"time"

	"driftwood/internal/member"
	"driftwood/internal/ring"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/storage/rollcall"
)

// OrderWriteOff has the operator write off all that are Missing.
func (w *World) OrderWriteOff() {
	if m := w.Pick((*Machine).Running); m != nil {
		m.Process.WriteOffAsAdvised(w.Missing())
	}
}

// WriteOffAsAdvised begins with a dry run. If that says that puts would wait for more machines, it also names those of them that are destroyed.
func (p *Process) WriteOffAsAdvised(gone []ring.ID) {
	if len(gone) == 0 {
		return
	}
	exists := func(id ring.ID) bool {
		return slices.ContainsFunc(p.m.w.Machines, func(m *Machine) bool { return m.ID == id && !m.Destroyed })
	}
	more := slices.DeleteFunc(p.summonAll(gone).Verdict().Absent, exists)
	if len(more) > 0 {
		p.m.w.WriteOffs.Widened++
	}
	p.WriteOff(slices.Concat(gone, more))
}

// WriteOffCounts says how the write-offs that found a partition lost have fared.
type WriteOffCounts struct {
	Replaced   int // its quorum, or started it afresh
	Incomplete int // so puts went on waiting
	Widened    int // had to name more dead machines than the operator had meant to
}

// WriteOff hands a node the operator's word that these machines will not come back, and goes on as the command does.
func (p *Process) WriteOff(gone []ring.ID) {
	w := p.m.w
	if len(gone) == 0 {
		return
	}
	w.Tell("the operator writes off %.4s at %v", gone, p.m)
	p.giveWriteOffs()
	p.give(&order{gone: gone}, member.WriteOffsOf(gone)...)
	call := p.summonAll(gone)
	v := call.Verdict()
	if len(v.Absent) > 0 {
		w.WriteOffs.Incomplete++
		w.Tell("puts go on waiting for %.4s", v.Absent)
	}
	if len(v.Abandoned()) > 0 {
		w.Tell("the operator abandons %v, which are lost, and %v, which nobody knows", v.Lost, v.Blank)
		p.give(&order{blank: v.Blank}, member.NamingRuns(member.Abandon, partition.Pack(v.Abandoned()))...)
		p.replaceOnceAllHaveTheGap(call, v, w.Calendar())
	}
}

func (p *Process) replaceOnceAllHaveTheGap(call *rollcall.Call, v rollcall.Verdict, date time.Time) {
	w := p.m.w
	w.After(rollcall.AskEvery, func() {
		if p.dead || w.Calendar().Sub(date) > rollcall.Patience {
			w.WriteOffs.Incomplete++
			return
		}
		lacking, _ := call.WithoutGap(v)
		p.summon(call, lacking)
		if _, may := call.WithoutGap(v); !may {
			p.replaceOnceAllHaveTheGap(call, v, date)
			return
		}
		w.WriteOffs.Replaced++
		w.Tell("the operator replaces what is lost")
		p.give(&order{issued: date}, member.Replacements(partition.Pack(v.Lost), partition.Pack(v.Blank), call.Runs())...)
	})
}

// summonAll calls the roll for a write-off that is given now.
func (p *Process) summonAll(named []ring.ID) *rollcall.Call {
	w, gone := p.m.w, quorum.WriteOffs{}
	for _, o := range append(slices.Clip(w.orders), &order{gone: named, issued: w.Calendar()}) {
		for _, id := range o.gone {
			gone[id] = o.issued.UnixMilli()
		}
	}
	var storers []ring.ID
	for _, m := range w.Select(func(m *Machine) bool { return !m.Reader }) {
		storers = append(storers, m.ID)
	}
	call := rollcall.New(storers, named, gone)
	p.summon(call, call.Unheard())
	return call
}

// summon has those of some machines, in ring order, that are in reach answer at once. Of two twins only one is found.
func (p *Process) summon(call *rollcall.Call, ids []ring.ID) {
	for _, m := range p.m.w.Select(p.reaches) {
		if _, asked := slices.BinarySearch(ids, m.ID); !asked || m.Reader || m.DiskFails {
			continue
		}
		statement, ok := rollcall.Collect(func(from partition.ID) (rollcall.Statement, bool) {
			return rollcall.Parse(m.ID, rollcall.StatementOf(m.Process.Storage.Index, from).Marshal())
		})
		if ok {
			call.Hear(statement)
		}
	}
}

// SummonGuests has the guests that may store call this node. WriteOff does without that, since it asks nothing over the network.
func (p *Process) SummonGuests() {
	p.give(new(order), member.SummonsTo(p.m.ID, p.Overlay.Self().Addr))
}
