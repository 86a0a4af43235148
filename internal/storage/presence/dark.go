package presence

import (
	"iter"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/placement"
)

// A campus is silent if no lab on it answers. Where two or more are, and three of their labs fell silent together,
// the cause is a cut or a power cut, and those labs are away. Two crashes cannot bring that about, and neither can the loss of one campus.

const (
	// darkCampuses and darkLabs are the least that make a darkness, and together is the time in which those labs must fall silent.
	darkCampuses, darkLabs = 2, placement.SafeCopies
	together               = 2 * budget.Refresh
	// longestDoubt bounds the wait for a campus's other labs to answer or be missed.
	longestDoubt = budget.Settle
)

// A campus is the labs on it that have not been given up.
type campus struct {
	silent, others []*Peer
	lit            bool // by a lab that is no Peer
}

// isSilent is false for one that has only closed for the night.
func (c *campus) isSilent() bool {
	return !c.lit && len(c.others) == 0 && slices.ContainsFunc(c.silent, func(p *Peer) bool { return !p.fellAtItsHour() })
}

func (p *Peer) fellAtItsHour() bool { return p.Habit().ExpectsOff(p.fellAt) }

// campuses are in the order of their first labs. It is empty unless some lab is silent or has an excuse.
func (t *Table) campuses(now Moment, lit iter.Seq[peer.Campus]) (list []*campus) {
	eventful := false
	for p := range t.Peers {
		p.inDoubt, eventful = false, eventful || p.Stable && !p.fellAt.IsZero() || p.excuse == dark
	}
	if !eventful {
		return nil
	}
	byID := map[peer.Campus]*campus{}
	for p := range t.Peers {
		if !p.Stable || p.LastAnswer().IsZero() && !p.fellAt.IsZero() { // a stranger's campus is not known
			continue
		}
		if byID[p.Campus] == nil {
			byID[p.Campus] = new(campus)
			list = append(list, byID[p.Campus])
		}
		byID[p.Campus].add(p, !p.WrittenOff && now.Running-p.AbsentFrom < t.OutAfter)
	}
	for id := range lit {
		if c := byID[id]; c != nil {
			c.lit = true
		}
	}
	return list
}

func (c *campus) add(p *Peer, isAwaited bool) {
	switch {
	case p.fellAt.IsZero():
		c.others = append(c.others, p)
	case isAwaited:
		c.silent = append(c.silent, p)
	}
}

// watchCampuses gives labs their excuses. When a darkness ends, those that are still silent may be starting.
func (t *Table) watchCampuses(now Moment, lit iter.Seq[peer.Campus]) (wanted []*Peer) {
	all := t.campuses(now, lit)
	if len(all) == 0 {
		return nil
	}
	var labs []*Peer
	if silent := slices.DeleteFunc(slices.Clone(all), func(c *campus) bool { return !c.isSilent() }); len(silent) >= darkCampuses {
		for _, c := range silent {
			labs = append(labs, c.silent...)
		}
	}
	t.darken(now.Wall, slices.Clone(labs))
	labs = slices.DeleteFunc(labs, func(p *Peer) bool { return p.excuse != dark })
	for p := range t.Peers {
		if p.excuse == dark && (len(labs) < darkLabs || !slices.Contains(labs, p)) {
			p.setExcuse(now.Wall, starting)
		}
	}
	return t.doubt(now, all)
}

// darken picks those of the silent campuses' labs that fell silent together. One that has been silent while its campus was up stays late.
func (t *Table) darken(now time.Time, labs []*Peer) {
	labs = slices.DeleteFunc(labs, func(p *Peer) bool {
		isRecent := p.excuse == none && now.Sub(p.fellAt) < 2*together
		return p.fellAtItsHour() || !isRecent && !t.isExcused(now, p)
	})
	slices.SortStableFunc(labs, func(a, b *Peer) int { return a.fellAt.Compare(b.fellAt) })
	for i := darkLabs; i <= len(labs); i++ {
		if group := labs[i-darkLabs : i]; group[darkLabs-1].fellAt.Sub(group[0].fellAt) <= together {
			for _, p := range group {
				p.setExcuse(now, dark)
			}
		}
	}
}

// doubt is for the seconds in which a cut has shown only in part. Repair would copy thousands of blobs meanwhile, and ahead of clients.
// It takes two losses to put a blob at risk. From then on, a lab's loss is in doubt until another on its campus has answered, or all have not.
// Each miss has two more of them called.
func (t *Table) doubt(now Moment, all []*campus) (wanted []*Peer) {
	lost := 0
	for p := range t.Peers {
		if p.Stable && p.isLatelyLost(now.Running) {
			lost++
		}
	}
	for _, c := range all {
		if lost < 2 || c.lit || len(c.others) == 0 {
			continue
		}
		calls := 0
		for _, p := range c.silent {
			if p.inDoubt = t.mayBeCutOff(now, p, c.others); p.inDoubt {
				calls += 2
			}
		}
		wanted = append(wanted, c.others[:min(calls, len(c.others))]...)
	}
	return wanted
}

func (t *Table) mayBeCutOff(now Moment, p *Peer, fellows []*Peer) bool {
	isNew := p.Silent && now.Running-p.AbsentFrom < longestDoubt && p.excuse == none && !p.fellAtItsHour()
	return isNew && t.mayBeAway(now.Wall, p) && !slices.ContainsFunc(fellows, func(f *Peer) bool { return !f.HeardAt.Before(p.fellAt) })
}
