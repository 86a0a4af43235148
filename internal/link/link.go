// Package link turns datagrams into messages between members. Like a peer.Layer it does no I/O, and
// it needs no timer either.
//
// A signed hello and a welcome agree on a key, and tie it to one address. A public message, such as
// gossip, rides in the hello and costs no extra round trip; any other waits for the welcome, and is
// encrypted. Messages may be lost or reordered. A stranger's, a replayed or a malformed datagram is not
// delivered and draws no reply larger than itself. docs/reference/protocol.md has the exact limits of that.
package link

import (
	"io"
	"net/netip"
	"time"

	"driftwood/internal/member"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// Config is what a link is made of.
type Config struct {
	Credential member.Credential
	Suite      Suite
	// Random must never fail, nor repeat itself after a restart.
	Random io.Reader
	// Wall reads the calendar clock, which may be wrong and may jump.
	Wall func(now peer.Time) time.Time
	// Addresses are those at which the node knows that it can be called. With none it answers at any.
	Addresses []netip.AddrPort
	// Trusted are the addresses that the operator has given. Whoever has one is believed not to pass calls on,
	// nor to lie about where it sees us.
	Trusted []netip.AddrPort
	// Records, if set, is where the link keeps its sessions, and finds those of the last process.
	Records Records
}

// A Port takes what comes out of a link. It must not keep the bytes that it is given.
type Port interface {
	Transmit(to netip.AddrPort, datagram []byte)
	// IsPublic reports whether a message may be overheard, and taken from an address that is not proved.
	IsPublic(message []byte) bool
	// IsForKeepers reports whether a message, which is not public, is dropped unless its receiver may store.
	IsForKeepers(message []byte) bool
	// Deliver may call Send, but not Receive.
	Deliver(now peer.Time, from peer.Identity, message []byte)
}

// Stats counts what a link has done since it was made.
type Stats struct {
	Sessions   int    // open now
	Resumed    int    // taken over from the last process
	Handshakes uint64 // sessions opened, from either side
	Challenges uint64 // hellos that had to come again with a cookie: many mean a wrong clock
	Bounces    uint64 // our datagrams that came back because the peer had lost the session
	Rejected   uint64 // datagrams that were malformed, forged, replayed or not for us

	ClockAhead time.Duration // of most recent callers' clocks; negative if behind
	// A node that nobody can call learns of its clock only from the latest welcome. WelcomedExpired says that a member has taken
	// our certificate, and WelcomerExpired that it has shown its own, though by our clock that one ended long ago.
	WelcomedExpired, WelcomerExpired bool

	// Refusals counts the hellos that were turned down since a peer last welcomed us, and Refusal is
	// the latest reason. Anyone who can see our hellos can forge these.
	Refusals int
	Refusal  Refusal
}

// Link is one node's end of all its sessions. Calls must not be concurrent.
type Link struct {
	Config
	// Keys is changed only through TakeKeys.
	Keys member.Keyring

	sessions table
	kept     kept
	calls    []*call
	greeting map[sessionID]*greeting // for new sessions, until the caller shows that it has the key
	held     []heldHello             // the oldest first
	gate     gate
	own      ownPlaces
	campuses map[peer.Campus]string
	revoked  map[ring.ID]bool
	lapsed   member.Expiry
	stats    Stats
	skew     skew

	nextSweep peer.Time
	out       wire.Writer // the datagram being sent
	opened    []byte      // the message being delivered
}

// New returns a link that has no sessions.
func New(now peer.Time, config Config) *Link {
	l := &Link{
		Config:   config,
		sessions: newTable(),
		greeting: map[sessionID]*greeting{},
		campuses: map[peer.Campus]string{},
	}
	l.gate = newGate(config.Suite, l.randomKey(), l.stamp(now))
	l.SetAddresses(config.Addresses)
	l.Keys.Take(config.Credential.Doors)
	if config.Records != nil {
		l.resume(now, config.Records)
	}
	return l
}

// Stats returns the counts so far.
func (l *Link) Stats() Stats {
	stats := l.stats
	stats.Sessions, stats.ClockAhead = l.sessions.len(), l.skew.median()
	return stats
}

// CallersWall is the time by the clocks of most members that have called lately. It takes three of them.
func (l *Link) CallersWall(now peer.Time) (_ time.Time, isKnown bool) {
	return l.Wall(now).Add(-l.skew.median()), l.skew.isKnown()
}

// Renew makes later handshakes show a newer certificate of the same id and key.
func (l *Link) Renew(c member.Certificate) { l.Credential.Certificate = c }

// Met reports whether the link has a session with a peer, at that address.
func (l *Link) Met(now peer.Time, with peer.Contact) bool {
	for s := range l.sessions.with(with.ID) {
		if s.addr == endpointOf(with.Addr) && now-s.heardAt <= idleLimit && s.proved && !s.lost {
			return true
		}
	}
	return false
}

// Calling reports whether some hello may yet be answered, and whether one has lately had a challenge but no welcome.
// Somebody is there then, though the handshake may take several tries on a slow link.
func (l *Link) Calling(now peer.Time) (waiting, challenged bool) {
	for _, c := range l.calls {
		waiting, challenged = waiting || !c.over(now), challenged || c.latelyChallenged(now)
	}
	return waiting, challenged
}

// Send transmits a message of 1 to MaxSealed bytes, which only the member to.ID will accept.
// It returns the IP bytes that it cost, or will once it has left. A link does not deliver to itself,
// but does to a clone: another process with the same credential.
func (l *Link) Send(now peer.Time, to peer.Contact, message []byte, port Port) int {
	if len(message) == 0 || len(message) > MaxSealed {
		panic("link: message size out of range")
	}
	l.sweep(now)
	if l.revoked[to.ID] {
		return 0
	}
	met := false
	for s := range l.sessions.with(to.ID) {
		if s.addr != endpointOf(to.Addr) || now-s.heardAt > idleLimit {
			continue
		}
		if met = true; s.lost {
			continue
		}
		if !s.mayHear(message, port) {
			return 0
		}
		if cost, sent := l.sendSealed(now, s, to.Addr, message, port); sent {
			return cost
		}
		if s.next == 0 { // A bare welcome goes first, or a caller behind a NAT would not answer our call.
			l.sendSealed(now, s, to.Addr, nil, port)
		}
	}
	// A hello would carry the message past the limit that an unproved session has just set.
	if met || len(message) > MaxMessage || !port.IsPublic(message) {
		return l.sendAfterHandshake(now, to, message, port)
	}
	return l.sendInHello(now, to, message, port)
}

// arrival is a datagram whose head has been read.
type arrival struct {
	now      peer.Time
	from     netip.AddrPort
	datagram []byte
	session  sessionID
	port     Port
	detour   int // the IP bytes that a challenge added to its handshake
}

// Receive handles a datagram from anybody.
func (l *Link) Receive(now peer.Time, from netip.AddrPort, datagram []byte, port Port) {
	l.sweep(now)
	r := wire.NewReader(datagram)
	kind := r.U8()
	in := arrival{now: now, from: from, datagram: datagram, session: sessionID(r.U32()), port: port}
	accepted := false
	if r.OK() && len(datagram) <= peer.MaxDatagram {
		switch kind {
		case kindHello:
			accepted = l.receiveHello(in, r)
		case kindWelcome:
			accepted = l.receiveWelcome(in, r)
		case kindData:
			accepted = l.receiveSealed(in, r)
		case kindBounce:
			accepted = l.receiveBounce(in, r)
		case kindChallenge:
			accepted = l.receiveChallenge(in, r)
		case kindResponse:
			accepted = l.receiveResponse(in, r)
		case kindRefusal:
			accepted = l.receiveRefusal(in, r)
		}
	}
	if !accepted {
		l.stats.Rejected++
	}
}

// begin starts a datagram, and transmit sends it.
func (l *Link) begin(kind uint8, id sessionID) *wire.Writer {
	l.out = l.out[:0]
	l.out.U8(kind)
	l.out.U32(uint32(id))
	return &l.out
}

func (l *Link) transmit(to netip.AddrPort, port Port) int {
	port.Transmit(to, l.out)
	return Cost(to, l.out)
}

// maxOwed is more than an honest handshake costs. Without it a peer could save up any cost for one message,
// and so overdraw the ceiling on upkeep before its share of that is looked at.
const maxOwed = 3 * peer.MaxDatagram

func (l *Link) deliver(in arrival, s *session, message []byte) {
	l.keep(s)
	if s.owed += int32(Cost(in.from, in.datagram) + in.detour); len(message) == 0 { // a bare hello or welcome
		s.owed = min(s.owed, maxOwed)
		return
	}
	from := peer.Identity{
		Contact:    peer.Contact{ID: s.peer, Addr: s.addr.addrPort(in.from)},
		Campus:     s.campus,
		CampusName: l.campuses[s.campus],
		MayPublish: s.mayPublish,
		MayStore:   s.mayStore,
		Cost:       int(s.owed),
	}
	if s.owed = 0; s.weCalled {
		from.Welcomed = s.greetedAt
	}
	in.port.Deliver(in.now, from, message)
}

func (l *Link) stamp(now peer.Time) uint32 { return uint32(l.Wall(now).Unix()) }

func (l *Link) randomKey() (key Key) {
	must(io.ReadFull(l.Random, key[:]))
	return key
}
