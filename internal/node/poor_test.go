package node

import (
	"net"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
)

func TestAFollowedBlobOpensOnAPoorLinkThoughItsNodeStoresItToo(t *testing.T) {
	f, data := newFleet(t).grow(3), randomBlob(100)
	f.put(f.nodes[0], data)
	config := f.cutPower(f.nodes[0])
	f.cutPower(f.nodes[0])
	f.cutPower(f.nodes[0])
	lab := f.start(config)
	silent, err := net.ListenUDP("udp", &net.UDPAddr{IP: f.ip.AsSlice()})
	f.must(err)
	defer silent.Close()
	speaker := peer.Contact{ID: 1, Addr: silent.LocalAddr().(*net.UDPAddr).AddrPort()}
	answered := make(chan error, 1)
	go func() { _, err := lab.FollowedIsTakenDown(t.Context(), blob.KeyOf(data)); answered <- err }()
	for ; len(answered) == 0; time.Sleep(50 * time.Millisecond) {
		lab.loop.enter(func(now peer.Time) { lab.core.Orders.Overhear(now, speaker) }) // which never answers
	}
	f.must(<-answered)
}
