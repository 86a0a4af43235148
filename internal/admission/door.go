// Package admission decides what a node leaves undone in an overload: which of its clients' calls it turns away,
// and which datagrams it drops unread. It does no I/O.
//
// A node has few calls of its own, and shares its processor and its keepers with many others, so a limit on its calls
// at once would not bound the load. Instead every node refuses a share of new calls that grows with the standing lag,
// as in Floyd and Jacobson's "Random Early Detection" (1993). Together they hold the lag where gets are still in time.
// journal/decisions/shedding.md has the rivals, and gets-are-refused-last.md how the limits were chosen.
package admission

import (
	"errors"
	"math/rand/v2"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/traffic"
)

// Class is a kind of call. They are listed in the order in which they are turned away.
type Class int

const (
	Proof  Class = iota // is the quorum read for a key that its likeliest keepers do not know: ten gets' work, for a 404
	Put                 // costs as much as several gets, and has nobody watching
	Get                 // begins a search of the network
	Stream              // is a get for a file that somebody has begun to play, and is never turned away
)

// ErrOverloaded is the answer to a call that the node did not begin.
var ErrOverloaded = errors.New("the network or this machine is overloaded: retry in a moment")

// A ramp refuses nothing until the lag has passed its onset, for a machine that is merely busy has the smaller lags too.
// It then refuses no calls up to one lag, and all of them from another.
type ramp struct{ onset, none, all time.Duration }

func (r ramp) share(lag time.Duration) float64 { return float64(lag-r.none) / float64(r.all-r.none) }

// overloadMemory spans the gap between two calls at a quiet node. Within it, too, nothing is refused once the lag has gone.
const overloadMemory = 10 * time.Second

// ramps have each class give way entirely before the next begins to. Puts do so early, for their price shows only a second later,
// and they can wait for their turn. So a lag that stands refuses them as it does proofs.
// A get waits at about five machines, so it would miss its two seconds at the top of its ramp.
// That ramp is long because the lag is known late: on a steep one the door swings, and processors lie idle.
var ramps = [Stream]ramp{
	Proof: {100 * time.Millisecond, 10 * time.Millisecond, 50 * time.Millisecond},
	Put:   {90 * time.Millisecond, 30 * time.Millisecond, 100 * time.Millisecond},
	Get:   {250 * time.Millisecond, 100 * time.Millisecond, 400 * time.Millisecond},
}

// Door is a node's admission control. Its owner sets the exported fields.
type Door struct {
	Lag, PeakLag, LagNow func(now peer.Time) time.Duration // those of rpc.Peers
	Rand                 *rand.Rand
	Processor            *traffic.Processor // is told of every call
	// Searches counts the node's searches that have had no answer in the given time, and its others.
	Searches func(now peer.Time, limit time.Duration) (stuck, others int)

	Readers    Readers
	Pauses     Pauses
	Precedence Precedence

	// A class's overload lasts for as long as some of its own calls have to be refused. Not so that of puts:
	// a machine that is merely busy would turn its publisher away for good after one pause.
	overloadEnds [Stream]peer.Time
	missedUntil  peer.Time
}

// NoteMiss says that a get which was let in has missed its two seconds for the overload.
func (d *Door) NoteMiss(now peer.Time) { d.missedUntil = now + overloadMemory }

// Overloaded reports whether gets are being turned away, or would be. A machine that is merely slow is not.
func (d *Door) Overloaded(now peer.Time) bool {
	return now < d.overloadEnds[Get] || d.PeakLag(now) > ramps[Get].onset
}

// Admit reports whether a call may begin.
func (d *Door) Admit(now peer.Time, class Class) bool {
	d.Processor.Serve(now, traffic.Call)
	lag := d.PeakLag(now)
	for each, ramp := range ramps {
		if lag > ramp.onset {
			d.overloadEnds[each] = now + overloadMemory
		}
	}
	if class == Stream || now >= d.overloadEnds[class] {
		return true
	}
	share := ramps[class].share(lag)
	switch class {
	case Put:
		share = max(share, ramps[Proof].share(d.Lag(now)))
	case Get:
		share = ramps[Get].share(d.LagNow(now))
	}
	if d.Rand.Float64() < share {
		if class != Put {
			d.overloadEnds[class] = now + overloadMemory
		}
		return false
	}
	return class != Get || lag <= ramps[Proof].all || d.Rand.Float64() >= d.stuckShare(now)
}

// stuckShare is for the keepers that are furthest behind. They tell of it last, and a median hides them, but a search that waits
// for one is evidence at once. A node with one search at a time all but stops for it, and one with dozens hardly does.
func (d *Door) stuckShare(now peer.Time) float64 {
	const weight = 8
	if now >= d.missedUntil { // then such waits have been passing ones
		return 0
	}
	stuck, others := d.Searches(now, ramps[Get].onset)
	return float64(weight*stuck) / float64(weight*stuck+others+1)
}
