// Package api is a node's HTTP front door: the calls of docs/reference/api.md, the guard that keeps foreign web
// pages, strangers and other logins out, and a place to mount further gateways behind that guard.
package api

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"time"

	"github.com/VictoriaMetrics/metrics"

	"driftwood/client"
	"driftwood/internal/due"
	"driftwood/internal/room"
)

const (
	// headerTimeout and idleTimeout free the sockets of clients that have vanished.
	headerTimeout = 10 * time.Second
	idleTimeout   = 2 * time.Minute
	// bodyTimeout is for a body that is no upload, and leaves time to answer within ten seconds.
	bodyTimeout = 8 * time.Second
	// maxHeader is what other servers allow. Go's own megabyte, on every connection, would fill the memory.
	maxHeader, maxHeaderLines = 8 << 10, 100
	// shutdownGrace lets short requests finish when the node stops, without waiting for a lecture to end.
	shutdownGrace = 2 * time.Second
)

var errManyLines = Errorf(client.ErrInvalid, "a request may have %d header lines at most", maxHeaderLines)

// Server answers HTTP requests from a Node.
type Server struct {
	// PublicURL is where people who have no node can open courses, if that is known. Set it before Serve.
	PublicURL string
	// NoteChange, if it is set before Serve, is called as the node's user begins a call that changes a course.
	NoteChange func()

	node       *timedNode
	token      string
	mux        *http.ServeMux
	subdomains *http.ServeMux  // or nil
	pages      map[string]bool // patterns
	wordings   []wording
	claims     []claim
	room       room.Room
	crowd      crowd

	front           http.Handler // of a public server: what stands in for the guard
	isBare          bool
	sharesLocalhost bool // another program answers to that name too
}

// New returns the API of node. Clients that are not on loopback must show token; with none, they are refused.
func New(node Node, token string) *Server {
	s := &Server{node: &timedNode{Node: node, histograms: metrics.NewSet()}, token: token, mux: http.NewServeMux(), pages: map[string]bool{}}
	s.Call("GET /v1/blobs/{key}", withKey(s.getBlob))
	s.Call("PUT /v1/blobs/{key}", withKey(s.putBlob))
	s.Call("POST /v1/blobs", s.postBlob)
	s.Call("GET /v1/local/blobs/{key}", withKey(s.getLocal))
	s.Call("GET /v1/lookup/{key}", withKey(s.lookup))
	s.Call("GET /v1/where/{key}", withKey(s.where))
	s.Call("POST /v1/verify", s.verify)
	s.Call("GET /v1/notes/{label}", s.listNotes)
	s.Call("POST /v1/notes/{label}", s.postNote)
	s.Call("GET /v1/note/{key}", withKey(s.readNote))
	s.Call("GET /v1/takedowns/{key}", withKey(s.takedown))
	s.Call("GET /v1/status", s.status)
	s.Call("GET /v1/waits", s.recentWaits)
	s.Call("GET /v1/profile/{kind}", s.profile)
	s.Call("GET /readyz", s.ready)
	s.Call("GET /metrics", s.metrics)
	return s
}

// NewBare returns a server with the guard and no calls, for a machine that has no node yet. It keeps no connection
// open, since the next request may be for the node that takes its port. It does not listen as localhost, and so trusts no page of that name.
func NewBare() *Server {
	return &Server{mux: http.NewServeMux(), pages: map[string]bool{}, isBare: true, sharesLocalhost: true}
}

// Node is the node for gateways to read through, so that their gets count among its waits.
func (s *Server) Node() Node { return s.node }

// A Func answers a request, or returns the error to refuse it with before it has written anything.
type Func func(http.ResponseWriter, *http.Request) error

// Call adds a call to the API, under a pattern of http.ServeMux. No other site's page can make it, and
// unless its method only reads, no other user of the machine can either.
func (s *Server) Call(pattern string, answer Func) {
	s.Query(pattern, func(w http.ResponseWriter, r *http.Request) error {
		if !IsRead(r) {
			if err := s.AdmitChange(r); err != nil {
				return err
			}
		}
		return answer(w, r)
	})
}

// Query is Call for what changes nothing, whatever its method, and so is open to all the machine's users.
func (s *Server) Query(pattern string, answer Func) {
	s.mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		err := RefuseEmbedding(w, r)
		if err == nil {
			s.noteChange(r)
			err = answer(w, r)
		}
		if err != nil {
			s.turnAway(w, r, err)
		}
	})
}

func (s *Server) noteChange(r *http.Request) {
	if s.NoteChange != nil && !IsRead(r) && strings.HasPrefix(r.URL.Path, "/v1/courses/") && s.AdmitChange(r) == nil {
		s.NoteChange()
	}
}

// Mount is Call for a handler that writes its own refusals.
func (s *Server) Mount(pattern string, gateway http.Handler) { s.Call(pattern, AsFunc(gateway)) }

// AsFunc makes a Func of a handler that writes its own refusals.
func AsFunc(handler http.Handler) Func {
	return func(w http.ResponseWriter, r *http.Request) error {
		handler.ServeHTTP(w, r)
		return nil
	}
}

// MountPages serves GET under a path, to other sites' pages too. It is for the gateway to tell which of
// them may embed it, and to call RefuseEmbedding for the rest. It also gets the requests of sandboxed pages, whose Origin is "null".
func (s *Server) MountPages(path string, gateway http.Handler) {
	s.mux.Handle("GET "+path, gateway)
	s.pages["GET "+path] = true
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	r = s.withoutHeadsRange(s.underClaim(r))
	w = ForPeople(w, r)
	w.Header().Set("X-Content-Type-Options", "nosniff")
	if !s.isPublic() {
		s.answerChallenge(w, r)
	}
	LimitBodyTime(w, r)
	if len(r.Header)+len(r.Trailer) > maxHeaderLines {
		r.Header, r.Trailer = nil, nil // or net/http would keep them while it waits for the body
		w.Header().Set("Connection", "close")
		s.turnAway(w, r, errManyLines)
		return
	}
	ctx, leave := s.room.Enter(due.Start(r.Context()))
	defer leave()
	body := dropTrailers(w, r)
	r = r.WithContext(s.withUser(ctx, r))
	r.Body = body
	calls, pattern, err := s.route(r)
	if err != nil {
		s.turnAway(w, r, err)
		return
	}
	if seat, _ := ctx.Value(seatKey{}).(*seat); seat != nil {
		if !seat.begin(maxRequests) && (s.AdmitChange(r) != nil || !seat.begin(maxRequests+ownRequests)) {
			s.turnAway(w, r, errCrowded)
			return
		}
		defer seat.end()
	}
	if pattern == "" {
		w = &jsonErrors{ResponseWriter: w, advice: fmt.Sprintf("the API has no call %s %.100s", r.Method, r.URL.Path)}
	}
	calls.ServeHTTP(w, r)
}

// LimitBodyTime keeps a body that does not come from holding its connection.
func LimitBodyTime(w http.ResponseWriter, r *http.Request) {
	if r.ContentLength != 0 {
		// Before it answers, net/http reads what is left of a short body, which may never come. An upload moves this deadline on.
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(bodyTimeout))
	}
}

// LocalhostTwin returns the same port at the other address of "localhost", if addr covers only one of the two.
func LocalhostTwin(addr netip.AddrPort) (netip.AddrPort, bool) {
	v4, v6 := netip.AddrFrom4([4]byte{127, 0, 0, 1}), netip.IPv6Loopback()
	other, ok := map[netip.Addr]netip.Addr{v4: v6, netip.IPv4Unspecified(): v6, v6: v4}[addr.Addr().Unmap()]
	return netip.AddrPortFrom(other, addr.Port()), ok
}

// ListenAsLocalhost takes the twin of the API's address, or another login could put its own pages there.
// Call it before Serve. It returns nil if there is nothing more to serve.
func (s *Server) ListenAsLocalhost(api net.Addr) net.Listener {
	other, ok := LocalhostTwin(api.(*net.TCPAddr).AddrPort())
	if !ok {
		return nil
	}
	twin, err := net.Listen("tcp", other.String())
	if err != nil {
		free, err := net.Listen("tcp", netip.AddrPortFrom(other.Addr(), 0).String())
		if s.sharesLocalhost = err == nil; err == nil { // or else this machine has no such address
			free.Close()
		}
	}
	return twin
}

// Serve answers on listener until ctx ends.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	server := &http.Server{Handler: s, ReadHeaderTimeout: headerTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: maxHeader}
	if s.isPublic() {
		server.Handler = s.front
	}
	server.SetKeepAlivesEnabled(!s.isBare)
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		ctx = context.WithValue(ctx, seatKey{}, conn.(*impatientConn).seat)
		return context.WithValue(ctx, connectionKey{}, &connection{Conn: conn})
	}
	var open sync.WaitGroup // the connections
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		switch conn.(*impatientConn).enter(state); state {
		case http.StateNew:
			open.Add(1)
		case http.StateClosed, http.StateHijacked:
			open.Done()
		}
	}
	port := stoppingPort{listener, ctx, sync.OnceValue(listener.Close)}
	defer context.AfterFunc(ctx, func() { _ = port.Close() })() // whose error is kept
	if err := server.Serve(impatientListener{port, &s.crowd, !s.isPublic()}); ctx.Err() == nil {
		return fmt.Errorf("the API stopped: %w", err)
	}
	return cmp.Or(port.Close(), finish(server, &open))
}

func (s *Server) status(w http.ResponseWriter, _ *http.Request) error {
	status := s.node.Status()
	status.Ready, status.PublicURL = s.node.Ready(), s.PublicURL
	if status.Successors == nil {
		status.Successors = []client.Peer{}
	}
	return WriteJSON(w, http.StatusOK, status)
}

func (s *Server) ready(w http.ResponseWriter, r *http.Request) error {
	if !s.node.Ready() {
		return Errorf(client.ErrRetryLater, "this node has not found its place on the ring yet: wait, or check its --join addresses")
	}
	if r.URL.Query().Has("voting") && !s.node.Status().Voting {
		return Errorf(client.ErrRetryLater, "this node does not have its votes back yet: wait before you reboot the next; if many have rebooted at once they need `driftwood authority vouch`, and `driftwood doctor` tells")
	}
	return WriteJSON(w, http.StatusOK, map[string]bool{"ready": true})
}

const metricsType = "text/plain; version=0.0.4; charset=utf-8"

func (s *Server) metrics(w http.ResponseWriter, _ *http.Request) error {
	w.Header().Set("Content-Type", metricsType)
	s.node.WriteMetrics(w)
	return nil
}

func (s *Server) recentWaits(w http.ResponseWriter, _ *http.Request) error {
	return WriteJSON(w, http.StatusOK, s.node.waits.Recent())
}
