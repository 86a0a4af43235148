package topology

import (
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// A walk is T-Man's descent at the pace of round trips: ask a peer for the nearest that it knows before
// us, and go straight on to that one. It is how a newcomer finds its place, and how two rings find each other.
type walk struct {
	running  bool
	asked    peer.Contact
	fallback peer.Info // whom to ask if that one is silent
	deadline peer.Time
	steps    int
	began    peer.Time
	knocked  bool // a first step has gone to a peer that is probably dead
}

const (
	// maxSteps ends a walk that a liar leads on. An honest one takes about five.
	maxSteps = 32
	// walkBatch is how many neighbours a step offers on each side. Most steps are far from the goal.
	walkBatch = 2
	// calmAfter is how long a node's successor must stand before a change is remarkable.
	calmAfter = 10 * time.Second
	// walkPause limits the walks that others can set off.
	walkPause = 3 * time.Second
)

// Walk starts a walk from a peer, unless one is running.
func (t *Topology) Walk(now peer.Time, from peer.Info) {
	if !t.walk.running {
		t.walk.steps, t.walk.began = 0, now
		t.step(now, from, peer.Info{})
	}
}

// Knock sends a walk's first step to a peer that will probably not answer. If it does, the walk goes on.
func (t *Topology) Knock(now peer.Time, to peer.Contact) {
	t.walk.knocked = true
	t.sendStep(now, to)
}

func (t *Topology) step(now peer.Time, to, fallback peer.Info) {
	w := &t.walk
	w.running, w.asked, w.fallback = true, to.Contact, fallback
	w.steps++
	w.deadline = now + t.port.Patience(to.Campus)
	t.port.WakeAt(w.deadline)
	t.sendStep(now, to.Contact)
}

func (t *Topology) sendStep(now peer.Time, to peer.Contact) {
	q := t.ring.request(now)
	t.port.Send(now, to, gossip.Walk, q.write)
}

func (t *Topology) tickWalk(now peer.Time) {
	switch w := &t.walk; {
	case !w.running:
	case now < w.deadline:
		t.port.WakeAt(w.deadline)
	case w.fallback.ID != 0:
		t.step(now, w.fallback, peer.Info{})
	default:
		w.running = false
	}
}

// walkOn takes the next step after a reply, if that has somebody nearer than its sender.
func (t *Topology) walkOn(now peer.Time, m *gossip.Message, p *reply) {
	w, self := &t.walk, t.port.Self.ID
	switch {
	case w.running && (w.asked.ID == m.From.ID || w.asked.ID == 0):
	case !w.running && w.knocked:
		w.knocked, w.steps, w.began = false, 0, now
	default:
		return
	}
	best, second := m.From, m.From
	for _, d := range p.offers {
		switch distance := d.ID.DistanceTo(self); {
		case distance == 0 || t.graves.Refuses(&d):
		case distance < best.ID.DistanceTo(self):
			best, second = d.Info, best
		case distance < second.ID.DistanceTo(self):
			second = d.Info
		}
	}
	if second.ID == m.From.ID {
		second = peer.Info{}
	}
	w.running = false
	if best.ID != m.From.ID && t.ring.verified.find(self, best.ID) == nil && w.steps < maxSteps {
		t.step(now, best, second)
	}
}

// offerSteps adds the two entries nearest before the asker.
func (p *reply) offerSteps(asker ring.ID, tables ...table) {
	var best, second *entry
	for _, t := range tables {
		for i := range t {
			switch e, distance := &t[i], t[i].ID.DistanceTo(asker); {
			case distance == 0 || !e.trusted() || best != nil && e.ID == best.ID:
			case best == nil || distance < best.ID.DistanceTo(asker):
				best, second = e, best
			case second == nil || distance < second.ID.DistanceTo(asker):
				second = e
			}
		}
	}
	for _, e := range [...]*entry{best, second} {
		if e != nil {
			p.offer(e.Descriptor)
		}
	}
}

// noteSuccessor watches for a stranger: a peer that is no newcomer, yet displaces our live successor.
// Then two rings are meeting. They would zip up from that one point in O(N) rounds, so the stranger is
// named to a random peer, which starts another meeting elsewhere (Shafaat, Ghodsi and Haridi, 2009).
func (t *Topology) noteSuccessor(now peer.Time, m *gossip.Message, former entry) {
	if t.ring.Len() == 0 || t.ring.verified[0].ID == former.ID {
		return
	}
	calm := t.placed && now-t.placedAt > calmAfter
	if calm && m.Old && former.ID != 0 && former.trusted() && t.port.Rand.IntN(2) == 0 {
		t.stranger = gossip.Descriptor{Info: m.From, Heard: now}
	}
	t.successorAt = now
}

// TellOfStranger names the latest stranger, if there is one, to a peer.
func (t *Topology) TellOfStranger(now peer.Time, to peer.Contact) {
	if t.stranger.ID != 0 {
		stranger := []gossip.Descriptor{t.stranger}
		t.stranger = gossip.Descriptor{}
		t.port.Send(now, to, gossip.Stranger, func(w *wire.Writer) { gossip.WriteDescriptors(w, now, stranger) })
	}
}

func (t *Topology) receiveStranger(now peer.Time, m *gossip.Message) {
	named := gossip.ReadDescriptors(&m.Body, now, 1)
	merged := now-t.successorAt < calmAfter // the rings have already met here
	if m.Body.OK() && len(named) == 1 && t.placed && !merged && now-t.walk.began > walkPause {
		t.Walk(now, named[0].Info)
	}
}
