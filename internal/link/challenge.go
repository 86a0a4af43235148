package link

import (
	"bytes"
	"net/netip"
	"slices"

	"driftwood/internal/member"
	"driftwood/internal/peer"
	"driftwood/internal/wire"
)

// A hello that may be a replay must be signed again, with a cookie. A node that has just started asks that of a hundred callers,
// so it holds their hellos for a moment, and they send only the new signature. The hello that is rebuilt from the two
// is checked like any other.

// maxHeld is more hellos than a restart draws within a round trip. Any more are sent again in full.
const maxHeld = 128

// helloEnd is the signature and the tag.
const helloEnd = len(member.Signature{}) + memberTagSize

type heldHello struct {
	hello   // with the cookie of its challenge
	session sessionID
	from    netip.AddrPort
	at      peer.Time
	cost    int // of the hello and the challenge
}

// challenge needs no limit on its rate: it is a tenth of the hello's size, and honest callers depend on it.
func (l *Link) challenge(in arrival, h hello) {
	l.stats.Challenges++
	h.cookie = l.gate.cookie(in, ticksOf(in.now))
	w := l.begin(kindChallenge, in.session)
	w.Raw(h.cookie)
	l.releaseStale(in.now)
	if len(l.held) < maxHeld && l.findHeld(in, h.counter) < 0 {
		w.Uvarint(uint64(h.counter))
		h.message = bytes.Clone(h.message)
		l.held = append(l.held, heldHello{h, in.session, in.from, in.now, Cost(in.from, in.datagram) + Cost(in.from, *w)})
	}
	l.transmit(in.from, in.port)
}

func (l *Link) findHeld(in arrival, counter uint32) int {
	return slices.IndexFunc(l.held, func(h heldHello) bool { return h.session == in.session && h.counter == counter && h.from == in.from })
}

// releaseStale drops the hellos whose cookies are no longer good.
func (l *Link) releaseStale(now peer.Time) {
	for len(l.held) > 0 && now-l.held[0].at > cookieLife {
		l.held = l.held[1:]
	}
	if len(l.held) == 0 {
		l.held = nil
	}
}

func (l *Link) receiveChallenge(in arrival, r *wire.Reader) bool {
	cookie := r.Raw(cookieSize)
	c := l.callByID(in.now, in.session)
	if !r.OK() || c == nil || len(c.sent) == 0 || c.challenges == maxChallenges || bytes.Equal(cookie, c.cookie) {
		return false
	}
	c.challenges++
	c.cookie = bytes.Clone(cookie)
	counter := readCounter(r)
	chosen := slices.IndexFunc(c.sent, func(m numbered) bool { return m.counter == counter })
	isHeld := r.OK() && chosen >= 0
	if !isHeld {
		chosen = len(c.sent) - 1
	}
	for i := range c.sent {
		c.sent[i].challenged = i != chosen
	}
	l.writeHello(c, c.sent[chosen])
	if isHeld {
		end := [helloEnd]byte(l.out[len(l.out)-helloEnd:])
		w := l.begin(kindResponse, c.id)
		w.Uvarint(uint64(counter))
		w.Raw(end[:])
	}
	c.detour += Cost(in.from, in.datagram) + l.transmit(c.to.Addr, in.port)
	return true
}

func (l *Link) receiveResponse(in arrival, r *wire.Reader) bool {
	i, end := l.findHeld(in, readCounter(r)), r.Rest()
	if i < 0 || len(end) != helloEnd {
		return false
	}
	held := l.held[i]
	w := l.begin(kindHello, in.session)
	held.write(w)
	w.Raw(end)
	spent := held.cost + Cost(in.from, in.datagram)
	in.datagram = bytes.Clone(*w)
	in.detour = spent - Cost(in.from, in.datagram)
	if !l.receiveHello(in, wire.NewReader(in.datagram[headSize:])) {
		return false
	}
	if i := l.findHeld(in, held.counter); i >= 0 {
		l.held = slices.Delete(l.held, i, i+1)
	}
	return true
}
