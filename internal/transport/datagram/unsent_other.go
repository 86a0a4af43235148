//go:build !linux

package datagram

import "net"

// tune keeps the kernel from queueing seconds' worth for a slow uplink.
func tune(conn *net.TCPConn) { _ = conn.SetWriteBuffer(maxQueued) }
