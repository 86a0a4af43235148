package whole

import (
	"crypto/ed25519"
	"net/netip"
	"time"

	"driftwood/internal/admission"
	"driftwood/internal/link"
	"driftwood/internal/member"
)

// What things cost a processor. journal/decisions/overload-simulator.md says how each was measured.
const (
	idleCost     = 500 * time.Microsecond // of a process, each second: its runtime and its housekeeping
	wakeCost     = 20 * time.Microsecond  // of a process that had nothing to do
	datagramCost = 18 * time.Microsecond  // at each end
	callCost     = 180 * time.Microsecond // of the API
	bodyCost     = 300 * time.Microsecond // of each source, at each end; and a nanosecond for each byte
	syncCost     = 500 * time.Microsecond

	signCost, verifyCost, curveCost = 23 * time.Microsecond, 51 * time.Microsecond, 59 * time.Microsecond
)

// A Host is a processor that some machines share. Their processes take turns, and each does all that has
// queued up for it.
type Host struct {
	Cores   float64       // zero is as many as it takes
	Work    time.Duration // so far, in the time of one core
	Repair  time.Duration // the part of that which went on repair's bodies and messages
	Dropped int           // datagrams that found an inbox full, or had gone stale in it

	freeAt  time.Duration
	turns   []*Process // those with a queue
	serving bool
}

// A chore waits for the processor.
type chore struct {
	since    time.Duration
	do       func() // or else it is a datagram
	from     netip.AddrPort
	datagram []byte
	cause    label
}

// charge books work, for whatever cause is being served.
func (m *Machine) charge(work time.Duration) {
	if h, w := m.Host, m.w; h != nil {
		if h.Work += work; w.cause.repairs && !w.cause.serves() {
			h.Repair += work
		}
		w.Profile[w.cause.Cause].Work += work
		if h.Cores > 0 {
			h.freeAt = max(h.freeAt, w.now) + time.Duration(float64(work)/h.Cores)
		}
	}
}

func (m *Machine) chargeFor(cause label, work time.Duration) {
	outer := m.w.cause
	m.w.cause = cause
	m.charge(work)
	m.w.cause = outer
}

func (p *Process) idle() {
	if !p.dead {
		p.m.chargeFor(label{}, idleCost)
		p.m.w.After(time.Second, p.idle)
	}
}

// inTurn calls do when the process has the processor, even if it has died by then.
func (p *Process) inTurn(cause label, do func()) {
	if p == nil || p.m.Host == nil {
		do()
	} else {
		p.enqueue(chore{do: do, cause: cause})
	}
}

func (p *Process) deliver(from netip.AddrPort, datagram []byte) {
	switch h := p.m.Host; {
	case h == nil:
		p.receive(from, datagram)
	case len(p.chores) >= admission.InboxSize:
		h.Dropped++
	default:
		p.enqueue(chore{from: from, datagram: datagram, cause: p.m.w.cause})
	}
}

func (p *Process) enqueue(c chore) {
	h, w := p.m.Host, p.m.w
	c.since = w.now
	if p.chores = append(p.chores, c); len(p.chores) == 1 {
		h.turns = append(h.turns, p)
	}
	if !h.serving {
		h.serving = true
		w.After(max(0, h.freeAt-w.now), func() { h.serve(w) })
	}
}

func (h *Host) serve(w *World) {
	const slice = 200 * time.Microsecond // how far it may run ahead of the clock, which saves events
	for len(h.turns) > 0 && h.freeAt <= w.now+slice {
		p := h.turns[0]
		chores := p.chores
		h.turns, p.chores = h.turns[1:], nil
		p.m.chargeFor(chores[0].cause, wakeCost)
		for _, c := range chores {
			if w.cause = c.cause; c.do != nil {
				c.do()
			} else if !p.dead {
				p.read(c)
			}
		}
	}
	w.cause = label{}
	if h.serving = len(h.turns) > 0; h.serving {
		w.After(h.freeAt-w.now, func() { h.serve(w) })
	}
}

// read does with a datagram what the node's sockets do.
func (p *Process) read(c chore) {
	m := p.m
	waited := m.w.now - c.since
	m.charge(datagramCost)
	p.NoteWait(p.clock(), c.datagram, waited)
	if admission.IsStale(c.datagram, waited) {
		m.Host.Dropped++
	} else {
		p.receive(c.from, c.datagram)
	}
}

// meteredSuite charges for the public-key work that a simulated link leaves out.
type meteredSuite struct {
	link.Suite
	m *Machine
}

func (s meteredSuite) spend(work time.Duration) {
	s.m.charge(work)
	s.m.w.Profile[s.m.w.cause.Cause].Handshakes += work
}

func (s meteredSuite) Sign(key ed25519.PrivateKey, statement []byte) member.Signature {
	s.spend(signCost)
	return s.Suite.Sign(key, statement)
}

func (s meteredSuite) Verify(key member.PublicKey, statement []byte, signature member.Signature) bool {
	s.spend(verifyCost)
	return s.Suite.Verify(key, statement, signature)
}

func (s meteredSuite) NewSecret(seed link.Key) link.Secret {
	s.spend(curveCost)
	return meteredSecret{s.Suite.NewSecret(seed), s}
}

type meteredSecret struct {
	link.Secret
	suite meteredSuite
}

func (s meteredSecret) Agree(theirs link.Share, transcript []byte) (link.Key, bool) {
	s.suite.spend(curveCost)
	w := s.suite.m.w
	w.Profile[w.cause.Cause].SessionEnds++
	return s.Secret.Agree(theirs, transcript)
}
