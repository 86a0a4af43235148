package link

import (
	"net/netip"
	"slices"
	"time"

	"driftwood/internal/member"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

const (
	// idleLimit is how long after hearing from a peer we count on it to have the session. It is
	// longer than a quiet view takes to go round its members.
	idleLimit = 20 * time.Minute
	// keepLimit is longer, so that the side that sends always gives up first.
	keepLimit = idleLimit + 10*time.Second
	// sweepInterval spreads the cost of looking at every session.
	sweepInterval = 5 * time.Second
	// burstLength is longer than any round trip that is of use. A bounce counts for two of these at most.
	burstLength = 2 * time.Second
)

// session is a key shared with one process of one member, at one address. The other half of the key
// was sent to that address and to no other, so whoever uses the key has proved that it receives there.
// It holds no pointer, so that the garbage collector need not look at the millions in a simulation.
type session struct {
	key  Key
	peer ring.ID
	id   sessionID

	certificate fingerprint   // of the peer's, which was genuine
	expires     member.Expiry // of that
	campus      peer.Campus
	mayPublish  bool
	mayStore    bool
	door        uint8 // that certified it
	weCalled    bool
	lost        bool // the peer bounced a datagram, and has not used the session since
	hasCookie   bool // it was greeted with a cookie, which may still be good

	seenAt place    // our address, as the peer knows it
	addr   endpoint // where all its datagrams go
	source uint32   // the digest of where they come from, which differs if a callee has several addresses
	proved bool     // the peer has shown that it receives at addr
	owed   int32    // the IP bytes of bare hellos and welcomes, which count with the next message
	credit int32    // until then, the IP bytes that may still be sent there

	slot  slot // its own
	older slot // the peer's next session

	next       uint32    // the counter of the next datagram out
	burstFirst uint32    // the first counter that may still come back as a bounce
	burstAt    peer.Time // when the latest burst of sending began

	floor     uint32    // the latest stamp of the peer's closed sessions
	stamp     uint32    // of the latest hello, to be remembered afterwards
	greetedAt peer.Time // when that hello came, or the welcome if we called
	heardAt   peer.Time
	received  window
}

func (s *session) lastUsed() peer.Time { return max(s.heardAt, s.burstAt) }

func (s *session) mayHear(message []byte, port Port) bool {
	return s.mayStore || !port.IsForKeepers(message)
}

// pinned sessions must stay: they are what stops a replay of the hello that had the cookie.
func (s *session) pinned(now peer.Time) bool { return s.hasCookie && now-s.greetedAt <= cookieLife }

// window remembers which of the latest 64 counters have been seen, as in RFC 4303.
type window struct {
	seen uint64 // bit i: top-i
	top  uint32
}

// isNew is false also for a counter that is too old to tell.
func (w *window) isNew(counter uint32) bool {
	return counter > w.top || 1<<(w.top-counter)&^w.seen != 0
}

func (w *window) note(counter uint32) {
	if counter > w.top {
		w.seen <<= counter - w.top
		w.top = counter
	}
	w.seen |= 1 << (w.top - counter)
}

// open files a new session, or returns nil if there is no room just now.
func (l *Link) open(in arrival, key Key, with member.Certificate, addr netip.AddrPort, weCalled bool) *session {
	now := in.now
	if victim, needed := l.sessions.victimFor(now, with.ID, endpointOf(addr), weCalled); needed {
		if victim == nil {
			return nil
		}
		l.close(victim)
	}
	campus := peer.CampusOf(with.Campus)
	l.campuses[campus] = with.Campus
	l.stats.Handshakes++
	return l.sessions.add(session{
		key: key, peer: with.ID, id: in.session, certificate: l.fingerprintOf(with), expires: with.Expires, campus: campus,
		mayPublish: with.MayPublish, mayStore: with.MayStore, door: with.Door, heardAt: now, burstAt: now,
		addr: endpointOf(addr), source: endpointOf(in.from).digest(),
	})
}

// close leaves the session's stamp with another of the peer's if it can, so that a member which keeps
// opening sessions raises no floor but its own.
func (l *Link) close(s *session) {
	id, stamp := s.peer, max(s.stamp, s.floor)
	delete(l.greeting, s.id)
	s.lost = true
	l.keep(s)
	l.sessions.remove(s)
	if heir := l.sessions.latest(id); heir != nil {
		heir.floor = max(heir.floor, stamp)
	} else {
		l.gate.forget(stamp)
	}
}

func (l *Link) sweep(now peer.Time) {
	if now < l.nextSweep {
		return
	}
	l.nextSweep = now + sweepInterval
	l.calls = slices.DeleteFunc(l.calls, func(c *call) bool { return c.over(now) && !c.latelyChallenged(now) })
	l.releaseStale(now)
	wall := l.Wall(now)
	for s := range l.sessions.all {
		if now-s.lastUsed() > keepLimit || s.expires.Passed(wall) && !s.pinned(now) {
			l.close(s)
		} else if len(l.greeting) > 0 && now-s.greetedAt > callLife {
			delete(l.greeting, s.id)
		}
	}
}

// sendSealed sends data, or a welcome if one is due. It sends nothing that an unproved address has not paid for.
func (l *Link) sendSealed(now peer.Time, s *session, to netip.AddrPort, message []byte, port Port) (cost int, sent bool) {
	g := l.greeting[s.id]
	if g == nil || !g.due {
		return l.seal(now, s, to, nil, message, port)
	}
	if len(message) <= MaxMessage {
		cost, sent = l.seal(now, s, to, &g.welcome, message, port)
		g.due = !sent
		return cost, sent
	}
	bare, welcomed := l.seal(now, s, to, &g.welcome, nil, port)
	g.due = !welcomed
	cost, sent = l.seal(now, s, to, nil, message, port)
	return bare + cost, sent
}

// seal sends one datagram, which is a welcome if there is a greeting.
func (l *Link) seal(now peer.Time, s *session, to netip.AddrPort, greeting *welcome, message []byte, port Port) (cost int, sent bool) {
	w := l.begin(kindData, s.id)
	if greeting != nil {
		greeting.write(l.begin(kindWelcome, s.id))
	}
	w.Uvarint(uint64(s.next))
	if cost = Cost(to, *w) + len(message) + TagSize; !s.proved {
		if cost > int(s.credit) {
			return 0, false
		}
		s.credit -= int32(cost)
	}
	if now-s.burstAt > burstLength {
		s.burstAt, s.burstFirst = now, s.next
	}
	*w = l.Suite.Seal(*w, s.key, nonce(s.weCalled, s.next), message)
	s.next++
	s.lost = s.lost || s.next == lastCounter
	l.keep(s)
	return l.transmit(to, port), true
}

// receiveSealed handles data, and the end of a welcome.
func (l *Link) receiveSealed(in arrival, r *wire.Reader) bool {
	counter, sealed := readCounter(r), r.Rest()
	if len(sealed) < TagSize {
		return false
	}
	s := l.sessions.byID(in.session)
	// A peer that has moved, or only says so, must prove its new address with a new session.
	if s == nil || s.source != endpointOf(in.from).digest() || !l.unseal(s, !s.weCalled, counter, sealed) {
		l.bounce(in, counter, sealed)
		return false
	}
	if !s.received.isNew(counter) {
		return false
	}
	s.received.note(counter)
	s.proved = true
	delete(l.greeting, s.id)
	l.sessions.heard(in.now, s)
	l.deliver(in, s, l.opened)
	return true
}

// unseal leaves the message in l.opened.
func (l *Link) unseal(s *session, fromCaller bool, counter uint32, sealed []byte) bool {
	message, ok := l.Suite.Open(l.opened[:0], s.key, nonce(fromCaller, counter), sealed)
	if ok {
		l.opened = message
	}
	return ok
}

// bounce returns what we cannot open, most likely because we have restarted. The sender can open
// it, which both proves the bounce and gives the message back, so nobody keeps a copy just in case.
// It is no larger than what drew it. A limit on its rate would let a stranger use up the members' bounces.
func (l *Link) bounce(in arrival, counter uint32, sealed []byte) {
	w := l.begin(kindBounce, in.session)
	w.Uvarint(uint64(counter))
	w.Raw(sealed)
	l.transmit(in.from, in.port)
}

func (l *Link) receiveBounce(in arrival, r *wire.Reader) bool {
	counter, sealed := readCounter(r), r.Rest()
	s := l.sessions.byID(in.session)
	if !r.OK() || s == nil || counter < s.burstFirst || in.now-s.burstAt > 2*burstLength ||
		!l.unseal(s, s.weCalled, counter, sealed) {
		return false
	}
	l.stats.Bounces++
	s.burstFirst = counter + 1
	if in.now-s.greetedAt > burstLength || !l.greeting[s.id].repeatFor(counter, s.next) {
		s.lost = true
	}
	if len(l.opened) > 0 && len(l.opened) <= MaxSealed {
		// Not to where the bounce came from: anybody on the path could have sent it.
		l.Send(in.now, peer.Contact{ID: s.peer, Addr: s.addr.addrPort(in.from)}, l.opened, in.port)
	}
	return true
}
