package whole

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"time"

	"driftwood/internal/core"
	"driftwood/internal/link/fake"
	"driftwood/internal/member"
	"driftwood/internal/overlay"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/upkeep"
)

// A Process is a running node: the core that ships, on this world's network and disk.
type Process struct {
	*core.Node
	Ceiling *upkeep.Ceiling
	// AfterSync, if set, is called once: when the next sync has reached the disk, and before the node hears of it.
	AfterSync func()

	m        *Machine
	journal  *journal
	bodies   *bodies
	chores   []chore   // that wait for its Host
	sabotage *saboteur // nil until it is hostile

	epoch  peer.Time // what its steady clock adds to the world's
	wakeAt peer.Time
	wake   func()
	dead   bool

	paused              bool
	pausedAt, resumedAt peer.Time
	backlog             []func(peer.Time)

	startedAt   time.Duration
	heardAt     map[*Machine]time.Duration // when a storage message of each last came
	confirmedAt map[*Machine]time.Duration // when each last replied to a write of its
	inquiries   []*inquiry                 // under way
	standing    bool                       // it has a standing vouch
	drained     bool
	drainedAt   time.Duration
}

const (
	// socketBuffer is how many datagrams wait for a paused process.
	socketBuffer = 200
	// A node saves the members that it knows soon after it starts, and then ever more rarely.
	firstSave = time.Second
)

// Start runs a process on a machine that is down. The first in a world founds the network, and no other ever does.
func (m *Machine) Start() {
	if m.Process != nil || m.Destroyed {
		return
	}
	w := m.w
	p := &Process{m: m, startedAt: w.now, heardAt: map[*Machine]time.Duration{}, confirmedAt: map[*Machine]time.Duration{}, wakeAt: peer.Never, epoch: w.Between(0, time.Hour)*peer.Time(w.Rand.IntN(2)) - w.now}
	p.journal, p.bodies, p.wake = &journal{p: p}, newBodies(p), p.tick
	m.Process, m.lastProcess = p, p
	founding := keyindex.NoFounder
	if m.Prepared {
		if founding = keyindex.FoundersHeir; w.founded {
			w.foundersCopies = append(w.foundersCopies, m)
		}
		m.disk.old, m.disk.copiedAt = w.founded, w.now // if the original has started, a vouch for this one is untrue
	} else if !w.founded {
		founding = keyindex.Founder
	}
	founder := founding != keyindex.NoFounder
	w.founded, m.Prepared = true, false
	w.Tell("%v starts: %+v, founder %v", m, m.Spec, founder)
	p.Do(func(now peer.Time) {
		p.build(now)
		for _, record := range m.disk.records {
			p.Storage.Restore(record)
		}
		for _, key := range m.disk.keys() {
			p.Storage.Inventory.Stored(key)
		}
		p.Storage.Role.Stable = m.AlwaysOn
		p.mindHours(now)
		p.Node.Start(now, storage.Boot{Founding: founding, Damaged: m.disk.damaged, Note: m.note})
		if founding == keyindex.FoundersHeir { // to the judge, the run that it is heir to has ended at once
			w.runs[m.ID] = append(w.runs[m.ID], &run{Member: p.Storage.Index.Vote(0).History.Current().Members[0], m: m, began: w.now, ended: w.now})
		}
		p.judgeStart()
		for _, o := range m.disk.orders {
			p.Orders.Restore(now, o)
		}
		p.noteOrders()
		if founder {
			p.journal.flush(len(p.journal.pending)) // as the node does before it spends the founding
			p.Orders.Submit(now, authority.Order(member.Order{Kind: member.Found, Founder: m.ID}, w.Calendar()))
		}
	})
	if m.Host != nil {
		p.idle()
	}
	p.remember(firstSave)
	p.saveSpending()
}

// runNote is a machine's env.RunNote.
type runNote struct{ m *Machine }

func (n runNote) Write(note []byte) error {
	n.m.note = note
	return nil
}

func (p *Process) build(now peer.Time) {
	m, w := p.m, p.m.w
	campus := fmt.Sprint("campus-", m.Campus)
	send := func(to netip.AddrPort, datagram []byte) { w.transmit(m, to, datagram) }
	random := func() *rand.Rand { return rand.New(rand.NewPCG(w.Rand.Uint64(), 0)) }
	var join []netip.AddrPort
	for _, other := range m.Join {
		if m.JoinsByIPv6 || m.LacksIPv4 {
			join = append(join, asIPv6(other.addr))
		}
		if !m.JoinsByIPv6 {
			join = append(join, other.addr)
		}
	}
	var advertised netip.AddrPort
	if m.Advertises {
		advertised = m.addr
	}
	m.heardOf.SetBit(&m.heardOf, m.number, 1)

	linkConfig := fake.Config(m.ID, campus, w.Rand.Uint64())
	linkConfig.Credential = fake.Credential(m.ID, member.Terms{Campus: campus, MayPublish: !m.Reader, MayStore: !m.Reader})
	linkConfig.Wall = func(peer.Time) time.Time { return fake.Wall(w.now + m.ClockError) }
	linkConfig.Addresses = []netip.AddrPort{m.addr}
	if w.HasIPv6 {
		linkConfig.Addresses = append(linkConfig.Addresses, asIPv6(m.addr))
	}
	if m.AlwaysOn {
		linkConfig.Records = &m.sessions
	}
	linkConfig.Suite = meteredSuite{linkConfig.Suite, m}
	accuse := func(id ring.ID, what string) {
		w.Accusations = append(w.Accusations, fmt.Sprintf("%v says of %.4s: %s", m, id, what))
	}
	p.Node = core.New(now, core.Config{
		Link:    linkConfig,
		Overlay: overlay.Config{Listen: m.addr, Advertise: advertised, Join: join, Remembered: m.disk.remembered, Roster: m.disk.roster, SendProbe: send},
		Storage: &storage.Config{
			Env:     env.Env{Bodies: p.bodies, RunNote: runNote{m}},
			Journal: p.journal, OutAfter: w.OutAfter, Waits: w.waits, Private: m.Private, Offence: accuse, Excess: accuse,
		},
		Authority: authority.Network(), Host: orderHost{p}, Spent: m.disk.spent,
		Send: send, NewRand: random, Outgoing: p.outgoing, Incoming: p.incoming,
	})
	p.Ceiling = p.Mux.Ceiling
}

func (p *Process) remember(after time.Duration) {
	p.later(after, func(peer.Time) {
		if members := p.Overlay.Remember(); len(members) > 0 && !p.m.DiskFails {
			p.m.disk.remembered = members
		}
		p.remember(2 * after)
	})
}

// saveSpending keeps the pace of a real node's chores.
func (p *Process) saveSpending() {
	p.m.w.After(2*time.Second, func() {
		p.Do(func(now peer.Time) {
			if spent, isNews := p.Statement(now); isNews && !p.m.DiskFails {
				p.m.disk.spent = spent
			}
			const savePeriod = 5 * time.Minute
			if date := p.Link.Wall(now); !p.m.DiskFails && (p.Overlay.HasUnsavedLabs(now) || date.Sub(p.m.disk.roster.Heard) > savePeriod) {
				p.m.disk.roster = p.Overlay.SaveRoster(now, date)
			}
			p.saveSpending()
		})
	})
}

// Do calls into the node with its own clock's time: at once, or when it resumes, or never if it is dead.
func (p *Process) Do(call func(now peer.Time)) {
	switch {
	case p.dead:
	case p.paused:
		p.backlog = append(p.backlog, call)
	default:
		call(p.clock())
		p.setAlarm()
	}
}

// wokeAt is since when the process has run without a break.
func (p *Process) wokeAt() time.Duration { return max(p.startedAt, p.resumedAt) }

func (p *Process) clock() peer.Time { return p.m.w.now + p.epoch }

func (p *Process) later(delay time.Duration, call func(peer.Time)) {
	p.m.w.After(delay, func() { p.inTurn(label{}, func() { p.Do(call) }) })
}

func (p *Process) receive(from netip.AddrPort, datagram []byte) {
	if p.paused {
		if len(p.backlog) < socketBuffer {
			p.backlog = append(p.backlog, func(peer.Time) { p.receive(from, datagram) })
		}
		return
	}
	p.m.w.sender = p.m.w.byAddr[asIPv4(from)]
	p.Receive(p.clock(), from, datagram)
	p.m.w.sender = nil
	p.setAlarm()
}

func (p *Process) setAlarm() {
	w := p.m.w
	if at := max(p.Deadline()-p.epoch, w.now); at < p.wakeAt {
		p.wakeAt = at
		w.agenda.push(at, p.wake)
	}
}

func (p *Process) tick() {
	if p.wakeAt != p.m.w.now { // an earlier alarm has overtaken this one
		return
	}
	p.inTurn(label{}, func() {
		if p.wakeAt = peer.Never; !p.dead && !p.paused {
			p.Tick(p.clock())
			p.setAlarm()
		}
	})
}

// Pause freezes the process. Its clock runs on.
func (p *Process) Pause() {
	if !p.paused {
		p.m.w.Tell("%v pauses", p.m)
		p.paused, p.pausedAt = true, p.m.w.now
	}
}

// Resume lets a paused process meet all that it has missed: its timers first, or its datagrams.
func (p *Process) Resume() {
	if !p.paused || p.dead {
		return
	}
	w, backlog := p.m.w, p.backlog
	w.Tell("%v resumes", p.m)
	p.paused, p.resumedAt, p.backlog = false, w.now, nil
	if w.Chance(0.5) {
		p.Do(p.Tick)
	}
	for _, call := range backlog {
		p.Do(call)
	}
	p.setAlarm()
}

// Maintenance is the node's own count of the bytes that promise T4 limits.
func (p *Process) Maintenance() (overlayBytes, storageBytes int64) {
	return p.Overlay.MaintenanceBytes(), p.Storage.Stats().MaintenanceBytes
}
