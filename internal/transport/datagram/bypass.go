package datagram

import (
	"net/netip"
	"time"

	"driftwood/internal/peer"
)

// A bypass is a tunnel beside UDP that works, for datagrams which that would throttle or drop. It has no part in the trials of tunnels.go.
// To its other end it is one more guest's, and it closes once it has been idle.

// Bypass sends a datagram by TCP, and never waits. It reports false if no tunnel to that address has answered yet, and then opens one.
func (s *Socket) Bypass(to netip.AddrPort, datagram []byte) bool {
	ts := s.tunnels
	if ts == nil {
		return false
	}
	ts.mu.Lock()
	defer ts.mu.Unlock()
	t := ts.bypasses[to]
	if t == nil && !ts.hasNoUDP && !peer.StandIns.Contains(to.Addr()) {
		ts.dialBypass(to)
	}
	if t == nil || !t.answered.Load() {
		return false
	}
	t.usedAt = time.Now()
	t.send(datagram)
	return true
}

// dialBypass runs under the lock.
func (ts *tunnels) dialBypass(to netip.AddrPort) {
	if ts.deliver == nil || ts.ctx.Err() != nil {
		return
	}
	t := newTunnel(ts.ctx, to, to.Addr())
	t.send(nil)
	ts.add(ts.bypasses, maxDialled, t, func() {
		if conn := ts.connect(t); conn != nil {
			t.run(conn, func(datagram []byte) {
				if t.answered.Store(true); len(datagram) > 0 {
					ts.deliver(to, datagram)
				}
			})
		}
	})
}
