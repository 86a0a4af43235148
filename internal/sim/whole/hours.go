package whole

import (
	"slices"
	"time"

	"driftwood/internal/host/timetable"
	"driftwood/internal/peer"
	"driftwood/internal/storage/placement"
)

// SetHours gives a lab hours by which it closes and opens at these times of each day, to the minute.
func (m *Machine) SetHours(closes, opens time.Time) {
	hours, err := timetable.Parse(opens.UTC().Format("15:04-") + closes.UTC().Format("15:04 UTC"))
	if err != nil {
		panic(err)
	}
	wasSet := m.Hours.IsSet()
	m.Hours = hours
	if m.Process != nil && !wasSet {
		m.Process.Do(m.Process.mindHours)
	}
}

// mindHours does what the node's housekeeping does.
func (p *Process) mindHours(peer.Time) {
	if hours := p.m.Hours; hours.IsSet() {
		now := p.m.w.Calendar()
		p.Storage.Role.Off, p.Storage.Role.Closing, p.Storage.Role.Closure = hours.Off(now), hours.Closing(now), hours.Closure(now)
		p.m.toldClosure = p.Storage.Role.Closure
		p.later(2*time.Second, p.mindHours)
	}
}

// noteLossAtClosing is told before a machine is destroyed. If it has told the others that it closes about now, none can tell that from its night.
func (m *Machine) noteLossAtClosing() {
	if habit := (placement.Habit{Told: m.toldClosure}); habit.ExpectsOff(m.w.Calendar()) {
		for _, key := range m.disk.keys() {
			m.w.byKey[key].sleepers = append(m.w.byKey[key].sleepers, m)
		}
	}
}

// AwaitsMorning reports whether a holder of a blob was destroyed as it closed, and is neither due back nor written off.
func (w *World) AwaitsMorning(b *Blob) bool {
	return slices.ContainsFunc(b.sleepers, func(m *Machine) bool {
		names := func(o *order) bool { return slices.Contains(o.gone, m.ID) && o.at >= m.stoppedAt }
		return placement.Habit{Told: m.toldClosure}.ExpectsOff(w.Calendar()) && !slices.ContainsFunc(w.orders, names)
	})
}
