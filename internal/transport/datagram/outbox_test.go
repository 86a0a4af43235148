package datagram

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"driftwood/internal/peer"
)

func TestAnOutboxKeepsDatagramsApartAndInOrder(t *testing.T) {
	var sockets [3]*Socket
	var arrived [3]chan []byte
	for i := range sockets {
		s, err := Listen(netip.MustParseAddrPort("127.0.0.1:0"))
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		sockets[i], arrived[i] = s, make(chan []byte, 100)
		go s.Serve(func(_ netip.AddrPort, _ time.Duration, datagram []byte) { arrived[i] <- bytes.Clone(datagram) }, nil)
	}
	const full = peer.MaxDatagram
	sent := []struct{ to, size int }{{1, 10}, {1, full}, {1, full}, {1, 7}, {1, full}, {2, full}, {1, 9}, {1, 9}}
	for range 60 {
		sent = append(sent, sent[5])
	}
	outbox := Outbox{Socket: sockets[0]}
	for i, d := range sent {
		outbox.Add(sockets[d.to].Addr(), bytes.Repeat([]byte{byte(i)}, d.size))
	}
	outbox.Flush()
	for i, d := range sent {
		if got := <-arrived[d.to]; !bytes.Equal(got, bytes.Repeat([]byte{byte(i)}, d.size)) {
			t.Fatalf("datagram %d arrived as %d bytes of %d", i, len(got), got[0])
		}
	}
}
