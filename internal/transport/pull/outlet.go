package pull

import (
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/traffic"
	"driftwood/internal/transport/congestion"
	"driftwood/internal/uplink"
)

// An outlet is a way out of a source, with its pace and the order in which uploads get it.
//
// A wired node has two: its own link, and its campus's uplink, which may be a hundred times slower. What readers elsewhere report
// thus never slows its neighbours. Once those have shown its own link to be slow, everything shares that one, as on a laptop.
type outlet struct {
	*congestion.Link
	share    uplink.Limit // of the campus's uplink
	queue    traffic.Queue
	turns    [traffic.Classes]int64 // of the upload that was served last in each class
	spare    congestion.Pacer       // holds spare copies back while others meet a queue
	urgentAt peer.Time              // when another class last had a batch
}

func newOutlet(limit float64) *outlet {
	return &outlet{Link: congestion.NewLink(congestion.NewGauge(limit))}
}

// outletFor returns the one that a grant's body takes.
func (s *Server) outletFor(now peer.Time, g *grant) *outlet {
	if g.near || s.beyond == nil || s.uplink.InDoubt(now) {
		return s.uplink
	}
	return s.beyond
}

// take pays for a batch. It also keeps spare copies to their share of a full link, for the queue alone would let them have
// every gap between others' asks.
func (o *outlet) take(now peer.Time, class traffic.Class, datagrams int) {
	const share, lately = 1.0 / 16, 20 * time.Millisecond
	if o.share.Rate(now) == 0 { // the usher knows the rate better
		o.Take(now, datagrams)
	}
	o.share.Take(now, datagrams)
	o.queue.Charge(now, class, datagrams)
	if class != traffic.Background {
		o.urgentAt = now
	} else if now-o.urgentAt < lately && o.Full(now) {
		o.spare.Spend(now, datagrams, share*o.Rate(now))
	}
}

// readyAt is when a class may next have a batch.
func (o *outlet) readyAt(class traffic.Class) peer.Time {
	at := max(o.ReadyAt(), o.share.ReadyAt())
	if class == traffic.Background {
		return max(at, o.spare.ReadyAt())
	}
	return at
}
