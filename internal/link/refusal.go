package link

import (
	"net/netip"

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
	Replaced
	DoorEnded
	DoorUnknown

	lastRefusal = DoorUnknown
)

func (r Refusal) Error() string {
	switch r {
	case Foreign:
		return "the peers belong to another network than this credential: check the addresses to join, or get a credential from their authority"
	case Expired:
		return "the peers say that this credential has expired: keep it, since one that came from a token renews itself, and run `driftwood doctor`"
	case Revoked:
		return "the peers say that the authority has revoked this credential: ask the network's operator for a new one"
	case Replaced:
		return "the authority has given this member a new key: use the credential that the network's operator made with `driftwood authority replace`"
	case DoorEnded:
		return "the key of the server that admitted this member was stolen, and has been ended: ask for a new token, and run `driftwood join TOKEN --replace`"
	case DoorUnknown:
		return "the peers have not heard of the key of the server that admitted this member: have the network's operator run `driftwood authority serve` with --api"
	default:
		return "the peers have not refused this credential"
	}
}

// Judge says why a certificate is no good even if it is genuine, or returns zero.
func (l *Link) Judge(now peer.Time, c member.Certificate) Refusal {
	switch {
	case l.revoked[c.ID]:
		return Revoked
	case c.Expires.Passed(l.Wall(now)):
		return Expired
	}
	return l.RulingOn(c)
}

// RulingOn is the part of Judge that goes by the lapses and the orders about keys, and by no clock.
func (l *Link) RulingOn(c member.Certificate) Refusal {
	switch {
	case c.HasLapsed(l.lapsed):
		return Expired
	case !l.Keys.IsCurrent(c):
		return Replaced
	case l.Keys.Doors.HasEnded(c.Door):
		return DoorEnded
	case c.Door != 0 && l.Keys.Doors == member.Doors{}:
		return DoorUnknown
	}
	return 0
}

// TakeKeys obeys an order of the kind Door or Rekey, and returns the members whose sessions that has ended.
func (l *Link) TakeKeys(order member.Order) (ended []ring.ID) {
	if !l.Keys.Take(order) {
		return nil
	}
	for s := range l.sessions.all {
		if s.isEndedBy(order) {
			ended = append(ended, s.peer)
			l.close(s)
		}
	}
	return ended
}

// ShutOutBy returns the peers in reach whose sessions a Door, a Rekey or a Lapse is about to end.
func (l *Link) ShutOutBy(now peer.Time, order member.Order) (peers []peer.Contact) {
	for s := range l.sessions.all {
		if s.isEndedBy(order) && now-s.heardAt <= idleLimit && s.proved && !s.lost {
			peers = append(peers, peer.Contact{ID: s.peer, Addr: s.addr.addrPort(netip.AddrPort{})})
		}
	}
	return peers
}

func (s *session) isEndedBy(order member.Order) bool {
	switch order.Kind {
	case member.Rekey: // A session does not keep its peer's key, so one that has the new key already must call again.
		return s.peer == order.Node()
	case member.Lapse:
		return member.Terms{MayPublish: s.mayPublish, MayStore: s.mayStore, Expires: s.expires}.HasLapsed(order.Ends())
	}
	return order.Doors().HasEnded(s.door)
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
	lapse := member.LapseAt(end)
	for s := range l.sessions.all {
		if s.isEndedBy(lapse) {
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
