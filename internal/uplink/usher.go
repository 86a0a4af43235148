package uplink

import (
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

const (
	// claimLife bears one claim that is lost.
	claimLife = 5 * ClaimEvery / 2
	// maxClaims is more labs than a campus has at work at one moment. Others get no limit.
	maxClaims = 512
	// Those who are left nothing have leastPart of the link between them, which keeps their transfers alive.
	leastPart = 1.0 / 16
)

// Usher deals out a campus's uplink. It keeps nothing that a few claims do not bring back, so any lab can take its place. The zero Usher is ready.
type Usher struct {
	claims []claim
	gauges [directions]gauge
}

type claim struct {
	Claim
	from ring.ID
	at   peer.Time
}

func (c claim) rate(datagrams int) float64 {
	return float64(datagrams) / max(c.Span, ClaimEvery/2).Seconds()
}

// Serve answers a claim.
func (u *Usher) Serve(now peer.Time, from ring.ID, m Claim) (share Share) {
	u.claims = slices.DeleteFunc(u.claims, func(c claim) bool { return c.from == from || now-c.at > claimLife })
	if len(u.claims) == maxClaims {
		return share
	}
	for d := range u.gauges {
		g := &u.gauges[d]
		g.note(now, m.Span, m.Uses[d])
		if pace := g.pace(now, d); pace > 0 {
			share[d] = u.share(now, pace, d, m.Uses[d].Age)
		}
	}
	u.claims = append(u.claims, claim{m, from, now})
	return share
}

// share is what older gets leave, in equal parts with those of the same age that want more than they have.
func (u *Usher) share(now peer.Time, pace float64, direction int, age time.Duration) float64 {
	left, equals := pace, 1.0
	for _, c := range u.claims {
		switch use, theirs := c.Uses[direction], c.age(direction, now); {
		case theirs == age && use.Held:
			equals++
		case theirs >= age:
			left -= c.rate(use.Moved)
		}
	}
	return max(left/equals, pace*leastPart/float64(1+len(u.claims)), 1)
}

func (c claim) age(direction int, now peer.Time) time.Duration {
	if c.Uses[direction].Age == 0 {
		return 0
	}
	return c.Uses[direction].Age + now - c.at
}
