package blobs

import (
	"time"

	"driftwood/internal/peer"
)

// A meter counts the bytes of the present span of time, and of the one before. Each call gives the same span.
type meter struct {
	since           peer.Time
	present, before int64
}

// add returns the larger of the two counts.
func (m *meter) add(now peer.Time, span time.Duration, bytes int64) (lately int64) {
	switch age := now - m.since; {
	case age >= 2*span:
		*m = meter{since: now}
	case age >= span:
		*m = meter{since: now, before: m.present}
	}
	m.present += bytes
	return max(m.present, m.before)
}

func (m *meter) lately(now peer.Time, span time.Duration) int64 { return m.add(now, span, 0) }
