package caller

import (
	"net"
	"net/netip"
	"testing"
)

// connect returns the client's end of a connection, and its two addresses as the server sees them.
func connect(t testing.TB, listen, dial string) (conn net.Conn, client, server netip.AddrPort) {
	listener, err := net.Listen("tcp", net.JoinHostPort(listen, "0"))
	if err != nil {
		t.Skip(err)
	}
	defer listener.Close()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	if conn, err = net.Dial("tcp", net.JoinHostPort(dial, port)); err != nil {
		t.Fatal(err)
	}
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close(); accepted.Close() })
	return conn, accepted.RemoteAddr().(*net.TCPAddr).AddrPort(), accepted.LocalAddr().(*net.TCPAddr).AddrPort()
}

func TestASocketIsOursOnlyWhileItIsOpen(t *testing.T) {
	for listen, dial := range map[string]string{"127.0.0.1": "127.0.0.1", "127.3.0.9": "127.3.0.9", "::1": "::1", "::": "127.0.0.1"} {
		t.Run(listen, func(t *testing.T) {
			conn, client, server := connect(t, listen, dial)
			if ours, err := IsOwnUser(client, server); !ours {
				t.Errorf("an open socket is not ours: %v", err)
			}
			conn.Close()
			if ours, _ := IsOwnUser(client, server); ours {
				t.Error("a closed socket is ours, so anybody could send a request and hang up")
			}
		})
	}
}

func TestAListenerOfOursDoesNotVouchForACallerOnItsPort(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if ours, _ := IsOwnUser(listener.Addr().(*net.TCPAddr).AddrPort(), netip.MustParseAddrPort("127.0.0.1:7470")); ours {
		t.Error("it does")
	}
}

func BenchmarkIsOwnUser(b *testing.B) {
	_, client, server := connect(b, "127.0.0.1", "127.0.0.1")
	for b.Loop() {
		IsOwnUser(client, server)
	}
}
