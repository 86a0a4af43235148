package link

import (
	"bytes"
	"net/netip"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/wire"
)

const (
	// callLife is how long hellos to one contact share a secret, and then how long the last of them
	// waits for its welcome.
	callLife = 3 * time.Second
	// maxCalls is far more than a node has open, even when most of its peers have just died.
	maxCalls = 1024
	// maxKept bounds the hellos that one call keeps, and maxWaiting the bytes that wait for its welcome.
	// Any more are left to their layer's retries.
	maxKept, maxWaiting = 16, 64 << 10
	// The messages of one burst share two bare hellos. A layer's retry, which comes later, sends another.
	burstHellos, burstGap = 2, 10 * time.Millisecond
	// A silent address gets a few bare hellos at once, and then one in each knockGap, however many ids somebody
	// has claimed for it. So does a whole host where no member is known.
	freeKnocks, knockGap = 4, 250 * time.Millisecond
	// maxChallenges allows for a cookie that went stale, and stops a forger from pumping hellos out of us.
	maxChallenges = 3
	// maxWelcomes stops a member that we have called from having us check signatures without end. One is enough, if it is true.
	maxWelcomes = 4
)

// call is a session that we have asked for and not yet been welcomed to.
type call struct {
	to         peer.Contact
	id         sessionID
	secret     Secret
	startedAt  peer.Time
	next       uint32 // the counter of the next hello; the session carries on from it
	cookie     []byte
	challenges int
	detour     int // the IP bytes of those, and of the hellos that went again
	welcomes   int // whose signatures were checked

	sent         []numbered // went in hellos
	waiting      [][]byte   // for the welcome
	waitingBytes int
	bare         int // hellos sent without a message
	bareAt       peer.Time
}

// numbered keeps a message's counter, so that the callee delivers it once however often it is sent.
type numbered struct {
	counter, stamp uint32
	message        []byte
	challenged     bool // it goes again after the welcome, since one hello is enough to answer a challenge
}

func (c *call) over(now peer.Time) bool { return now-c.startedAt > 2*callLife }

func (c *call) latelyChallenged(now peer.Time) bool {
	return c.challenges > 0 && now-c.startedAt <= 10*callLife
}

func (l *Link) callTo(now peer.Time, to peer.Contact) *call {
	for _, c := range l.calls {
		if c.to == to && now-c.startedAt <= callLife {
			return c
		}
	}
	if len(l.calls) == maxCalls {
		l.calls = slices.Delete(l.calls, 0, 1)
	}
	secret := l.Suite.NewSecret(l.randomKey())
	c := &call{to: to, id: secret.Share().sessionID(), secret: secret, startedAt: now}
	l.calls = append(l.calls, c)
	return c
}

func (l *Link) callByID(now peer.Time, id sessionID) *call {
	for _, c := range l.calls {
		if c.id == id && !c.over(now) {
			return c
		}
	}
	return nil
}

func (l *Link) sendAfterHandshake(now peer.Time, to peer.Contact, message []byte, port Port) (cost int) {
	c := l.callTo(now, to)
	const overhead = Overhead - 3 // a young session's counter has one byte
	if size := Cost(to.Addr, message) + overhead; c.waitingBytes+size <= maxWaiting {
		c.waiting, c.waitingBytes, cost = append(c.waiting, bytes.Clone(message)), c.waitingBytes+size, size
	}
	if (c.bare < burstHellos || now-c.bareAt >= burstGap) && l.mayKnock(now, to.Addr) {
		c.bare, c.bareAt = c.bare+1, now
		cost += l.sendInHello(now, to, nil, port)
	}
	return cost
}

// mayKnock reports whether an address may be sent another bare hello.
func (l *Link) mayKnock(now peer.Time, addr netip.AddrPort) bool {
	host := hostOf(addr)
	if l.hadEnough(now, func(to netip.AddrPort) bool { return to == addr }) {
		return false
	}
	if !l.hadEnough(now, func(to netip.AddrPort) bool { return host.Contains(to.Addr()) }) {
		return true
	}
	// Many members may share a host, or a NAT, and the dead among them must not hold up the living.
	for s := range l.sessions.all {
		if s.proved && host.Contains(s.addr.addrPort(addr).Addr()) {
			return true
		}
	}
	return false
}

// hadEnough reports whether some addresses have left their share of bare hellos unanswered.
func (l *Link) hadEnough(now peer.Time, among func(netip.AddrPort) bool) bool {
	unanswered, lately := 0, false
	for _, c := range l.calls {
		if c.bare > 0 && !c.over(now) && among(c.to.Addr) {
			unanswered, lately = unanswered+c.bare, lately || now-c.bareAt < knockGap
		}
	}
	return unanswered >= freeKnocks && lately
}

func (l *Link) sendInHello(now peer.Time, to peer.Contact, message []byte, port Port) int {
	c := l.callTo(now, to)
	m := numbered{counter: c.next, stamp: l.stamp(now), message: bytes.Clone(message)}
	c.next++
	if len(c.sent) < maxKept {
		c.sent = append(c.sent, m)
	}
	return l.sendHello(c, m, port)
}

func (l *Link) sendHello(c *call, m numbered, port Port) int {
	l.writeHello(c, m)
	return l.transmit(c.to.Addr, port)
}

// writeHello leaves a hello in l.out.
func (l *Link) writeHello(c *call, m numbered) {
	h := hello{
		to: c.to.ID, dialled: l.placeOf(c.to.Addr), trusted: slices.Contains(l.Trusted, c.to.Addr), stamp: m.stamp, counter: m.counter,
		share: c.secret.Share(), caller: l.Credential.Certificate, cookie: c.cookie, message: m.message,
	}
	w := l.begin(kindHello, c.id)
	h.write(w)
	signature := l.Suite.Sign(l.Credential.PrivateKey, *w)
	w.Raw(signature[:])
	tag := l.memberTag(*w)
	w.Raw(tag[:])
}

func (l *Link) receiveWelcome(in arrival, r *wire.Reader) bool {
	v := readWelcome(r)
	if !r.OK() {
		return false
	}
	if c := l.callByID(in.now, in.session); c != nil {
		if in.detour = c.detour; !l.complete(in, c, v) {
			return false
		}
	}
	return l.receiveSealed(in, r)
}

// complete turns a call into a session, if the welcome is from the member that we called.
func (l *Link) complete(in arrival, c *call, v welcome) bool {
	if v.tag != l.memberTag(v.tagged(c.id)) {
		return false
	}
	l.noteExpiries(in.now, v.callee)
	if c.to.ID != 0 && c.to.ID != v.callee.ID || l.sessions.byID(c.id) != nil || l.Judge(in.now, v.callee) != 0 {
		return false
	}
	if c.welcomes++; c.welcomes > maxWelcomes {
		return false
	}
	script := transcript(l.Credential.ID, v.callee.ID, c.secret.Share(), v.share, v.seenAt)
	if !l.signedBy(v.callee, script, v.signature) {
		return false
	}
	key, ok := c.secret.Agree(v.share, script)
	if !ok {
		return false
	}
	s := l.open(in, key, v.callee, c.to.Addr, true)
	if s == nil {
		return false
	}
	s.weCalled, s.proved, s.next, s.burstFirst = true, true, c.next, c.next
	s.greetedAt = in.now
	l.seen(s, v.seenAt, slices.Contains(l.Trusted, c.to.Addr))
	l.calls = slices.DeleteFunc(l.calls, func(other *call) bool { return other == c })
	l.stats.Refusals, l.stats.Refusal = 0, 0
	for _, m := range c.sent {
		if m.challenged && len(m.message) > 0 {
			s.next = m.counter
			cost, _ := l.seal(in.now, s, c.to.Addr, nil, m.message, in.port)
			s.owed += int32(cost)
		}
	}
	s.next = c.next
	for _, message := range c.waiting {
		if s.mayHear(message, in.port) {
			l.sendSealed(in.now, s, c.to.Addr, message, in.port)
		}
	}
	return true
}
