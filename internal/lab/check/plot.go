package check

import (
	"cmp"
	"fmt"
	"html"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"driftwood/internal/lab/record"
)

// The plot's layout, in pixels: waits, shares that went wrong, and upkeep, on one time axis.
const (
	plotWidth, plotHeight = 1100, 870
	plotLeft, plotRight   = 70, 1080
	waitsTop, waitsBottom = 90, 400
	wrongTop, wrongBottom = 450, 640
	upkeepTop, plotBottom = 690, 820
	faultRows             = 5 // labels take turns, so that neighbours do not collide
)

// Colours that the colour-blind can tell apart (Okabe and Ito).
const blue, orange, vermilion, green, purple = "#0072b2", "#e69f00", "#d55e00", "#009e73", "#cc79a7"

// A panel has a logarithmic axis.
type panel struct {
	top, bottom float64
	least, most float64
}

func (p panel) y(v float64) float64 {
	share := math.Log(min(max(v, p.least), p.most)/p.least) / math.Log(p.most/p.least)
	return p.bottom - share*(p.bottom-p.top)
}

type plot struct {
	strings.Builder
	*judge
}

func (p *plot) x(t time.Duration) float64 {
	return plotLeft + (plotRight-plotLeft)*min(1, max(0, float64(t)/float64(p.End())))
}

func (p *plot) text(x, y float64, anchor, colour, words string) {
	fmt.Fprintf(p, `<text x="%.0f" y="%.0f" text-anchor="%s" fill="%s">%s</text>`+"\n", x, y, anchor, colour, html.EscapeString(words))
}

func (p *plot) box(s span, top, bottom float64, colour string, opacity float64) {
	fmt.Fprintf(p, `<rect x="%.1f" y="%.1f" width="%.1f" height="%.1f" fill="%s" opacity="%v"/>`+"\n",
		p.x(s.from), top, max(1, p.x(s.to)-p.x(s.from)), bottom-top, colour, opacity)
}

// SVG draws the waits over time, with what went wrong and the faults marked.
func (r *Report) SVG() string {
	p := &plot{judge: r.judge}
	fmt.Fprintf(p, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="12">`+"\n", plotWidth, plotHeight)
	p.WriteString(`<rect width="100%" height="100%" fill="white"/>` + "\n")
	verdict := "every promise held"
	if broken := r.Broken(); len(broken) > 0 {
		verdict = fmt.Sprint("checks broken: ", len(broken)) // their names would not fit
	}
	p.text(plotLeft, 20, "start", "black", fmt.Sprintf("%s, %d nodes, seed %d: %s", r.Scenario, p.Fleet.Nodes, r.Seed, verdict))
	p.phases()
	p.faults()
	p.waits()
	p.wrongs()
	p.upkeep()
	p.WriteString("</svg>\n")
	return p.String()
}

func (p *plot) phases() {
	for i, phase := range p.Phases {
		from, to := p.Span(i)
		p.box(span{from, to}, waitsTop-20, plotBottom, "black", 0.02+0.04*float64(i%2))
		p.text(p.x((from+to)/2), waitsTop-6, "middle", "black", phase.Name)
		p.text(p.x(to), plotBottom+18, "middle", "dimgray", fmt.Sprintf("%.0f", to.Seconds()))
	}
	p.text((plotLeft+plotRight)/2, plotBottom+38, "middle", "dimgray", "seconds")
}

func (p *plot) faults() {
	type fault struct {
		span
		label string
	}
	var all []fault
	for _, e := range p.Events() {
		label := strings.TrimSpace(string(e.Do) + " " + string(e.Disk))
		all = append(all, fault{span{e.Due, e.Due + e.For.Duration()}, label})
	}
	for _, m := range p.marks {
		all = append(all, fault{p.spanOf(m), m.What})
	}
	cuts := map[time.Duration]int{}
	for _, h := range p.hosts {
		for _, at := range h.deaths {
			cuts[at.Truncate(bucket)]++
		}
	}
	for at, hosts := range cuts {
		all = append(all, fault{span{at, at + bucket}, fmt.Sprintf("power ×%d", hosts)})
	}
	slices.SortFunc(all, func(a, b fault) int { return cmp.Or(cmp.Compare(a.from, b.from), cmp.Compare(a.label, b.label)) })
	for i, f := range all {
		p.box(f.span, waitsTop, plotBottom, purple, 0.12)
		p.box(span{f.from, f.from}, waitsTop, plotBottom, purple, 1)
		p.text(p.x(f.from)+3, float64(waitsTop+16+13*(i%faultRows)), "start", "#8a3f6b", f.label)
	}
}

func (p *plot) rule(in panel, v float64, label, colour string) {
	p.box(span{0, p.End()}, in.y(v), in.y(v)+1, colour, 0.35)
	p.text(plotLeft-6, in.y(v)+4, "end", "dimgray", label)
}

// curve draws one value for each step that has one, and its entry in the legend.
func (p *plot) curve(in panel, place int, name, colour string, value func(at time.Duration, f *Figures) (float64, bool)) {
	var path strings.Builder
	previous := -forever
	for _, at := range slices.Sorted(maps.Keys(p.steps)) {
		v, ok := value(at, p.steps[at])
		if !ok {
			continue
		}
		pen := "L"
		if previous < at-bucket {
			pen = "M"
		}
		fmt.Fprintf(&path, "%s%.1f %.1f", pen, p.x(at+bucket/2), in.y(v))
		previous = at
	}
	fmt.Fprintf(p, `<path d="%s" fill="none" stroke="%s" stroke-width="1.6"/>`+"\n", path.String(), colour)
	y := in.top - 10
	if in.top == waitsTop {
		y = 50
	}
	p.text(float64(plotLeft+190*place), y, "start", colour, "— "+name)
}

func (p *plot) waits() {
	in := panel{waitsTop, waitsBottom, 0.001, 30}
	for _, wait := range []time.Duration{time.Millisecond, 10 * time.Millisecond, 100 * time.Millisecond, 10 * time.Second} {
		p.rule(in, wait.Seconds(), wait.String(), "gray")
	}
	p.rule(in, record.Deadline.Seconds(), record.Deadline.String(), vermilion)
	p.rule(in, in.most, "miss", "gray")
	quantile := func(w Waits, q float64) (float64, bool) { return w.Quantile(q).Seconds(), len(w.bins) > 0 }
	p.curve(in, 0, "gets, median", blue, func(_ time.Duration, f *Figures) (float64, bool) { return quantile(f.Gets, 0.5) })
	p.curve(in, 1, "gets, p99", vermilion, func(_ time.Duration, f *Figures) (float64, bool) { return quantile(f.Gets, 0.99) })
	p.curve(in, 2, "large gets, median", green, func(_ time.Duration, f *Figures) (float64, bool) { return quantile(f.LargeGets, 0.5) })
	p.curve(in, 3, "puts, median", orange, func(_ time.Duration, f *Figures) (float64, bool) { return quantile(f.Puts, 0.5) })
}

func (p *plot) wrongs() {
	in := panel{wrongTop, wrongBottom, 0.001, 100}
	p.rule(in, in.least, "0", "gray")
	for _, percent := range []float64{0.01, 0.1, 1, 10, 100} {
		p.rule(in, percent, fmt.Sprint(percent, "%"), "gray")
	}
	bad := func(s Share) (float64, bool) { return 100 - s.Percent(), s.Of > 0 }
	p.curve(in, 0, "gets late or missed", vermilion, func(_ time.Duration, f *Figures) (float64, bool) { return bad(f.Gets.Within(record.Deadline)) })
	p.curve(in, 1, "puts refused", orange, func(_ time.Duration, f *Figures) (float64, bool) { return bad(f.Puts.Succeeded()) })
	p.curve(in, 2, "absent keys in doubt", green, func(_ time.Duration, f *Figures) (float64, bool) { return bad(f.Absent) })
	p.curve(in, 3, "successors wrong", blue, func(at time.Duration, _ *Figures) (float64, bool) {
		s := p.rings[min(max(0, int((at+bucket/2)/time.Second)), len(p.rings)-1)]
		return bad(Share{int64(s.live - s.wrong), int64(s.live)})
	})
}

func (p *plot) upkeep() {
	in := panel{upkeepTop, plotBottom, 100, 30_000}
	p.rule(in, in.least, "100 B/s", "gray")
	p.rule(in, 1000, "1,000", "gray")
	p.rule(in, 5000, "5,000", vermilion)
	p.curve(in, 0, "upkeep, mean", blue, func(_ time.Duration, f *Figures) (float64, bool) { return f.Maintenance.Mean, f.Maintenance.Count > 0 })
	p.curve(in, 1, "upkeep, busiest node", vermilion, func(_ time.Duration, f *Figures) (float64, bool) { return f.Maintenance.Max, f.Maintenance.Count > 0 })
}
