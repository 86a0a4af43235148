package gossip

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/rpc"
	"driftwood/internal/wire"
)

const (
	// oldAfter is well past the time that a newcomer needs to find its neighbours.
	oldAfter = 30 * time.Second
	// minPatience spaces the retries of gossip, so that eight misses in a row mean two seconds of silence.
	minPatience = 250 * time.Millisecond
)

// Port is one node's end of the overlay's gossip, shared by its layers.
type Port struct {
	Self      peer.Info
	Standing  Standing
	SetAside  bool // it is a guest because a clone has its place
	Advertise netip.AddrPort
	Started   peer.Time
	Round     time.Duration
	Rand      *rand.Rand
	Sender    peer.Sender
	Peers     *rpc.Peers

	Budget   Budget
	Crowding Crowding
	Credit   Credit
	Traffic  [Kinds]uint64 // IP bytes, sent plus received

	// Alarm is the earliest time that a layer has asked to be woken at.
	Alarm peer.Time

	buffer wire.Writer
}

// WakeAt asks for a tick no later than at. Each tick clears the alarm, so layers ask again then.
func (p *Port) WakeAt(at peer.Time) { p.Alarm = min(p.Alarm, at) }

// Patience is how long gossip waits for a reply from a campus.
func (p *Port) Patience(campus peer.Campus) time.Duration {
	return max(minPatience, p.Peers.Timeout(campus))
}

// strained reports whether the node is a keeper that has lately spent more than its share. A keeper's view
// cannot wait for the budget, and storage's upkeep comes on top, so it turns away those who want a finger.
func (p *Port) strained(now peer.Time) bool {
	return p.Self.Keeper && p.Budget.strainAt(now) > minStrain
}

// Saving reports whether the node should make up for a burst by asking less. A newcomer has tables to fill first.
func (p *Port) Saving(now peer.Time) bool { return p.old(now) && p.strained(now) }

func (p *Port) old(now peer.Time) bool { return now-p.Started > oldAfter }

// Stamp is what the header of a message sent now will carry.
func Stamp(now peer.Time) uint16 { return uint16(now / time.Millisecond) }

// Send sends a message whose body is written by body, which may be nil. It returns the IP bytes that it cost.
func (p *Port) Send(now peer.Time, to peer.Contact, kind Kind, body func(*wire.Writer)) int {
	return p.send(now, to, kind, Stamp(now), body)
}

// Reply answers a request.
func (p *Port) Reply(now peer.Time, request *Message, body func(*wire.Writer)) {
	p.send(now, request.ReplyTo, request.Kind+1, request.Stamp, body)
}

func (p *Port) send(now peer.Time, to peer.Contact, kind Kind, stamp uint16, body func(*wire.Writer)) int {
	header := Header{
		Kind: kind, Standing: p.Standing, Role: p.Self.Role,
		Old:     p.old(now),
		Crowded: p.Crowding.crowded() || p.strained(now),
		// Only half of the messages ask, or all who point here would leave at once.
		ReplaceMe: p.Crowding.overrun() && p.Rand.IntN(2) == 0,
		Stamp:     stamp, SentTo: AddrHash(to.Addr, stamp), Advertised: p.Advertise,
	}
	if p.SetAside {
		header.Standing = Clone
	}
	p.buffer = p.buffer[:0]
	header.write(&p.buffer)
	if body != nil {
		body(&p.buffer)
	}
	cost := p.Sender.Send(now, to, p.buffer)
	p.charge(now, kind, cost)
	return cost
}

// Open reads a message's header into m, and accounts for its bytes and its round trip.
// It reports false for a message that is malformed, or not its sender's to send.
func (p *Port) Open(now peer.Time, from peer.Identity, message []byte, m *Message) bool {
	*m = Message{ReplyTo: from.Contact, MayStore: from.MayStore, Body: *wire.NewReader(message)}
	m.Header.read(&m.Body)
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
	p.charge(now, m.Kind, from.Cost)
	if m.Kind.isReply() {
		p.Peers.NoteRoundTrip(now, from, time.Duration(Stamp(now)-m.Stamp)*time.Millisecond)
	}
	return true
}

func (p *Port) charge(now peer.Time, kind Kind, bytes int) {
	p.Traffic[kind] += uint64(bytes)
	p.Budget.spend(now, bytes)
}
