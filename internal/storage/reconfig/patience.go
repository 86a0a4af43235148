package reconfig

import (
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/upkeep"
)

// patience bounds how long puts and 404s wait for room. After that the work is done whatever it costs: it is soon over,
// and until then each client's call costs more than all of it. Only 404s wait on while a minute is quite full.
type patience struct {
	shortFrom, shortAt peer.Time // the first and the last of a run of calls that found no room
	overUntil          peer.Time
}

// longestWaits leave most of the 40 rounds in which 404s must be back.
var longestWaits = map[upkeep.Priority]time.Duration{upkeep.Puts: budget.Call, upkeep.Absence: budget.Refresh / 2}

// ask reports whether so many exchanges may begin. with is zero unless they are with one known peer.
func (p *patience) ask(now peer.Time, ceiling *upkeep.Ceiling, with ring.ID, priority upkeep.Priority, exchanges int) bool {
	longest, bounded := longestWaits[priority]
	mayOverdraw := priority == upkeep.Puts || ceiling.MayOverdraw(now, with, exchanges*exchangeBytes)
	granted := bounded && now < p.overUntil && mayOverdraw || ceiling.Welcomes(now, with, priority) && ceiling.Grant(now, priority, exchanges*exchangeBytes)
	if granted || !bounded {
		return granted
	}
	if p.shortAt == 0 || now-p.shortAt >= budget.Settle {
		p.shortFrom = now
	}
	p.shortAt = now
	if now-p.shortFrom >= longest {
		p.overUntil, p.shortAt = now+budget.Settle, 0
	}
	return now < p.overUntil && mayOverdraw
}
