package gossip

import (
	"driftwood/internal/peer"
)

const (
	// These are the overlay's share of the node's ceiling, in bytes a second and at once. A keeper has one more view.
	paceRate, keeperPaceRate, paceDepth = 1400, 2000, 42_000
	// DeepInDebt is the level at which a node asks not to be a finger, and does only its calm rounds.
	DeepInDebt = -0.5
	// maxDebt is where a debt is forgiven, so that a node that was flooded soon goes on.
	maxDebt = 0.6
)

// pace is a token bucket that counts all of the overlay's bytes, sent or received. Rounds do not wait for it,
// but nothing goes faster than a round without it. The zero pace is full.
type pace struct {
	spent float64
	at    peer.Time
}

// spend returns what is left, up to 1.
func (p *pace) spend(now peer.Time, bytes int, keeper bool) float64 {
	rate := float64(paceRate)
	if keeper {
		rate = keeperPaceRate
	}
	p.spent = max(0, p.spent-rate*max(0, now-p.at).Seconds()) + float64(bytes)
	p.spent, p.at = min(p.spent, paceDepth*(1+maxDebt)), now
	return 1 - p.spent/paceDepth
}

// Crowding measures how many nodes use this one as a finger, by their requests.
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

// excess is the share of the requests that go beyond one and a half times a fair share.
func (c *Crowding) excess() float64 {
	const tolerated = 2.25
	return 1 - tolerated/max(c.perRound, tolerated)
}
