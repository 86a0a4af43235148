// Package budget holds storage's scales of time, and what each other member may have a node do.
// The bytes of maintenance are limited by package upkeep, and extra work for clients by package rpc.
//
// Repair is limited nowhere. It goes as fast as the risk asks, and the transport makes it yield to clients.
package budget

// LookupBytes is about what a lookup costs the node that starts it, with its first contacts.
const LookupBytes = 1000

// Budget is one node's.
type Budget struct{ Quotas }

// New returns a budget with every quota full.
func New() *Budget { return new(Budget) }
