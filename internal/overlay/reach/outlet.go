package reach

import (
	"slices"
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
)

// checkHolds is how long a probe that got out speaks for the next ones.
const checkHolds = time.Minute

// outlet is what a node knows of its own probes. A firewall may let out nothing but the main port, and a probe that
// it has stopped says nothing about its target. So a node confirms one that can make a guest only after a member on
// another campus has had one from it.
type outlet struct {
	openUntil peer.Time
	waiting   []confirmation // for that

	strays [16]uint64 // the nonces of the last probes that came for no test of this node's
	next   int
}

// A confirmation tells a helper or an asker that an errand's probes have been sent.
type confirmation struct {
	errand
	kind  gossip.Kind
	to    peer.Contact
	check uint64 // the nonce of the probe that it waits for
}

func (o *outlet) noteStray(nonce uint64) {
	o.strays[o.next], o.next = nonce, (o.next+1)%len(o.strays)
}

// probe sends an errand's probes, and confirms that.
func (t *Tester) probe(now peer.Time, c confirmation) {
	t.sendProbes(now, &c.errand)
	if !c.first && now >= t.outlet.openUntil {
		if other, ok := t.host.Third(t.port.Self.Campus); ok && other.Campus != t.port.Self.Campus {
			check := errand{nonce: t.port.Rand.Uint64(), dial: other.Addr}
			c.check = check.nonce
			t.outlet.waiting = append(t.outlet.waiting[max(0, len(t.outlet.waiting)+1-maxErrands):], c)
			t.sendProbes(now, &check)
			t.port.Send(now, other.Contact, gossip.DialCheck, check.write)
			return
		}
	}
	t.port.Send(now, c.to, c.kind, c.write)
}

func (t *Tester) answerCheck(now peer.Time, m *gossip.Message, check *errand) {
	if slices.Contains(t.outlet.strays[:], check.nonce) {
		t.port.Send(now, m.ReplyTo, gossip.DialChecked, check.write)
	}
}

func (t *Tester) takeCheck(now peer.Time, check *errand) {
	o := &t.outlet
	if i := slices.IndexFunc(o.waiting, func(c confirmation) bool { return c.check == check.nonce }); i >= 0 {
		c := o.waiting[i]
		o.waiting, o.openUntil = slices.Delete(o.waiting, i, i+1), now+checkHolds
		t.port.Send(now, c.to, c.kind, c.write)
	}
}
