package trial

import (
	"fmt"
	"time"

	"driftwood/internal/sim/whole"
)

// window is what work is averaged over, and step how far apart the windows start.
const window, step = 15 * time.Second, 5 * time.Second

// gauges watch a strained fleet.
type gauges struct {
	bottlenecks []bottleneck
	calmWork    []float64 // of each, in a second
	siteLost    bool
	weighed     []*phase
	current     *phase
}

// phase is what was measured between two events.
type phase struct {
	name                    string
	due, inTime, turnedAway int     // gets that had a copy in reach
	work, worstWork         float64 // of the busiest window against the calm's: of all bottlenecks that are up, and of one
	profile                 profile // of that window

	// Of the minutes that end in the phase.
	busiest       whole.Minute
	over, minutes int
	sum           float64
	unlimited     bool
	keepers       means
	labs          peaks

	counted, claimed float64 // the worst minute by the world's count, and by any node's own

	dropped, drafted int
}

func (p *phase) missedGets() figure {
	return figure{missedGets, p.name, 100 - 100*float64(p.inTime)/float64(max(1, p.due))}
}

// profile is by the running node and second.
type profile [whole.Causes]struct{ millis, handshakes, datagrams float64 }

type reading struct {
	done, repair []float64
	costs        [whole.Causes]whole.Cost
}

func (s *strained) read() reading {
	r := reading{costs: s.Profile}
	for _, b := range s.bottlenecks {
		done, repair := b.done()
		r.done, r.repair = append(r.done, done), append(r.repair, repair)
	}
	return r
}

// since is one bottleneck's work in each second of a window, without repair's.
func (r reading) since(from reading, i int) float64 {
	return (r.done[i] - from.done[i] - r.repair[i] + from.repair[i]) / window.Seconds()
}

// calibrate measures the calm with no limits, and sizes each bottleneck by it.
func (s *strained) calibrate(limited bool) {
	before := s.read()
	s.Run(window)
	after := s.read()
	for i, b := range s.bottlenecks {
		s.calmWork = append(s.calmWork, after.since(before, i))
		if limited {
			b.limit((after.done[i] - before.done[i]) / window.Seconds() / calmLoad)
		}
	}
}

func (s *strained) phase(name string, length time.Duration) {
	p := s.begin(name)
	s.current, s.weighed, p.dropped = p, append(s.weighed, p), -s.dropped()
	readings := []reading{s.read()}
	for range length / step {
		s.Run(step)
		if readings = append(readings, s.read()); len(readings) > int(window/step) {
			s.weigh(readings[0], readings[len(readings)-1])
			readings = readings[1:]
		}
	}
	p.dropped += s.dropped()
	p.drafted = len(s.Select(func(m *whole.Machine) bool { return m.Running() && !m.AlwaysOn && m.Process.Overlay.Self().Keeper }))
	s.say(" %s: %.0f B/s, work %.2f, %d of %d gets in time", name, p.busiest.Rate(), p.work, p.inTime, p.due) // a large run takes hours
}

// weigh keeps a window if it is the phase's busiest so far.
func (s *strained) weigh(from, to reading) {
	p := s.current
	var work, calm float64
	for i, b := range s.bottlenecks {
		if own := to.since(from, i); s.calmWork[i] > 0 && !(s.siteLost && b.site == 0) {
			work, calm, p.worstWork = work+own, calm+s.calmWork[i], max(p.worstWork, own/s.calmWork[i])
		}
	}
	if calm == 0 || work/calm <= p.work {
		return
	}
	p.work = work / calm
	nodeSeconds := float64(len(s.Select((*whole.Machine).Running))) * window.Seconds()
	for cause := range p.profile {
		a, b, row := from.costs[cause], to.costs[cause], &p.profile[cause]
		row.millis, row.handshakes = 1000*(b.Work-a.Work).Seconds()/nodeSeconds, 1000*(b.Handshakes-a.Handshakes).Seconds()/nodeSeconds
		row.datagrams = float64(b.Datagrams-a.Datagrams) / nodeSeconds
	}
}

func (s *strained) dropped() (count int) {
	for _, hosts := range s.hosts {
		for _, h := range hosts {
			count += h.Dropped
		}
	}
	for _, u := range s.Uplinks {
		count += u.Out.Dropped + u.In.Dropped
	}
	return count
}

func (s *strained) report() {
	row := func(label string, cell func(*phase) string) {
		line := fmt.Sprintf(" %-30s", label)
		for _, p := range s.weighed {
			line += fmt.Sprintf("%14s", cell(p))
		}
		s.say("%s", line)
	}
	row("", func(p *phase) string { return p.name })
	row("work of the busiest 15 s", func(p *phase) string { return fmt.Sprintf("%.2f", p.work) })
	row("  on the worst bottleneck", func(p *phase) string { return fmt.Sprintf("%.2f", p.worstWork) })
	row("gets in reach, in time", func(p *phase) string { return percentOf(p.inTime, p.due) })
	row("  turned away", func(p *phase) string { return percentOf(p.turnedAway, p.due) })
	row("datagrams dropped", func(p *phase) string { return fmt.Sprint(p.dropped) })
	row("laptops that store", func(p *phase) string { return fmt.Sprint(p.drafted) })
	s.say(" in the busiest 15 s, for each node and second: processor ms / datagrams sent")
	for cause := range whole.Causes {
		row("  "+cause.String(), func(p *phase) string {
			return fmt.Sprintf("%.2f /%5.1f", p.profile[cause].millis, p.profile[cause].datagrams)
		})
	}
	row("  all: ms, public keys' ms", func(p *phase) string {
		var all, handshakes float64
		for _, c := range p.profile {
			all, handshakes = all+c.millis, handshakes+c.handshakes
		}
		return fmt.Sprintf("%.2f, %.2f", all, handshakes)
	})
}

func percentOf(some, all int) string {
	return fmt.Sprintf("%.2f%%", 100*float64(some)/float64(max(1, all)))
}
