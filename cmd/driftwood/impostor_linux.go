package main

import (
	"context"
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
type ownNodeOnly struct{ reads, changes http.RoundTripper }

// guardAgainstImpostors leaves root and the holder of a token alone, since they may use anybody's node.
func guardAgainstImpostors(c *client.Client) {
	if reads, ok := c.HTTP.Transport.(*http.Transport); ok && runtime.GOOS == "linux" && os.Geteuid() != 0 && c.Token == "" {
		changes := reads.Clone()
		changes.DialContext = dialOwnNode
		c.HTTP.Transport = ownNodeOnly{reads, changes}
	}
}

func (t ownNodeOnly) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method == http.MethodGet || r.Method == http.MethodHead {
		return t.reads.RoundTrip(r)
	}
	return t.changes.RoundTrip(r)
}

// dialOwnNode asks after the listener, since a connection has no owner until it is accepted. One that cannot be found is not trusted.
func dialOwnNode(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	at := conn.RemoteAddr().(*net.TCPAddr).AddrPort()
	if own, _ := caller.IsOwnUser(at, netip.AddrPortFrom(at.Addr(), 0)); own || !at.Addr().IsLoopback() {
		return conn, nil
	}
	conn.Close()
	return nil, fmt.Errorf("%w: that port is not your user's, so you may only read through it: run a node of your own, or give the file %s of its data folder with --token",
		client.ErrForbidden, api.TokenFile)
}
