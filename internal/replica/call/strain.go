package call

import (
	"math"
	"time"

	"driftwood/internal/peer"
)

const (
	// A call is late once its second try has gone unanswered too.
	lateAfterTries = 2
	// strainWeight makes the gauge follow the last twenty calls or so, and strainHalfLife lets it forget
	// when there are none.
	strainWeight   = 1.0 / 16
	strainHalfLife = 20 * time.Second
	// strainedAbove is more than the loss of half of all nodes explains.
	strainedAbove = 0.65
	// strainedStretch is how much longer a strained node waits for everything.
	strainedStretch = 3
)

// strain is the share of recent calls that were late. When most are, it is not the peers that have failed:
// the network or this machine is overloaded, and asking again, or asking others, only keeps it so.
type strain struct {
	share float64
	at    peer.Time
}

func (s *strain) level(now peer.Time) float64 {
	return s.share * math.Exp2(-float64(now-s.at)/float64(strainHalfLife))
}

func (s *strain) note(now peer.Time, late bool) {
	s.share, s.at = s.level(now)*(1-strainWeight), now
	if late {
		s.share += strainWeight
	}
}

// Strained reports whether most calls have been late of late. Work that can wait should.
func (e *Endpoint) Strained(now peer.Time) bool { return e.strain.level(now) > strainedAbove }

// NoteSilence counts a failure that kept some calls from being made at all.
func (e *Endpoint) NoteSilence(now peer.Time, calls int) {
	for range calls {
		e.strain.note(now, true)
	}
}
