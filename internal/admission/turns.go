package admission

import (
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// A Turn is a lab's answer to a node that is about to begin a put or a proof.
type Turn uint8

const (
	Granted Turn = iota
	// Later says that the lab has a backlog, and cannot yet tell whether a flood is the cause. The node asks twice more, and then goes on unless it is Refused.
	Later
	Refused
)

// Turns is how a lab spaces out the dear calls of the nodes that ask it. A node that makes a put every second or two hears too little
// from keepers to know of a flood, and the first put of each such node would be seconds of work for them all.
// The lab knows at once, and its backlog is a fair sample, since keys fall on all labs alike.
// It refuses only while it has both a backlog and a crowd. The zero Turns is ready.
type Turns struct {
	last    ring.ID // who has had one, unless another has gone without since
	at      peer.Time
	askedTo peer.Time // the latest requests would take until then, at usualGap each
}

const (
	// Up to freeBacklog every turn is granted. Beyond it turns that are asked for in quick succession
	// are spaced by so many times the excess, so they never stop.
	freeBacklog, spacing, longestSpace = 10 * time.Millisecond, 64, 2 * time.Second
	// One call in usualGap is a tenth of a core's work, so a backlog beside fewer has another cause.
	usualGap = 125 * time.Millisecond
	// A crowd is so many calls more than that. It is over once they have been fewer for longestCrowd.
	crowd, longestCrowd = 8, 2 * time.Second
)

// Ask answers one node. It is a repeat if the answer to the same call was Later.
// A node that has the lab to itself is never held up: if the backlog is its own doing, its Door will hear of that.
func (t *Turns) Ask(now peer.Time, by ring.ID, isRepeat bool, backlog time.Duration) Turn {
	if !isRepeat {
		t.askedTo = min(max(t.askedTo, now)+usualGap, now+longestCrowd)
	}
	if by == t.last || t.askedTo <= now+usualGap || now-t.at >= min(spacing*(backlog-freeBacklog), longestSpace) {
		t.last, t.at = by, now
		return Granted
	}
	if t.last = 0; t.askedTo > now+crowd*usualGap {
		return Refused
	}
	return Later
}
