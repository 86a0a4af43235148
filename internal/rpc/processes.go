package rpc

import (
	"driftwood/internal/lru"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// Processes lets a node see that a peer has started again: every message opens with the number of its sender's process.
// It is a hint, on which no answer rests.
type Processes struct {
	// Process, if set, is this node's number. It is zero while the node keeps nothing, so that readers push out no keeper.
	Process func() uint32
	// Restarted, if set, is told when a peer's number changes.
	Restarted func(now peer.Time, id ring.ID)

	last lru.Cache[ring.ID, uint32]
}

// maxProcesses is over twice the keepers that a node talks to between two heartbeats.
const maxProcesses = 2048

// LastProcess is the process of a peer that this node last heard from, or zero.
func (p *Processes) LastProcess(id ring.ID) uint32 {
	process, _ := p.last.Peek(id)
	return process
}

func (p *Processes) writeProcess(w *wire.Writer) {
	var own uint32
	if p.Process != nil {
		own = p.Process()
	}
	w.Uvarint(uint64(own))
}

func (p *Processes) readProcess(now peer.Time, from peer.Identity, r *wire.Reader) {
	process, last := uint32(r.Uvarint()), p.LastProcess(from.ID)
	if process == 0 || !from.MayStore {
		return
	}
	p.last.Put(from.ID, process, maxProcesses)
	if last != 0 && last != process && p.Restarted != nil {
		p.Restarted(now, from.ID)
	}
}
