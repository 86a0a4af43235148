package api

import (
	"net/http"
	"net/netip"
	"net/url"
	"path"
	"strings"

	"driftwood/client"
)

// Browsers take any name under localhost for this machine, and each for a site of its own.
// The API answers to none of them, so a gateway can show strangers' pages there.

var errNotDirect = Errorf(client.ErrForbidden, "this address works only on the node's own machine, with no proxy")

// MountSubdomains serves GET at every name under localhost. The whole path is the request's value "path".
func (s *Server) MountSubdomains(gateway http.Handler) {
	s.subdomains = http.NewServeMux()
	s.subdomains.Handle("GET /{path...}", gateway)
}

// Subdomain returns what comes before ".localhost" in the name that was called, or "".
func Subdomain(r *http.Request) string {
	name, isUnder := strings.CutSuffix(strings.ToLower((&url.URL{Host: r.Host}).Hostname()), ".localhost")
	if !isUnder {
		return ""
	}
	return name
}

// ReachesSubdomains reports whether names under localhost lead the request's sender to this server, and to no other.
func (s *Server) ReachesSubdomains(r *http.Request) bool {
	from, err := netip.ParseAddrPort(r.RemoteAddr)
	isDirect := err == nil && from.Addr().IsLoopback() && !isForwarded(r)
	return isDirect && !s.isPublic() && !s.sharesLocalhost
}

// route returns the calls that a request may be for, and the pattern of the one that it is for, unless it is not admitted.
func (s *Server) route(r *http.Request) (_ *http.ServeMux, pattern string, _ error) {
	// A ServeMux would redirect such a path to a shorter one, and the client would then change something else.
	if asked := r.URL.EscapedPath(); r.Method != http.MethodGet && r.Method != http.MethodHead &&
		strings.HasPrefix(asked, "/v1/") && path.Clean(asked) != strings.TrimSuffix(asked, "/") {
		return nil, "", Errorf(client.ErrInvalid, `a step of %.100s is empty, "." or "..": is a name missing?`, asked)
	}
	if s.subdomains == nil || s.isPublic() || Subdomain(r) == "" {
		_, pattern = s.mux.Handler(r)
		return s.mux, pattern, s.admit(r, s.pages[pattern])
	}
	if !s.ReachesSubdomains(r) {
		return nil, "", errNotDirect
	}
	_, pattern = s.subdomains.Handler(r)
	return s.subdomains, pattern, nil
}
