package caller

import (
	"fmt"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/windows"
)

var getExtendedTCPTable = windows.NewLazySystemDLL("iphlpapi.dll").NewProc("GetExtendedTcpTable")

// isOwnUser finds the socket's process in the kernel's table of connections.
func isOwnUser(client, server netip.AddrPort) (bool, error) {
	family := windows.AF_INET6
	if client.Addr().Is4() {
		family = windows.AF_INET
	}
	table, err := connections(family)
	if err != nil {
		return false, fmt.Errorf("cannot list the connections: %w", err)
	}
	pid, found := processOf(table, client, server)
	return found && runsAsOwnUser(pid), nil
}

func connections(family int) ([]byte, error) {
	const withProcesses = 4 // TCP_TABLE_OWNER_PID_CONNECTIONS
	if err := getExtendedTCPTable.Find(); err != nil {
		return nil, err
	}
	for size := uint32(16 << 10); ; size *= 2 { // the call says what it needs, and the table may grow meanwhile
		table := make([]byte, size)
		result, _, _ := getExtendedTCPTable.Call(uintptr(unsafe.Pointer(&table[0])), uintptr(unsafe.Pointer(&size)), 0, uintptr(family), withProcesses, 0)
		if err := windows.Errno(result); err == 0 {
			return table, nil
		} else if err != windows.ERROR_INSUFFICIENT_BUFFER {
			return nil, err
		}
	}
}

// runsAsOwnUser is false too for a process that may not be asked, as another user's may not.
func runsAsOwnUser(pid uint32) bool {
	process, err := windows.OpenProcess(windows.PROCESS_QUERY_LIMITED_INFORMATION, false, pid)
	if err != nil {
		return false
	}
	defer windows.CloseHandle(process)
	var token windows.Token
	if windows.OpenProcessToken(process, windows.TOKEN_QUERY, &token) != nil {
		return false
	}
	defer token.Close()
	theirs, theirErr := token.GetTokenUser()
	ours, ourErr := windows.GetCurrentProcessToken().GetTokenUser()
	return theirErr == nil && ourErr == nil && theirs.User.Sid.Equals(ours.User.Sid)
}

func isSameUser(client, server netip.AddrPort) (bool, error) { return isOwnUser(client, server) }
