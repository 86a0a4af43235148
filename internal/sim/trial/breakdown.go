package trial

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"driftwood/internal/sim/whole"
)

// peaks holds each machine's worst minute.
type peaks map[*whole.Machine]*whole.Minute

func (p peaks) note(m *whole.Minute) {
	if worst := p[m.Machine]; worst == nil {
		p[m.Machine] = new(*m)
	} else if m.Rate() > worst.Rate() {
		*worst = *m
	}
}

func (p peaks) worstFirst() []*whole.Minute {
	return slices.SortedFunc(maps.Values(p), func(a, b *whole.Minute) int {
		return cmp.Or(cmp.Compare(b.Rate(), a.Rate()), cmp.Compare(a.Machine.ID, b.Machine.ID))
	})
}

// breakDown says how a phase's worst minutes are spread over the labs, and what they went on.
func (f *fleet) breakDown(p *phase) {
	labs := p.labs.worstFirst()
	row := func(label string, cell func(whole.Work) any, rest string) {
		line := fmt.Sprintf("    %-26s", label)
		for work := range whole.Works {
			line += fmt.Sprintf("%8v", cell(work))
		}
		f.say("%s%s", line, rest)
	}
	group := func(name string, minutes []*whole.Minute) {
		var b whole.Breakdown
		for _, m := range minutes {
			b.Add(m, 1/float64(len(minutes)))
		}
		row(name+", on the wire", func(w whole.Work) any { return int(b.Wire[w]) },
			fmt.Sprintf("  forgiven %.0f, handshakes %.0f, sent in vain %.0f", b.Forgiven, b.Handshakes, b.InVain))
		row("  by its own count", func(w whole.Work) any { return int(b.Own[w]) }, "")
	}
	f.say("    the worst minute is %.0f by the wire, and %.0f by a node's own count", p.counted, p.claimed)
	row("", func(w whole.Work) any { return w }, "")
	group("the busiest", []*whole.Minute{&p.busiest})
	if len(labs) == 0 {
		return
	}
	group("top tenth", labs[:len(labs)/10+1])
	group("all labs", labs)
	over := slices.IndexFunc(labs, func(m *whole.Minute) bool { return m.Rate() <= budget })
	if over < 0 {
		over = len(labs)
	}
	f.say("    labs' worst minutes: median %.0f, p90 %.0f, worst %.0f; %d of %d labs are over",
		labs[len(labs)/2].Rate(), labs[len(labs)/10].Rate(), labs[0].Rate(), over, len(labs))
}
