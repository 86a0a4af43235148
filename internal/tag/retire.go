package tag

import "time"

// A Wait is the operator's order on how long dead copies are kept. Until there is one, nothing is freed.
type Wait struct {
	Number uint32        // the highest counts, whatever the clocks say
	Length time.Duration // zero frees nothing
}

// Outranks goes by number. Of two with one number the more careful counts, so their sequence does not matter.
func (w Wait) Outranks(other Wait) bool {
	if w.Number != other.Number {
		return w.Number > other.Number
	}
	return other.Length != 0 && (w.Length == 0 || w.Length > other.Length)
}

// A Closure is the operator's order that ends all the tags of a course, or takes such an order back.
// One with no title is about all the courses and raw puts of their Owner, and counts only if that is revoked.
type Closure struct {
	Course
	Number uint32 // the highest counts
	Undone bool
}

// Outranks is that of Wait.
func (c Closure) Outranks(other Closure) bool {
	return c.Number > other.Number || c.Number == other.Number && c.Undone && !other.Undone
}
