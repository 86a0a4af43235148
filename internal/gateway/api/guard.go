package api

import (
	"crypto/subtle"
	"net/http"
	"net/netip"
	"net/url"
	"strings"

	"driftwood/client"
)

// admit decides who may use the API at all. Being on loopback is not enough, because every web page
// that the user opens can make their browser send requests from there.
func (s *Server) admit(r *http.Request) error {
	if origin := r.Header.Get("Origin"); origin != "" && !isOriginOf(origin, r.Host) {
		return Errorf(client.ErrForbidden, "a page from %.100q may not use this node: open the node's own page instead", origin)
	}
	if s.hasToken(r) {
		return nil
	}
	if from, err := netip.ParseAddrPort(r.RemoteAddr); err != nil || !from.Addr().IsLoopback() {
		return Errorf(client.ErrUnauthorized, "from another machine this API needs its token: "+
			"send the file %s of the node's data folder as a bearer token or as the password", TokenFile)
	}
	// A foreign name that resolves to 127.0.0.1 would make its owner's pages same-origin (DNS rebinding).
	if !namesLoopback(r.Host) {
		return Errorf(client.ErrForbidden, "this node does not answer to the name %.100q: use 127.0.0.1 or localhost, or send its token", r.Host)
	}
	return nil
}

func isOriginOf(origin, host string) bool {
	return strings.EqualFold(origin, "http://"+host) || strings.EqualFold(origin, "https://"+host)
}

// hasToken also takes the token as a password, which is all that browsers, WebDAV and Git can send.
func (s *Server) hasToken(r *http.Request) bool {
	shown, isBearer := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer ")
	if !isBearer {
		_, shown, _ = r.BasicAuth()
	}
	return s.token != "" && subtle.ConstantTimeCompare([]byte(shown), []byte(s.token)) == 1
}

func namesLoopback(host string) bool {
	name := (&url.URL{Host: host}).Hostname()
	if addr, err := netip.ParseAddr(name); err == nil {
		return addr.IsLoopback()
	}
	return strings.EqualFold(name, "localhost")
}

// refuseEmbedding stops what the Origin header misses: an <img> or <script> of another site sends
// none, and could time the answer to learn what this node has cached. Following a link is allowed.
func refuseEmbedding(r *http.Request) error {
	site := r.Header.Get("Sec-Fetch-Site")
	isLink := r.Method == http.MethodGet && r.Header.Get("Sec-Fetch-Dest") == "document"
	if site == "" || site == "none" || site == "same-origin" || isLink {
		return nil
	}
	return Errorf(client.ErrForbidden, "another site's page may not call this node: open the node's own page instead")
}
