package api

import (
	"net/http"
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
