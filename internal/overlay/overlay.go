// Package overlay keeps a Chord ring by gossip alone. Its sub-packages are its layers:
//
//	sampling   a stream of random members, which feeds
//	tman       T-Man, which pulls successors, predecessors and fingers toward correct, by which
//	chord      picks the next hop, as
//	lookup     takes a key to its owner.
//	keepers    is one more T-Man view, of the members that store blobs,
//	roster     another, of the homes on the node's own campus,
//	reach      decides whether the node has a place on the ring at all, and
//	clones     whether another process with its credential has the better claim to that place.
//
// This package joins them into one peer.Layer, and holds what a round does.
package overlay

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"driftwood/internal/overlay/chord"
	"driftwood/internal/overlay/clones"
	"driftwood/internal/overlay/gossip"
	"driftwood/internal/overlay/keepers"
	"driftwood/internal/overlay/lookup"
	"driftwood/internal/overlay/reach"
	"driftwood/internal/overlay/roster"
	"driftwood/internal/overlay/sampling"
	"driftwood/internal/overlay/tman"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// sleepGap is how late a tick must be for the node to conclude that it has slept.
// It is about when neighbours give up on it.
const sleepGap = 1500 * time.Millisecond

// readyWait is how long a node that has met a member may wait for its place and its first list of keepers.
// After that it serves its user all the same, and has others look up for it until it has its place.
const readyWait = time.Second

// Overlay is one node's part in the ring. It is a peer.Layer.
type Overlay struct {
	port      gossip.Port
	samples   *sampling.View
	reservoir sampling.Reservoir
	table     *chord.Table
	router    *lookup.Router
	keepers   *keepers.Keepers
	roster    *roster.Roster
	reach     *reach.Tester
	clones    *clones.Watch

	role      peer.Role // as asked for; a guest cannot keep
	sendProbe func(netip.AddrPort, []byte)
	owns      func(netip.AddrPort) bool
	young     func(ring.ID)
	silent    func(ring.ID)
	seeds     seeds
	taps      taps
	door      door

	round     uint64
	roundAt   peer.Time
	seekAt    peer.Time // when a node that knows nobody next looks
	now       peer.Time // of the latest call
	knocks    int       // that it may still make in this round
	routable  bool
	readyBy   peer.Time
	ready     bool
	known     [3]tman.Table
	lookingUp bool // a guest is looking up the keepers after it

	relaysUntil peer.Time // see Relays
}

// New makes a node that will start to gossip at its first tick.
func New(now peer.Time, config Config) *Overlay {
	o := &Overlay{role: config.Role, sendProbe: config.SendProbe, owns: config.Owns, young: config.Young, silent: config.Silent, now: now, roundAt: now, seekAt: now, readyBy: peer.Never}
	o.port = gossip.Port{
		Self:      peer.Info{Contact: peer.Contact{ID: config.ID, Addr: cmp.Or(config.Advertise, config.Listen)}, Campus: config.Campus, Role: config.Role},
		Advertise: config.Advertise, Started: now, RanBefore: len(config.Remembered) > 0, MayStore: config.MayStore, Alarm: now,
		Round: cmp.Or(config.Round, DefaultRound), Rand: config.Rand, Sender: config.Sender, SendTap: config.SendTap, Tag: config.Tag, Peers: config.Peers,
		Ceiling: config.Ceiling, Answered: now, ShakenUntil: now,
	}
	o.seeds = newSeeds(&config)
	o.taps, o.door = newTaps(), newDoor()
	if o.seeds.none() {
		o.port.Standing = gossip.Member
	}
	wiring := (*wiring)(o)
	o.samples = sampling.New(&o.port, wiring, &o.reservoir)
	o.table = chord.New(now, &o.port, wiring)
	o.keepers = keepers.New(&o.port, wiring, wiring.guide, config.Remembered)
	o.roster = roster.New(now, &o.port, wiring, config.Private)
	o.roster.Recall(now, config.Date, config.Roster)
	o.router = lookup.New(lookup.Config{
		Self: o.Self, Routes: o.table, Window: o.keepers.Window, Sender: config.Lookups, Peers: config.Peers, Rand: config.Rand,
		Ceiling: config.Ceiling, IPv6: config.IPv6,
	})
	o.reach = reach.New(now, &o.port, wiring)
	o.clones = clones.New(now, &o.port, wiring)
	o.port.Thronged = o.isThronged
	o.recall(now, config.Remembered)
	if o.seeds.none() {
		o.table.Ring.Found()
		o.readyBy = now
		o.settle(now)
	}
	return o
}

// Receive handles a member's message.
func (o *Overlay) Receive(now peer.Time, from peer.Identity, message []byte) {
	var m gossip.Message
	if !o.port.Open(now, from, message, &m) {
		return
	}
	o.noteTime(now)
	if m.Answers() { // or the node would wake for the request's timeout all the same
		defer o.advance(now)
	}
	if m.Kind.OfRoster() { // the other views do not hear of it, or homes would be everybody's fingers
		o.roster.Receive(now, &m)
		return
	}
	if m.Kind == gossip.ShuffleReply && !o.routable {
		o.takeReferrals(now, &m)
		o.settle(now)
		return
	}
	wasLonely := o.routable && o.lonely()
	if m.From.ID != o.port.Self.ID {
		o.heard(now, &m)
	}
	switch m.Kind {
	case gossip.Notice:
		o.table.Ring.TakeNotice(now, &m)
		o.keepers.TakeNotice(now, &m)
	case gossip.CloneHint, gossip.CloneAsk, gossip.CloneAnswer:
		o.clones.Receive(now, &m)
	case gossip.Shuffle, gossip.ShuffleReply:
		o.greet(now, &m)
		if o.samples.Receive(now, &m); m.Kind == gossip.ShuffleReply {
			o.seeds.takeAssignment(&m)
		}
	case gossip.Keeper, gossip.KeeperReply, gossip.Copy, gossip.CopyReply, gossip.CopyNews:
		if o.keepers.Receive(now, &m); !o.ready {
			o.findKeepers(now)
		}
	case gossip.DialAsk, gossip.DialRelay, gossip.DialSent, gossip.DialDone:
		// A node can do nothing before its first test, and after a mass start nobody has room for a minute.
		if !m.Refused || m.Kind == gossip.DialSent || m.Standing == gossip.Untested {
			o.reach.Receive(now, &m)
		}
	case gossip.DialCheck, gossip.DialChecked:
		if !m.Refused || m.Kind == gossip.DialChecked {
			o.reach.Receive(now, &m)
		}
	default:
		o.table.Receive(now, &m)
	}
	if wasLonely {
		o.findKeepers(now)
	}
	o.settle(now)
}

// heard lets every table take the sender's own word about itself.
func (o *Overlay) heard(now peer.Time, m *gossip.Message) {
	// A hint draws no hint, or two machines with two addresses each would never stop.
	if known, ok := o.displacedBy(m); ok && known.Addr != m.From.Addr && m.Kind != gossip.CloneHint {
		o.clones.Hint(now, m, known.Addr)
	}
	if o.port.Standing == gossip.Member {
		o.table.Ring.Heard(now, m)
	}
	// A peer that answers anything may fill a slot for nothing. But keepers should be fingers no more often than others.
	ofKeepers := m.Kind >= gossip.Keeper && m.Kind <= gossip.CopyReply || m.Kind == gossip.CopyNews || m.Kind == gossip.Notice
	if m.Kind == gossip.FingerReply || !m.Crowded && !ofKeepers {
		o.table.Fingers.Heard(now, m)
	}
	if m.Standing == gossip.Guest {
		o.samples.Drop(m.From.ID)
	} else if m.Standing == gossip.Member && m.Kind == gossip.ShuffleReply {
		o.reservoir.Answered(m.From.Contact)
	}
	if m.Standing == gossip.Member && m.Answers() && o.port.Standing == gossip.Member {
		o.seeds.heard(m.ReplyTo)
	}
	if m.Standing == gossip.Untested || m.Standing == gossip.Member && !o.routable {
		o.seeds.caller = m.ReplyTo
	}
	if m.Young && o.young != nil {
		o.young(m.From.ID)
	}
	o.keepers.Heard(now, m)
	o.roster.Heard(now, m)
	o.reach.Heard(now, m)
}

// displacedBy finds the entry that a message is about to overwrite or remove. A member talks to its ring
// neighbours in every round, so they are witnesses enough. A guest may talk only to a keeper.
func (o *Overlay) displacedBy(m *gossip.Message) (peer.Info, bool) {
	if m.Standing == gossip.Guest && o.port.Self.Keeper {
		list := o.keepers.Current().List
		if i := slices.IndexFunc(list, func(k peer.Info) bool { return k.ID == m.From.ID }); i >= 0 {
			return list[i], true
		}
	}
	if e := o.table.Ring.Members().Find(o.port.Self.ID, m.From.ID); e != nil {
		return e.Info, m.Standing == gossip.Member || m.Standing == gossip.Guest
	}
	return peer.Info{}, false
}

// IsProbe picks out the datagrams that go to ReceiveProbe, and not to the link.
func IsProbe(datagram []byte) bool { return reach.IsProbe(datagram) }

// ReceiveProbe handles what another node's Config.SendProbe sent, or what anybody forged.
func (o *Overlay) ReceiveProbe(now peer.Time, datagram []byte) {
	o.noteTime(now)
	o.reach.ReceiveProbe(now, datagram)
	o.settle(now)
}

// Deadline is when Tick must next be called.
func (o *Overlay) Deadline() peer.Time { return o.port.Alarm }

// Tick does what has fallen due.
func (o *Overlay) Tick(now peer.Time) {
	if now < o.port.Alarm {
		return
	}
	o.noteTime(now)
	o.advance(now)
}

// advance does what is due, and finds the next deadline anew.
func (o *Overlay) advance(now peer.Time) {
	o.port.Alarm = peer.Never
	o.clones.Tick(now)
	o.insist(now)
	o.reach.Tick(now)
	if o.port.Standing == gossip.Member {
		o.table.Ring.Tick(now)
	}
	if o.routable {
		o.table.Fingers.Tick(now)
		o.keepers.Tick(now)
	}
	o.roster.Tick(now)
	if now >= o.roundAt {
		o.doRound(now)
	}
	o.port.WakeAt(o.roundAt)
	o.settle(now)
}

// noteTime notices that the node has slept, before any timeout can blame a neighbour for it.
func (o *Overlay) noteTime(now peer.Time) {
	slept := now-max(o.port.Alarm, o.now) > sleepGap
	o.now = now
	if slept {
		o.refresh(now)
		o.reach.Retest(now)
	}
}

// refresh makes the node known again to those who list it.
func (o *Overlay) refresh(now peer.Time) {
	o.table.Ring.Refresh(now)
	o.table.Fingers.Forgive()
	o.keepers.Refresh(now)
}

// settle follows up every event, and sees if the node is ready.
func (o *Overlay) settle(now peer.Time) {
	if o.port.Standing == gossip.Untested {
		return
	}
	o.seek(now)
	if o.readyBy == peer.Never && !o.lonely() {
		o.readyBy = now + readyWait
	}
	if !o.routable && (o.table.Placed() || o.Guest() && !o.lonely() || now >= o.readyBy) {
		o.routable, o.roundAt, o.seeds.tried = true, now, nil
		o.port.WakeAt(now)
		o.findKeepers(now)
	}
	if o.routable {
		o.keepers.Keep(now, o.port.Self.Keeper && o.table.Placed())
	}
	if !o.ready {
		o.ready = now >= o.readyBy || o.routable && !o.keepers.Busy() && !o.lookingUp
		o.port.WakeAt(max(o.readyBy, now+time.Millisecond))
	}
}

// Lookup finds the first live member at or after target, and with withWindow the keepers from there on.
// It calls done exactly once, within two seconds, and perhaps before it returns.
func (o *Overlay) Lookup(now peer.Time, target ring.ID, withWindow bool, done func(peer.Time, peer.Found)) {
	o.noteTime(now)
	o.router.Lookup(now, target, withWindow, func(now peer.Time, found peer.Found) {
		if !found.OK {
			o.reach.Doubt(now)
		}
		done(now, found)
	})
}

// AskForIPv6 is a lookup whose owner gives its IPv6 address, if it has one. It calls done as Lookup does.
func (o *Overlay) AskForIPv6(now peer.Time, id ring.ID, done func(peer.Time, peer.Found)) {
	o.noteTime(now)
	o.router.AskForIPv6(now, id, done)
}

// Search finds where a member is, or else the first live one after its id. It calls done as Lookup does.
func (o *Overlay) Search(now peer.Time, id ring.ID, done func(peer.Time, peer.Found)) {
	o.noteTime(now)
	o.router.Search(now, id, done)
}

// Router is the layer that carries lookups.
func (o *Overlay) Router() peer.Layer { return o.router }

// SetRole declares the node's part in storage. A guest is no keeper, whatever it declares.
func (o *Overlay) SetRole(now peer.Time, role peer.Role) {
	o.noteTime(now)
	o.role = role
	o.applyRole(now)
	o.settle(now)
}

// SetCard declares what the node tells the keepers in its view. Unless that is urgent, each hears of it at their next exchange.
func (o *Overlay) SetCard(now peer.Time, card peer.Card, urgent bool) {
	o.noteTime(now)
	o.keepers.Show(now, card, urgent)
}

func (o *Overlay) applyRole(now peer.Time) {
	role := o.role
	role.Keeper = role.Keeper && !o.Guest()
	if role != o.port.Self.Role {
		o.port.Self.Role = role
		o.keepers.Refresh(now)
		o.roster.Tick(now)
	}
}

// Doubt says that a peer was silent. The overlay checks for itself.
func (o *Overlay) Doubt(now peer.Time, id ring.ID) {
	o.noteTime(now)
	o.table.Doubt(now, id)
	o.keepers.Doubt(now, id)
	o.roster.Doubt(now, id)
	o.settle(now)
}

// Forget takes a revoked member out of every table. It cannot come back, since the link refuses its messages.
func (o *Overlay) Forget(now peer.Time, id ring.ID) {
	o.noteTime(now)
	o.samples.Drop(id)
	o.reservoir.Drop(id)
	o.table.Ring.Drop(now, id)
	o.table.Fingers.Drop(now, id)
	o.keepers.Drop(now, id)
	o.roster.Drop(now, id)
	o.settle(now)
}

// NetworkChanged has the node test again whether it can be dialled. It would notice by itself, but later.
func (o *Overlay) NetworkChanged(now peer.Time) { o.reach.Retest(now) }
