package api

import (
	"net/http"
	"slices"
	"strings"
)

// A claim leads requests to a gateway whose clients cannot be given its prefix.
type claim struct {
	prefix string
	isFor  func(*http.Request) bool
}

// Claim has the requests that isFor picks served as if their paths began with prefix, which ends in a slash.
// They pass the guard like any other.
func (s *Server) Claim(prefix string, isFor func(*http.Request) bool) {
	s.claims = append(s.claims, claim{prefix, isFor})
}

func (s *Server) underClaim(r *http.Request) *http.Request {
	for _, c := range s.claims {
		if c.isFor(r) && !strings.HasPrefix(r.URL.Path+"/", c.prefix) {
			r = r.Clone(r.Context())
			r.URL.Path, r.URL.RawPath = c.prefix+strings.TrimPrefix(r.URL.Path, "/"), ""
			break
		}
	}
	return r
}

// withoutHeadsRange ignores the Range of a HEAD, as HTTP says (RFC 9110, 14.2). A gateway with a claim has a protocol of its own: S3 honours it.
func (s *Server) withoutHeadsRange(r *http.Request) *http.Request {
	isClaimed := func(c claim) bool { return strings.HasPrefix(r.URL.Path, c.prefix) }
	if r.Method == http.MethodHead && r.Header.Get("Range") != "" && !slices.ContainsFunc(s.claims, isClaimed) {
		r = r.Clone(r.Context())
		r.Header.Del("Range")
	}
	return r
}
