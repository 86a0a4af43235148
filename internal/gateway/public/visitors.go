package public

import (
	"maps"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync"

	"golang.org/x/time/rate"
)

// One address may be a lecture hall behind a NAT, so these let 200 people open the page and play at once.
const (
	// maxOpen is a sixth of the requests that the port serves at once.
	maxOpen                       = 256
	requestsASecond, requestBurst = 500, 5000
	// byteBurst starts a lecture at once, whatever the rate. A visitor's answers take turns by maxPiece.
	byteBurst, maxPiece = 4 << 20, 32 << 10
	// maxVisitors bounds the table, at some 5 MB. Then all who have no request open are forgotten.
	maxVisitors = 16 << 10
	// householdBits is the part of an IPv6 address that its user cannot choose.
	householdBits = 64
)

// A visitor is all who call from one address.
type visitor struct {
	addr            netip.Addr
	open            int
	requests, bytes *rate.Limiter
}

type visitors struct {
	proxies  []netip.Prefix
	byteRate rate.Limit

	mu    sync.Mutex
	known map[netip.Addr]*visitor
}

func newVisitors(config Config) *visitors {
	all := &visitors{proxies: config.Proxies, byteRate: rate.Inf, known: map[netip.Addr]*visitor{}}
	if config.Rate > 0 {
		all.byteRate = rate.Limit(config.Rate)
	}
	return all
}

// enter reports whether a request is within its visitor's limits. If so, call leave afterwards.
func (all *visitors) enter(r *http.Request) (_ *visitor, admitted bool) {
	addr := all.addressOf(r)
	all.mu.Lock()
	defer all.mu.Unlock()
	v := all.known[addr]
	if v == nil {
		if len(all.known) >= maxVisitors {
			maps.DeleteFunc(all.known, func(_ netip.Addr, v *visitor) bool { return v.open == 0 })
		}
		v = &visitor{addr: addr, requests: rate.NewLimiter(requestsASecond, requestBurst), bytes: rate.NewLimiter(all.byteRate, byteBurst)}
		all.known[addr] = v
	}
	admitted = v.open < maxOpen && v.requests.Allow()
	if admitted {
		v.open++
	}
	return v, admitted
}

func (all *visitors) leave(v *visitor) {
	all.mu.Lock()
	defer all.mu.Unlock()
	v.open--
}

// addressOf follows X-Forwarded-For from its end for as long as a proxy wrote it. The rest is the visitor's own word.
func (all *visitors) addressOf(r *http.Request) netip.Addr {
	addr := parseHop(r.RemoteAddr)
	believed := addr.IsLoopback() || all.isProxy(addr)
	for _, text := range slices.Backward(strings.Split(strings.Join(r.Header.Values("X-Forwarded-For"), ","), ",")) {
		hop := parseHop(text)
		if !believed || !hop.IsValid() {
			break
		}
		addr, believed = hop, all.isProxy(hop)
	}
	if addr.Is6() {
		return netip.PrefixFrom(addr, householdBits).Masked().Addr()
	}
	return addr
}

func (all *visitors) isProxy(addr netip.Addr) bool {
	return slices.ContainsFunc(all.proxies, func(proxy netip.Prefix) bool { return proxy.Contains(addr) })
}

// parseHop reads an address with or without a port. Anything else gives the zero Addr.
func parseHop(text string) netip.Addr {
	text = strings.TrimSpace(text)
	if withPort, err := netip.ParseAddrPort(text); err == nil {
		return withPort.Addr().Unmap()
	}
	addr, _ := netip.ParseAddr(text)
	return addr.Unmap()
}
