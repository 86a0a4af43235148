package link

import (
	"driftwood/internal/member"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// Refusal is why a peer turned our hello down. As an error it tells the operator what to do.
type Refusal uint8

const (
	Foreign Refusal = 1 + iota
	Expired
	Revoked

	lastRefusal = Revoked
)

func (r Refusal) Error() string {
	switch r {
	case Foreign:
		return "the peers belong to another network than this credential: check the addresses to join, or get a credential from their authority"
	case Expired:
		return "the peers say that this credential has expired: keep it, since one that came from a token renews itself, and run `driftwood doctor`"
	case Revoked:
		return "the peers say that the authority has revoked this credential: ask the network's operator for a new one"
	default:
		return "the peers have not refused this credential"
	}
}

// judge says why a certificate is no good even if it is genuine, or returns zero.
func (l *Link) judge(now peer.Time, c member.Certificate) Refusal {
	switch {
	case l.revoked[c.ID]:
		return Revoked
	case c.Expires.Passed(l.Wall(now)), c.HasLapsed(l.lapsed):
		return Expired
	}
	return 0
}

// Revoke ends all traffic with a member, for the life of the link.
func (l *Link) Revoke(id ring.ID) {
	if l.revoked == nil {
		l.revoked = map[ring.ID]bool{}
	}
	l.revoked[id] = true
	for s := range l.sessions.with(id) {
		l.close(s)
	}
}

// Lapse ends all traffic with readers whose certificates expire by some time, whatever this machine's clock says.
func (l *Link) Lapse(end member.Expiry) {
	l.lapsed = max(l.lapsed, end)
	for s := range l.sessions.all {
		if (member.Terms{MayPublish: s.mayPublish, MayStore: s.mayStore, Expires: s.expires}).HasLapsed(end) {
			l.close(s)
		}
	}
}

func (l *Link) refuse(in arrival, why Refusal) {
	if l.gate.mayRefuse(in.now) {
		l.begin(kindRefusal, in.session).U8(uint8(why))
		l.transmit(in.from, in.port)
	}
}

func (l *Link) receiveRefusal(in arrival, r *wire.Reader) bool {
	why := Refusal(r.U8())
	if why == 0 || why > lastRefusal || l.callByID(in.now, in.session) == nil {
		return false
	}
	l.stats.Refusals++
	l.stats.Refusal = why
	return true
}
