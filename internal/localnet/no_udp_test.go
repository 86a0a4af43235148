package localnet_test

import (
	"errors"
	"io"
	"net"
	"path/filepath"
	"testing"
	"time"

	"driftwood/client"
	"driftwood/internal/localnet"
	"driftwood/internal/localnet/localtest"
)

// tcpOnly returns an address from which TCP is passed on to another, and UDP is not.
func tcpOnly(t *testing.T, to string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			in, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer in.Close()
				if out, err := net.Dial("tcp", to); err == nil {
					go func() { _, _ = io.Copy(out, in); out.Close() }()
					_, _ = io.Copy(in, out)
				}
			}()
		}
	}()
	return listener.Addr().String()
}

func TestANodeWithoutUDPReachesMembersByTCP(t *testing.T) {
	t.Parallel()
	const patience = 30 * time.Second
	members := localtest.Start(t, 3)
	key := members.Put(members.Nodes()[0], []byte("a lecture")).Key

	// This has the same authority, but tells a newcomer of no member.
	outside, err := localnet.Open(localtest.Context(t), string(members.Program), filepath.Dir(members.AuthorityDir()))
	if err != nil {
		t.Fatal(err)
	}
	defer outside.Close()
	laptop, err := outside.Add(localtest.Context(t), localnet.Spec{Name: "laptop", Campus: "hotel", Flags: []string{"--join", tcpOnly(t, members.Nodes()[0].Addr)}})
	if err != nil {
		t.Fatal(err)
	}
	ctx := localtest.Context(t)
	_, err = client.Retry(ctx, patience, func() (client.Blob, error) { return laptop.Client.Get(ctx, key) })
	if errors.Is(err, client.ErrRetryLater) {
		t.Fatalf("after %v with no UDP, a get is still told to retry: %v", patience, err)
	} else if err != nil {
		t.Fatal(err)
	}
}
