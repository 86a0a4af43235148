package keyindex

import (
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
)

// Ruling is the operator's word on one partition that was lost: see quorum.Roll.
type Ruling struct {
	// Abandoned gives every history that this node has there, or ever gets, a gap.
	Abandoned bool
	// Replaced and Afresh are the dates of the latest write-offs that may replace its quorum, and start its history afresh.
	Replaced, Afresh int64
}

// Equal reports whether both say the same.
func (r Ruling) Equal(other Ruling) bool { return r == other }

// Abandon takes an order on some partitions. Each such order abandons them, whatever else it allows.
// Like Orders they are not in the log, so it must be told of them all at each start.
func (x *Index) Abandon(span partition.Span, allowed Ruling) {
	for _, had := range x.rulings.In(span) {
		x.rulings.Set(had.Span, Ruling{true, max(had.Value.Replaced, allowed.Replaced), max(had.Value.Afresh, allowed.Afresh)})
	}
	x.Amend(span, func(h quorum.History) quorum.History { return h })
}

// Rulings returns those on each run of a span.
func (x *Index) Rulings(span partition.Span) []partition.Run[Ruling] { return x.rulings.In(span) }

// RulingOn returns that on one partition.
func (x *Index) RulingOn(p partition.ID) Ruling { return x.rulings.At(p) }

// OrdersOn is Orders, for the votes on one partition.
func (x *Index) OrdersOn(p partition.ID) quorum.Orders {
	orders := x.Orders
	orders.Replaced = x.rulings.At(p).Replaced
	return orders
}
