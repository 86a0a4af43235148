package datagram

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"driftwood/internal/peer"
)

func TestAnswersComeFromTheAddressThatWasCalled(t *testing.T) {
	lab, err := Listen(netip.MustParseAddrPort("0.0.0.0:0"))
	if err != nil {
		t.Fatal(err)
	}
	defer lab.Close()
	lab.AnswerFromCalledAddress()
	go lab.Serve(func(from netip.AddrPort, _ time.Duration, datagram []byte) {
		lab.Send(from, datagram)
		lab.SendBatch(from, make([]byte, 2*peer.MaxDatagram))
	}, nil)
	laptop, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer laptop.Close()
	laptop.SetDeadline(time.Now().Add(time.Minute))
	for _, ip := range []string{"127.0.0.2", "127.0.0.1", "127.0.0.3"} {
		called := netip.AddrPortFrom(netip.MustParseAddr(ip), lab.Addr().Port())
		laptop.WriteToUDPAddrPort([]byte{1}, called)
		for range 3 {
			_, from, err := laptop.ReadFromUDPAddrPort(make([]byte, peer.MaxDatagram))
			if err != nil || from != called {
				t.Fatalf("%s was called, and %s answered: %v", called, from, err)
			}
		}
	}
}
