package check

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"driftwood/internal/lab/record"
)

// mostStolen is the share of its processors' time that a host may lose to other tenants, and still count as undisturbed.
const mostStolen = 0.1

// Spent is where the time of a phase went. None of it is judged.
type Spent struct {
	Used [record.Uses]int64 `json:"used"` // by record.Use, summed over the hosts
	// HostTime is the time that Used covers, in microseconds, summed likewise.
	HostTime int64 `json:"host_time"`

	// Typical and Slowest are the small gets that succeeded: those around the median, and the slowest 1%.
	Typical, Slowest Breakdown
	Large            Breakdown // all large gets that succeeded

	// Settled is how long after the phase's start each host last missed over 1% of its gets in one step of the plot.
	Settled Waits `json:"hosts_settled"`
	// WorstTenth is the share of the missed gets that the tenth of the hosts which missed most had.
	WorstTenth Share `json:"misses_on_worst_tenth"`

	Labs, Laptops Counters

	stages map[time.Duration]*Breakdown // small gets by their wait
}

// A Breakdown sums the stages of some gets.
type Breakdown struct {
	Gets   int64                `json:"gets"`
	Stages [record.Stages]int64 `json:"stages_us"`
}

func (b *Breakdown) add(other *Breakdown) {
	b.Gets += other.Gets
	for stage, spent := range other.Stages {
		b.Stages[stage] += spent
	}
}

// Counters are how fast the counters of one kind of node rose, a second.
type Counters struct {
	Mean  map[string]float64 `json:"mean"`
	Worst map[string]float64 `json:"worst"` // in the minute in which one node had the most upkeep
}

// isDisturbed says whether other tenants took so much of a host that its figures say little about the program.
func (h *host) isDisturbed() bool {
	var used [record.Uses]int64
	for _, e := range h.entries {
		if e.Kind == record.Used && e.Node < len(used) {
			used[e.Node] += e.N
		}
	}
	return float64(used[record.Stolen]) > mostStolen*float64(used[record.Processors])
}

func (j *judge) measureSpent() {
	j.each(func(_ *host, e record.Entry) {
		s := &j.report.Phases[j.PhaseAt(e.At-time.Millisecond)].Spent
		if e.Node < len(s.Used) {
			s.Used[e.Node] += e.N
		}
		if record.Use(e.Node) == record.Processors {
			s.HostTime += e.Wait.Microseconds()
		}
	}, record.Used)
	j.each(func(_ *host, e record.Entry) { j.report.Phases[j.PhaseAt(e.At)].Spent.addStage(e) }, record.Staged)
	for i, f := range j.report.Phases {
		f.Spent.Typical, f.Spent.Slowest = f.Spent.between(0.5, 0.5), f.Spent.between(0.99, 1)
		f.Spent.Labs, f.Spent.Laptops = j.counters(i, record.AlwaysOn), j.counters(i, 0)
	}
	j.measureTails()
}

func (s *Spent) addStage(e record.Entry) {
	b := &s.Large
	if !e.Flags.Has(record.Large) {
		if s.stages == nil {
			s.stages = map[time.Duration]*Breakdown{}
		}
		b = cmp.Or(s.stages[e.Wait], new(Breakdown))
		s.stages[e.Wait] = b
	}
	if e.Node < len(b.Stages) {
		b.Stages[e.Node] += e.N
	} else {
		b.Gets += e.N
	}
}

// between sums the bins that have a get between two quantiles.
func (s *Spent) between(low, high float64) (sum Breakdown) {
	var all, below float64
	for _, b := range s.stages {
		all += float64(b.Gets)
	}
	for _, wait := range slices.Sorted(maps.Keys(s.stages)) {
		b := s.stages[wait]
		if below <= high*all && below+float64(b.Gets) > low*all {
			sum.add(b)
		}
		below += float64(b.Gets)
	}
	return sum
}

func (j *judge) counters(phase int, kind record.Flags) Counters {
	c := Counters{Mean: map[string]float64{}}
	var seconds float64
	for _, h := range j.hosts {
		var alive time.Duration
		worst := map[string]float64{}
		for _, e := range h.entries {
			switch {
			case e.Kind != record.Counted || e.Flags&record.AlwaysOn != kind || j.PhaseAt(e.At) != phase:
			case e.Flags.Has(record.Worst):
				worst[e.Text] = float64(e.N) / e.Wait.Seconds()
			default:
				c.Mean[e.Text], alive = c.Mean[e.Text]+float64(e.N), e.Wait
			}
		}
		if seconds += alive.Seconds(); upkeepOf(worst) > upkeepOf(c.Worst) {
			c.Worst = worst
		}
	}
	for series := range c.Mean {
		c.Mean[series] /= max(1, seconds)
	}
	return c
}

func upkeepOf(rates map[string]float64) (bytes float64) {
	for series, rate := range rates {
		if strings.HasPrefix(series, "maintenance_bytes_total") {
			bytes += rate
		}
	}
	return bytes
}

// measureTails tells whether a phase's misses were every host's or a few hosts', and how long they lasted on each.
func (j *judge) measureTails() {
	misses := make([][]int64, len(j.Phases))
	for _, h := range j.hosts {
		steps := map[time.Duration]*Figures{}
		for _, e := range h.entries {
			if e.Kind == record.Get || e.Kind == record.Waits {
				at := bucketOf(j.Scenario, e.At)
				steps[at] = cmp.Or(steps[at], new(Figures))
				j.count(steps[at], h, e)
			}
		}
		missed, settled := make([]int64, len(j.Phases)), make([]time.Duration, len(j.Phases))
		for at, f := range steps {
			phase, gets := j.PhaseAt(at), f.InReach()
			from, to := j.Span(phase)
			if missed[phase] += gets.Of - gets.Good; gets.Of > 0 && gets.Percent() < 99 {
				settled[phase] = max(settled[phase], min(at+bucket, to)-from)
			}
		}
		for phase, f := range j.report.Phases {
			misses[phase] = append(misses[phase], missed[phase])
			f.Spent.Settled.add(settled[phase], 1)
		}
	}
	for phase, f := range j.report.Phases {
		slices.Sort(misses[phase])
		for i, missed := range misses[phase] {
			f.Spent.WorstTenth.add(10*(len(j.hosts)-i) <= len(j.hosts), missed)
		}
	}
}
