package link

import (
	"hash/crc32"
	"net/netip"
)

// endpoint is an address and a port without the pointer that a netip.AddrPort holds.
type endpoint struct {
	ip   [16]byte
	port uint16
}

func endpointOf(addr netip.AddrPort) endpoint { return endpoint{addr.Addr().As16(), addr.Port()} }

// addrPort prefers the spelling of like, which may name an IPv6 zone, if that is the same endpoint.
func (e endpoint) addrPort(like netip.AddrPort) netip.AddrPort {
	if endpointOf(like) == e {
		return like
	}
	return netip.AddrPortFrom(netip.AddrFrom16(e.ip).Unmap(), e.port)
}

// digest is enough to notice a change. Nothing is sent to the endpoint on its strength.
func (e endpoint) digest() uint32 { return crc32.ChecksumIEEE(e.ip[:]) + uint32(e.port) }

// hostOf is what one machine may have all of: every port of an IPv4 address, or an IPv6 /64.
func hostOf(addr netip.AddrPort) netip.Prefix {
	ip := addr.Addr().Unmap()
	return must(ip.Prefix(min(ip.BitLen(), 64)))
}
