package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"sync"

	"driftwood/client"
	"driftwood/internal/gateway/api"
	"driftwood/internal/host/caller"
	"driftwood/internal/host/folders"
)

var errForeignPort = fmt.Errorf("%w: that port is another user's, so you may only read through it: run a node of your own, or give the text of the file %s in its data folder with --token",
	client.ErrForbidden, api.TokenFile)

var errUnprovenPort = fmt.Errorf("%w: that port is another user's, and what listens there does not have this token: check --token, and that the node runs",
	client.ErrForbidden)

// guardAgainstImpostors keeps changes and the token from another login that has taken the API's port, and could acknowledge anything.
func guardAgainstImpostors(c *client.Client) {
	plain, ok := c.HTTP.Transport.(*http.Transport)
	if !ok {
		return
	}
	guarded := plain.Clone()
	guarded.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		if err := checkListener(conn, c.Token); err != nil {
			conn.Close()
			return nil, err
		}
		return conn, nil
	}
	shared, _ := guardedByToken.LoadOrStore(c.Token, guarded)
	c.HTTP.Transport = guardedTransport{plain, shared.(*http.Transport)}
}

// guardedByToken lets a command's clients share their connections.
var guardedByToken sync.Map

type guardedTransport struct{ plain, guarded *http.Transport }

func (t guardedTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	isRead := r.Method == http.MethodGet || r.Method == http.MethodHead
	proxy, _ := http.ProxyFromEnvironment(r)
	isVouchedFor := r.URL.Scheme == "https" || proxy != nil // by a certificate, or by the user's choice
	if isVouchedFor || isRead && r.Header.Get("Authorization") == "" {
		return t.plain.RoundTrip(r)
	}
	answer, err := t.guarded.RoundTrip(r)
	if isRead && errors.Is(err, errUnprovenPort) { // a read on this machine needs no token
		r = r.Clone(r.Context())
		r.Header.Del("Authorization")
		return t.plain.RoundTrip(r)
	}
	return answer, err
}

// checkListener trusts a port of this machine if it is the caller's, root's, or that of the account that owns the default
// data folder, which for root is the service's. Anybody else must prove that it has the token.
// It asks after the listener, since a connection has no owner until it is accepted.
func checkListener(conn net.Conn, token string) error {
	here, there := conn.LocalAddr().(*net.TCPAddr), conn.RemoteAddr().(*net.TCPAddr)
	if !there.IP.IsLoopback() && !there.IP.Equal(here.IP) {
		return nil
	}
	uid, found := caller.Listener(there.AddrPort())
	isTrusted := uid == 0 || uid == os.Geteuid() || folders.BelongsTo(folders.Default().Data, uid)
	switch {
	case found && isTrusted:
		return nil
	case token == "":
		return errForeignPort
	}
	isProved, err := api.ProvesToken(conn, token)
	switch {
	case err != nil:
		return fmt.Errorf("%w: the node does not answer: %v", client.ErrRetryLater, err)
	case !isProved:
		return errUnprovenPort
	}
	return nil
}
