package api

import (
	"bytes"
	"errors"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// downloadSilence is how long a client may take nothing of an answer, which pins a body's room in the
	// spool. A limit on the whole answer would cut off slow readers.
	downloadSilence = time.Minute
	// longestPause takes its place once an answer has let go of its bodies. Not every paused player comes back with a Range.
	longestPause = 24 * time.Hour
	// secondLook follows a deadline that has passed. If it was this process that stood still, the client's bytes are waiting.
	secondLook = time.Second
)

// impatientListener drops the clients of every gateway when they fall silent.
type impatientListener struct {
	net.Listener
	crowd    *crowd
	mayPause bool
}

func (l impatientListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &impatientConn{Conn: conn, seat: l.crowd.seat(conn), mayPause: l.mayPause}, nil
}

type impatientConn struct {
	net.Conn
	seat *seat

	mu        sync.Mutex
	lookAgain bool // when the read deadline passes

	inHeader atomic.Bool
	lines    int // of that header, so far

	reason atomic.Pointer[string] // see SetReason

	mayPause bool
	onPause  atomic.Pointer[func()] // of the present request
}

// AllowPause lets r's client take nothing for hours. When it has been silent for a minute, release is called from within the
// handler's Write, and must give up the answer's bodies. A public server's visitors are dropped all the same.
func AllowPause(r *http.Request, release func()) {
	if conn, _ := r.Context().Value(connectionKey{}).(*connection); conn != nil && conn.Conn.(*impatientConn).mayPause {
		conn.Conn.(*impatientConn).onPause.Store(&release)
	}
}

// enter is told of each http.ConnState.
func (c *impatientConn) enter(state http.ConnState) {
	if state == http.StateNew || state == http.StateIdle {
		c.lines = 0
		c.onPause.Store(nil)
	}
	c.inHeader.Store(state == http.StateNew || state == http.StateIdle)
}

func (c *impatientConn) Close() error {
	c.seat.leave()
	return c.Conn.Close()
}

func (c *impatientConn) SetReadDeadline(deadline time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lookAgain = time.Until(deadline) > 0 // with one in the past, net/http ends a read of its own
	return c.Conn.SetReadDeadline(deadline)
}

// Read gives net/http a header in sips. The last may reach into the body, so lines count only once it asks for more.
func (c *impatientConn) Read(p []byte) (int, error) {
	const sip = 512
	if !c.inHeader.Load() {
		return c.read(p)
	}
	if c.lines > maxHeaderLines {
		return 0, errManyLines
	}
	n, err := c.read(p[:min(len(p), sip)])
	c.lines += bytes.Count(p[:n], []byte("\n"))
	return n, err
}

func (c *impatientConn) read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n == 0 && errors.Is(err, os.ErrDeadlineExceeded) && c.extendOnce() {
		return c.Conn.Read(p)
	}
	return n, err
}

func (c *impatientConn) extendOnce() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	again := c.lookAgain
	c.lookAgain = false
	return again && c.Conn.SetReadDeadline(time.Now().Add(secondLook)) == nil
}

func (c *impatientConn) write(p []byte) (written int, err error) {
	for wait := downloadSilence; ; {
		if err := c.SetWriteDeadline(time.Now().Add(wait)); err != nil {
			return written, err
		}
		n, err := c.Conn.Write(p[written:])
		release := c.onPause.Load()
		switch written += n; {
		case !errors.Is(err, os.ErrDeadlineExceeded), n == 0 && wait == secondLook:
			return written, err
		case n == 0 && release != nil && wait == downloadSilence:
			(*release)()
			wait = longestPause
		case n == 0:
			wait = secondLook
		default:
			wait = downloadSilence
		}
	}
}

// CloseWrite lets net/http deliver a refusal to a client that is still sending.
func (c *impatientConn) CloseWrite() error {
	if tcp, ok := c.Conn.(*net.TCPConn); ok {
		return tcp.CloseWrite()
	}
	return nil
}

// BreakOff ends a handler whose answer has no length, so that its client sees that it is not whole.
// In HTTP/1.0, which nginx speaks by default, closing is the normal end, so the connection is reset.
func BreakOff(r *http.Request) {
	if conn, _ := r.Context().Value(connectionKey{}).(*connection); conn != nil && !r.ProtoAtLeast(1, 1) {
		if tcp, ok := conn.Conn.(*impatientConn).Conn.(*net.TCPConn); ok {
			_ = tcp.SetLinger(0) // it fails only if the client has left
		}
	}
	panic(http.ErrAbortHandler)
}
