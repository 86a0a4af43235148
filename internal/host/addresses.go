package host

import (
	"net"
	"slices"
)

// Addresses lists the machine's own, in a form that changes when it moves to another network.
func Addresses() (list []string) {
	addrs, _ := net.InterfaceAddrs() // none is a fair description of a machine that cannot say
	for _, addr := range addrs {
		list = append(list, addr.String())
	}
	slices.Sort(list)
	return list
}
