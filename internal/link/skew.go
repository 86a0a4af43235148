package link

import (
	"slices"
	"time"

	"driftwood/internal/member"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// skew compares our calendar clock with those of the last few members that called.
// It is only advice for the operator: the link works with any clock by which the certificates have not ended.
type skew struct {
	callers [9]ring.ID
	ahead   [9]int32 // seconds
	noted   int
}

func (s *skew) note(caller ring.ID, ours, theirs uint32) {
	i := slices.Index(s.callers[:], caller)
	if i < 0 {
		i = s.noted % len(s.callers)
		s.noted++
	}
	s.callers[i], s.ahead[i] = caller, int32(ours-theirs)
}

// noteExpiries takes a welcome. Sound clocks differ by far less than the hour that it allows.
func (l *Link) noteExpiries(now peer.Time, callee member.Certificate) {
	earlier := l.Wall(now).Add(-time.Hour)
	l.stats.WelcomedExpired, l.stats.WelcomerExpired = l.Credential.Expires.Passed(earlier), callee.Expires.Passed(earlier)
}

func (s *skew) isKnown() bool { return s.noted >= 3 }

// median is zero until there are three callers, so that one wrong clock cannot accuse ours.
func (s *skew) median() time.Duration {
	if !s.isKnown() {
		return 0
	}
	sorted := slices.Sorted(slices.Values(s.ahead[:min(s.noted, len(s.ahead))]))
	return time.Duration(sorted[len(sorted)/2]) * time.Second
}
