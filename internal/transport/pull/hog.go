package pull

import (
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/transport/congestion"
)

const (
	// hogLead is 5 MB, or over two ordinary blobs. A lead counts up to twice that.
	hogLead = 4096
	// hogPause without a datagram, and the next reader to be served takes the hog's place.
	hogPause = time.Second
	// rationTime is short, for the hog may have done no wrong.
	rationTime = 4 * time.Second
)

// A hog is the reader that has lately been sent more than all the others together, as found by Boyer and
// Moore's majority vote.
//
// When another reader is crowded out, either the hog is ignoring its losses or that reader is lying.
// There is no telling which, so the hog is rationed to half of what others have seen the link carry:
// about all that it could expect beside a second reader anyway.
type hog struct {
	reader ring.ID
	lead   int
	sentAt peer.Time

	ration      congestion.Pacer
	rate        float64
	rationUntil peer.Time
}

// take notes that a reader is sent n datagrams.
func (h *hog) take(now peer.Time, reader ring.ID, n int) {
	if reader == h.reader {
		if h.lead, h.sentAt = min(h.lead+n, 2*hogLead), now; now < h.rationUntil {
			h.ration.Spend(now, n, h.rate)
		}
	} else if h.lead -= n; h.lead < 0 || now-h.sentAt > hogPause {
		*h = hog{reader: reader, sentAt: now}
	}
}

// readyAt is when a reader may next be sent something.
func (h *hog) readyAt(reader ring.ID) peer.Time {
	if reader != h.reader {
		return 0
	}
	return h.ration.ReadyAt()
}

// complain takes a reader's word that it is being crowded out.
func (h *hog) complain(now peer.Time, reader ring.ID, uplink *congestion.Link) {
	if reader != h.reader && h.lead >= hogLead && now >= h.rationUntil {
		h.rate, h.rationUntil = uplink.Doubt(h.reader)/2, now+rationTime
	}
}
