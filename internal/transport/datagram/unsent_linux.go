package datagram

import (
	"net"

	"golang.org/x/sys/unix"
)

// tune keeps the kernel from queueing seconds' worth for a slow uplink. It does not bound what is in flight.
// It also asks for BBR, where the system allows that. The transfers inside yield by themselves, and Cubic would halve their pace on Wi-Fi.
func tune(conn *net.TCPConn) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsent)
			_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
		})
	}
}
