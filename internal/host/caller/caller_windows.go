package caller

import (
	"fmt"
	"net/netip"
	"os/exec"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/windows"
)

// listing keeps a flood of callers from becoming one of processes.
var listing sync.Mutex

// isOwnUser has netstat name the process, in a line such as "TCP 127.0.0.1:50000 127.0.0.1:7470 ESTABLISHED 1234".
func isOwnUser(client, server netip.AddrPort) (bool, error) {
	listing.Lock()
	defer listing.Unlock()
	table, err := exec.Command("netstat", "-no").Output()
	if err != nil {
		return false, fmt.Errorf("netstat: %w", err)
	}
	for line := range strings.Lines(string(table)) {
		if row := strings.Fields(line); len(row) >= 5 && row[0] == "TCP" && row[1] == client.String() && row[2] == server.String() {
			pid, err := strconv.ParseUint(row[len(row)-1], 10, 32)
			return err == nil && runsAsOwnUser(uint32(pid)), err
		}
	}
	return false, nil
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
