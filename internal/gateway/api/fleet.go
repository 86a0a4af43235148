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
	// Lost names lost blobs, if the query has the authority's warrant.
	Lost(context.Context, client.LossQuery) (client.Losses, error)
	// OkToStop rules on an outage.
	OkToStop(context.Context, client.Outage) (client.Ruling, error)
	// Keepers lists them all.
	Keepers(context.Context) ([]client.Peer, error)
	// Usage sums up what this member pays for, or what each does.
	Usage(ctx context.Context, all bool) (client.SpaceUsage, error)
	// UsageByCourse and CourseNames name other members' courses, if the query has the authority's warrant.
	UsageByCourse(context.Context, client.Warranted) (client.SpaceUsage, error)
	CourseNames(context.Context, client.NameQuery) (client.CourseNames, error)
	// Pending tells what is about to be freed.
	Pending(context.Context, client.PendingQuery) (client.Pending, error)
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
	s.Call("GET /v1/keepers", func(w http.ResponseWriter, r *http.Request) error {
		if err := s.AdmitChange(r); err != nil { // it costs hundreds of lookups
			return err
		}
		keepers, err := fleet.Keepers(r.Context())
		if err != nil {
			return err
		}
		return WriteJSON(w, http.StatusOK, keepers)
	})
	s.Call("GET /v1/usage", func(w http.ResponseWriter, r *http.Request) error {
		if err := s.AdmitChange(r); err != nil { // it names unlisted courses
			return err
		}
		usage, err := fleet.Usage(r.Context(), r.URL.Query().Has("all"))
		if err != nil {
			return err
		}
		return WriteJSON(w, http.StatusOK, usage)
	})
	s.Call("GET /v1/retirements", s.servePending(fleet))
	s.Call("POST /v1/retirements", withJSON(fleet.Pending))
	s.Call("POST /v1/usage/courses", withJSON(fleet.UsageByCourse))
	s.Call("POST /v1/usage/names", withJSON(fleet.CourseNames))
	s.Call("POST /v1/ok-to-stop", withJSON(fleet.OkToStop))
	s.Call("POST /v1/lost", withJSON(fleet.Lost))
	s.Call("GET /metrics/fleet", func(w http.ResponseWriter, r *http.Request) error {
		health, err := fleet.Health(r.Context())
		if err == nil {
			w.Header().Set("Content-Type", metricsType)
			fleet.WriteFleetMetrics(w, health)
		}
		return err
	})
}

func (s *Server) servePending(fleet Fleet) Func {
	return func(w http.ResponseWriter, r *http.Request) error {
		query := client.PendingQuery{Course: r.URL.Query().Get("course")}
		pending, err := fleet.Pending(r.Context(), query)
		if err != nil {
			return err
		}
		if query.Course == "" && s.AdmitChange(r) != nil { // it names unlisted courses
			pending.Retirements = []client.Retirement{}
		}
		return WriteJSON(w, http.StatusOK, pending)
	}
}

// withJSON answers a request in JSON with another.
func withJSON[Request, Answer any](answer func(context.Context, Request) (Answer, error)) Func {
	const maxRequest = 64 << 10
	return func(w http.ResponseWriter, r *http.Request) error {
		var request Request
		if err := ReadJSON(http.MaxBytesReader(nil, r.Body, maxRequest), &request); err != nil {
			return Errorf(client.ErrInvalid, "send up to %d bytes of JSON, as docs/reference/api.md has it: %w", maxRequest, err)
		}
		value, err := answer(r.Context(), request)
		if err != nil {
			return err
		}
		return WriteJSON(w, http.StatusOK, value)
	}
}
