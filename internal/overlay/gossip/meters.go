package gossip

import (
	"slices"
	"time"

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

const (
	// maxCampuses bounds the table of round trips. The consortium has 40.
	maxCampuses = 128
	// maxRoundTrip caps a sample, so that a stall or a lie cannot make the node wait for long.
	maxRoundTrip = time.Second
	// unknownTimeout serves for a campus never heard from: a slow path across the country, and half again.
	unknownTimeout = 100 * time.Millisecond
	// timeoutSlack covers scheduling at both ends.
	timeoutSlack = 10 * time.Millisecond
)

// RoundTrips estimates the round trip to each campus, as TCP does for a connection. Keeping it by campus
// gives a good timeout for a peer never met, which is who a lookup's answer goes to.
type RoundTrips struct{ campuses []roundTrip }

type roundTrip struct {
	campus       peer.Campus
	mean, spread float32 // in seconds
}

// Timeout is how long to wait before thinking a message to that campus lost.
func (r *RoundTrips) Timeout(campus peer.Campus) time.Duration {
	i, known := r.find(campus)
	if !known {
		return unknownTimeout
	}
	c := r.campuses[i]
	seconds := c.mean + max(c.mean/4, 4*c.spread)
	return min(time.Duration(seconds*float32(time.Second)), maxRoundTrip) + timeoutSlack
}

// OneWay is how long a message to that campus usually takes, or zero if that is not known.
func (r *RoundTrips) OneWay(campus peer.Campus) time.Duration {
	i, known := r.find(campus)
	if !known {
		return 0
	}
	return time.Duration(r.campuses[i].mean / 2 * float32(time.Second))
}

func (r *RoundTrips) find(campus peer.Campus) (int, bool) {
	return slices.BinarySearchFunc(r.campuses, campus, func(c roundTrip, campus peer.Campus) int {
		return int(c.campus) - int(campus)
	})
}

func (r *RoundTrips) add(campus peer.Campus, sample time.Duration) {
	seconds := float32(min(sample, maxRoundTrip).Seconds())
	if i, known := r.find(campus); known {
		c := &r.campuses[i]
		// One stalled peer says little about its campus, so a sample counts as twice the mean at most.
		seconds = min(seconds, 2*c.mean+float32(timeoutSlack.Seconds()))
		c.spread += (max(seconds-c.mean, c.mean-seconds) - c.spread) / 4
		c.mean += (seconds - c.mean) / 8
	} else if len(r.campuses) < maxCampuses {
		r.campuses = slices.Insert(r.campuses, i, roundTrip{campus: campus, mean: seconds})
	}
}
