package datagram

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"driftwood/internal/peer"
)

type heard struct {
	by   string
	from netip.AddrPort
	body string
}

func serve(t *testing.T, addr string) (*Socket, <-chan heard) {
	s, err := Listen(netip.MustParseAddrPort(addr))
	if err != nil {
		t.Skip("this machine cannot listen there:", err)
	}
	t.Cleanup(func() { s.Close() })
	log := make(chan heard, 256)
	go s.Serve(func(from netip.AddrPort, _ time.Duration, datagram []byte) {
		log <- heard{"link", from, string(datagram)}
	},
		func(_ netip.AddrPort, _ time.Duration, datagram []byte) {
			log <- heard{by: "bulk", body: string(datagram)}
		})
	return s, log
}

func TestFirstByteChoosesTheHandler(t *testing.T) {
	for _, c := range []struct{ listen, sender string }{
		{"127.0.0.1:0", "127.0.0.1:0"}, {"[::1]:0", "[::1]:0"}, {"0.0.0.0:0", "127.0.0.1:0"},
	} {
		t.Run(c.listen, func(t *testing.T) {
			receiver, log := serve(t, c.listen)
			sender, _ := serve(t, c.sender)
			to := netip.AddrPortFrom(sender.Addr().Addr(), receiver.Addr().Port())
			sender.Send(to, nil)
			sender.Send(to, make([]byte, peer.MaxDatagram+1))
			for _, want := range []heard{{"link", sender.Addr(), "\x7fa"}, {by: "bulk", body: "\x80b"}} {
				sender.Send(to, []byte(want.body))
				if got := <-log; got != want {
					t.Errorf("got %v, want %v", got, want)
				}
			}
		})
	}
}

var threeDatagrams = []string{strings.Repeat("\x81", peer.MaxDatagram), strings.Repeat("\x82", peer.MaxDatagram), "\x83"}

func checkABatchFrom(t *testing.T, sender *Socket) {
	receiver, log := serve(t, "127.0.0.1:0")
	sender.SendBatch(receiver.Addr(), []byte(strings.Join(threeDatagrams, "")))
	for i, want := range threeDatagrams {
		if got := <-log; got.body != want {
			t.Fatalf("datagram %d has %d bytes, or the wrong ones", i, len(got.body))
		}
	}
}

func TestABatchArrivesAsItsDatagrams(t *testing.T) {
	sender, _ := serve(t, "127.0.0.1:0")
	checkABatchFrom(t, sender)
}
