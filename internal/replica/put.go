package replica

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/replica/call"
	"driftwood/internal/replica/placement"
	"driftwood/internal/ring"
)

const (
	// relayAbove is the size from which a body leaves the publisher only once, and the other holders
	// take it from the first. Below it, the extra round trips would cost more than the uplink.
	relayAbove = 256 << 10
	// A holder is overdue after slowHolder plus its bytes' time at slowRate, and one more is asked.
	slowHolder = 700 * time.Millisecond
	slowRate   = 5 << 20 // bytes a second
	// maxOrders bounds the holders that share the publisher's uplink when that is what is slow.
	maxOrders = 5
	// putLimit is how long a put may take beyond its bytes' time at crawlRate.
	putLimit  = 7 * time.Second
	crawlRate = 512 << 10
	// putPatience is how long a put tries again when there is nobody left to ask.
	putPatience = 5 * time.Second
	putGap      = 400 * time.Millisecond
	// annexAfter is how long a key's own roster has to accept its name before the annex is tried as well.
	annexAfter, annexAfterUnderStrain = time.Second, 3 * time.Second
)

// A put has three holders sync the body, and then has a roster accept the name.
type put struct {
	n     *Node
	key   blob.Key
	size  int64
	note  bool
	began peer.Time
	done  func(peer.Time, []ring.ID, error)
	over  bool

	heldFrom peer.Time // for a hand-over
	window   []peer.Info
	line     placement.Line // those not yet asked
	orders   []*placing     // under way
	holders  contacts
	refusals []receipt
	looking  bool // for the window, or waiting to
	naming   *poll
	aliasing *poll // in the annex
}

type placing struct {
	to      ring.ID
	overdue bool
}

// Put stores a blob that the host can Offer until done is called, which happens once.
// Without an error, the holders are at least three, and each has synced it.
func (n *Node) Put(now peer.Time, key blob.Key, size int64, done func(peer.Time, []ring.ID, error)) {
	(&put{n: n, key: key, size: size, began: now, done: done}).start(now)
}

// PutNote is Put for a blob that Notes must list. Its name cannot go to the annex, where a listing does not look.
func (n *Node) PutNote(now peer.Time, key blob.Key, size int64, done func(peer.Time, []ring.ID, error)) {
	(&put{n: n, key: key, size: size, note: true, began: now, done: done}).start(now)
}

func (p *put) start(now peer.Time) {
	if p.n.banned[p.key] {
		p.finish(now, ErrGone)
		return
	}
	p.n.alarms.SetUnless(now+p.limit(), p.isOver, p.fail)
	p.heldFrom = now
	p.awaitHandover(now)
}

// awaitHandover holds a young network's first puts back until the founder is no more needed than any other node.
// The wait counts from when there are keepers enough for a put, since those who relieve it arrive only then.
func (p *put) awaitHandover(now peer.Time) {
	if len(p.n.Overlay.Keepers().List) < placement.AckCopies {
		p.heldFrom = now
	}
	if now-p.heldFrom < handoverLimit && p.n.handingOver(now) {
		p.n.alarms.SetUnless(now+beatPeriod/2, p.isOver, p.awaitHandover)
		return
	}
	p.findLine(now)
}

func (p *put) isOver() bool { return p.over }

func (p *put) limit() time.Duration { return putLimit + p.timeAt(crawlRate) }

func (p *put) timeAt(rate int64) time.Duration {
	return time.Duration(p.size * int64(time.Second) / rate)
}

func (p *put) findLine(now peer.Time) {
	p.looking = true
	p.n.locate(now, placement.SliceOf(p.key), func(now peer.Time, found located) {
		p.looking, p.window, p.refusals = false, found.window, nil
		p.line = slices.DeleteFunc(placement.LineOf(found.window).For(p.key), func(k peer.Info) bool { return p.holds(k.ID) })
		if len(found.window) < placement.AckCopies {
			p.line = nil // it would only leave copies of a blob that was refused
		}
		p.place(now)
	})
}

func (p *put) holds(id ring.ID) bool {
	return slices.ContainsFunc(p.holders, func(h peer.Contact) bool { return h.ID == id })
}

// place keeps as many orders under way as copies are missing, not counting those that are overdue.
func (p *put) place(now peer.Time) {
	if p.over || p.looking || p.naming != nil {
		return
	}
	if len(p.holders) >= placement.AckCopies {
		p.name(now)
		return
	}
	for len(p.line) > 0 && len(p.orders) < maxOrders {
		timely, outbound := 0, 0
		for _, o := range p.orders {
			if !o.overdue {
				timely++
				if !p.n.isSelf(o.to) {
					outbound++
				}
			}
		}
		missing := placement.AckCopies - len(p.holders) - timely
		if missing <= 0 || p.mustRelay() && outbound > 0 {
			return
		}
		p.order(now, p.next(missing))
	}
	if len(p.orders) == 0 {
		p.again(now, p.awaitHandover)
	}
}

// mustRelay reports whether the publisher is still the only source of a large body.
func (p *put) mustRelay() bool {
	return p.size > relayAbove && !slices.ContainsFunc(p.holders, func(h peer.Contact) bool { return !p.n.isSelf(h.ID) })
}

// next takes the nearest of the next few in the line, all of which will be asked in the end.
func (p *put) next(among int) peer.Info {
	front := p.line[:min(among, len(p.line))]
	i := slices.IndexFunc(front, func(k peer.Info) bool { return p.n.isSelf(k.ID) })
	if i < 0 {
		i = max(0, slices.IndexFunc(front, func(k peer.Info) bool { return k.Campus == p.n.Self.Campus }))
	}
	keeper := p.line[i]
	p.line = slices.Delete(p.line, i, i+1)
	return keeper
}

func (p *put) order(now peer.Time, keeper peer.Info) {
	o := &placing{to: keeper.ID}
	p.orders = append(p.orders, o)
	p.n.alarms.SetUnless(now+slowHolder+p.timeAt(slowRate), p.isOver, func(now peer.Time) {
		o.overdue = !p.n.calls.Troubled(now)
		p.place(now)
	})
	sources := slices.DeleteFunc(slices.Clone(p.holders), func(h peer.Contact) bool { return p.n.isSelf(h.ID) })
	request(p.n, now, keeper.Contact, kindStore, order{key: p.key, size: p.size, sources: sources}, p.limit(), func(now peer.Time, r receipt, reply call.Reply) {
		p.orders = slices.DeleteFunc(p.orders, func(other *placing) bool { return other == o })
		switch {
		case r != granted:
			p.refusals = append(p.refusals, r)
		case !p.holds(reply.From.ID):
			p.holders = append(p.holders, reply.From.Contact)
		}
		p.place(now)
	})
}

// name comes after the bodies, so that a refused put does not leave a name that no get can satisfy.
func (p *put) name(now peer.Time) {
	retry := p.naming != nil
	p.naming = p.register(p.key, func(now peer.Time) {
		p.alias(now)
		p.again(now, p.name)
	})
	if retry {
		p.naming.start(now)
		return
	}
	wait := annexAfter
	if p.n.calls.Troubled(now) {
		wait = annexAfterUnderStrain
	}
	p.n.alarms.SetUnless(now+wait, p.isOver, p.alias)
	front, back := splitLine(placement.LineOf(p.window))
	p.naming.startWith(now, front, back)
}

// alias tries the annex. Whatever has cost one roster its quorum has seldom done so to both.
func (p *put) alias(now peer.Time) {
	if p.over || p.note || p.aliasing != nil && !p.aliasing.closed {
		return
	}
	p.aliasing = p.register(placement.Alias(p.key), func(peer.Time) {})
	p.aliasing.start(now)
}

// register prepares a poll that ends the put if a roster accepts the name.
func (p *put) register(name blob.Key, refused func(peer.Time)) *poll {
	poll := p.n.newPoll(kindName, question{key: name})
	poll.progress = func(now peer.Time) {
		switch {
		case poll.merged.Acknowledges(poll.witnesses), poll.exhausted() && poll.witnesses.AcceptButForOne():
			p.finish(now, nil)
		case poll.exhausted():
			poll.closed = true
			refused(now)
		}
	}
	return poll
}

func (p *put) again(now peer.Time, try func(peer.Time)) {
	if now-p.began > putPatience+p.timeAt(slowRate) {
		p.fail(now)
		return
	}
	p.looking = true
	p.n.alarms.Set(now+putGap, func(now peer.Time) {
		if !p.over {
			try(now)
		}
	})
}

func (p *put) fail(now peer.Time) {
	switch {
	case p.naming != nil:
		p.finish(now, fmt.Errorf("the blob is stored but could not be registered: %s", p.naming.doubt()))
	case len(p.window) < placement.AckCopies:
		p.finish(now, fmt.Errorf("a put needs %d machines that store, and %d can be reached", placement.AckCopies, len(p.window)))
	default:
		p.finish(now, fmt.Errorf("only %d of %d copies could be stored: %s", len(p.holders), placement.AckCopies, p.excuses()))
	}
}

func (p *put) excuses() string {
	var counts [refusedNoBody + 1]int
	for _, r := range p.refusals {
		counts[r]++
	}
	var excuses []string
	if len(p.orders) > 0 {
		excuses = append(excuses, fmt.Sprint(len(p.orders), " too slow"))
	}
	for r, count := range counts {
		if count > 0 {
			excuses = append(excuses, fmt.Sprint(count, " ", receipt(r)))
		}
	}
	return "of the other machines, " + strings.Join(excuses, ", ")
}

func (p *put) finish(now peer.Time, err error) {
	if p.over {
		return
	}
	p.over = true
	for _, poll := range []*poll{p.naming, p.aliasing} {
		if poll != nil {
			poll.closed = true
		}
	}
	var ids []ring.ID
	if err == nil {
		for _, h := range p.holders {
			ids = append(ids, h.ID)
		}
	}
	p.done(now, ids, err)
}
