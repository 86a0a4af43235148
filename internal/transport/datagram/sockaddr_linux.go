package datagram

import (
	"encoding/binary"
	"net"
	"net/netip"
	"strconv"

	"golang.org/x/sys/unix"
)

// sockaddr is the kernel's sockaddr_in or sockaddr_in6. Both begin with the family and the port.
type sockaddr [unix.SizeofSockaddrInet6]byte

const portAt, ip4At, ip6At, zoneAt = 2, 4, 8, 24

// set reports false if a socket of that family cannot send to the address.
func (a *sockaddr) set(family uint16, to netip.AddrPort) bool {
	binary.NativeEndian.PutUint16(a[:], family)
	binary.BigEndian.PutUint16(a[portAt:], to.Port())
	ip := to.Addr().As16()
	if family == unix.AF_INET {
		copy(a[ip4At:], ip[12:])
		return to.Addr().Unmap().Is4()
	}
	copy(a[ip6At:], ip[:])
	binary.NativeEndian.PutUint32(a[zoneAt:], zoneIndex(to.Addr().Zone()))
	return to.IsValid()
}

func (a *sockaddr) get() netip.AddrPort {
	ip := netip.AddrFrom16([16]byte(a[ip6At:]))
	if binary.NativeEndian.Uint16(a[:]) == unix.AF_INET {
		ip = netip.AddrFrom4([4]byte(a[ip4At:]))
	} else if zone := binary.NativeEndian.Uint32(a[zoneAt:]); zone != 0 {
		ip = ip.WithZone(strconv.FormatUint(uint64(zone), 10))
	}
	return netip.AddrPortFrom(ip, binary.BigEndian.Uint16(a[portAt:]))
}

// zoneIndex takes an interface's number or its name. Only a link-local address has one.
func zoneIndex(zone string) uint32 {
	if zone == "" {
		return 0
	}
	if index, err := strconv.ParseUint(zone, 10, 32); err == nil {
		return uint32(index)
	}
	if device, err := net.InterfaceByName(zone); err == nil {
		return uint32(device.Index)
	}
	return 0
}
