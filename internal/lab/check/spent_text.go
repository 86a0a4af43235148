package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"driftwood/internal/lab/record"
)

// shownCauses of a phase's upkeep are printed, the dearest first. The JSON has every counter.
const shownCauses = 6

// Timing lays out where the time of each phase went, for all hosts and then for the undisturbed ones.
func (r *Report) Timing() string {
	var b strings.Builder
	r.forBothSets(&b, writeTiming)
	return b.String()
}

func writeTiming(b *strings.Builder, phases []*Figures) {
	b.WriteString("Percent of the hosts' processors, and of one node's time (running + waiting for a processor):\n")
	table(b, phases, "phase\tlabs\tlaptops\tinterrupts\tthe lab\tother\tstolen\tidle\ta lab\ta laptop\tdisk busy %\tMbit/s a host", func(f *Figures) []any {
		u := f.Spent.Used
		percent := func(part, whole int64) string { return fmt.Sprintf("%.1f", 100*float64(part)/float64(max(1, whole))) }
		var cells []any
		other := u[record.Processors] - u[record.LabsRunning] - u[record.LaptopsRunning] - u[record.Interrupts] - u[record.Driver] - u[record.Stolen] - u[record.Idle]
		for _, part := range []int64{u[record.LabsRunning], u[record.LaptopsRunning], u[record.Interrupts], u[record.Driver], other, u[record.Stolen], u[record.Idle]} {
			cells = append(cells, percent(part, u[record.Processors]))
		}
		return append(cells,
			percent(u[record.LabsRunning], u[record.LabsAlive])+" + "+percent(u[record.LabsQueued], u[record.LabsAlive]),
			percent(u[record.LaptopsRunning], u[record.LaptopsAlive])+" + "+percent(u[record.LaptopsQueued], u[record.LaptopsAlive]),
			percent(u[record.DiskBusy], f.Spent.HostTime), fmt.Sprintf("%.1f", 8*float64(u[record.SentBytes])/float64(max(1, f.Spent.HostTime))))
	})
	b.WriteString("Mean ms of the gets that succeeded (sending + locating + asking + fetching + serving):\n")
	table(b, phases, "phase\ttypical\tslowest 1%\tlarge", func(f *Figures) []any { return []any{f.Spent.Typical, f.Spent.Slowest, f.Spent.Large} })
	b.WriteString("Seconds until half, nine in ten, and all:\n")
	table(b, phases, "phase\tnodes were ready, from their start\thosts had 99% of gets in time\tmisses on the worst tenth of hosts\twrong successors at the end", func(f *Figures) []any {
		return []any{f.UntilReady.tail(), f.Spent.Settled.tail(), f.Spent.WorstTenth, f.WrongSuccessors}
	})
	for _, f := range phases {
		if labs := f.Spent.Labs; len(labs.Worst) > 0 {
			fmt.Fprintf(b, "%s, upkeep in B/s\n  the mean lab:  %s\n  the worst lab: %s\n", f.Name, causes(labs.Mean), causes(labs.Worst))
		}
	}
}

func (b Breakdown) String() string {
	if b.Gets == 0 {
		return "-"
	}
	var parts []string
	var sum float64
	for _, spent := range b.Stages {
		ms := float64(spent) / 1000 / float64(b.Gets)
		parts, sum = append(parts, fmt.Sprintf("%.1f", ms)), sum+ms
	}
	return fmt.Sprintf("%.1f = %s", sum, strings.Join(parts, " + "))
}

func (w Waits) tail() string {
	return w.quantiles(func(wait time.Duration) string { return fmt.Sprintf("%.1f", wait.Seconds()) }, 0.5, 0.9, 1)
}

// causes names the dearest layers of upkeep. Those of storage are parts of its layer.
func causes(rates map[string]float64) string {
	byLabel := map[string]float64{}
	for series, rate := range rates {
		name, labels, _ := strings.Cut(series, "{")
		if fields := strings.Split(labels, `"`); len(fields) > 1 && (name == "maintenance_bytes_total" || name == "storage_upkeep_bytes_total") {
			byLabel[fields[1]] += rate
		}
	}
	dearest := slices.SortedFunc(maps.Keys(byLabel), func(a, b string) int { return cmp.Or(cmp.Compare(byLabel[b], byLabel[a]), cmp.Compare(a, b)) })
	parts := []string{fmt.Sprintf("%.0f", upkeepOf(rates))}
	for _, label := range dearest[:min(len(dearest), shownCauses)] {
		parts = append(parts, fmt.Sprintf("%s %.0f", label, byLabel[label]))
	}
	return strings.Join(parts, ", ")
}
