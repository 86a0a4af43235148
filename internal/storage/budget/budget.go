// Package budget holds storage's scales of time, and its limits on what each other member may have it do.
//
// Upkeep is limited by package upkeep. Repair's share of the link and of the processor goes by the risk: see package traffic.
package budget

// LookupBytes is about what a lookup costs the node that starts it, with its first contacts.
const LookupBytes = 1000

// ScansPerCall is what a call takes of the quota Scans, besides the copies that it goes through.
const ScansPerCall = 1024

// Budget is one node's.
type Budget struct{ Quotas }

// New returns a budget of which nobody has used anything.
func New() *Budget { return new(Budget) }
