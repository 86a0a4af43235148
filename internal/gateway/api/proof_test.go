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
	proves := func(conn net.Conn, token string) bool {
		isProved, err := ProvesToken(conn, token)
		if err != nil {
			t.Fatal(err)
		}
		return isProved
	}
	got := []bool{proves(conn, "guess"), proves(elsewhere{conn}, "secret"), proves(conn, "secret")}
	if !slices.Equal(got, []bool{false, false, true}) {
		t.Errorf("another token, another address and the right ones are proved: %v", got)
	}
	server.CloseClientConnections()
	if _, err := ProvesToken(conn, "secret"); err == nil {
		t.Error("silence is taken for an answer")
	}
}
