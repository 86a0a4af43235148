package traffic

import (
	"time"

	"driftwood/internal/peer"
)

// Work is processor time, in units of about 0.1 ms (journal/decisions/overload-simulator.md).
type Work int

const (
	// Call is a client's at this node's API, even if it is turned away.
	Call Work = 1
	// Request is another node's for its client, with its part of the body that follows. A get makes two.
	Request Work = 4

	// copyWork is a small copy at both its ends. mostOwed lets a few batches go together.
	copyWork Work = 12
	mostOwed      = 64 * copyWork
	// clientsGone is longer than the gap between two calls at a node whose clients are being turned away, and than a lull
	// in their reading. A repair that began with its whole window in such a lull would have them turned away for seconds after it.
	clientsGone = 30 * time.Second
)

// Processor weighs a node's work for clients against its copies, so that blobs at risk and clients can share it evenly.
// The zero Processor is ready.
type Processor struct {
	owed         Work // to repair
	clientsUntil peer.Time
}

// Serve notes work for a client.
func (p *Processor) Serve(now peer.Time, w Work) {
	p.owed, p.clientsUntil = min(p.owed+w, mostOwed), now+clientsGone
}

// Copy notes that a copy begins.
func (p *Processor) Copy() { p.owed = max(p.owed-copyWork, 0) }

// OwesCopy reports whether it is repair's turn: clients have lately had more, or there are none.
func (p *Processor) OwesCopy(now peer.Time) bool { return p.owed >= copyWork || now >= p.clientsUntil }
