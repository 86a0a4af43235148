//go:build !linux

package datagram

import "net"

// limitUnsent keeps the kernel from queueing seconds' worth for a slow uplink.
func limitUnsent(conn *net.TCPConn) { _ = conn.SetWriteBuffer(maxQueued) }
