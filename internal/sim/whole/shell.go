package whole

import (
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"driftwood/internal/admission"
	"driftwood/internal/blob"
	"driftwood/internal/member"
	"driftwood/internal/mux"
	"driftwood/internal/orders"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/blobs"
)

// shell is what a process with a Host has besides: a queue, and the orders' own gossip.
type shell struct {
	chores []chore
	orders *orders.Gossip
}

// ErrTurnedAway is the answer to a call that the node did not begin.
var ErrTurnedAway = errors.New("turned away")

var authority = member.Issuer(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))

func (p *Process) startShell(now peer.Time, founder bool) {
	m := p.m
	if m.Host == nil {
		return
	}
	p.idle()
	p.orders = orders.New(now, orders.Config{
		Network: authority.Network(), Sender: p.sender(mux.Orders), Rand: rand.New(rand.NewPCG(m.w.Rand.Uint64(), 0)),
		Partner: p.Overlay.RandomMember, Founder: founder, Ceiling: p.Ceiling,
		Keep: func(o member.Order) { m.disk.signed = append(slices.Clip(m.disk.signed), o) },
		Obey: func(now peer.Time, o member.Order) {
			switch o.Kind {
			case member.WriteOff:
				p.obey(now, &order{gone: o.Nodes(), issued: o.Time()})
			case member.RollCall:
				p.obey(now, &order{called: o.Runs(), issued: o.Time()})
			case member.StandingVouch:
				m.w.stoodUntil = peer.Never // the judge does not follow the orders' own gossip
				p.Storage.VouchAlways(o.Issued)
			case member.Withdrawal:
				p.Storage.WithdrawVouch(o.Withdrawn())
			case member.Vouch:
				p.obey(now, &order{vouched: o.Runs(), issued: o.Time()})
			}
		},
	})
	for _, o := range m.disk.signed {
		p.orders.Restore(now, o)
	}
	if founder {
		p.orders.Submit(now, authority.Order(member.Order{Kind: member.Found}, m.w.Calendar()))
	}
	p.attach(mux.Storage, p.orders.Guard(p.Storage))
	p.attach(mux.Orders, p.orders)
}

func (p *Process) informedOf(now peer.Time, key blob.Key) bool {
	return p.orders == nil || p.orders.InformedOf(now, key)
}

func (p *Process) briefed(now peer.Time) bool { return p.orders == nil || p.orders.Briefed(now) }

func (p *Process) submit(given *order) {
	var standing []member.Order
	if given.standing {
		standing = append(standing, member.Order{Kind: member.StandingVouch})
	}
	for _, name := range given.withdrawn {
		standing = append(standing, member.WithdrawalOf(name))
	}
	for _, o := range slices.Concat(standing, member.WriteOffsOf(given.gone), member.NamingRuns(member.RollCall, given.called), member.NamingRuns(member.Vouch, given.vouched)) {
		signed := authority.Order(o, given.issued)
		p.Do(func(now peer.Time) { p.orders.Submit(now, signed) })
	}
}

// accept is Do for a client's call.
func (p *Process) accept(call func(now peer.Time)) {
	p.inTurn(label{Cause: Calls}, func() {
		p.m.charge(callCost)
		p.Do(call)
	})
}

// get holds a search back until the node has caught up with the orders, and then takes it through the door.
func (p *Process) get(began peer.Time, b *Blob, done func(peer.Time, blobs.Got)) {
	const patience, poll = 4 * time.Second, 50 * time.Millisecond
	switch now := p.clock(); {
	case p.m.Host == nil:
		p.Storage.Blobs.Get(now, b.Key, done)
	case !p.orders.InformedOf(now, b.Key) && !p.orders.Offline(now) && now-began < patience:
		p.later(poll, func(peer.Time) { p.get(began, b, done) })
	case now-began >= patience || !p.Storage.Blobs.Door.Admit(now, admission.Get):
		done(now, blobs.Got{Err: ErrTurnedAway})
	default:
		p.Storage.Blobs.Get(now, b.Key, done)
	}
}

func (p *Process) put(now peer.Time, b *Blob, done func(peer.Time, []ring.ID, error)) {
	if p.m.Host == nil || p.Storage.Blobs.Door.Admit(now, admission.Put) {
		p.Storage.Blobs.Put(now, b.Key, b.Size, false, done)
	} else {
		done(now, nil, ErrTurnedAway)
	}
}

// InReach reports whether a machine can exchange datagrams with a running one that has a sound copy of b.
func (m *Machine) InReach(b *Blob) bool {
	return slices.ContainsFunc(b.holders, func(h *Machine) bool {
		return h.Running() && h.hasSound(b) && !m.w.severed(m, h) && !m.w.severed(h, m)
	})
}
