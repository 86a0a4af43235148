//go:build !linux

package datagram

import (
	"net"
	"net/netip"
)

// system makes a call for each datagram, and does not say when it came.
type system struct {
	conn   *net.UDPConn
	buffer [maxBatch]byte
}

func newSystem(conn *net.UDPConn) (*system, error) { return &system{conn: conn}, nil }

func (s *system) send(to netip.AddrPort, datagram []byte) {
	_, _ = s.conn.WriteToUDPAddrPort(datagram, to)
}

func (s *system) sendOffloaded(netip.AddrPort, []byte) bool { return false }

func (s *system) read() (batch, error) {
	n, from, err := s.conn.ReadFromUDPAddrPort(s.buffer[:])
	return batch{bytes: s.buffer[:max(n, 0)], size: n, from: from}, err
}
