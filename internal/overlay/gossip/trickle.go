package gossip

import "time"

// A Trickle spaces checks by the time for which they have found nothing new, after RFC 6206. The zero Trickle never pauses.
type Trickle struct {
	// Brisk is for how long after news there is no pause, since one change often has others behind it.
	Brisk time.Duration
	// Longest bounds the pause, which then grows by a quarter with each check.
	Longest time.Duration
}

// Pause is how long to wait for the next check.
func (t Trickle) Pause(quiet time.Duration) time.Duration {
	return min(max(0, quiet-t.Brisk)/4, t.Longest)
}
