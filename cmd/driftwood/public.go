package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"strings"
	"sync"

	"driftwood/internal/gateway/files"
	"driftwood/internal/gateway/public"
	"driftwood/internal/gateway/site"
)

type publicSettings struct {
	// Public lets phones and learning platforms read courses with no node. It is off because whoever reaches the port can read all that they
	// can name. Turn it on at a server that nobody reads through privately (journal/decisions/public-port.md).
	Public      addrPort      `placeholder:"IP:PORT" help:"A second, read-only HTTP port, where anybody can open courses with no token."`
	PublicURL   public.Site   `placeholder:"URL" help:"Where visitors find that port, on this node or another. Publishing then gives a link, and a node that reaches no other reads through it."`
	PublicEmbed []public.Site `placeholder:"URL" help:"The sites that may embed files from --public."`
	PublicProxy []addrRange   `placeholder:"IP[/BITS]" help:"Proxies on other machines, whose X-Forwarded-For tells visitors apart."`
	PublicRate  byteRate      `default:"64MB" placeholder:"BYTES" help:"The most to send to one visitor's address in a second (default ${default})."`
}

// siteToReadThrough is none for a node that may be behind the site itself.
func (s publicSettings) siteToReadThrough() string {
	if netip.AddrPort(s.Public).IsValid() {
		return ""
	}
	return string(s.PublicURL)
}

// addrRange is an address, or a network of them, on the command line.
type addrRange netip.Prefix

func (a *addrRange) UnmarshalText(given []byte) error {
	text := strings.TrimSpace(string(given))
	if addr, err := netip.ParseAddr(text); err == nil {
		text = fmt.Sprintf("%s/%d", addr.Unmap(), addr.Unmap().BitLen())
	}
	prefix, err := netip.ParsePrefix(text)
	if err != nil {
		return fmt.Errorf("%q is no address or network, such as 192.0.2.1 or 192.0.2.0/24", given)
	}
	*a = addrRange(prefix)
	return nil
}

// publicPort has no listener without --public.
type publicPort struct {
	publicSettings
	listener net.Listener
}

func (s nodeSettings) openPublicPort() (port publicPort, err error) {
	port.publicSettings = s.publicSettings
	addr := netip.AddrPort(s.Public)
	if !addr.IsValid() {
		return port, nil
	}
	if s.Private {
		return port, errors.New("--public cannot go with --private, since a visitor could time what this node has cached: serve visitors from another node")
	}
	port.listener, err = net.Listen("tcp", addr.String())
	if err != nil {
		return port, fmt.Errorf("cannot serve visitors: %w (stop what has that port, or choose another with --public)", err)
	}
	return port, nil
}

func (p publicPort) close() {
	if p.listener != nil {
		p.listener.Close()
	}
}

func (p publicPort) addr() string {
	if p.listener == nil {
		return ""
	}
	return p.listener.Addr().String()
}

// url is what links begin with, or "" if that cannot be known.
func (p publicPort) url() string {
	hasOneAddress := p.listener != nil && !netip.AddrPort(p.Public).Addr().IsUnspecified()
	if p.PublicURL == "" && hasOneAddress {
		return "http://" + p.addr()
	}
	return string(p.PublicURL)
}

// start serves visitors until stop is called. If the port fails, the node goes on keeping its copies.
func (p publicPort) start(ctx context.Context, courses *files.Courses, node site.Host, log *slog.Logger) (stop func()) {
	if p.listener == nil {
		return func() {}
	}
	config := public.Config{Embedders: p.PublicEmbed, Rate: int64(p.PublicRate), Node: node}
	for _, proxy := range p.PublicProxy {
		config.Proxies = append(config.Proxies, netip.Prefix(proxy))
	}
	ctx, cancel := context.WithCancel(ctx)
	var serving sync.WaitGroup
	serving.Go(func() {
		if err := public.New(courses, config).Serve(ctx, p.listener); err != nil {
			log.Error("visitors are no longer served: restart the node", "err", err)
		}
	})
	return func() {
		cancel()
		serving.Wait()
	}
}
