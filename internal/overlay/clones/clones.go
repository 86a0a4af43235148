// Package clones notices when one credential runs in several places, as it does when a lab is installed from
// one machine's image, and leaves the place on the ring to the process that has run longest.
//
// A neighbour that hears one id from two addresses sends a hint. That proves nothing, and is also what a restart
// at a new address looks like, so the node carries on and asks the other address how long it has run. The link lets
// only the same credential answer. A node that is outranked is set aside: it is a guest for as long as its elder
// keeps answering (journal/decisions/clones.md).
package clones

import (
	"net/netip"
	"slices"
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/wire"
)

const (
	// An elder has its clones ask once in pollGap, all of them together.
	pollGap = time.Second
	// An elder that leaves elderTries asks unanswered, about retryGap apart, is gone.
	elderTries, retryGap = 8, 500 * time.Millisecond
	// answerLife is how old an answer may be, and how long a hint of one address counts as followed up.
	answerLife = 2 * time.Second
	// sightingLife is how long after its next ask was due a clone is still reported.
	sightingLife = 10 * time.Second
	// maxSightings also bounds the pause between a clone's asks, at about a minute.
	maxSightings = 64
	// mendAfter is when a clone that has just been answered will have left the ring.
	mendAfter = 500 * time.Millisecond
	// Any member can give hints, so following them up is limited to hintBurst, and then hintRate a second.
	hintBurst, hintRate = 4, 0.5
)

// Host is what the watch needs of the rest of the node.
type Host interface {
	// StepAside takes the node off the ring, and StepBack lets it seek its place again.
	StepAside(now peer.Time)
	StepBack(now peer.Time)
	// LookUpSelf finds out who has the node's place, and passes that on to Suspect.
	LookUpSelf(now peer.Time)
	// Mend makes the node known again to its neighbours, who may have been given a clone's address.
	Mend(now peer.Time)
}

// Watch is one process's knowledge of the others with its credential.
type Watch struct {
	port *gossip.Port
	host Host
	run  uint64 // tells this process from its clones, and from its own earlier runs

	// Undialable is set while others cannot dial the node. It then yields to any clone that has the place.
	Undialable bool

	elder  netip.AddrPort // to whom it has yielded, while port.SetAside
	askAt  peer.Time
	misses int

	sightings []sighting
	mendAt    peer.Time

	hints    peer.Allowance
	hinted   netip.AddrPort
	hintedAt peer.Time
}

type sighting struct {
	run   uint64
	addr  netip.AddrPort
	until peer.Time
}

// New makes a watch that knows of no clone.
func New(now peer.Time, port *gossip.Port, host Host) *Watch {
	w := &Watch{port: port, host: host, mendAt: peer.Never}
	w.hints = peer.Allowance{Rate: hintRate, Burst: hintBurst}
	w.hints.Spend(now, 0)
	return w
}

// Others lists the addresses at which the credential has lately proved to be running too.
func (w *Watch) Others() (addrs []netip.AddrPort) {
	for _, s := range w.sightings {
		addrs = append(addrs, s.addr)
	}
	return addrs
}

// Hint tells the sender of a message that its id was known at another address.
func (w *Watch) Hint(now peer.Time, m *gossip.Message, other netip.AddrPort) {
	w.port.Send(now, m.ReplyTo, gossip.CloneHint, func(body *wire.Writer) { body.Addr(other) })
}

// Suspect finds out whether a clone runs at an address.
func (w *Watch) Suspect(now peer.Time, addr netip.AddrPort) {
	fresh := addr != w.hinted || now-w.hintedAt > answerLife
	if fresh && addr != w.port.Self.Addr && gossip.Dialable(addr) && w.hints.Allows(now) {
		w.hints.Spend(now, 1)
		w.hinted, w.hintedAt = addr, now
		w.ask(now, addr)
	}
}

// Receive handles any member's hint, and a clone's ask or answer.
func (w *Watch) Receive(now peer.Time, m *gossip.Message) {
	switch m.Kind {
	case gossip.CloneHint:
		if addr := m.Body.Addr(); m.Body.OK() {
			w.Suspect(now, addr)
		}
	case gossip.CloneAsk:
		if asker := readAge(&m.Body); m.Body.OK() && asker.run != w.run {
			w.answer(now, m, asker)
		}
	case gossip.CloneAnswer:
		// The echo shows that the answer was made just now, and for this process.
		a := readAnswer(&m.Body)
		if waited := w.age(now).uptime - a.asker.uptime; m.Body.OK() && a.asker.run == w.run && waited >= 0 && waited <= answerLife {
			w.answered(now, m, a)
		}
	}
}

func (w *Watch) age(now peer.Time) age {
	if w.run == 0 { // most nodes never need one
		w.run = w.port.Rand.Uint64() | 1
	}
	return age{w.run, now - w.port.Started}
}

func (w *Watch) ask(now peer.Time, addr netip.AddrPort) {
	w.port.Send(now, peer.Contact{ID: w.port.Self.ID, Addr: addr}, gossip.CloneAsk, w.age(now).write)
}

func (w *Watch) answer(now peer.Time, m *gossip.Message, asker age) {
	a := answer{own: w.age(now), asker: asker, pause: time.Duration(2+len(w.sightings)) * pollGap, elder: w.elder}
	w.sight(now, m, asker.run, a.pause)
	w.port.Send(now, m.ReplyTo, gossip.CloneAnswer, a.write)
	if !w.port.SetAside && w.outranks(m, asker, a.own) {
		w.ask(now, m.ReplyTo.Addr) // an ask could be an old one, so only an answer counts
	}
}

// outranks compares two ages, of which the other's was read later. So of two that are within a round trip
// of each other, either yields when it asks. Should both do so at once, both soon step back.
func (w *Watch) outranks(m *gossip.Message, other, own age) bool {
	return m.Standing == gossip.Member && (other.uptime >= own.uptime || w.Undialable)
}

func (w *Watch) answered(now peer.Time, m *gossip.Message, a answer) {
	w.sight(now, m, a.own.run, a.pause)
	switch {
	case w.outranks(m, a.own, a.asker):
		w.elder, w.misses, w.askAt = m.ReplyTo.Addr, 0, now+w.jittered(a.pause)
		w.port.WakeAt(w.askAt)
		if !w.port.SetAside {
			w.port.SetAside = true
			w.host.StepAside(now)
		}
	case !gossip.Dialable(a.elder):
	case m.ReplyTo.Addr == w.elder:
		w.elder, w.misses = a.elder, 0 // the elder has yielded in turn; a circle ends at ourselves, who do not answer
	default:
		w.Suspect(now, a.elder)
	}
}

func (w *Watch) sight(now peer.Time, m *gossip.Message, run uint64, pause time.Duration) {
	s := sighting{run, m.From.Addr, now + pause + sightingLife}
	i := slices.IndexFunc(w.sightings, func(known sighting) bool { return known.run == run })
	if i >= 0 {
		w.sightings[i] = s
	} else if len(w.sightings) < maxSightings {
		w.sightings = append(w.sightings, s)
	}
	if met := i < 0 && len(w.sightings) < maxSightings; met || m.Standing != gossip.Clone {
		w.mendAt = min(w.mendAt, now+mendAfter)
		w.port.WakeAt(w.mendAt)
	}
}

// Tick asks the elder whether it is still there.
func (w *Watch) Tick(now peer.Time) {
	w.sightings = slices.DeleteFunc(w.sightings, func(s sighting) bool { return now >= s.until })
	if now >= w.mendAt {
		if w.mendAt = peer.Never; w.port.Standing == gossip.Member {
			w.host.Mend(now)
		}
	}
	w.port.WakeAt(w.mendAt)
	switch {
	case !w.port.SetAside:
		return
	case now < w.askAt:
	case w.misses < elderTries:
		w.misses, w.askAt = w.misses+1, now+w.jittered(retryGap)
		w.ask(now, w.elder)
		if w.misses%3 == 0 { // another clone may have the place by now
			w.host.LookUpSelf(now)
		}
	default:
		w.port.SetAside, w.elder = false, netip.AddrPort{}
		w.host.StepBack(now)
		return
	}
	w.port.WakeAt(w.askAt)
}

// jittered keeps clones that started together from acting together.
func (w *Watch) jittered(d time.Duration) time.Duration {
	return d - time.Duration(w.port.Rand.Int64N(int64(d/2)))
}
