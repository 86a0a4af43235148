package api

import (
	"context"
	"crypto/subtle"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"driftwood/client"
	"driftwood/internal/host/caller"
	"driftwood/internal/login"
)

var errNeedsToken = Errorf(client.ErrUnauthorized, "from another machine, or through a proxy, this API needs its token: "+
	"send the file %s of the node's data folder as a bearer token or as the password", TokenFile)

// admit decides who may use the API at all. Being on loopback is not enough, because every web page
// that the user opens can make their browser send requests from there.
func (s *Server) admit(r *http.Request, forPages bool) error {
	if s.isPublic() {
		return nil
	}
	if origin := r.Header.Get("Origin"); origin != "" && !isOriginOf(origin, r.Host) && !(forPages && origin == "null") {
		return Errorf(client.ErrForbidden, "a page from %.100q may not use this node: open the node's own page instead", origin)
	}
	if s.hasToken(r) || s.isMonitor(r) {
		return nil
	}
	if from, err := netip.ParseAddrPort(r.RemoteAddr); err != nil || !from.Addr().IsLoopback() {
		return errNeedsToken
	}
	// A foreign name that resolves to 127.0.0.1 would make its owner's pages same-origin (DNS rebinding).
	if !namesLoopback(r.Host) {
		return Errorf(client.ErrForbidden, "this node does not answer to the name %.100q: use 127.0.0.1 or localhost, or send its token", r.Host)
	}
	if s.sharesLocalhost && strings.Contains(strings.ToLower(r.Header.Get("Origin")), "localhost") {
		return Errorf(client.ErrForbidden, "another program also answers as localhost on this port, so its pages are not trusted: open this node's by its address")
	}
	// A proxy's client chooses the Host.
	if isForwarded(r) && !isForwardedFromLoopback(r) {
		return errNeedsToken
	}
	return nil
}

// isForwarded reports whether a proxy says that it has passed the request on.
func isForwarded(r *http.Request) bool {
	for name := range r.Header {
		if name == "Forwarded" || name == "Via" || name == "X-Real-Ip" || strings.HasPrefix(name, "X-Forwarded-") {
			return true
		}
	}
	return false
}

// isForwardedFromLoopback asks that of every address, since the client may have written all but the last.
func isForwardedFromLoopback(r *http.Request) bool {
	for from := range strings.SplitSeq(strings.Join(r.Header.Values("X-Forwarded-For"), ","), ",") {
		if addr, err := netip.ParseAddr(strings.TrimSpace(from)); err != nil || !addr.IsLoopback() {
			return false
		}
	}
	return r.Header.Get("Forwarded")+r.Header.Get("X-Real-Ip") == ""
}

// BaseURL is this API as the client has called it, perhaps through a TLS proxy.
func BaseURL(r *http.Request) string {
	said := strings.ToLower(r.Header.Get("Forwarded") + " proto=" + r.Header.Get("X-Forwarded-Proto"))
	if strings.Contains(strings.ReplaceAll(said, `"`, ""), "proto=https") {
		return "https://" + r.Host
	}
	return "http://" + r.Host
}

func isOriginOf(origin, host string) bool {
	return strings.EqualFold(origin, "http://"+host) || strings.EqualFold(origin, "https://"+host)
}

func (s *Server) hasToken(r *http.Request) bool { return shows(r, s.token) }

// monitored is all that the monitor's token opens. None of it names a blob or a course.
var monitored = []string{"/metrics", "/metrics/fleet", "/v1/health", "/readyz"}

func (s *Server) isMonitor(r *http.Request) bool {
	return s.token != "" && IsRead(r) && slices.Contains(monitored, r.URL.EscapedPath()) && shows(r, monitorToken(s.token))
}

// shows also takes a token as a password, which is all that browsers, WebDAV and Git can send.
func shows(r *http.Request, token string) bool {
	scheme, shown, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		_, shown, _ = r.BasicAuth()
	}
	return token != "" && subtle.ConstantTimeCompare([]byte(shown), []byte(token)) == 1
}

func namesLoopback(host string) bool {
	name := (&url.URL{Host: host}).Hostname()
	if addr, err := netip.ParseAddr(name); err == nil {
		return addr.IsLoopback()
	}
	return strings.EqualFold(name, "localhost")
}

// IsRead reports whether a request's method changes nothing. PROPFIND is WebDAV's listing.
func IsRead(r *http.Request) bool {
	return slices.Contains([]string{http.MethodGet, http.MethodHead, http.MethodOptions, "PROPFIND"}, r.Method)
}

// connectionKey is the key of a *connection in its requests' contexts.
type connectionKey struct{}

type connection struct {
	net.Conn
	isOwn atomic.Bool // it is known to be the own user's
}

// wasReset reports whether the client's port may be another socket's by now.
func (c *connection) wasReset() bool {
	_, err := c.Write(nil)
	return err != nil
}

// AdmitChange decides who may act as this node. Of the logins that share a lab machine, only the node's own may.
func (s *Server) AdmitChange(r *http.Request) error {
	conn, _ := r.Context().Value(connectionKey{}).(*connection)
	switch {
	case s.isPublic():
		return ErrReadOnly
	case s.hasToken(r):
		return nil
	case isForwarded(r): // the socket is the proxy's
		return errNeedsToken
	case conn != nil && conn.isOwn.Load():
		return nil
	}
	const remedy = "send the file " + TokenFile + " of the node's data folder as a bearer token (--token)"
	own, err := isFromOwnUser(r)
	switch {
	case errors.Is(err, syscall.EMFILE), errors.Is(err, syscall.ENFILE):
		return Errorf(client.ErrRetryLater, "this node has too many open files to tell which user is calling")
	case err != nil:
		return Errorf(client.ErrUnauthorized, "this node cannot tell which user is calling (%v): %s", err, remedy)
	case !own, conn != nil && conn.wasReset(): // in this order, so that the kernel's answer was about this connection
		return Errorf(client.ErrForbidden, "this node is another user's, so you may only read through it: run a node of your own, or %s", remedy)
	case conn != nil:
		conn.isOwn.Store(true)
	}
	return nil
}

// withUser puts off asking the kernel until somebody wants to know.
func (s *Server) withUser(ctx context.Context, r *http.Request) context.Context {
	hasToken, forwarded, bare := s.hasToken(r), isForwarded(r), r.WithContext(ctx)
	bare.Header = nil // its handler may be changing that
	return login.With(ctx, sync.OnceValue(func() bool { return hasToken || !forwarded && s.AdmitChange(bare) == nil }))
}

func isFromOwnUser(r *http.Request) (bool, error) {
	from, err := netip.ParseAddrPort(r.RemoteAddr)
	to, isTCP := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	if err != nil || !isTCP {
		return false, errors.New("this is no TCP connection")
	}
	return caller.IsOwnUser(from, to.AddrPort())
}

// IsFromAnotherSite reports whether a browser says that a page which is not the node's own made the request.
func IsFromAnotherSite(r *http.Request) bool {
	site := r.Header.Get("Sec-Fetch-Site")
	return site != "" && site != "none" && site != "same-origin"
}

// IsLink reports whether a browser is going to show the answer in a window of its own. Browsers send no
// Sec-Fetch headers to other machines over plain HTTP, and then all that can be told is that they want a page.
func IsLink(r *http.Request) bool {
	dest := r.Header.Get("Sec-Fetch-Dest")
	return r.Method == http.MethodGet && (dest == "document" || dest == "" && strings.Contains(r.Header.Get("Accept"), "text/html"))
}

// RefuseEmbedding stops what the Origin header misses. Another site's <img>, <script> or pop-up sends
// none, and could time the answer to learn what this node has cached. It may only link to the node's page.
func RefuseEmbedding(w http.ResponseWriter, r *http.Request) error {
	// These two are for browsers that do not say where a request comes from.
	w.Header().Set("Cross-Origin-Resource-Policy", "same-origin")
	w.Header().Set("X-Frame-Options", "SAMEORIGIN")
	if IsFromAnotherSite(r) && (!IsLink(r) || r.URL.Path != "/") || r.Header.Get("Origin") == "null" {
		return Errorf(client.ErrForbidden, "another site's page may not call this node: open the node's own page instead")
	}
	return nil
}
