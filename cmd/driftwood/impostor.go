package main

import (
	"cmp"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"runtime"

	"driftwood/client"
	"driftwood/internal/gateway/api"
	"driftwood/internal/host/caller"
)

// ownNodeOnly sends no change to another login's port. A node there would refuse it, and an impostor could acknowledge it.
type ownNodeOnly struct{ http.RoundTripper }

// guardAgainstImpostors leaves root and the holder of a token alone, since they may use anybody's node.
func guardAgainstImpostors(c *client.Client) {
	if runtime.GOOS == "linux" && os.Geteuid() != 0 && c.Token == "" {
		c.HTTP.Transport = ownNodeOnly{c.HTTP.Transport}
	}
}

func (t ownNodeOnly) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method != http.MethodGet && r.Method != http.MethodHead && isAnotherLogins(r.URL.Hostname(), cmp.Or(r.URL.Port(), "80")) {
		if r.Body != nil {
			r.Body.Close()
		}
		return nil, fmt.Errorf("%w: that port is another user's, so you may only read through it: run a node of your own, or give the file %s of its data folder with --token",
			client.ErrForbidden, api.TokenFile)
	}
	return t.RoundTripper.RoundTrip(r)
}

func isAnotherLogins(host, port string) bool {
	hosts := []string{host}
	if host == "localhost" {
		hosts = []string{"127.0.0.1", "::1"}
	}
	for _, host := range hosts {
		if at, err := netip.ParseAddrPort(net.JoinHostPort(host, port)); err == nil && at.Addr().IsLoopback() {
			if own, err := caller.IsOwnUser(at, netip.AddrPortFrom(at.Addr(), 0)); err == nil && !own { // a listener has no peer's port
				return true
			}
		}
	}
	return false
}
