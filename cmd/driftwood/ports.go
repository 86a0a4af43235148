package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/coreos/go-systemd/v22/activation"
	"golang.org/x/sync/errgroup"

	"driftwood/internal/gateway/api"
)

// apiPorts are where a node serves its clients. The first is the one that it tells of.
type apiPorts []net.Listener

// openAPIPorts takes over the sockets that systemd holds for the node, so that no other login can have them while it is down.
// If addr is not among them, it listens there itself.
func openAPIPorts(addr netip.AddrPort, log *slog.Logger) (apiPorts, error) {
	held, err := activation.Listeners()
	if err != nil || slices.ContainsFunc(held, isNotTCP) {
		return nil, errors.New("systemd has passed a socket that is no TCP port: run `driftwood service install` again")
	}
	if apiPorts(held).has(addr) {
		return held, nil
	}
	own, err := net.Listen("tcp", addr.String())
	switch {
	case err == nil:
		return append(apiPorts{own}, held...), nil
	case len(held) > 0: // A keeper that did not start would cost the network more than a port that is missing.
		log.Error("the setting `api` is not in force: run `driftwood service install`, so that systemd holds that address", "api", addr, "err", err)
		return held, nil
	}
	return nil, fmt.Errorf("cannot serve clients: %w (stop what has that port, or choose another with --api)", err)
}

func isNotTCP(port net.Listener) bool {
	_, isTCP := port.(*net.TCPListener)
	return !isTCP
}

func (p apiPorts) Addr() net.Addr { return p[0].Addr() }

func (p apiPorts) Close() {
	for _, port := range p {
		port.Close()
	}
}

// serve answers on all the ports, and at both addresses of "localhost", until ctx ends or one fails.
func (p apiPorts) serve(ctx context.Context, server *api.Server) error {
	other, _ := api.LocalhostTwin(p.Addr().(*net.TCPAddr).AddrPort())
	if !p.has(other) {
		if twin := server.ListenAsLocalhost(p.Addr()); twin != nil {
			p = append(p, twin)
		}
	}
	serving, ctx := errgroup.WithContext(ctx)
	for _, port := range p {
		serving.Go(func() error { return server.Serve(ctx, port) })
	}
	return serving.Wait()
}

func (p apiPorts) has(addr netip.AddrPort) bool {
	return slices.ContainsFunc(p, func(port net.Listener) bool { return port.Addr().String() == addr.String() })
}

func (p apiPorts) lend(ctx context.Context) (lent apiPorts) {
	for _, port := range p {
		lent = append(lent, lend(ctx, port))
	}
	return lent
}

// A lentPort stays open for the next server until its context ends, so that callers wait and nobody else can take it.
type lentPort struct {
	*net.TCPListener
	ctx context.Context
}

func lend(ctx context.Context, port net.Listener) net.Listener {
	tcp, ok := port.(*net.TCPListener)
	if !ok {
		return port
	}
	_ = tcp.SetDeadline(time.Time{}) // if it is closed, Accept says so
	return lentPort{tcp, ctx}
}

func (p lentPort) Close() error {
	if p.ctx.Err() != nil {
		return p.TCPListener.Close()
	}
	return p.SetDeadline(time.Now())
}
