package call

import (
	"math"
	"time"

	"driftwood/internal/peer"
)

const (
	// A call is late once its second try has gone unanswered too.
	lateAfterTries = 2
	// shareWeight makes a share follow the last twenty calls or so, and shareHalfLife lets it forget
	// when there are none.
	shareWeight   = 1.0 / 16
	shareHalfLife = 20 * time.Second
	// strainedAbove is more than the loss of half of all nodes explains.
	strainedAbove = 0.65
	// congestedAbove is more than a tenth of all packets lost explains, or a few slow peers.
	congestedAbove = 0.4
	// stretch is how much longer a node waits for everything while it is strained or congested.
	stretch = 3
)

// share is the part of recent calls of which something was true.
type share struct {
	value float64
	at    peer.Time
}

func (s *share) level(now peer.Time) float64 {
	return s.value * math.Exp2(-float64(now-s.at)/float64(shareHalfLife))
}

func (s *share) note(now peer.Time, yes bool) {
	s.value, s.at = s.level(now)*(1-shareWeight), now
	if yes {
		s.value += shareWeight
	}
}

// usual is how long replies take at this node over minutes, so that being far from everybody is not congestion.
type usual struct {
	mean    time.Duration
	samples int
	at      peer.Time
}

// note reports whether a reply was slow.
func (u *usual) note(now peer.Time, took time.Duration) (slow bool) {
	const (
		memory  = 2 * time.Minute
		ceiling = 500 * time.Millisecond // no overload, however long, becomes usual
		factor  = 2
	)
	weight := min(float64(now-u.at)/float64(memory), shareWeight)
	if u.samples < 1/shareWeight {
		u.samples++
		weight = 1 / float64(u.samples)
	}
	u.mean += time.Duration(weight * float64(min(took, ceiling)-u.mean))
	u.at = now
	return took > max(firstRetry, factor*u.mean)
}

// Strained reports whether most recent calls were late or got no answer. Then it is hardly the peers that have
// failed: this node is cut off from them, or there is an overload. Work that can wait should.
func (e *Endpoint) Strained(now peer.Time) bool { return e.late.level(now) > strainedAbove }

// Congested reports whether many of the replies that did come were unusually slow. Crashes and cuts silence some
// peers and leave the rest as quick as ever, so this tells of queues, which asking again or asking others only lengthens.
func (e *Endpoint) Congested(now peer.Time) bool { return e.slow.level(now) > congestedAbove }

// Troubled is Strained or Congested: either way, a reply that is overdue says little about its sender.
func (e *Endpoint) Troubled(now peer.Time) bool { return e.Strained(now) || e.Congested(now) }

// NoteSilence counts a failure that kept some calls from being made at all.
func (e *Endpoint) NoteSilence(now peer.Time, calls int) {
	for range calls {
		e.late.note(now, true)
	}
}
