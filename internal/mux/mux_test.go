package mux

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"driftwood/internal/link"
	"driftwood/internal/link/fake"
	"driftwood/internal/peer"
)

type recorder struct {
	inbox    []string
	deadline peer.Time
}

func (r *recorder) Receive(_ peer.Time, _ peer.Identity, message []byte) {
	r.inbox = append(r.inbox, string(message))
}
func (r *recorder) Tick(now peer.Time) {
	if now >= r.deadline {
		r.deadline = peer.Never
	}
}

func (r *recorder) Deadline() peer.Time { return r.deadline }

func TestEachLayerGetsAndPaysForItsOwnMessages(t *testing.T) {
	const now = time.Minute
	addr := netip.MustParseAddrPort("10.0.0.1:1")
	var sent, answers [][]byte
	a := New(link.New(0, fake.Config(1, "north", 0)), func(_ netip.AddrPort, d []byte) { sent = append(sent, bytes.Clone(d)) })
	b := New(link.New(0, fake.Config(2, "south", 0)), func(_ netip.AddrPort, d []byte) { answers = append(answers, bytes.Clone(d)) })
	var overlay, replica recorder
	b.Attach(Overlay, &overlay)
	b.Attach(Storage, &replica)

	to, largest := peer.Contact{ID: 2, Addr: addr}, make([]byte, peer.MaxMessage)
	cost := a.Sender(Overlay).Send(now, to, largest)
	a.Sender(Storage).Send(now, to, nil)
	a.Sender(Orders).Send(now, to, []byte("for a layer that b lacks"))
	b.Receive(now, addr, sent[0])
	a.Receive(now, addr, answers[0])
	for _, datagram := range sent[1:] {
		b.Receive(now, addr, datagram)
	}

	if !slices.Equal(overlay.inbox, []string{string(largest)}) || !slices.Equal(replica.inbox, []string{""}) {
		t.Errorf("the layers got %.20q and %.20q", overlay.inbox, replica.inbox)
	}
	if want := uint64(28 + len(sent[0])); uint64(cost) != want || a.Meter(Overlay).Sent != want || b.Meter(Overlay).Received != want {
		t.Errorf("%d bytes were counted as %d, %+v and %+v", want, cost, a.Meter(Overlay), b.Meter(Overlay))
	}
}

func TestLayersAreTickedWhenDue(t *testing.T) {
	m := New(link.New(0, fake.Config(1, "north", 0)), nil)
	m.Attach(Overlay, &recorder{deadline: 2 * time.Second})
	m.Attach(Orders, &recorder{deadline: time.Second})
	for _, want := range []peer.Time{time.Second, 2 * time.Second} {
		if got := m.Deadline(); got != want {
			t.Fatalf("the deadline is %v, want %v", got, want)
		}
		m.Tick(want)
	}
}
