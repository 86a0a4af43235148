package host

import (
	"net"
	"net/netip"
	"slices"
)

// Addresses lists the machine's own, in order. They change when it moves to another network.
// It fails when the process has no descriptor to spare, which says nothing about the network.
func Addresses() (list []netip.Addr, err error) {
	addrs, err := net.InterfaceAddrs()
	for _, addr := range addrs {
		if prefix, err := netip.ParsePrefix(addr.String()); err == nil {
			list = append(list, prefix.Addr())
		}
	}
	slices.SortFunc(list, netip.Addr.Compare)
	return list, err
}
