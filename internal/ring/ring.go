// Package ring is the identifier circle of Chord: positions, distances and arcs.
package ring

import (
	"fmt"
	"strconv"
)

// ID is a position on the ring, and so also the name of the node that sits there.
// Arithmetic wraps, as the ring does.
type ID uint64

// ParseID reads the form that String writes.
func ParseID(text string) (ID, error) {
	n, err := strconv.ParseUint(text, 16, 64)
	if err != nil || ID(n).String() != text {
		return 0, fmt.Errorf("%q is not a node id: want 16 lower-case hex digits", text)
	}
	return ID(n), nil
}

// String has a fixed width, so that text order is ring order.
func (id ID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// DistanceTo is how far other lies clockwise from id.
func (id ID) DistanceTo(other ID) uint64 { return uint64(other - id) }

// Arc is the positions from First clockwise to Last, both included. It is never empty.
type Arc struct{ First, Last ID }

// Whole is the arc of every position.
var Whole = Arc{0, ^ID(0)}

// Contains reports whether id lies on the arc.
func (a Arc) Contains(id ID) bool { return a.First.DistanceTo(id) <= a.First.DistanceTo(a.Last) }

// IsWhole reports whether the arc goes all the way round.
func (a Arc) IsWhole() bool { return a.Last+1 == a.First }

// Share is the part of the ring that the arc covers, up to 1.
func (a Arc) Share() float64 { return (float64(a.First.DistanceTo(a.Last)) + 1) / (1 << 64) }
