package rehearsal

import (
	"math"
	"slices"
	"time"

	"driftwood/internal/lab/record"
	"driftwood/internal/lab/scenario"
	"driftwood/internal/sim/whole"
)

// leave takes one node away, as churn does.
func (p *play) leave(c scenario.Churn) {
	n := p.nodes[p.world.Pick(func(m *whole.Machine) bool {
		spared := c.SpareAlwaysOn && m.AlwaysOn || slices.Contains(p.doors, m)
		return m.Running() && !spared
	})]
	away := c.Away[0] + scenario.Seconds(p.world.Rand.Float64())*(c.Away[1]-c.Away[0])
	switch how := p.world.Rand.Float64(); {
	case n == nil:
	case how < c.SleepShare:
		p.harm(n, scenario.Event{Do: scenario.Pause, For: away})
	case how < c.SleepShare+c.RestartShare:
		p.harm(n, scenario.Event{Do: scenario.Crash, For: away})
	default:
		p.harm(n, scenario.Event{Do: scenario.Crash})
		p.start(p.add(n.host, n.Campus, n.AlwaysOn), p.joinOf())
	}
}

func (p *play) inject(e scenario.Timed) {
	fit := p.world.Select(func(m *whole.Machine) bool {
		return m.Running() && p.Fleet.Hits(e.Event, m.Campus, m.AlwaysOn)
	})
	p.world.Rand.Shuffle(len(fit), func(i, j int) { fit[i], fit[j] = fit[j], fit[i] })
	fit = fit[:min(len(fit), e.Count+int(math.Round(e.Share*float64(len(fit)))))]
	p.entries[0] = append(p.entries[0], record.Entry{Kind: record.Fault, At: e.Due, Node: e.Number, N: int64(len(fit))})
	for _, m := range fit {
		if n := p.nodes[m]; e.Do == scenario.Join { // a newcomer sits beside each
			p.world.After(p.world.Between(0, e.For.Duration()), func() { p.start(p.add(n.host, n.Campus, false), p.doors[len(p.doors)-minDoors:]) })
		} else {
			p.harm(n, e.Event)
		}
	}
}

func (p *play) harm(n *node, e scenario.Event) {
	n.hits++
	switch {
	case e.Do == scenario.Pause:
		n.Process.Pause()
		p.noteLife(n, record.Frozen, 0)
		p.world.After(e.For.Duration(), func() { p.wake(n) })
		return
	case e.For == 0:
		n.Destroy()
		p.noteLife(n, record.Killed, record.ForGood)
		return
	case e.Reboot || e.Disk == scenario.Empty:
		n.CutPower()
	default:
		n.Kill()
	}
	p.noteLife(n, record.Killed, 0)
	p.world.After(e.For.Duration(), func() { p.bringBack(n, e) })
}

func (p *play) wake(n *node) {
	n.Process.Resume()
	p.noteLife(n, record.Woken, 0)
	p.awaitReady(n, n.hits)
}

func (p *play) bringBack(n *node, e scenario.Event) {
	if e.Disk == scenario.Empty {
		n.Wipe()
		p.noteLife(n, record.Wiped, 0)
	}
	if e.NewAddress {
		n.Move()
	}
	p.start(n, p.joinOf())
}

func (p *play) split(length time.Duration) record.Mark {
	p.world.After(length, p.world.Sever(func(from, to *whole.Machine) bool { return p.nodes[from].host != p.nodes[to].host }))
	return record.Mark{What: record.MarkCut, At: time.Time{}.Add(p.world.Now()), For: length, Hosts: []int{0}}
}
