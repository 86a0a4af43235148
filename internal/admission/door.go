// Package admission decides what a node leaves undone in an overload: which of its clients' calls it turns away,
// and which datagrams it drops unread. It does no I/O.
//
// A node has few calls of its own, and shares its processor and its keepers with many others, so a limit on its calls
// at once would not bound the load. Instead every node refuses a share of new calls that grows with the standing lag,
// as in Floyd and Jacobson's "Random Early Detection" (1993). Together they hold the lag where gets are still in time.
// journal/shedding.md has the rivals, and how the limits were chosen.
package admission

import (
	"math/rand/v2"
	"time"

	"driftwood/internal/peer"
)

// Class is a kind of call. They are listed in the order in which they are turned away.
type Class int

const (
	Put    Class = iota // costs as much as several gets, and has nobody watching
	Get                 // begins a search of the network
	Stream              // is a get for a file that somebody has begun to play, and is never turned away
)

// A ramp refuses no calls up to one lag, and all of them from another.
type ramp struct{ none, all time.Duration }

func (r ramp) share(lag time.Duration) float64 { return float64(lag-r.none) / float64(r.all-r.none) }

const (
	// onset is the lag that begins an overload. A get waits at about ten machines in turn, so it is then about to be late.
	// Until then nothing is refused, for a machine that is merely busy has the smaller lags too.
	onset = 250 * time.Millisecond
	// overloadMemory spans the gap between two calls at a quiet node. Within it, too, nothing is refused once the lag has gone.
	overloadMemory = 10 * time.Second
)

// ramps hold the lag below the onset, where less is repeated in vain. Puts give way until gets need not.
// The gets' is long because the lag is known late: on a steep ramp the door swings, and processors lie idle.
var ramps = [...]ramp{
	Put: {10 * time.Millisecond, 50 * time.Millisecond},
	Get: {50 * time.Millisecond, onset},
}

// Door is a node's admission control. Its owner sets the exported fields.
type Door struct {
	Lag  func(now peer.Time) time.Duration // rpc.Peers.Lag
	Rand *rand.Rand

	// An overload lasts for as long as something has to be refused.
	overloadEnds peer.Time
}

// Admit reports whether a call may begin.
func (d *Door) Admit(now peer.Time, class Class) bool {
	lag := d.Lag(now)
	if lag > onset {
		d.overloadEnds = now + overloadMemory
	}
	if class == Stream || now >= d.overloadEnds || d.Rand.Float64() >= ramps[class].share(lag) {
		return true
	}
	d.overloadEnds = now + overloadMemory
	return false
}
