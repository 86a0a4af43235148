package host

import (
	"net"
	"net/netip"
	"slices"
)

// Addresses lists the machine's own, in order. They change when it moves to another network.
func Addresses() (list []netip.Addr) {
	addrs, _ := net.InterfaceAddrs() // none is a fair description of a machine that cannot say
	for _, addr := range addrs {
		if prefix, err := netip.ParsePrefix(addr.String()); err == nil {
			list = append(list, prefix.Addr())
		}
	}
	slices.SortFunc(list, netip.Addr.Compare)
	return list
}
