package reach

import (
	"net/netip"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// errand is the body of all four messages of a test, so that neither helper has to remember anything:
//
//	asker -DialAsk-> helper -DialRelay-> third -DialSent-> helper -DialDone-> asker
type errand struct {
	nonce uint64
	alone bool           // the helper should send the probes itself
	dial  netip.AddrPort // where the probes go; the helper fills it in, never the asker
	asker peer.Contact   // where the confirmation goes
}

func (e *errand) write(w *wire.Writer) {
	w.U64(e.nonce)
	w.Flags(e.alone)
	w.Addr(e.dial)
	w.U64(uint64(e.asker.ID))
	w.Addr(e.asker.Addr)
}

func readErrand(r *wire.Reader) (e errand, ok bool) {
	e.nonce = r.U64()
	r.Flags(&e.alone)
	e.dial = r.Addr()
	e.asker = peer.Contact{ID: ring.ID(r.U64()), Addr: r.Addr()}
	return e, r.OK()
}

// Receive plays the node's part in its own test or in another's.
func (t *Tester) Receive(now peer.Time, m *gossip.Message) {
	e, ok := readErrand(&m.Body)
	switch {
	case !ok:
	case m.Kind == gossip.DialDone:
		t.confirmed(now, m, &e)
	case m.Kind == gossip.DialAsk:
		e.dial, e.asker = m.From.Addr, m.ReplyTo
		t.help(now, &e)
	case !gossip.Dialable(e.dial) || !gossip.Dialable(e.asker.Addr):
	case m.Kind == gossip.DialRelay:
		t.probe(&e)
		t.port.Send(now, m.ReplyTo, gossip.DialSent, e.write)
	case m.Kind == gossip.DialSent:
		t.port.Send(now, e.asker, gossip.DialDone, e.write)
	}
}

// help prefers a third member, because some NATs let in any port of a host that has been sent to.
func (t *Tester) help(now peer.Time, e *errand) {
	if third, ok := t.host.Third(); ok && !e.alone && third.ID != e.asker.ID {
		t.port.Send(now, third, gossip.DialRelay, e.write)
		return
	}
	t.probe(e)
	t.port.Send(now, e.asker, gossip.DialDone, e.write)
}

func (t *Tester) probe(e *errand) {
	w := wire.Writer{probeMark}
	w.U64(e.nonce)
	w.Addr(e.dial)
	for range probeCopies {
		t.host.SendProbe(e.dial, w)
	}
}
