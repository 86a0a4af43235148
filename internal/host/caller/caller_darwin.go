package caller

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"sync"
)

// listing keeps a flood of callers from becoming one of processes.
var listing sync.Mutex

// isOwnUser asks lsof, which is part of macOS: the kernel's own table has no layout that is documented.
func isOwnUser(client, server netip.AddrPort) (bool, error) {
	listing.Lock()
	defer listing.Unlock()
	names, err := exec.Command("/usr/sbin/lsof", "-nP", "-Fn", "-a", "-u", fmt.Sprint(os.Geteuid()), "-i", fmt.Sprint("TCP:", client.Port())).Output()
	if err != nil && !errors.As(err, new(*exec.ExitError)) { // it fails when it finds nothing
		return false, err
	}
	return strings.Contains(string(names), fmt.Sprintf("\nn%v->%v\n", client, server)), nil
}

func isSameUser(client, server netip.AddrPort) (bool, error) { return isOwnUser(client, server) }
