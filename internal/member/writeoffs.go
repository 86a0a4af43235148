package member

import (
	"maps"
	"slices"

	"driftwood/internal/wire"
)

// Numbered returns the orders of one write-off, each with its ordinal after the ids. Nodes that were emptied or
// restored may not hear of the earlier write-offs again, and still know by that how many there were.
func Numbered(writeOff []Order, ordinal int) []Order {
	var w wire.Writer
	w.U32(uint32(ordinal))
	numbered := slices.Clone(writeOff)
	for i := range numbered {
		numbered[i].subject += string(w)
	}
	return numbered
}

// Ordinal is the one that Numbered gave a write-off, or 0.
func (o Order) Ordinal() int {
	afterIDs := o.subject[8*len(o.Nodes()):]
	return int(wire.NewReader([]byte(afterIDs)).U32())
}

// WriteOffCount counts write-offs, whose orders may come in any sequence. Each later one raises the count,
// which is what edition numbers go by in a gap.
type WriteOffCount struct {
	ordinals map[int64]int // by the date that the orders of one write-off share; 0 if they have none
}

// Add takes an order of the kind WriteOff or LegacyWriteOff.
func (c *WriteOffCount) Add(o Order) {
	if c.ordinals == nil {
		c.ordinals = map[int64]int{}
	}
	c.ordinals[o.Issued] = o.Ordinal()
}

// Total is how many write-offs there have been at least.
func (c *WriteOffCount) Total() (total int) {
	for _, date := range slices.Sorted(maps.Keys(c.ordinals)) {
		total = max(total+1, c.ordinals[date])
	}
	return total
}
