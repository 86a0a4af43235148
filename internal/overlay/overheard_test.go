package overlay_test

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"driftwood/internal/overlay"
	"driftwood/internal/peer"
	"driftwood/internal/rpc"
	"driftwood/internal/sim/engine"
	"driftwood/internal/sim/fleet"
	"driftwood/internal/upkeep"
)

// An outsider is no member. It has come by an address that members call, and so has one of their taps.
type outsider struct {
	*engine.Host
	tap            []byte
	sent, returned int
	heard          []byte
}

func (o *outsider) Receive(_ peer.Time, _ netip.AddrPort, datagram []byte) {
	if o.tap == nil && overlay.IsTap(datagram) {
		o.tap = bytes.Clone(datagram)
	}
	if o.sent > 0 {
		o.returned += len(datagram)
		o.heard = append(o.heard, datagram...)
	}
}

func (*outsider) Tick(peer.Time)      {}
func (*outsider) Deadline() peer.Time { return peer.Never }

func (w world) newOutsider() *outsider {
	o, caller := &outsider{Host: w.AddHost(0)}, w.NewMember()
	o.Start(o)
	w.Start(caller, []netip.AddrPort{o.Addr()}, nil)
	w.within(10*time.Second, "it has been tapped", func() bool { return o.tap != nil })
	w.Kill(caller)
	w.Run(time.Second)
	return o
}

// repeat sends the tap again each millisecond, for a while.
func (w world) repeat(o *outsider, to netip.AddrPort, d time.Duration) {
	for range d / time.Millisecond {
		o.Send(to, o.tap)
		o.sent += len(o.tap)
		w.Run(time.Millisecond)
	}
}

func TestARepeatedTapKeepsNoNewcomerOutAndListsNoRing(t *testing.T) {
	w := grown(t, 40, 0.3, 0)
	o, door := w.newOutsider(), w.Running()[0].Host.Addr()
	w.repeat(o, door, 5*time.Second)
	isUnnamed := func(n *fleet.Node) bool { return !bytes.Contains(o.heard, n.Host.Addr().Addr().AsSlice()) }
	if named := slices.DeleteFunc(slices.Clone(w.Running()), isUnnamed); len(named) > 3 || o.returned > o.sent {
		t.Errorf("%d bytes have drawn %d, and the addresses of %d members", o.sent, o.returned, len(named))
	}
	newcomer := w.NewMember()
	w.Start(newcomer, []netip.AddrPort{door}, nil)
	w.repeat(o, door, 10*time.Second)
	if !newcomer.Overlay.Ready() {
		t.Error("a newcomer still waits for its turn")
	}
}

// Without a Tag in the configuration, the network's is zero.
func TestARepeatedTapTakesLittleRoom(t *testing.T) {
	ceiling := new(upkeep.Ceiling)
	o := overlay.New(0, overlay.Config{
		ID: 1, Rand: rand.New(rand.NewPCG(1, 2)), Ceiling: ceiling, Peers: new(rpc.Peers), SendTap: func(netip.AddrPort, []byte) {},
	})
	for range 10_000 {
		o.ReceiveTap(0, bareAddr(9), []byte("\x7cabcd\x01\x00\x00\x00\x00"))
	}
	if charged := ceiling.Total(); charged == 0 || charged > 6000 {
		t.Errorf("it has charged %d bytes", charged)
	}
}
