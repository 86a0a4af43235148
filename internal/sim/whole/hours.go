package whole

import (
	"time"

	"driftwood/internal/host/timetable"
	"driftwood/internal/peer"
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
		p.later(2*time.Second, p.mindHours)
	}
}
