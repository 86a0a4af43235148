// Package traffic names the classes of work that compete for a node's uplink, its downlink and its processor,
// and keeps count of their shares: a Queue for each link, and a Processor for rpc.Peers.Share.
// It does no I/O. docs/design/overload.md has the model.
package traffic

// Class is what some work is for. Of two copies, that of the greater class goes first.
type Class uint8

const (
	Client     Class = iota // a get or a put
	Background              // work that can wait, such as a spare copy: a fourth one, or a move
	ThirdCopy               // a copy of a blob that two crashes could destroy
	LastCopy                // a copy of a blob that one crash could destroy

	// Classes counts them.
	Classes
)

// weights are the classes' shares of whatever they all want. Third copies split it evenly with clients. Last copies leave
// clients a fifth, since a cut makes a great many last copies, and gets must go on meanwhile.
var weights = [Classes]int64{Client: 16, Background: 1, ThirdCopy: 16, LastCopy: 64}

// round is the virtual time in which each class has as many units as its weight. Every weight divides it.
const round = 64

// AtRisk reports whether the work mends a blob with under three live copies.
func (c Class) AtRisk() bool { return c == ThirdCopy || c == LastCopy }

// Set says yes or no for each class.
type Set [Classes]bool

// Queue decides whose turn it is at one resource, by start-time fair queueing (Goyal, Vin and Cheng, 1996).
// A class that wants nothing leaves its share to the rest, and saves up one round at most. The zero Queue is ready.
type Queue struct {
	now   int64          // virtual time: where the latest turn began
	turns [Classes]int64 // where each class's last turn ended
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

// Charge notes that a class has had some units of the resource.
func (q *Queue) Charge(c Class, units int) {
	began := q.turn(c)
	q.now, q.turns[c] = max(q.now, began), began+int64(units)*round/weights[c]
}
