package gossip

import (
	"driftwood/internal/peer"
)

const (
	// budgetRate and budgetDepth allow 2,700 B/s over any minute: 5,000 less what storage may need.
	budgetRate  = 2200
	budgetDepth = 30_000
	// budgetFloor forgives debt, so that a node that was flooded with requests soon repairs its own view again.
	budgetFloor = -3000

	// Strain counts the same bytes, but remembers a burst for the minute or two that it takes to make up for it.
	// It starts to tell at minStrain, which is more than replacing a dead neighbour costs.
	minStrain, maxStrain = 12_000, 60_000
)

// Budget is a token bucket of bytes. Everything sent or received is charged, whoever began the exchange,
// but only optional work waits for it. The zero Budget is full.
type Budget struct {
	spent, strain float64
	at            peer.Time
}

// Level is how full the bucket is, up to 1. It is a little below 0 in debt.
func (b *Budget) Level(now peer.Time) float64 { return 1 - b.spentAt(now)/budgetDepth }

func (b *Budget) spentAt(now peer.Time) float64 {
	if b.spent == 0 {
		return 0
	}
	return max(0, b.spent-budgetRate*(now-b.at).Seconds())
}

func (b *Budget) strainAt(now peer.Time) float64 {
	if b.strain == 0 {
		return 0
	}
	return max(0, b.strain-budgetRate*(now-b.at).Seconds())
}

func (b *Budget) spend(now peer.Time, bytes int) {
	b.strain = min(b.strainAt(now)+float64(bytes), maxStrain)
	b.spent, b.at = min(b.spentAt(now)+float64(bytes), budgetDepth-budgetFloor), now
}

// Crowding measures how many nodes use this one as a finger, by their requests: two a round is a fair share.
// Without it the first nodes of a fleet become everybody's fingers.
type Crowding struct {
	requests int
	perRound float64
}

// Count notes one finger request.
func (c *Crowding) Count() { c.requests++ }

// EndRound folds the round's count into an average over about 16 rounds.
func (c *Crowding) EndRound() {
	c.perRound += (float64(c.requests) - c.perRound) / 16
	c.requests = 0
}

func (c *Crowding) crowded() bool { return c.perRound > 2.5 }
func (c *Crowding) overrun() bool { return c.perRound > 3.2 }
