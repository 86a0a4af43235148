package api

import (
	"net/http"

	"driftwood/client"
)

// ErrReadOnly is a public server's answer to whatever would change something.
var ErrReadOnly = Errorf(client.ErrForbidden, "this site is read-only: to publish, use a node of your own")

// NewPublic returns a server through which anybody may read, and nobody acts as the node's user. It has no node,
// no token and no call but those that are added to it. Serve passes every request through front.
func NewPublic(front func(http.Handler) http.Handler) *Server {
	s := &Server{mux: http.NewServeMux(), pages: map[string]bool{}}
	s.front = front(s)
	return s
}

func (s *Server) isPublic() bool { return s.front != nil }
