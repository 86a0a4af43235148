//go:build !linux

package datagram

import (
	"net"
	"net/netip"
)

// Other systems take a call for each datagram.

func acceptBatches(*net.UDPConn) {}

func sendOffloaded(*net.UDPConn, netip.AddrPort, []byte) bool { return false }

func readBatch(conn *net.UDPConn, buffer, _ []byte) (n, size int, from netip.AddrPort, err error) {
	n, from, err = conn.ReadFromUDPAddrPort(buffer)
	return n, n, from, err
}
