package datagram

import (
	"net/netip"
	"sync"

	"driftwood/internal/peer"
)

// longestRun is what the kernel takes in one call.
const longestRun = 53 * peer.MaxDatagram

// An Outbox takes datagrams from those who hold a lock, and sends them in order once they have let it go:
// to send one costs more than all else that a node does for a message. It is safe for concurrent use.
type Outbox struct {
	Socket *Socket

	mu            sync.Mutex
	queued, spare runs
	flushing      bool
}

// runs is datagrams that lie end to end.
type runs struct {
	bytes []byte
	list  []run
}

// A run is datagrams for one address, of which all but the last are full.
type run struct {
	to   netip.AddrPort
	size int
}

func (r run) continues(to netip.AddrPort) bool {
	return r.to == to && r.size%peer.MaxDatagram == 0 && r.size < longestRun
}

// Add copies a datagram for the next Flush. Like the kernel, it drops what it has no room for.
func (o *Outbox) Add(to netip.AddrPort, datagram []byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	q := &o.queued
	if len(q.bytes) >= kernelBuffer {
		return
	}
	if len(q.list) == 0 || !q.list[len(q.list)-1].continues(to) {
		q.list = append(q.list, run{to: to})
	}
	q.list[len(q.list)-1].size += len(datagram)
	q.bytes = append(q.bytes, datagram...)
}

// Flush sends all that was added, unless another goroutine is at that already.
func (o *Outbox) Flush() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for !o.flushing && len(o.queued.list) > 0 {
		taken := o.queued
		o.queued, o.flushing = o.spare, true
		o.mu.Unlock()
		o.send(taken)
		o.mu.Lock()
		o.spare, o.flushing = runs{taken.bytes[:0], taken.list[:0]}, false
	}
}

func (o *Outbox) send(q runs) {
	for _, r := range q.list {
		if r.size > peer.MaxDatagram {
			o.Socket.SendBatch(r.to, q.bytes[:r.size])
		} else {
			o.Socket.Send(r.to, q.bytes[:r.size])
		}
		q.bytes = q.bytes[r.size:]
	}
}
