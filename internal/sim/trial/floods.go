package trial

import (
	"time"

	"driftwood/internal/sim/whole"
)

// floods offers busy processors more than they can take: first gets, and then puts.
func (f *fleet) floods() {
	const step, flood, grace = 15 * time.Second, 30 * time.Second, 10 * time.Second
	s := f.strain()
	stopLoad := s.calm((*strained).processors, true)
	// more adds calls to the calm's for one phase.
	more := func(name string, length time.Duration, perNode float64, call func(*whole.Machine)) *phase {
		s.repeat(length, perNode*float64(s.Nodes), func() { call(s.Pick((*whole.Machine).Running)) })
		s.phase(name, length)
		return s.weighed[len(s.weighed)-1]
	}
	settle := func(after string) *phase {
		s.phase("grace", grace)
		s.phase(after, step)
		return s.weighed[len(s.weighed)-1]
	}
	nearlyFull := more("x 1.4", step, 0.4*getsPerNode, s.get)
	full := more("x 1.8", step, 0.8*getsPerNode, s.get)
	gets := more("x 4", flood, 3*getsPerNode, s.get)
	afterGets := settle("after gets")
	var taken tally
	puts := more("puts", flood, getsPerNode, func(m *whole.Machine) { m.Put(s.NewBlob(s.blobSize), taken.expect(nil)) })
	afterPuts := settle("after puts")
	stopLoad()
	s.Run(lastAnswer)
	s.report()

	best, served := float64(max(nearlyFull.inTime, full.inTime))/step.Seconds(), float64(gets.inTime)/flood.Seconds()
	s.judge(served >= 0.8*best, "under a flood of gets the fleet does 80%% of its best: %.0f a second in time, against %.0f", served, best)
	s.say(" under the flood of puts, %.1f%% of them were taken, and %s of the gets were in time", taken.percent(forEver), percentOf(puts.inTime, puts.due))
	for _, p := range []*phase{nearlyFull, afterGets, afterPuts} {
		s.measure(p.due > 0 && 100*p.inTime >= 99*p.due, p.missedGets(), "99%% of the gets are in time: %s, %s", p.name, percentOf(p.inTime, p.due))
	}
}
