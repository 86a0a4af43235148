// Package caller asks the operating system whose program is at the other end of a TCP connection on
// this machine. Loopback carries no credentials, but the kernel knows who owns each socket.
package caller

import "net/netip"

// IsOwnUser reports whether the socket at client, which is connected to server, belongs to the user
// that runs this process. On Linux root counts too. A socket that has been closed belongs to nobody.
// The port of one that was reset passes to the next, so see afterwards that the connection still stands.
func IsOwnUser(client, server netip.AddrPort) (bool, error) {
	return isOwnUser(unmap(client), unmap(server))
}

// IsSameUser is IsOwnUser, but root counts only for a process of root's.
func IsSameUser(client, server netip.AddrPort) (bool, error) {
	return isSameUser(unmap(client), unmap(server))
}

func unmap(a netip.AddrPort) netip.AddrPort { return netip.AddrPortFrom(a.Addr().Unmap(), a.Port()) }
