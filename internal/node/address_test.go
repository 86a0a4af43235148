package node

import (
	"errors"
	"net"
	"net/netip"
	"sync"
	"testing"
)

// forward passes a port's datagrams to inside, each caller's from a socket of its own, as a container's proxy does.
func forward(t *testing.T, outside *net.UDPConn, inside netip.AddrPort) {
	var pumps sync.WaitGroup
	t.Cleanup(func() { outside.Close(); pumps.Wait() })
	pump := func(conn *net.UDPConn, pass func(from netip.AddrPort, datagram []byte)) {
		for buffer := make([]byte, 2048); ; {
			size, from, err := conn.ReadFromUDPAddrPort(buffer)
			if errors.Is(err, net.ErrClosed) {
				return
			} else if err == nil {
				pass(from, buffer[:size])
			}
		}
	}
	pumps.Go(func() {
		legs := map[netip.AddrPort]*net.UDPConn{}
		pump(outside, func(caller netip.AddrPort, datagram []byte) {
			if legs[caller] == nil {
				leg := loopbackPort(t)
				legs[caller] = leg
				pumps.Go(func() { pump(leg, func(_ netip.AddrPort, reply []byte) { outside.WriteToUDPAddrPort(reply, caller) }) })
			}
			legs[caller].WriteToUDPAddrPort(datagram, inside)
		})
		for _, leg := range legs {
			leg.Close()
		}
	})
}

func loopbackPort(t *testing.T) *net.UDPConn {
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Error(err)
	}
	return conn
}

func TestNodesAreCalledAtTheAddressesThatTheyAdvertise(t *testing.T) {
	f, data := newFleet(t), randomBlob(100_000)
	for range 4 {
		config, outside := f.config(), loopbackPort(t)
		config.Advertise = outside.LocalAddr().(*net.UDPAddr).AddrPort()
		forward(t, outside, f.start(config).sockets.main.Addr())
	}
	f.eventually(f.checkRing)
	f.put(f.nodes[0], data)
	f.awaitCopies(data, 4)
	for _, n := range f.nodes {
		if status := n.Status(); status.Guest || status.Successors[0].Addr != f.node(status.Successors[0].ID).config.Advertise.String() {
			t.Errorf("a node says %+v", status)
		}
	}
}
