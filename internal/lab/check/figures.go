package check

import (
	"encoding/json"
	"maps"
	"math"
	"slices"
	"time"

	"driftwood/internal/lab/record"
)

// Waits is a distribution. A miss waits forever.
type Waits struct{ bins map[time.Duration]int64 }

func (w *Waits) add(wait time.Duration, n int64) {
	if w.bins == nil {
		w.bins = map[time.Duration]int64{}
	}
	w.bins[wait] += n
}

// addRequest counts a success at its real wait, however late.
func (w *Waits) addRequest(e record.Entry) {
	if e.Outcome == record.OK {
		w.add(roundUp(e.Wait), 1)
	} else {
		w.add(forever, 1)
	}
}

// Within returns how many waited no longer than limit, and of how many.
func (w Waits) Within(limit time.Duration) Share {
	var s Share
	for wait, n := range w.bins {
		s.add(wait <= limit, n)
	}
	return s
}

// Succeeded returns how many did not miss, and of how many.
func (w Waits) Succeeded() Share { return w.Within(forever - 1) }

// Quantile returns the wait that a share q did not exceed.
func (w Waits) Quantile(q float64) time.Duration {
	left := int64(math.Ceil(q * float64(w.Succeeded().Of)))
	for _, wait := range slices.Sorted(maps.Keys(w.bins)) {
		if left -= w.bins[wait]; left <= 0 {
			return wait
		}
	}
	return 0
}

// MarshalJSON gives the quantiles in milliseconds, and null for a miss.
func (w Waits) MarshalJSON() ([]byte, error) {
	ms := func(q float64) any {
		if wait := w.Quantile(q); wait != forever {
			return float64(wait.Microseconds()) / 1000
		}
		return nil
	}
	return json.Marshal(map[string]any{"within_2_s": w.Within(record.Deadline), "p50_ms": ms(0.5), "p99_ms": ms(0.99), "p99.9_ms": ms(0.999)})
}

// A Share is so many good out of so many.
type Share struct {
	Good int64 `json:"good"`
	Of   int64 `json:"of"`
}

func (s *Share) add(good bool, n int64) {
	if s.Of += n; good {
		s.Good += n
	}
}

// Percent is zero when there was nothing to count.
func (s Share) Percent() float64 { return 100 * float64(s.Good) / float64(max(1, s.Of)) }

// A Mean also knows its largest term.
type Mean struct {
	Mean  float64 `json:"mean"`
	Max   float64 `json:"max"`
	Count int64   `json:"count"`
}

func (m *Mean) add(x float64, n int64) {
	m.Count += n
	m.Mean += (x - m.Mean) * float64(n) / float64(max(1, m.Count))
	m.Max = max(m.Max, x)
}

// Figures describe a phase, or one step of the plot.
type Figures struct {
	Name         string `json:"name"`
	Nodes        int    `json:"nodes_at_end"`
	Gets         Waits  `json:"gets"` // for acknowledged blobs
	FirstReads   Waits  `json:"first_reads"`
	LargeGets    Waits  `json:"large_gets"`
	GetHops      Mean   `json:"get_hops"`          // of those in time that asked another node
	OutOfReach   int64  `json:"gets_out_of_reach"` // misses for which no copy was in reach
	Datagrams    Mean   `json:"datagrams_s"`       // of all hosts, over each 15 s, without repair's bodies
	CrossedBytes int64  `json:"crossed_bytes"`     // that nodes received from other campuses
	OpenedBytes  int64  `json:"opened_bytes"`      // of the large blobs that a campus read for the first time
	Excluded     int64  `json:"gets_excluded"`
	Absent       Share  `json:"absent_not_found"`
	Puts         Waits  `json:"puts"` // first tries
	Lookups      Share  `json:"lookups_right"`
	LookupHops   Mean   `json:"lookup_hops"`
	UntilReady   Waits  `json:"until_ready"` // from a start or a waking
	Maintenance  Mean   `json:"maintenance_bytes_s"`
	Named        Mean   `json:"named_in_join_bytes_s"` // the maintenance of the three through which crowds join
	Unmetered    int64  `json:"nodes_unmetered"`
	CPU          Mean   `json:"host_cpu_percent"`
	Memory       Mean   `json:"host_memory_percent"`
	// A bound on the puts in flight held some back, and kept others from being made at all.
	PutsHeldBack int64 `json:"puts_held_back"`
	PutsForgone  int64 `json:"puts_forgone"`
	// Troubles counts the failed requests by kind and outcome.
	Troubles map[string]int64 `json:"troubles"`
	// WrongSuccessors counts a node only if its true successor, and the one that it names, are on these hosts too.
	WrongSuccessors int   `json:"wrong_successors_at_end"`
	Spent           Spent `json:"spent"`
}

func (f *Figures) addGets(wait time.Duration, flags record.Flags, n int64) {
	f.Gets.add(wait, n)
	if flags.Has(record.First) {
		f.FirstReads.add(wait, n)
	}
	if flags.Has(record.Large) {
		f.LargeGets.add(wait, n)
	}
}

// InReach is the gets in time, of those that had a copy in reach.
func (f *Figures) InReach() Share {
	s := f.Gets.Within(record.Deadline)
	s.Of -= f.OutOfReach
	return s
}

func (f *Figures) trouble(what string, e record.Entry) {
	if e.Outcome == record.OK {
		return
	}
	if f.Troubles == nil {
		f.Troubles = map[string]int64{}
	}
	f.Troubles[what+": "+e.Outcome.String()+" "+e.Text]++
}

// measureUndisturbed measures again without the disturbed hosts, if there are both kinds.
func (j *judge) measureUndisturbed() {
	run := *j.Run
	run.hosts = slices.DeleteFunc(slices.Clone(j.hosts), func(h *host) bool { return h.disturbed })
	if len(run.hosts) == 0 || len(run.hosts) == len(j.hosts) {
		return
	}
	some := *j
	some.Run, some.report, some.steps = &run, new(Report), map[time.Duration]*Figures{}
	some.measure(func(s ringState) ringCount { return s.undisturbed })
	j.report.Undisturbed, j.report.UndisturbedHosts = some.report.Phases, len(run.hosts)
}

// measure fills in the figures of each phase and each step.
func (j *judge) measure(ring func(ringState) ringCount) {
	for i, p := range j.Phases {
		_, end := j.Span(i)
		last := ring(j.rings[end/time.Second])
		j.report.Phases = append(j.report.Phases, &Figures{Name: p.Name, Nodes: last.live, WrongSuccessors: last.wrong})
	}
	j.measureSpent()
	j.measureDatagrams()
	j.measureCrossings()
	for _, h := range j.hosts {
		j.measureUpkeep(h)
		for _, e := range h.entries {
			j.count(j.report.Phases[j.PhaseAt(e.At)], h, e)
			if e.Kind == record.Get || e.Kind == record.Put || e.Kind == record.Waits || e.Kind == record.Beat {
				j.count(j.step(e.At), h, e)
			}
		}
	}
	for i, p := range j.Phases {
		if p.Load.PutsInFlight > 0 {
			j.countHeldBack(i)
		}
	}
	for _, h := range j.hosts {
		j.measureStarts(h)
	}
}

func (j *judge) measureStarts(h *host) {
	for _, n := range h.nodes {
		for _, l := range n.lives {
			if f := j.report.Phases[j.PhaseAt(l.from)]; l.ready != forever {
				f.UntilReady.add(roundUp(l.ready-l.from), 1)
			} else if min(l.to, j.End())-l.from > time.Minute { // else it had no fair chance
				f.UntilReady.add(forever, 1)
			}
		}
	}
}

func (j *judge) countHeldBack(phase int) {
	const slack = 100 * time.Millisecond // for the lab's own timers
	from, to := j.Span(phase)
	f, first, end := j.report.Phases[phase], j.Due(from), j.Due(to)
	f.PutsForgone = int64(end - first)
	j.each(func(_ *host, e record.Entry) {
		if first <= e.Blob && e.Blob < end && !e.Flags.Has(record.Again) {
			if f.PutsForgone--; e.At > j.PutTime(phase, e.Blob)+slack {
				f.PutsHeldBack++
			}
		}
	}, record.Put)
}

func (j *judge) step(t time.Duration) *Figures {
	at := bucketOf(j.Scenario, t)
	if j.steps[at] == nil {
		j.steps[at] = new(Figures)
	}
	return j.steps[at]
}

func (j *judge) count(f *Figures, h *host, e record.Entry) {
	switch {
	case e.Kind == record.Waits && e.Blob.Absent():
		f.Absent.add(true, e.N)
	case e.Kind == record.Waits:
		f.addGets(e.Wait, e.Flags, e.N)
	case e.Kind == record.Hops:
		f.GetHops.add(float64(e.Node), e.N)
	case e.Kind == record.Beat:
		f.CPU.add(float64(e.N), 1)
		f.Memory.add(float64(e.IDs[0]), 1)
	case e.Kind == record.Get:
		j.countGet(f, h, e)
	case e.Kind == record.Put && !e.Flags.Has(record.Again) && (e.Outcome == record.OK || !excused(h, e)):
		f.Puts.addRequest(e)
		f.trouble("put", e)
	case e.Kind == record.Lookup && !excused(h, e):
		f.Lookups.add(e.Outcome == record.OK && j.rightOwner(e), 1)
		f.trouble("lookup", e)
		if e.Outcome == record.OK {
			f.LookupHops.add(float64(e.N), 1)
		}
	}
}

// countGet counts a get that was not folded, so was late or failed.
func (j *judge) countGet(f *Figures, h *host, e record.Entry) {
	switch {
	case e.Flags.Has(record.Interrupted) || h.excuses(span{e.At, e.At + min(e.Wait, record.Deadline)}):
		f.Excluded++
	case e.Blob.Absent():
		f.Absent.add(e.Outcome == record.NotFound, 1)
	case !j.owed(h, e):
	case e.Outcome == record.OK:
		if f.addGets(roundUp(e.Wait), e.Flags, 1); j.outOfReach(h, e) {
			f.OutOfReach++
		}
	default:
		f.addGets(forever, e.Flags, 1)
		if j.outOfReach(h, e) {
			f.OutOfReach++
		} else {
			f.trouble("get", e)
		}
	}
}
