package replica

import (
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/replica/call"
	"driftwood/internal/replica/ledger"
	"driftwood/internal/replica/placement"
	"driftwood/internal/ring"
)

// A poll puts one question to everybody who has a say in a key's slice: its window, whoever they point
// to, and the seats that their ledgers name. Routing only tells it where to begin. Whether enough have
// answered is for the merged ledger to say.
type poll struct {
	n        *Node
	kind     call.Kind
	question question
	// heard is called with each testimony, and progress after every change, until the poll is closed.
	heard    func(peer.Time, testimony, call.Reply)
	progress func(peer.Time)

	merged    ledger.Ledger
	witnesses ledger.Witnesses
	hops      int
	closed    bool

	reserve  contacts // asked only if the others are slow, or do not suffice
	asked    map[peer.Contact]bool
	answered map[ring.ID]bool
	sought   map[ring.ID]bool
	waiting  int // calls and lookups
	lastAsk  peer.Time
}

const (
	// grace is how long a verdict of absence waits for those asked last, though it does not need them:
	// it is what lets one honest node overrule any number of liars.
	grace = 400 * time.Millisecond
	// stall is when the seats that have not answered are looked for by id.
	stall = 250 * time.Millisecond
	// secondOpinions is how many other nodes look a window up, so that no one route decides who is asked.
	secondOpinions = 2
	// No witness can use up the poll with leads of its own.
	maxPolled          = 256
	maxLeadsPerWitness = 8
	// Each seat beyond a cut costs a lookup, in every poll. This bounds those that find nobody.
	vainSeekRate, vainSeekBurst = 0.2, peer.WindowSize // a second, and at once
	// vainSeekDebt is how long that may keep up the doubt once the cut has healed.
	vainSeekDebt = 30 * time.Second
)

func (n *Node) newPoll(kind call.Kind, q question) *poll {
	return &poll{
		n: n, kind: kind, question: q, heard: func(peer.Time, testimony, call.Reply) {},
		witnesses: ledger.Witnesses{},
		asked:     map[peer.Contact]bool{}, answered: map[ring.ID]bool{}, sought: map[ring.ID]bool{},
	}
}

// start finds the window and asks it.
func (p *poll) start(now peer.Time) {
	slice := placement.SliceOf(p.question.key)
	p.lastAsk = now
	p.waiting++
	if _, firstHand := placement.Window(p.n.Overlay.Keepers(), slice); !firstHand {
		p.askOthersToLocate(now)
	}
	p.n.locate(now, slice, func(now peer.Time, found located) {
		p.waiting--
		p.hops = found.hops
		p.startWith(now, contactsOf(found.window), nil)
	})
}

// startWith asks a window that the caller has just found.
func (p *poll) startWith(now peer.Time, first, reserve contacts) {
	p.reserve = reserve
	p.askAll(now, first, len(first))
	p.n.alarms.SetUnless(now+stall, p.isClosed, p.nudge)
	p.step(now)
}

func (p *poll) isClosed() bool { return p.closed }

func (p *poll) askOthersToLocate(now peer.Time) {
	known := p.n.Overlay.Keepers().List
	for _, i := range p.n.Rand.Perm(len(known))[:min(len(known), secondOpinions)] {
		p.waiting++
		request(p.n, now, known[i].Contact, kindLocate, p.question, promptly, func(now peer.Time, window contacts, _ call.Reply) {
			p.waiting--
			p.askAll(now, window, peer.WindowSize)
			p.step(now)
		})
	}
}

func (p *poll) askAll(now peer.Time, list contacts, limit int) {
	for _, to := range list {
		if p.closed || p.asked[to] || p.answered[to.ID] || limit == 0 || len(p.asked) == maxPolled {
			continue
		}
		limit--
		p.asked[to], p.lastAsk = true, now
		p.waiting++
		request(p.n, now, to, p.kind, p.question, promptly, p.hear)
	}
}

func (p *poll) hear(now peer.Time, t testimony, reply call.Reply) {
	p.waiting--
	if reply.OK && !p.closed && !p.n.premature(now, t.standing.Ledger.Newest().Generation) {
		p.merged = p.merged.Merge(t.standing.Ledger)
		if !p.answered[reply.From.ID] { // one node is one witness, at however many addresses
			p.witnesses[ledger.Seat{ID: reply.From.ID, Tag: t.tag}] = t.standing
		}
		p.answered[reply.From.ID] = true
		p.heard(now, t, reply)
		p.askAll(now, t.leads, maxLeadsPerWitness)
	}
	p.step(now)
}

func (p *poll) nudge(now peer.Time) {
	if p.exhausted() {
		return
	}
	p.n.alarms.SetUnless(now+stall/2, p.isClosed, p.nudge)
	if !p.n.calls.Congested(now) {
		p.widen(now)
	}
	p.step(now)
}

func (p *poll) step(now peer.Time) {
	if !p.closed && p.exhausted() {
		p.widen(now)
	}
	if !p.closed {
		p.progress(now)
	}
}

// widen turns to the reserve, and after that to the seats.
func (p *poll) widen(now peer.Time) {
	switch {
	case len(p.reserve) > 0:
		p.askAll(now, p.reserve, len(p.reserve))
		p.reserve = nil
	case !p.merged.Covered(p.witnesses) && p.n.vainSeeks.Allows(now):
		p.seekSeats(now)
	}
}

// seekSeats looks for the seats that are outside the window, or have moved.
func (p *poll) seekSeats(now peer.Time) {
	for _, seat := range p.merged.Sitting() {
		if p.answered[seat.ID] || p.sought[seat.ID] || len(p.sought) == maxPolled {
			continue
		}
		p.sought[seat.ID] = true
		p.waiting++
		p.n.seeker.seek(now, seat.ID, func(now peer.Time, at peer.Contact, found bool) {
			if found {
				p.askAll(now, contacts{at}, 1)
			} else {
				p.n.vainSeeks.Spend(now, 1)
				p.n.vainSeeks.ForgiveBeyond(vainSeekDebt)
			}
			p.n.alarms.Set(now, func(now peer.Time) { // not from inside this loop
				p.waiting--
				p.step(now)
			})
		})
	}
}

// exhausted reports whether nothing more will be heard.
func (p *poll) exhausted() bool { return p.waiting == 0 }

// conclusive reports whether the witnesses know, between them, every name that was ever accepted here.
func (p *poll) conclusive(now peer.Time) bool {
	return (p.exhausted() || now >= p.lastAsk+grace) && p.merged.Covered(p.witnesses)
}

// doubt says why the poll is not conclusive.
func (p *poll) doubt() string {
	switch {
	case len(p.answered) < placement.AckCopies:
		return "fewer than three of the machines that keep this key can be reached"
	case p.merged.Empty():
		return "no machine in reach knows who keeps this key (was the network founded? `driftwood status` tells)"
	}
	return "too many of the machines that keep this key are out of reach or still catching up"
}
