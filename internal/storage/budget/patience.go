package budget

import (
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/upkeep"
)

// Patience bounds how long one line of work waits for room under the ceiling on upkeep, at either end.
// After its priority's longest wait a Round goes whatever the debt, and then it waits again. Its zero value is ready.
type Patience struct {
	shortFrom, shortAt peer.Time // when the present wait began, and when it last found no room
	left               int       // of the Round
}

// Round is the bytes of a whole change of one list.
const Round = 24_000

// longestWait leaves most of the 40 rounds in which puts, 404s and votes must be back.
func longestWait(p upkeep.Priority) time.Duration {
	switch {
	case p < upkeep.Puts:
		return 0
	case p == upkeep.Puts:
		return Call
	case p == upkeep.Absence:
		return Settle
	}
	return 4 * Settle
}

// Overdue is asked by work that has found no room, and reports whether it goes all the same.
func (p *Patience) Overdue(now peer.Time, priority upkeep.Priority) bool {
	if p.shortAt == 0 || now-p.shortAt > Settle {
		p.shortFrom, p.left = now, 0
	}
	p.shortAt = now
	if p.left <= 0 && now-p.shortFrom >= longestWait(priority) {
		p.shortFrom, p.left = now, Round
	}
	return p.left > 0
}

// Spend takes what some work has cost from the Round, if one is under way.
func (p *Patience) Spend(bytes int) { p.left -= bytes }
