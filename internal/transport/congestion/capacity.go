package congestion

import (
	"time"

	"driftwood/internal/ring"
)

const (
	// A peak that has been out of reach for leastShort comes down to what was carried, if that is next to nothing.
	// The less is missing, the more of staleAfter it takes besides.
	leastShort, staleAfter = 400 * time.Millisecond, 4 * time.Second
	// leastCapacity is 20 kbit/s.
	leastCapacity = 2
)

// capacity is the most that a Window has carried. It is remembered from one transfer to the next, which spares each its slow start.
type capacity struct {
	peak     float64
	headroom float64 // how far above that the pace goes, to find out whether there is more

	proof proof
	short time.Duration // for how long the peak has been asked for in vain
	best  float64       // in that time
	from  ring.ID       // the one source in that time, or zero if there were several

	// before is the peak before one source alone brought it down. That source may be the slow one, so it is put back for the next.
	before float64
	blamed ring.ID
}

func (c *capacity) pace() float64 { return c.peak * (1 + c.headroom) }

// meet must come before a source is asked.
func (c *capacity) meet(source ring.ID, putsBack bool) {
	if c.from != 0 && c.from != source { // a second witness is about to be heard
		c.short, c.from = 0, 0
	}
	if putsBack && source != c.blamed && c.before > 0 {
		c.peak, c.before = max(c.peak, c.before), 0
	}
}

// rise notes what was carried, from one source or else from zero. A rate that came with heavy loss may be a policer's burst.
func (c *capacity) rise(carried float64, from ring.ID, queued, lossy bool) {
	switch {
	case lossy, queued && carried > cubicBeta*c.peak:
		c.headroom = leastHeadroom
	case carried > c.peak*(1+c.headroom/2):
		c.headroom = min(2*c.headroom, mostHeadroom)
	}
	if c.short == 0 {
		c.from, c.best = from, 0
	} else if c.from != from {
		c.from = 0
	}
	if c.best = max(c.best, carried); carried < c.peak || lossy {
		return
	}
	if c.peak, c.short = carried, 0; from != c.blamed && !queued {
		c.before, c.blamed = 0, 0
	}
}

// fall follows rise, if the peak was out of reach for some time.
func (c *capacity) fall(took time.Duration, lossy bool) {
	if c.short += took; float64(c.short-leastShort) <= float64(staleAfter)*c.best/c.peak {
		return
	}
	if alone := c.from != 0 && (c.blamed == 0 || c.blamed == c.from); alone {
		c.before, c.blamed = max(c.before, c.peak), c.from
	} else {
		c.before = 0
	}
	if c.peak, c.short = max(min(c.best, c.peak), leastCapacity), 0; !lossy {
		c.headroom = mostHeadroom
	}
}

// heedProof takes an overflow only if several sources have had it.
func (c *capacity) heedProof(carried float64, took time.Duration, overflowed bool) {
	if c.proof.note(carried, took); overflowed {
		c.peak = max(c.proof.bound(c.peak), leastCapacity)
	}
}
