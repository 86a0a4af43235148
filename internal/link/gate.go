package link

import (
	"crypto/subtle"
	"encoding/binary"
	"net/netip"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

const (
	// clockTolerance is how many seconds two wall clocks may differ before first contact costs an extra
	// round trip. It is also how long a node that has just started charges everybody that.
	clockTolerance = 3

	cookieSize = 4 + TagSize
	// cookieTick is coarse, so that a burst of hellos draws one cookie and is repeated once.
	cookieTick = time.Second
	cookieLife = 3 * cookieTick

	// maxForgeries a second take about 1% of a core to check. Past that, every hello needs a cookie.
	maxForgeries = 100
	// maxBlamed bounds the addresses that are ignored for the rest of a second.
	maxBlamed = 1024
	// maxForgeriesEach is when a whole host is ignored, and not only the ports that forged.
	maxForgeriesEach = 64
	// maxHellosEach a second take about 3% of a core, and let a whole lab of clones call at once.
	maxHellosEach = maxPerPeer
	// After crowdHellos in a second each member has only a few, or some dozen members could keep a core checking.
	crowdHellos, crowdHellosEach = 8 * maxHellosEach, 3
	// maxRefusals a second are plenty to tell operators why.
	maxRefusals = 1000

	// memberTagSize lets one in four billion of a stranger's guesses through to the signatures.
	memberTagSize = 4
)

// A memberTag is a MAC under the network's secret, like WireGuard's mac1. It ends each hello and welcome,
// so that a stranger cannot make a node check a signature.
type memberTag [memberTagSize]byte

func (l *Link) memberTag(text []byte) memberTag {
	mac := l.Suite.MAC(Key(l.Credential.Secret), text)
	return memberTag(mac[:])
}

// Tag lets a datagram that goes round the link show that it comes from a member, or from somebody who has overheard one.
func (l *Link) Tag(text []byte) uint32 {
	tag := l.memberTag(append([]byte("driftwood tap 1\x00"), text...))
	return binary.BigEndian.Uint32(tag[:])
}

// gate decides, cheaply, which hellos are new and worth a signature check.
//
// A hello is new if its stamp is near our clock and above a floor, or if it has our cookie. While its
// session lasts, that session's window catches a replay. Afterwards the floor does, so there is no
// list of hellos seen. A restart loses the sessions, so the floor starts above any stamp that the
// last process could have taken, unless that has left word of the latest that it did take (kept.go).
type gate struct {
	suite     Suite
	cookieKey Key
	floor     uint32

	second    peer.Time // the one that the rest counts
	refusals  int
	forgeries int
	forgers   map[netip.AddrPort]bool
	hosts     map[netip.Prefix]int // how many of forgers each has
	hellos    int                  // that were truly signed
	callers   map[ring.ID]int      // whose they were, counted only in a busy second
}

func newGate(suite Suite, cookieKey Key, clock uint32) gate {
	return gate{suite: suite, cookieKey: cookieKey, floor: clock + clockTolerance}
}

func (g *gate) goodStamp(now peer.Time, stamp, clock uint32) bool {
	g.advance(now)
	skew := int64(stamp) - int64(clock)
	return stamp > g.floor && max(skew, -skew) <= clockTolerance && g.forgeries < maxForgeries
}

// forget takes over from a session that is being closed.
func (g *gate) forget(stamp uint32) { g.floor = max(g.floor, stamp) }

func ticksOf(now peer.Time) uint32 { return uint32(now / cookieTick) }

// cookie proves that the caller heard from this process, at this address, a moment ago. It rests on
// the steady clock alone.
func (g *gate) cookie(in arrival, ticks uint32) []byte {
	var w wire.Writer
	w.U32(ticks)
	w.U32(uint32(in.session))
	w.Addr(in.from)
	mac := g.suite.MAC(g.cookieKey, w)
	return append(w[:4], mac[:]...)
}

func (g *gate) goodCookie(in arrival, cookie []byte) bool {
	if len(cookie) != cookieSize {
		return false
	}
	ticks := binary.BigEndian.Uint32(cookie)
	return ticksOf(in.now)-ticks < ticksOf(cookieLife) && subtle.ConstantTimeCompare(cookie, g.cookie(in, ticks)) == 1
}

// noteForgery blames the address only if a cookie has proved it.
func (g *gate) noteForgery(in arrival, hasCookie bool) {
	g.advance(in.now)
	g.forgeries++
	if hasCookie && len(g.forgers) < maxBlamed {
		if g.forgers == nil {
			g.forgers, g.hosts = map[netip.AddrPort]bool{}, map[netip.Prefix]int{}
		}
		g.forgers[in.from] = true
		g.hosts[hostOf(in.from)]++
	}
}

func (g *gate) blamed(in arrival) bool {
	g.advance(in.now)
	return g.forgers[in.from] || g.hosts[hostOf(in.from)] >= maxForgeriesEach
}

// noteHello counts a hello against the member that has signed it, so nobody can use up another's allowance.
func (g *gate) noteHello(now peer.Time, caller ring.ID) {
	g.advance(now)
	if g.hellos++; g.hellos > maxHellosEach {
		if g.callers == nil {
			g.callers = map[ring.ID]int{}
		}
		g.callers[caller]++
	}
}

func (g *gate) spent(now peer.Time, caller ring.ID) bool {
	g.advance(now)
	return g.callers[caller] >= maxHellosEach || g.hellos > crowdHellos && g.callers[caller] >= crowdHellosEach
}

func (g *gate) mayRefuse(now peer.Time) bool {
	g.advance(now)
	g.refusals++
	return g.refusals <= maxRefusals
}

func (g *gate) advance(now peer.Time) {
	if second := now.Truncate(time.Second); second != g.second {
		*g = gate{suite: g.suite, cookieKey: g.cookieKey, floor: g.floor, second: second}
	}
}
