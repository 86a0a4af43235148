package caller

import (
	"encoding/hex"
	"net/netip"
	"strings"
	"testing"
)

// Each table has the server's end, an earlier socket that is closing, and the client's end. They were written from Microsoft's reference.
func TestOnlyAClientsOpenSocketNamesItsProcess(t *testing.T) {
	const v6 = "00000000000000000000000000000001 00000000"
	for addr, rows := range map[string]string{
		"127.0.0.1": `03000000
			05000000 7f000001 1d2e0000 7f000001 c3500000 01000000
			07000000 7f000001 c3500000 7f000001 1d2e0000 02000000
			05000000 7f000001 c3500000 7f000001 1d2e0000 03000000`,
		"::1": `03000000
			A 1d2e0000 A c3500000 05000000 01000000
			A c3500000 A 1d2e0000 07000000 02000000
			A c3500000 A 1d2e0000 05000000 03000000`,
	} {
		table, _ := hex.DecodeString(strings.Join(strings.Fields(strings.ReplaceAll(rows, "A", v6)), ""))
		at := func(port uint16) netip.AddrPort { return netip.AddrPortFrom(netip.MustParseAddr(addr), port) }
		if pid, _ := processOf(table, at(50000), at(7470)); pid != 3 {
			t.Errorf("at %s it finds process %d", addr, pid)
		}
		if _, found := processOf(table[:len(table)-1], at(50000), at(7470)); found {
			t.Errorf("at %s it takes a closed socket, or half a row", addr)
		}
	}
}
