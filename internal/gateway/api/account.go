package api

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"sync"

	"driftwood/client"
	"driftwood/internal/host/caller"
)

// An AccountPort serves the calls that read the files of the node's account. They are for the node's own page, in a browser of that account.
//
// The API's port cannot keep them: a tunnel or a silent proxy of that account's looks just like its browser there. But those
// lead to one port only. So these calls have a loopback port of their own, which the system chooses, and no token opens it.
type AccountPort struct {
	ctx     context.Context
	api     *Server
	calls   *http.ServeMux
	origins sync.Map // of the node's own pages that have asked for the port

	mu  sync.Mutex
	url string // once it listens
}

var errNotTheAccount = Errorf(client.ErrForbidden, "only the node's own page, in a browser of the account that runs the node, may read that account's files")

// NewAccountPort adds the call by which a page learns the port's address. The port is open from the first such call until ctx ends.
func (s *Server) NewAccountPort(ctx context.Context, pattern string) *AccountPort {
	p := &AccountPort{ctx: ctx, api: s, calls: http.NewServeMux()}
	s.Call(pattern, p.tellAddress)
	return p
}

// Call adds a POST.
func (p *AccountPort) Call(path string, answer Func) {
	p.calls.HandleFunc("POST "+path, func(w http.ResponseWriter, r *http.Request) {
		if err := answer(w, r); err != nil {
			WriteError(w, err)
		}
	})
}

func (p *AccountPort) tellAddress(w http.ResponseWriter, r *http.Request) error {
	origin := r.Header.Get("Origin")
	if !isFromSameAccount(r) || !p.isOwnOrigin(origin, localAddr(r)) {
		return errNotTheAccount
	}
	url, err := p.open()
	if err != nil {
		return err
	}
	p.origins.Store(origin, true)
	return WriteJSON(w, http.StatusOK, map[string]string{"url": url})
}

// isOwnOrigin goes by the socket, and not by the Host. Another login may serve pages at any other loopback address or port.
func (p *AccountPort) isOwnOrigin(origin string, api netip.AddrPort) bool {
	_, isLocalhost := LocalhostTwin(api)
	return origin == "http://"+api.String() || origin == fmt.Sprint("http://localhost:", api.Port()) && isLocalhost && !p.api.sharesLocalhost
}

func (p *AccountPort) open() (string, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.url != "" {
		return p.url, nil
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	server := &http.Server{Handler: p, ReadHeaderTimeout: headerTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: maxHeader}
	context.AfterFunc(p.ctx, func() { server.Close() })
	go func() { _ = server.Serve(accountListener{listener}) }() // the page does without a port that has stopped
	p.url = "http://" + listener.Addr().String()
	return p.url, nil
}

func (p *AccountPort) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	LimitBodyTime(w, r)
	origin := r.Header.Get("Origin")
	if _, isOwnPage := p.origins.Load(origin); !isOwnPage || isForwarded(r) {
		WriteError(w, errNotTheAccount)
		return
	}
	w.Header().Set("Access-Control-Allow-Origin", origin)
	p.calls.ServeHTTP(w, r)
}

// accountListener hangs up on every other account.
type accountListener struct{ net.Listener }

func (l accountListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil || isSameAccounts(&connection{Conn: conn}) {
			return conn, err
		}
		conn.Close()
	}
}

func isFromSameAccount(r *http.Request) bool {
	conn, _ := r.Context().Value(connectionKey{}).(*connection)
	return conn != nil && !isForwarded(r) && isSameAccounts(conn)
}

// isSameAccounts reports whether the kernel says that the connection comes over loopback from the node's account. It is false in doubt.
func isSameAccounts(conn *connection) bool {
	from, to := addrOf(conn.RemoteAddr()), addrOf(conn.LocalAddr())
	if !from.Addr().IsLoopback() {
		return false
	}
	isSame, _ := caller.IsSameUser(from, to)
	return isSame && !conn.wasReset() // in this order, as in AdmitChange
}

func localAddr(r *http.Request) netip.AddrPort {
	addr, _ := r.Context().Value(http.LocalAddrContextKey).(net.Addr)
	return addrOf(addr)
}

func addrOf(addr net.Addr) netip.AddrPort {
	tcp, _ := addr.(*net.TCPAddr)
	at := tcp.AddrPort() // zero for nil
	return netip.AddrPortFrom(at.Addr().Unmap(), at.Port())
}
