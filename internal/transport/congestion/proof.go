package congestion

import "time"

// proofLife outlasts a usual get on a busy link, in which that is seen at its full rate at least once.
const proofLife = 700 * time.Millisecond

// A proof is the most that a link has carried in the last one or two stretches of proofLife. Only time with traffic counts.
type proof struct {
	last, this float64
	age        time.Duration
}

func (p *proof) note(rate float64, took time.Duration) {
	if p.age += took; p.age > proofLife {
		*p = proof{last: p.this}
	}
	p.this = max(p.this, rate)
}

// bound is what is left of a peak once the link has overflowed at under half of it. A link that has become narrow would else be flooded
// by one transfer after another, since each is over before it has strained for long.
func (p *proof) bound(peak float64) float64 {
	if best := max(p.last, p.this); p.last > 0 && 2*best < peak {
		return max(best, peak/4)
	}
	return peak
}
