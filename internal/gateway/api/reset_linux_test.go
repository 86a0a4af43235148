package api_test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"testing"

	"driftwood/internal/gateway/api"
)

// Another login sends its request and resets the connection. The node's own user is then given the same port.
func TestARequestIsNotTheOwnUsersForItsPortAlone(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	send := func(from net.Addr, path string) *net.TCPConn {
		conn, err := (&net.Dialer{LocalAddr: from}).Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		fmt.Fprint(conn, "POST ", path, " HTTP/1.1\r\nHost: localhost\r\n\r\n")
		return conn.(*net.TCPConn)
	}
	other := send(&net.TCPAddr{IP: net.IPv4(127, 91, 0, 1)}, "/other") // an address whose ports no other test takes
	other.SetLinger(0)
	other.Close()
	own := send(other.LocalAddr(), "/own")
	defer own.Close()

	server, closed := api.New(nil, ""), make(chan bool, 2)
	server.Call("POST /own", func(http.ResponseWriter, *http.Request) error { return nil })
	server.Call("POST /other", func(http.ResponseWriter, *http.Request) error {
		t.Error("the other login has acted as the node")
		return nil
	})
	go server.Serve(t.Context(), watchedListener{listener, closed})
	<-closed
	if answer, err := http.ReadResponse(bufio.NewReader(own), nil); err != nil || answer.StatusCode != http.StatusOK {
		t.Errorf("the own user got %+v, %v", answer, err)
	}
}

type watchedListener struct {
	net.Listener
	closed chan<- bool
}

func (l watchedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return watchedConn{conn, l.closed}, err
}

type watchedConn struct {
	net.Conn
	closed chan<- bool
}

func (c watchedConn) Close() error {
	select {
	case c.closed <- true:
	default:
	}
	return c.Conn.Close()
}
