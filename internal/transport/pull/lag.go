package pull

import (
	"time"

	"driftwood/internal/peer"
)

const (
	// Two clocks drift apart by under one part in driftParts.
	driftParts = 5000
	// A pull that seems to have queued for over longestLag has a stamp from a clock that was stopped, or has started afresh.
	longestLag = 500 * time.Millisecond
)

// A stamp is a reader's clock, in microseconds. It wraps around, and zero is none.
type stamp uint32

func stampOf(now peer.Time) stamp { return stamp(now / time.Microsecond) }

// pullLag measures the queues that one reader's pulls meet on their way to this source. Those hold other nodes' bodies
// that go the other way, so the reader must not slow down for them. The clocks' offset is unknown, and taken from the quickest pull.
type pullLag struct {
	offset stamp
	at     peer.Time
	known  bool
}

// of returns how long a pull has queued.
func (l *pullLag) of(now peer.Time, sent stamp) time.Duration {
	if sent == 0 {
		return 0
	}
	offset := stampOf(now) - sent
	lag := time.Duration(int32(offset-l.offset))*time.Microsecond - (now-l.at)/driftParts
	if !l.known || lag < 0 || lag > longestLag {
		*l = pullLag{offset, now, true}
		return 0
	}
	return lag
}
