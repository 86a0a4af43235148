//go:build !linux

package datagram

import (
	"net"
	"net/netip"
)

// Other systems take a call for each datagram, and do not say when it came.

func prepare(*net.UDPConn) {}

func sendOffloaded(*net.UDPConn, netip.AddrPort, []byte) bool { return false }

func readBatch(conn *net.UDPConn, buffer, _ []byte) (batch, error) {
	n, from, err := conn.ReadFromUDPAddrPort(buffer)
	return batch{bytes: buffer[:max(n, 0)], size: n, from: from}, err
}
