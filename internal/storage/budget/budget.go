// Package budget holds storage's own rate limits. The protocols only ask it whether they may, and tell it what things cost.
//
// Repair is not limited here. Its share of the link and of the processor goes by the risk: see package traffic.
package budget

import (
	"driftwood/internal/peer"
)

// Account is one kind of work that is limited.
type Account uint8

const (
	// AntiEntropy is the bytes spent on finding key records that differ. The records themselves are free.
	AntiEntropy Account = iota
	// Locations is the same for records that differ only in where they say their blobs are.
	Locations

	accounts
)

// LookupBytes is about what a lookup costs the node that starts it, with its first contacts.
const LookupBytes = 1000

// The rates of maintenance are those at the node that starts the work. As much again arrives from others,
// and with the overlay's gossip it must all stay under 5,000 bytes a second.
var limits = [accounts]peer.Allowance{
	AntiEntropy: {Rate: 600, Burst: 48_000},
	Locations:   {Rate: 150, Burst: 16_000},
}

// Budget is one node's.
type Budget struct {
	Quotas
	buckets [accounts]peer.Allowance
}

// New returns a budget with every account full.
func New() *Budget { return &Budget{buckets: limits} }

// Allows reports whether anything is left in an account.
func (b *Budget) Allows(now peer.Time, a Account) bool { return b.buckets[a].Allows(now) }

// Spend takes an amount from an account, even into debt, but a bad minute stops nothing for long.
func (b *Budget) Spend(now peer.Time, a Account, amount int) {
	b.buckets[a].Spend(now, amount)
	b.buckets[a].ForgiveBeyond(Refresh / 2)
}
