package api

import (
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
)

// elsewhere is a connection that some other port has passed on.
type elsewhere struct{ net.Conn }

func (elsewhere) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv6loopback, Port: 7470} }

func TestANodeProvesOnlyItsOwnTokenAtItsOwnAddress(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(New(nil, "secret").answerChallenge))
	defer server.Close()
	conn, err := net.Dial("tcp", server.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	got := []bool{ProvesToken(conn, "guess"), ProvesToken(elsewhere{conn}, "secret"), ProvesToken(conn, "secret")}
	if !slices.Equal(got, []bool{false, false, true}) {
		t.Errorf("another token, another address and the right ones are proved: %v", got)
	}
}
