package mux

import (
	"net/netip"
	"time"

	"driftwood/internal/link"
	"driftwood/internal/peer"
)

// strays is what has crossed the wire beyond the costs that the layers were told of.
type strays struct {
	bytes, before int // now, and at the last look
	lookAt        peer.Time
	share         peer.Allowance // anybody can send more, and must not take the room by that. Many are clients' too
}

func newStrays() strays { return strays{share: peer.Allowance{Burst: 8000, Rate: 50}} }

// mostStrays wait for their share.
const mostStrays = 10_000

// NoteDatagram counts one that was sent or received. Unless it is then put down to a message, it is a stray.
func (m *Mux) NoteDatagram(addr netip.AddrPort, datagram []byte) {
	m.strays.bytes += link.Cost(addr, datagram)
}

// NoteUnread makes a stray of a message that its layer has not counted.
func (m *Mux) NoteUnread(bytes int) { m.strays.bytes += bytes }

// countStrays takes only what has been there for a second, since a handshake is put down to the message that follows it.
func (m *Mux) countStrays(now peer.Time) {
	s := &m.strays
	if now < s.lookAt {
		return
	}
	if counted := min(s.bytes, s.before, s.share.Left(now)); counted > 0 && m.Stray != nil {
		s.share.Spend(now, counted)
		s.bytes -= counted
		m.Stray(now, counted)
	}
	s.bytes = min(s.bytes, mostStrays)
	s.before, s.lookAt = s.bytes, now+time.Second
}
