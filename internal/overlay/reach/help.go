package reach

import (
	"net/netip"
	"slices"

	"driftwood/internal/link"
	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// maxErrands is a few seconds of the largest crowd that one helper meets.
const maxErrands = 256

// errand is the body of all four messages of a test, and of the two that check an outlet:
//
//	asker -DialAsk-> helper -DialRelay-> third -DialSent-> helper -DialDone-> asker
type errand struct {
	nonce uint64
	alone bool           // the helper should send the probes itself
	first bool           // the asker has had no miss yet, and one makes no guest of it
	dial  netip.AddrPort // where the probes go; the helper fills it in, never the asker
	asker ring.ID
}

func (e *errand) write(w *wire.Writer) {
	w.U64(e.nonce)
	w.Flags(e.alone, e.first)
	w.Addr(e.dial)
	w.U64(uint64(e.asker))
}

func readErrand(r *wire.Reader) (e errand, ok bool) {
	e.nonce = r.U64()
	r.Flags(&e.alone, &e.first)
	e.dial = r.Addr()
	e.asker = ring.ID(r.U64())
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
		e.dial, e.asker = m.From.Addr, m.From.ID
		t.help(now, &e, m.ReplyTo, m.From.Campus)
	case m.Kind == gossip.DialCheck:
		t.answerCheck(now, m, &e)
	case m.Kind == gossip.DialChecked:
		t.takeCheck(now, &e)
	case !gossip.Dialable(e.dial):
	case m.Kind == gossip.DialRelay:
		t.probe(now, confirmation{errand: e, kind: gossip.DialSent, to: m.ReplyTo})
	case m.Kind == gossip.DialSent:
		t.confirm(now, &e)
	}
}

// relayed is an errand that a third member is running. The helper remembers whom to tell, since on the
// third's word it could be made to send to anybody.
type relayed struct {
	errand
	replyTo peer.Contact
}

func (t *Tester) confirm(now peer.Time, e *errand) {
	if i := slices.IndexFunc(t.relayed, func(r relayed) bool { return r.errand == *e }); i >= 0 {
		t.port.Send(now, t.relayed[i].replyTo, gossip.DialDone, e.write)
		t.relayed = slices.Delete(t.relayed, i, i+1)
	}
}

// help prefers a third member, because some NATs let in any port of a host that has been sent to.
func (t *Tester) help(now peer.Time, e *errand, replyTo peer.Contact, campus peer.Campus) {
	if peer.StandIns.Contains(e.dial.Addr()) { // it has come by TCP, and no probe could reach that address
		t.port.Send(now, replyTo, gossip.DialDone, e.write)
		return
	}
	if third, ok := t.host.Third(campus); ok && !e.alone && third.ID != e.asker {
		t.relayed = slices.DeleteFunc(t.relayed, func(r relayed) bool { return r.asker == e.asker }) // one each
		t.relayed = append(t.relayed[max(0, len(t.relayed)+1-maxErrands):], relayed{*e, replyTo})
		t.port.Send(now, third.Contact, gossip.DialRelay, e.write)
		return
	}
	t.probe(now, confirmation{errand: *e, kind: gossip.DialDone, to: replyTo})
}

func (t *Tester) sendProbes(now peer.Time, e *errand) {
	w := wire.Writer{probeMark}
	w.U64(e.nonce)
	w.Addr(e.dial)
	for range probeCopies {
		t.host.SendProbe(e.dial, w)
		t.port.Count(now, gossip.DialSent, link.Cost(e.dial, w))
	}
}
