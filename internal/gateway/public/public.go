// Package public is a node's second HTTP port, for people who have no node. It serves courses and nothing of the
// node itself. It is a server of its own, so visitors take none of the connections or the room of the node's user.
package public

import (
	"net/http"
	"net/netip"

	"driftwood/client"
	"driftwood/internal/gateway/api"
	"driftwood/internal/gateway/files"
	"driftwood/internal/gateway/s3"
	"driftwood/internal/gateway/search"
	"driftwood/internal/gateway/site"
	"driftwood/internal/gateway/ui"
	"driftwood/internal/gateway/webdav"
)

// Config is what the operator decides.
type Config struct {
	Embedders []Site         // the sites whose pages may show /files/
	Proxies   []netip.Prefix // whose X-Forwarded-For is believed, besides loopback's
	Rate      int64          // the bytes a second for each visitor, or 0 for no limit
	Node      site.Host      // if set, members' nodes may read through it
}

// New returns the server of the public port.
func New(courses *files.Courses, config Config) *api.Server {
	server := api.NewPublic(func(next http.Handler) http.Handler {
		return front{next, config.Embedders, newVisitors(config)}
	})
	files.Register(server, courses)
	search.Register(server, courses)
	webdav.Register(server, courses)
	s3.Register(server, courses)
	if config.Node != nil {
		site.Register(server, config.Node)
	}
	ui.RegisterPublic(server)
	return server
}

// front sees each request before the gateways do, and each answer after them.
type front struct {
	next      http.Handler
	embedders embedders
	visitors  *visitors
}

func (f front) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w = api.ForPeople(w, r)
	api.LimitBodyTime(w, r)
	visitor, admitted := f.visitors.enter(r)
	if !admitted {
		w.Header().Set("Retry-After", "1")
		turnAway(w, http.StatusTooManyRequests, "too many requests come from your address: try again in a moment")
		return
	}
	defer f.visitors.leave(visitor)
	if !api.IsRead(r) {
		turnAway(w, http.StatusForbidden, api.ErrReadOnly.Error())
		return
	}
	embedder := f.embedders.admit(r)
	out := &answer{ResponseWriter: w, call: r.Context(), visitor: visitor, finishHeader: func() { f.embedders.permit(w.Header(), r, embedder) }}
	switch {
	case embedder != "" && r.Method == http.MethodOptions:
		answerPreflight(out)
	case embedder == "" && isEmbeddedElsewhere(r):
		api.WriteError(out, api.Errorf(client.ErrForbidden, "that site may not embed this one: ask this one's operator to name it in --public-embed"))
	default:
		f.next.ServeHTTP(out, files.FromVisitor(r, visitor.addr))
	}
}

func turnAway(w http.ResponseWriter, status int, message string) {
	_ = api.WriteJSON(w, status, client.Error{Message: message}) // a string always encodes
}
