package datagram

import (
	"net/netip"
	"sync"

	"golang.org/x/sys/unix"

	"driftwood/internal/lru"
)

// maxCallers is how many other peers must call before one is forgotten. Its next datagram brings it back.
const maxCallers = 16384

// calledAddresses has, for each recent peer, the address of this machine that it last called.
type calledAddresses struct {
	mu     sync.Mutex
	recent lru.Cache[netip.AddrPort, netip.Addr]
}

// answerFromCalledAddress has the kernel say where each datagram was sent. If it refuses, it goes on choosing the source.
func (s *system) answerFromCalledAddress() {
	s.called = new(calledAddresses)
	level, option := unix.SOL_IPV6, unix.IPV6_RECVPKTINFO
	if s.family == unix.AF_INET {
		level, option = unix.SOL_IP, unix.IP_PKTINFO
	}
	_ = s.raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), level, option, 1) })
}

// note takes own as the socket's family spells it.
func (c *calledAddresses) note(caller netip.AddrPort, own netip.Addr) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.recent.Put(unmap(caller), own, maxCallers)
}

// withSource returns control, and with it the message that sets the source address for a peer that has called.
func (c *calledAddresses) withSource(to netip.AddrPort, control []byte) []byte {
	c.mu.Lock()
	own, known := c.recent.Peek(to)
	c.mu.Unlock()
	switch {
	case !known:
		return control
	case own.Is4():
		return append(unix.PktInfo4(&unix.Inet4Pktinfo{Spec_dst: own.As4()}), control...)
	}
	return append(unix.PktInfo6(&unix.Inet6Pktinfo{Addr: own.As16()}), control...)
}
