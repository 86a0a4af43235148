package api

import (
	"context"
	"io"
	"net/http"

	"driftwood/client"
)

// Fleet is what questions about the whole network need of a node.
type Fleet interface {
	// Health sums up all the keepers that are in reach.
	Health(ctx context.Context) (client.Health, error)
	// WriteFleetMetrics writes that in Prometheus's text format.
	WriteFleetMetrics(io.Writer, client.Health)
}

// RegisterFleet adds those questions to s.
func RegisterFleet(s *Server, fleet Fleet) {
	s.Call("GET /v1/health", func(w http.ResponseWriter, r *http.Request) error {
		health, err := fleet.Health(r.Context())
		if err != nil {
			return err
		}
		return WriteJSON(w, http.StatusOK, health)
	})
	s.Call("GET /metrics/fleet", func(w http.ResponseWriter, r *http.Request) error {
		health, err := fleet.Health(r.Context())
		if err == nil {
			w.Header().Set("Content-Type", metricsType)
			fleet.WriteFleetMetrics(w, health)
		}
		return err
	})
}
