package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"driftwood/internal/lab/record"
)

// shownTroubles of each phase are printed, the commonest first. The JSON has all.
const shownTroubles = 3

// String lays the report out for a terminal. Its last line is the verdict.
func (r *Report) String() string {
	var b strings.Builder
	r.forBothSets(&b, writeFigures)
	b.WriteString("Waits are rounded up, by 9% at most. A mean has its largest term in brackets.\n\n")
	for i, f := range r.Phases {
		if r.judge.Phases[i].Load.PutsInFlight > 0 {
			fmt.Fprintf(&b, "%s: the bound in flight held %d puts back for over 0.1 s, and %d more were never made\n", f.Name, f.PutsHeldBack, f.PutsForgone)
		}
		troubles := slices.SortedFunc(maps.Keys(f.Troubles), func(a, b string) int {
			return cmp.Or(cmp.Compare(f.Troubles[b], f.Troubles[a]), cmp.Compare(a, b))
		})
		for _, t := range troubles[:min(len(troubles), shownTroubles)] {
			fmt.Fprintf(&b, "%s: %d × %s\n", f.Name, f.Troubles[t], t)
		}
	}
	b.WriteString("\n")
	for _, v := range r.Verdicts {
		b.WriteString(v.String())
	}
	if broken := r.Broken(); len(broken) > 0 {
		fmt.Fprintf(&b, "\nFAIL %s, seed %d: %s\n", r.Scenario, r.Seed, strings.Join(broken, ", "))
	} else {
		fmt.Fprintf(&b, "\nPASS %s, seed %d\n", r.Scenario, r.Seed)
	}
	return b.String()
}

// forBothSets writes the phases of all hosts, and then those of the undisturbed ones.
func (r *Report) forBothSets(b *strings.Builder, write func(*strings.Builder, []*Figures)) {
	if write(b, r.Phases); r.Undisturbed != nil {
		fmt.Fprintf(b, "\nOn the %d hosts that lost under a tenth of their processors' time to other tenants:\n\n", r.UndisturbedHosts)
		write(b, r.Undisturbed)
	}
}

func writeFigures(b *strings.Builder, phases []*Figures) {
	table(b, phases, "phase\tnodes\tgets\tin 2 s\tp50/p99/p99.9 ms\tfirst reads\tlarge\tin 2 s\tp50/p99/p99.9 ms\thops\texcluded\tout of reach\tMB crossed\tcrossings", func(f *Figures) []any {
		return []any{
			f.Nodes, f.Gets.Succeeded().Of, f.Gets.Within(record.Deadline), f.Gets, f.FirstReads,
			f.LargeGets.Succeeded().Of, f.LargeGets.Within(record.Deadline), f.LargeGets, f.GetHops.text(2), f.Excluded, f.OutOfReach,
			f.CrossedBytes / 1e6, fmt.Sprintf("%.2f", f.Crossings()),
		}
	})
	table(b, phases, "phase\tputs\ttaken\tp50/p99/p99.9 ms\tabsent: 404\towners right\thops\tms until ready\tupkeep B/s\tof --join nodes\tdatagrams/s\tcpu %\tmemory %", func(f *Figures) []any {
		return []any{
			f.Puts.Succeeded().Of, f.Puts.Succeeded(), f.Puts, f.Absent, f.Lookups,
			f.LookupHops.text(2), f.UntilReady, f.Maintenance.text(0), f.Named.text(0), f.Datagrams.text(0), f.CPU.text(0), f.Memory.text(0),
		}
	})
}

func table(b *strings.Builder, phases []*Figures, head string, row func(*Figures) []any) {
	w := tabwriter.NewWriter(b, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, head)
	for _, f := range phases {
		fmt.Fprint(w, f.Name)
		for _, cell := range row(f) {
			fmt.Fprint(w, "\t", cell)
		}
		fmt.Fprintln(w)
	}
	w.Flush()
	b.WriteString("\n")
}

func (v *Verdict) String() string {
	state := "held"
	if v.Violations > 0 {
		state = fmt.Sprintf("BROKEN ×%d", v.Violations)
	}
	text := strings.TrimSpace(fmt.Sprintf("%-12s %-36s %s", state, v.Promise, v.Evidence)) + "\n"
	for _, example := range v.Examples {
		text += "    " + example + "\n"
	}
	return text
}

func (s Share) String() string {
	if s.Of == 0 {
		return "-"
	}
	return fmt.Sprintf("%.3f%%", s.Percent())
}

func (w Waits) String() string {
	return w.quantiles(func(wait time.Duration) string { return fmt.Sprint(wait.Round(time.Millisecond).Milliseconds()) }, 0.5, 0.99, 0.999)
}

func (w Waits) quantiles(format func(time.Duration) string, shares ...float64) string {
	if len(w.bins) == 0 {
		return "-"
	}
	var parts []string
	for _, q := range shares {
		text := "miss"
		if wait := w.Quantile(q); wait != forever {
			text = format(wait)
		}
		parts = append(parts, text)
	}
	return strings.Join(parts, "/")
}

func (m Mean) text(decimals int) string {
	if m.Count == 0 {
		return "-"
	}
	return fmt.Sprintf("%.*f (%.0f)", decimals, m.Mean, m.Max)
}
