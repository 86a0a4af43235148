package gossip

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/upkeep"
	"driftwood/internal/wire"
)

const (
	// minPatience spaces the retries of gossip, so that a busy machine's pause is not taken for silence.
	minPatience = 250 * time.Millisecond
	// StartUp is for how long a link that has started challenges hellos, and a little more.
	StartUp = 4500 * time.Millisecond
	// arrival outlasts the start of a whole fleet.
	arrival = 2 * time.Minute
	// lonelyWait is how long a node that gets no answer from anybody blames itself, and not its peers.
	lonelyWait = 10 * time.Second
	// maxExchange is the IP bytes of the largest request and reply, with a handshake.
	maxExchange = 2000
)

// Port is one node's end of the overlay's gossip, shared by its layers.
type Port struct {
	Self      peer.Info
	Standing  Standing
	SetAside  bool // it is a guest because a clone has its place
	Advertise netip.AddrPort
	Started   peer.Time
	RanBefore bool
	MayStore  bool
	Round     time.Duration
	Rand      *rand.Rand
	Sender    peer.Sender
	SendTap   func(to netip.AddrPort, datagram []byte)
	Tag       func(text []byte) uint32
	Peers     *rpc.Peers
	Ceiling   *upkeep.Ceiling

	// Thronged, if set, reports whether a large boom goes on.
	Thronged func(peer.Time) bool

	// Card ends every reply of the keepers' view, and each request to a peer of which TakesCard holds.
	Card      peer.Card
	TakesCard func(ring.ID) bool

	// Fingered is the finger requests that the node takes gladly. Without it the first nodes of a fleet become everybody's fingers.
	Fingered peer.Allowance
	// Visited is the calls of strangers that it takes gladly in its first minutes. Without it those nodes are on every newcomer's way.
	Visited  peer.Allowance
	Credit   Credit
	Boom     Boom
	Loss     Loss
	LinkLoss Loss          // leaves out peers that have just restarted, and so may have been down
	Traffic  [Kinds]uint64 // IP bytes, sent plus received

	// Alarm is the earliest time that a layer has asked to be woken at.
	Alarm peer.Time

	// ShakenUntil is until when silence is likelier to come from a cut or an outage than from loss.
	ShakenUntil peer.Time

	// Answered is when the latest request left that has been answered.
	Answered peer.Time

	buffer wire.Writer
	taps   []openTap
}

// WakeAt asks for a tick no later than at. Each tick clears the alarm, so layers ask again then.
func (p *Port) WakeAt(at peer.Time) { p.Alarm = min(p.Alarm, at) }

// Restarting reports whether the node is in the first seconds after a restart.
func (p *Port) Restarting(now peer.Time) bool { return p.RanBefore && now-p.Started < StartUp }

// Arriving reports whether the node is in the first minutes of its first run, when its whole neighbourhood may be new and still changing.
func (p *Port) Arriving(now peer.Time) bool { return !p.RanBefore && now-p.Started < arrival }

// IsThronged is Thronged, or false.
func (p *Port) IsThronged(now peer.Time) bool { return p.Thronged != nil && p.Thronged(now) }

// Patience is how long gossip waits for a reply from a campus.
func (p *Port) Patience(campus peer.Campus) time.Duration {
	return max(minPatience, p.Peers.Timeout(campus))
}

// Blames reports whether a peer's silence since a time is the peer's own. It is if others have answered requests
// that left well after. So a node that is late, or behind a long queue, blames nobody.
func (p *Port) Blames(now, since peer.Time) bool {
	return p.Answered > since+(now-since)/2 || now-since > lonelyWait && !p.Peers.Congested(now)
}

// Affords reports whether the node may do more than its calm rounds, for which the ceiling always keeps room.
// It may not in an overload.
func (p *Port) Affords(now peer.Time, priority upkeep.Priority) bool {
	return p.Ceiling.Fits(now, priority, maxExchange) && !p.Peers.Congested(now)
}

// GrantHaste reports whether an exchange with a neighbour may begin out of turn. The ring's floor pays for the first few dozen,
// so a node without room still fills its views, and hears of a death, in seconds.
func (p *Port) GrantHaste(now peer.Time, stranger bool) bool {
	const checkBytes = 150
	bytes := checkBytes
	if stranger {
		bytes += upkeep.Handshake
	}
	return !p.Peers.Congested(now) && p.Ceiling.Affords(now, upkeep.Ring, maxExchange) && p.Ceiling.Grant(now, upkeep.Ring, bytes)
}

// Spares reports whether this node is a guest, and a member has said that it is short of room. A few members may have hundreds of guests,
// so those then leave out all that their users can do without.
func (p *Port) Spares(now peer.Time, member ring.ID) bool {
	return p.Standing == Guest && p.Ceiling != nil && p.Ceiling.WasShort(now, member)
}

func (p *Port) short(now peer.Time, priority upkeep.Priority) bool {
	return p.Ceiling != nil && !p.Ceiling.Fits(now, priority, maxExchange)
}

// Stamp is what the header of a message sent now will carry.
func Stamp(now peer.Time) uint16 { return uint16(now / time.Millisecond) }

// Send sends a message whose body is written by body, which may be nil.
func (p *Port) Send(now peer.Time, to peer.Contact, kind Kind, body func(*wire.Writer)) {
	p.Count(now, kind, p.send(now, to, Header{Kind: kind, Stamp: Stamp(now)}, body))
}

// Reply answers a request.
func (p *Port) Reply(now peer.Time, request *Message, body []byte) {
	header := Header{Kind: request.Kind + 1, Stamp: request.Stamp}
	p.Count(now, header.Kind, p.send(now, request.ReplyTo, header, func(w *wire.Writer) { w.Raw(body) }))
}

func (p *Port) send(now peer.Time, to peer.Contact, header Header, body func(*wire.Writer)) int {
	header.Standing, header.Role, header.Advertised = p.Standing, p.Self.Role, p.Advertise
	header.SentTo = AddrHash(to.Addr, header.Stamp)
	header.Crowded = !p.Fingered.Allows(now) || !p.Visited.Allows(now) && p.IsThronged(now) || p.short(now, upkeep.Puts)
	header.Young, header.Restarting = now-p.Started < time.Minute, p.Restarting(now)
	if p.SetAside {
		header.Standing = Clone
	}
	header.HasCard = header.Kind == KeeperReply || header.Kind == Keeper && p.TakesCard != nil && p.TakesCard(to.ID)
	p.buffer = p.buffer[:0]
	header.write(&p.buffer)
	if body != nil {
		body(&p.buffer)
	}
	if header.HasCard {
		p.Card.Write(&p.buffer)
	}
	return p.Sender.Send(now, to, p.buffer)
}

// Open reads a message's header into m, and accounts for its bytes and its round trip.
// It reports false for a message that is malformed, or not its sender's to send.
func (p *Port) Open(now peer.Time, from peer.Identity, message []byte, m *Message) bool {
	*m = Message{ReplyTo: from.Contact, MayStore: from.MayStore, Body: *wire.NewReader(message)}
	if m.Header.read(&m.Body); m.HasCard {
		m.detachCard()
	}
	if !m.Body.OK() || !m.Kind.mayComeFrom(from.ID == p.Self.ID) {
		return false
	}
	if !from.MayStore {
		m.Role = peer.Role{} // whatever it claims
	}
	m.From = peer.Info{Contact: from.Contact, Campus: from.Campus, Role: m.Role}
	if m.Advertised.IsValid() {
		m.From.Addr = m.Advertised
	}
	m.Refused = !m.Answers() && p.Ceiling != nil && !p.Ceiling.FitsAnswer(now, upkeep.Ring, maxExchange)
	if m.Refused {
		m.Refused = !p.Ceiling.GrantAnswer(now, upkeep.Ring, 2*from.Cost)
	}
	if shookHands := from.Cost > len(message)+upkeep.Handshake/4; shookHands && !m.Answers() && p.Arriving(now) {
		p.Visited.Spend(now, 1)
	}
	p.Count(now, m.Kind, from.Cost)
	if m.Kind.isReply() {
		took := time.Duration(Stamp(now)-m.Stamp) * time.Millisecond
		if from.Welcomed < now-took || took < minPatience { // else it may have waited for a handshake whose first hello was lost
			p.Peers.NoteRoundTrip(now, from, took)
		}
		p.Answered = max(p.Answered, now-took)
		if !p.RanBefore || now-p.Started > arrival { // else the fleet may only have restarted
			p.Boom.note(now, m)
		}
	}
	return true
}

// Count charges the bytes of a message, or those that went round the link on behalf of one.
func (p *Port) Count(now peer.Time, kind Kind, bytes int) {
	p.Traffic[kind] += uint64(bytes)
	if p.Ceiling != nil {
		p.Ceiling.ChargeGossip(now, bytes)
	}
}
