package pull

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"driftwood/internal/mark/marktest"
	"driftwood/internal/peer"
)

// tunnel gives a node a second way to its sources, and returns the link that TCP has.
func (h *node) tunnel(rate float64) *queue {
	twin, standIn := h.add(rate, h.rtt), netip.AddrPortFrom(peer.StandIns.Addr(), 1)
	twin.reader, h.nodes[standIn] = h.reader, twin
	h.reader.SendByTCP = func(addr netip.AddrPort, datagram []byte) bool {
		to, pull := h.nodes[addr], bytes.Clone(datagram)
		twin.carry(to, len(pull), func() {
			to.server.ReceiveFrom(h.now, standIn, 0, pull)
			to.arm()
		})
		return true
	}
	return &twin.down
}

func TestBodiesComeByTCPWhereUDPIsThrottledOrNarrow(t *testing.T) {
	t.Parallel()
	throttle := func(rate float64) func(*node) {
		return func(h *node) { h.down = queue{rate: rate, polices: true, depth: time.Second / 4} }
	}
	for name, harm := range map[string]func(*node){
		"128 kbit/s": throttle(128e3),
		"1 Mbit/s":   throttle(1e6),
		"narrow": func(h *node) {
			h.tamper = func(_, to *node, datagram []byte) int {
				if to == h && len(datagram) > 500 {
					return 0
				}
				return 1
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			marktest.Need(t, "a reader tried TCP for its bodies")
			n := newNetwork(1)
			reader, source := n.add(laptop, 0), n.warm(lab, 30*ms)
			reader.tunnel(laptop)
			harm(reader)
			endsWithin(t, reader.get(twoMB, source), 3*time.Second)
			for range 10 {
				n.runFor(time.Second)
				endsWithin(t, reader.get(twoMB, source), time.Second)
			}
		})
	}
}

func TestAReaderKeepsToUDPUnlessTCPIsFarFaster(t *testing.T) {
	t.Parallel()
	for _, polices := range []bool{false, true} {
		n := newNetwork(1)
		reader, source := n.add(1e6, 0), n.warm(lab, 30*ms)
		n.loss, reader.down.polices, reader.down.depth = 0.01, polices, 100*ms
		tcp := reader.tunnel(1e6)
		endsWithin(t, reader.get(twoMB, source), wireTime(twoMB, 1e6)*3/2)
		if reader.reader.carrier.way == byTCP || tcp.passed > twoMB/4 || !polices && tcp.passed > 0 {
			t.Errorf("behind a policer (%v) %d bytes came by TCP", polices, tcp.passed)
		}
	}
}

func TestBodiesGoBackToUDPOnceTCPHasDied(t *testing.T) {
	t.Parallel()
	n := newNetwork(1)
	reader, source := n.add(laptop, 0), n.warm(lab, 30*ms)
	free, tcp := reader.down, reader.tunnel(laptop)
	reader.down = queue{rate: 128e3, polices: true, depth: time.Second}
	for range 20 {
		reader.get(twoMB, source).wait()
	}
	reader.down, tcp.depth = free, -1
	for began := n.now; !reader.get(twoMB, source).wait().whole(); {
		if n.now > began+4*time.Second {
			t.Fatal("it keeps to TCP")
		}
	}
}
