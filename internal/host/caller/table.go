package caller

import (
	"encoding/binary"
	"net/netip"
	"slices"
)

// A layout is where a row of Windows's table of connections has its fields. It is read on any system, so that it can be tested.
type layout struct{ size, addrSize, local, localPort, remote, remotePort, state, pid int }

var (
	// MIB_TCPROW_OWNER_PID
	rowOfIPv4 = layout{size: 24, addrSize: 4, state: 0, local: 4, localPort: 8, remote: 12, remotePort: 16, pid: 20}
	// MIB_TCP6ROW_OWNER_PID, which has a scope after each address
	rowOfIPv6 = layout{size: 56, addrSize: 16, local: 0, localPort: 20, remote: 24, remotePort: 44, state: 48, pid: 52}
)

// processOf finds the process whose open socket at client is connected to server, in the table of that family: a count, and its rows.
func processOf(table []byte, client, server netip.AddrPort) (pid uint32, found bool) {
	const established = 5
	at := rowOfIPv6
	if client.Addr().Is4() {
		at = rowOfIPv4
	}
	count := min(int(binary.LittleEndian.Uint32(table)), (len(table)-4)/at.size)
	for row := range slices.Chunk(table[4:4+count*at.size], at.size) {
		is := func(want netip.AddrPort, addr, port int) bool {
			return slices.Equal(row[addr:addr+at.addrSize], want.Addr().AsSlice()) && binary.BigEndian.Uint16(row[port:]) == want.Port()
		}
		if binary.LittleEndian.Uint32(row[at.state:]) == established && is(client, at.local, at.localPort) && is(server, at.remote, at.remotePort) {
			return binary.LittleEndian.Uint32(row[at.pid:]), true
		}
	}
	return 0, false
}
