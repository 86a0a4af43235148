package whole

import (
	"fmt"
	"slices"

	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
)

// These add to the trace what it takes to understand a breach.

// TellDoubt adds to the trace what everybody knows of the partitions of the first leader that is in doubt.
func (w *World) TellDoubt() {
	for _, m := range w.Members() {
		if stats := m.Process.Storage.Stats().Reconfig; stats.InDoubt+stats.RefusingPuts+stats.AwaitingVouch > 0 {
			for _, post := range m.Process.Storage.Posts() {
				w.Tell("%v leads %04x to %04x, and is %s. Its last cause: %q; hold: %q", m, post.Span.First, post.Span.Last, post.Phase, post.Cause, post.Hold)
			}
			w.tellLed(m, func(partition.ID) bool { return true })
			return
		}
	}
}

// TellFormerSeats adds to the trace what everybody knows of the partitions in which a running machine finds an earlier run of its own.
func (m *Machine) TellFormerSeats() {
	index := m.Process.Storage.Index
	for _, run := range index.In(partition.Everything) {
		if slices.ContainsFunc(run.Value.History.Active, func(c quorum.Config) bool { return slices.ContainsFunc(c.Members, index.Member.HeirOf) }) {
			m.w.tellHistories(run.First)
		}
	}
}

func (w *World) tellLed(m *Machine, worth func(partition.ID) bool) {
	for _, own := range m.Process.Storage.Role.Ranges() {
		for _, run := range m.Process.Storage.Index.In(own.Span) {
			if own.Keepers[0].ID == m.ID && worth(run.First) {
				w.tellHistories(run.First)
			}
		}
	}
}

// tellHistories tells what each running node knows of a partition.
func (w *World) tellHistories(p partition.ID) {
	if w.Trace == nil {
		return
	}
	var texts []string
	voters := map[string][]string{}
	for _, v := range votes(w.Select((*Machine).Running), p) {
		text := describe(v.History)
		if voters[text] == nil {
			texts = append(texts, text)
		}
		voters[text] = append(voters[text], nameOf(v.Member))
	}
	for _, text := range texts {
		w.Tell("partition %04x, as %v know it: %s", p, voters[text], text)
	}
}

// tellFirstGap tells which disk first had a write-off's gap in a partition, and what that disk knew just before.
func (w *World) tellFirstGap(p partition.ID) {
	before := map[*Machine]quorum.History{}
	for _, e := range w.histories {
		if !e.span.Contains(p) {
			continue
		}
		if e.WrittenOff {
			w.Tell("partition %04x got its gap at %.3f s, at %v, after: %s", p, e.at.Seconds(), e.by.m, describe(before[e.by.m]))
			return
		}
		before[e.by.m] = e.History
	}
}

// describe marks a member that has handed off with *, one whose heir has with +, and one that is given up with -.
func describe(h quorum.History) string {
	text := fmt.Sprintf("floor %d, retired %v, written off %v", h.Floor, h.Retired, h.WrittenOff)
	for _, c := range h.Active {
		text += fmt.Sprintf("\n\t\t%v open %v:", c.ConfigID, c.Open)
		for i, m := range c.Members {
			text += " " + nameOf(m) + "*"[:c.HandedOff>>i&1] + "+"[:c.Inherited>>i&1] + "-"[:c.GivenUp>>i&1]
		}
	}
	return text
}

// nameOf gives the start of a member's id, disk and run.
func nameOf(m quorum.Member) string {
	return fmt.Sprintf("%.4s.%02x.%02x", m.ID, m.Disk>>24, m.Incarnation>>24)
}
