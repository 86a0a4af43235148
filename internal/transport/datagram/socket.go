// Package datagram is a node's one UDP socket. Everything shares it, so that one hole in a NAT
// serves both the messages and the bodies that they announce.
package datagram

import (
	"errors"
	"net"
	"net/netip"

	"driftwood/internal/peer"
)

const (
	// firstBulkKind divides the values of a datagram's first byte between its two users.
	firstBulkKind = 0x80
	// kernelBuffer rides out a 30 ms pause of the process at 1 Gbit/s. The system may grant less.
	kernelBuffer = 4 << 20
)

// A Handler takes a datagram, which is only valid during the call. It must not block for long:
// nothing else is read meanwhile.
type Handler func(from netip.AddrPort, datagram []byte)

// Socket may be used from several goroutines.
type Socket struct{ conn *net.UDPConn }

// Listen binds addr. An unspecified address takes both IPv4 and IPv6, and port 0 takes any.
func Listen(addr netip.AddrPort) (*Socket, error) {
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(addr))
	if err != nil {
		return nil, err
	}
	// Smaller buffers cost speed, not correctness.
	_ = conn.SetReadBuffer(kernelBuffer)
	_ = conn.SetWriteBuffer(kernelBuffer)
	return &Socket{conn: conn}, nil
}

// Addr is the address that was bound.
func (s *Socket) Addr() netip.AddrPort { return unmap(s.conn.LocalAddr().(*net.UDPAddr).AddrPort()) }

// Send reports no error: to the protocols, a datagram that could not leave is one more that was lost.
func (s *Socket) Send(to netip.AddrPort, datagram []byte) {
	_, _ = s.conn.WriteToUDPAddrPort(datagram, to)
}

// Serve hands each datagram to link if its first byte is under 0x80, and else to bulk.
// It returns once the socket is closed.
func (s *Socket) Serve(link, bulk Handler) {
	buffer := make([]byte, peer.MaxDatagram+1)
	for {
		n, from, err := s.conn.ReadFromUDPAddrPort(buffer)
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil: // Windows reports here what became of an earlier datagram
		case n == 0 || n > peer.MaxDatagram:
		case buffer[0] < firstBulkKind:
			link(unmap(from), buffer[:n])
		default:
			bulk(unmap(from), buffer[:n])
		}
	}
}

// Close makes Serve return.
func (s *Socket) Close() error { return s.conn.Close() }

// unmap gives an IPv4 peer one spelling, whichever kind of socket heard it.
func unmap(addr netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(addr.Addr().Unmap(), addr.Port())
}
