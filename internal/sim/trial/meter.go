package trial

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"driftwood/internal/overlay"
	"driftwood/internal/sim/whole"
)

const (
	// budget is the maintenance that promise T4 allows a node, in bytes a second.
	budget = 5000
	// ringRounds is half of what promise T3 allows.
	ringRounds = 20
)

// begin starts a phase, which has every minute that ends in it.
func (f *fleet) begin(name string) *phase {
	f.phases = append(f.phases, &phase{name: name, labs: peaks{}})
	return f.phases[len(f.phases)-1]
}

func (f *fleet) noteMinute(m *whole.Minute) {
	p := f.phases[len(f.phases)-1]
	if p.minutes, p.sum = p.minutes+1, p.sum+m.Counted; m.Rate() > budget {
		p.over++
	}
	if m.Rate() > p.busiest.Rate() {
		p.busiest = *m
	}
	p.counted, p.claimed = max(p.counted, m.Counted), max(p.claimed, m.Claimed)
	if m.Machine.AlwaysOn {
		p.labs.note(m)
	}
	const sampleGap = 10 * time.Second
	if m.Keeper && m.Ends%sampleGap == 0 {
		p.keepers.add(m)
	}
}

// means averages some minutes, in all and by kind of message.
type means struct {
	minutes float64
	sum     float64
	shares  []whole.Share
}

func (a *means) add(m *whole.Minute) {
	a.minutes, a.sum = a.minutes+1, a.sum+m.Rate()
	for _, share := range m.Shares() {
		i := slices.IndexFunc(a.shares, func(s whole.Share) bool { return s.Kind == share.Kind })
		if i < 0 {
			a.shares = append(a.shares, share)
		} else {
			a.shares[i].Rate += share.Rate
		}
	}
}

func (a *means) rate() float64 { return a.sum / max(1, a.minutes) }

// largest lists the greatest shares, which are sums over some minutes.
func largest(shares []whole.Share, minutes float64) string {
	const shown = 12
	slices.SortStableFunc(shares, func(a, b whole.Share) int { return cmp.Compare(b.Rate, a.Rate) })
	var list []string
	for _, share := range shares[:min(shown, len(shares))] {
		list = append(list, fmt.Sprintf("%s %.0f", share.Kind, share.Rate/minutes))
	}
	return strings.Join(list, ", ")
}

// judgeUpkeep says for each phase what its busiest node spent, and on what.
func (f *fleet) judgeUpkeep() {
	f.say(" maintenance in B/s, over every node's every sliding minute; a kind of message has its number in its layer")
	for _, p := range f.phases {
		m := &p.busiest
		if p.unlimited || m.Machine == nil {
			continue
		}
		f.say("  %s: mean %.0f, and %s over. The busiest was %v (keeper: %v) until %.0f s: %.0f on the wire, less %.0f forgiven\n    %s",
			p.name, p.sum/float64(p.minutes), percentOf(p.over, p.minutes), m.Machine, m.Keeper, m.Ends.Seconds(), m.Counted+m.Forgiven, m.Forgiven, largest(m.Shares(), 1))
		f.say("    a keeper's mean is %.0f: %s", p.keepers.rate(), largest(p.keepers.shares, p.keepers.minutes))
		f.breakDown(p)
		f.measure(p.over == 0, figure{upkeepRate, p.name, m.Rate()}, "no node passes %d B/s in any minute: %s, %.0f", budget, p.name, m.Rate())
	}
}

// awaitRing judges how soon from now there is one ring. It lets no time pass.
func (f *fleet) awaitRing() {
	began, at := f.Now(), len(f.verdicts)
	line := fmt.Sprintf("one ring within %d rounds: %s, ", ringRounds, f.phases[len(f.phases)-1].name)
	f.measure(false, figure{of: wrongSuccessors, phase: f.phases[len(f.phases)-1].name}, "%snot in time", line)
	var look func()
	look = func() {
		rounds := float64(f.Now()-began) / float64(overlay.DefaultRound)
		if f.CheckRing() == nil {
			f.verdicts[at] = verdict{met: true, line: line + fmt.Sprintf("%.1f", rounds)}
		} else if rounds < ringRounds {
			f.After(time.Second, look)
		} else {
			wrong := f.countWrongSuccessors()
			f.verdicts[at].value, f.verdicts[at].line = float64(wrong), line+fmt.Sprintf("%d successors are still wrong", wrong)
			f.demandRing(began, f.verdicts[at].phase)
		}
	}
	look()
}

// demandRing holds a ring that has missed its target to the promise. It lets no time pass.
func (f *fleet) demandRing(began time.Duration, phase string) {
	at := len(f.verdicts)
	f.judge(false, "the ring is no later than the %d rounds that are promised: %s", 2*ringRounds, phase)
	var look func()
	look = func() {
		if f.verdicts[at].met = f.CheckRing() == nil; !f.verdicts[at].met && f.Now()-began < 2*ringRounds*overlay.DefaultRound {
			f.After(time.Second, look)
		}
	}
	look()
}

func (f *fleet) countWrongSuccessors() (wrong int) {
	members := f.Members()
	for i, m := range members {
		if m.Process.Overlay.Successor() != members[(i+1)%len(members)].ID {
			wrong++
		}
	}
	return wrong
}
