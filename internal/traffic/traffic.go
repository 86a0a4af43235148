// Package traffic names the classes of work that compete for a node's uplink, its downlink and its processor,
// and keeps count of their shares: a Queue for each link, and a Processor for rpc.Peers.Share.
// It does no I/O. docs/design/overload.md has the model.
package traffic

import (
	"time"

	"driftwood/internal/peer"
)

// Class is what some work is for. Of two copies, that of the greater class goes first.
type Class uint8

const (
	Client     Class = iota // a get or a put
	Background              // work that can wait, such as a spare copy: a fourth one, or a move
	Stranded                // a copy of a blob whose others are only out of reach
	ThirdCopy               // a copy of a blob that two crashes could destroy
	LastCopy                // a copy of a blob that one crash could destroy

	// Classes counts them.
	Classes
)

// weights are the classes' shares of whatever they all want. Third copies split it evenly with clients. Last copies leave
// clients a fifth, since a cut makes a great many last copies, and gets must go on meanwhile. Stranded copies have about a tenth beside clients.
var weights = [Classes]int64{Client: 16, Background: 1, Stranded: 2, ThirdCopy: 16, LastCopy: 64}

const (
	// A get needs much for a moment, and then nothing. So clients have a head start, in which their weight is multiplied by headGain.
	// It runs out only in an overload, when they keep the resource busy for that long.
	headStart, headGain = 3 * time.Second, 32
	// longestBusy bounds how long an overload is remembered.
	longestBusy = 30 * time.Second
	// A pause of over awayAfter gives them back so many times its length. So they are ahead for three quarters of the time at most.
	awayAfter, refill = 250 * time.Millisecond, 3
)

// round is the virtual time in which each class has as many units as its weight. Every weight divides it.
const round = 512

// AtRisk reports whether the work mends a blob with under three live copies.
func (c Class) AtRisk() bool { return c == ThirdCopy || c == LastCopy }

// Share is the part that a class has of whatever clients want too.
func (c Class) Share() float64 { return float64(weights[c]) / float64(weights[c]+weights[Client]) }

// Set says yes or no for each class.
type Set [Classes]bool

// Queue decides whose turn it is at one resource, by start-time fair queueing (Goyal, Vin and Cheng, 1996).
// A class that wants nothing leaves its share to the rest, and saves up one round at most. The zero Queue is ready.
type Queue struct {
	now   int64          // virtual time: where the latest turn began
	turns [Classes]int64 // where each class's last turn ended

	busy     time.Duration // up to clientAt
	clientAt peer.Time     // when a client last had a turn
	spent    time.Duration // of the head start
}

func (q *Queue) turn(c Class) int64 { return max(q.turns[c], q.now-round) }

// Next picks, among the classes that are waiting, the one that is furthest behind its share.
func (q *Queue) Next(waiting Set) (next Class, found bool) {
	for c := range Classes {
		if waiting[c] && (!found || q.turn(c) < q.turn(next)) {
			next, found = c, true
		}
	}
	return next, found
}

// ClientsFirst reports whether clients have some of their head start left.
func (q *Queue) ClientsFirst(now peer.Time) bool { return q.spentAt(now) < headStart }

// Busy is how long clients have used the resource of late. Pauses count against that, as for the head start.
func (q *Queue) Busy(now peer.Time) time.Duration {
	gap := now - q.clientAt
	if gap > awayAfter {
		return max(q.busy-refill*gap, 0)
	}
	return min(q.busy+gap, longestBusy)
}

func (q *Queue) spentAt(now peer.Time) time.Duration {
	gap := now - q.clientAt
	if gap > awayAfter {
		return max(q.spent-refill*gap, 0)
	}
	return min(q.spent+gap, headStart)
}

// Charge notes that a class has had some units of the resource.
func (q *Queue) Charge(now peer.Time, c Class, units int) {
	began, weight := q.turn(c), weights[c]
	if c == Client {
		q.busy, q.spent, q.clientAt = q.Busy(now), q.spentAt(now), now
	}
	if c == Client && q.ClientsFirst(now) {
		weight *= headGain
	}
	q.now, q.turns[c] = max(q.now, began), began+int64(units)*round/weight
}
