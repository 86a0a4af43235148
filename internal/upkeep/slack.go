package upkeep

import "driftwood/internal/peer"

// Count is for bytes that take no room from other work, and that only Slack shows.
func (c *Ceiling) Count(now peer.Time, bytes int) {
	c.refill(now)
	c.beside[0] = int32(min(int(c.beside[0])+bytes, perMinute))
}

// Slack is how many more bytes the node can spend before some minute is over the limit, by all that it has spent,
// if it then needs no more than in a calm.
func (c *Ceiling) Slack(now peer.Time) int {
	const calmRate = 1400
	c.refill(now)
	slack, past := perMinute, 0
	for age := range c.seconds {
		past += int(c.seconds[age]) + int(c.beside[age])
		slack = min(slack, perMinute-past-(60-age)*calmRate)
	}
	return slack
}
