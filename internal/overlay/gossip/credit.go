package gossip

import (
	"cmp"
	"slices"
	"time"

	"driftwood/internal/peer"
)

const (
	// A member may name falseBurst peers in vain, which is a whole reply, and then one in each falseGap.
	// An honest one does that only in a mass failure, when the node has dozens of others to ask.
	falseBurst, falseGap = 16, 10 * time.Second
	// maxDebtors is twice the peers in a node's views.
	maxDebtors = 256
)

// Credit is how far each member's hearsay is still followed up. Asking a peer that does not exist costs a node
// some thirty times what naming it did, sends that to an address of the member's choice, and keeps true hearsay waiting.
// The zero Credit believes everybody.
type Credit struct{ debts []debt }

type debt struct {
	source Source
	paidAt peer.Time
}

// Charge notes that a peer was asked on a member's word, and was silent or not what it was said to be.
func (c *Credit) Charge(now peer.Time, source Source) {
	c.debts = slices.DeleteFunc(c.debts, func(d debt) bool { return d.paidAt <= now })
	if i := slices.IndexFunc(c.debts, func(d debt) bool { return d.source == source }); i >= 0 {
		c.debts[i].paidAt += falseGap
		return
	}
	if len(c.debts) == maxDebtors {
		slices.SortStableFunc(c.debts, func(a, b debt) int { return cmp.Compare(b.paidAt, a.paidAt) })
		c.debts = c.debts[:maxDebtors-1]
	}
	c.debts = append(c.debts, debt{source, now + falseGap})
}

// Believes reports whether a member's hearsay is worth asking after.
func (c *Credit) Believes(now peer.Time, source Source) bool {
	return !slices.ContainsFunc(c.debts, func(d debt) bool { return d.source == source && d.paidAt-now > falseBurst*falseGap })
}
