package api

import (
	"net/http"
	"net/http/pprof"

	"driftwood/client"
)

var profiles = map[string]http.Handler{
	"cpu":       http.HandlerFunc(pprof.Profile),
	"heap":      pprof.Handler("heap"),
	"goroutine": pprof.Handler("goroutine"),
}

// profile is for the node's own user, since a profile slows the node and shows what it is busy with.
func (s *Server) profile(w http.ResponseWriter, r *http.Request) error {
	if err := s.AdmitChange(r); err != nil {
		return err
	}
	handler, known := profiles[r.PathValue("kind")]
	if !known {
		return Errorf(client.ErrInvalid, "the profiles are cpu, heap and goroutine")
	}
	handler.ServeHTTP(w, r)
	return nil
}
