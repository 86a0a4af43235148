package gossip

import (
	"net/netip"

	"driftwood/internal/peer"
	"driftwood/internal/wire"
)

// Kind is a message's first byte. A request's is even, and its reply's is the next number.
type Kind uint8

const (
	Shuffle Kind = iota
	ShuffleReply
	Ring
	RingReply
	Finger
	FingerReply
	Keeper
	KeeperReply
	Copy
	CopyReply

	// These have no replies.
	DialAsk
	DialRelay
	DialSent
	DialDone
	CloneHint
	CloneAsk
	CloneAnswer
	RosterNews

	Roster
	RosterReply
	Compare
	CompareReply
	Hail
	HailReply

	// Nor have these.
	CopyNews
	Notice
	DialCheck
	DialChecked

	Kinds // how many there are
)

func (k Kind) isReply() bool { return (k < DialAsk || k >= Roster && k <= HailReply) && k%2 == 1 }

// OfRoster picks out the messages of a campus's roster.
func (k Kind) OfRoster() bool { return k >= RosterNews && k <= HailReply }

// mayComeFrom keeps apart what clones say to each other and what other members may say. A shuffle is
// for both, since a clone's one --join address may be its original's.
func (k Kind) mayComeFrom(clone bool) bool {
	return k == Shuffle || k == ShuffleReply || clone == (k == CloneAsk || k == CloneAnswer)
}

// Standing is whether others can dial a node.
type Standing uint8

const (
	Untested Standing = iota
	Member            // it can be dialled, so it has a place on the ring
	Guest             // it cannot, and is in nobody's view
	Clone             // only in a header: a guest whose id another process has on the ring, so its word changes no view
)

// Header opens every message, so that every message is also its sender's freshest descriptor.
type Header struct {
	Kind     Kind
	Standing Standing
	Role     peer.Role

	Crowded    bool // it wants no more nodes to have it as a finger, or as a step on their way
	Young      bool // its process has started within the last minute
	Restarting bool // and within StartUp, and not for the first time

	// Stamp is the asker's clock in milliseconds. A reply echoes it, which times the round trip.
	Stamp uint16
	// SentTo is a hash of the address that the message went to. It shows a node that it has moved.
	SentTo uint8
	// Advertised, if valid, is where to dial the sender instead of the message's source.
	Advertised netip.AddrPort
	// HasCard says that the message ends in its sender's peer.Card.
	HasCard bool
}

func (h *Header) write(w *wire.Writer) {
	w.U8(uint8(h.Kind))
	w.Flags(h.Standing == Member || h.Standing == Clone, h.Standing == Guest || h.Standing == Clone, h.Crowded, h.Young, h.Restarting, h.Advertised.IsValid(), h.HasCard)
	h.Role.Write(w)
	w.U16(h.Stamp)
	w.U8(h.SentTo)
	if h.Advertised.IsValid() {
		w.Addr(h.Advertised)
	}
}

func (h *Header) read(r *wire.Reader) {
	var member, guest, advertised bool
	h.Kind = Kind(r.U8())
	r.Flags(&member, &guest, &h.Crowded, &h.Young, &h.Restarting, &advertised, &h.HasCard)
	h.Role, h.Stamp, h.SentTo = peer.ReadRole(r), r.U16(), r.U8()
	if advertised {
		h.Advertised = r.Addr()
	}
	switch {
	case h.Kind >= Kinds, advertised && !Dialable(h.Advertised):
		r.Fail()
	case member && guest:
		h.Standing = Clone
	case member:
		h.Standing = Member
	case guest:
		h.Standing = Guest
	}
}

// Message is a received message whose header has been read.
type Message struct {
	Header
	From     peer.Info    // the sender, at the address where others should dial it
	ReplyTo  peer.Contact // where the message came from
	MayStore bool         // by its certificate
	Refused  bool         // it is a request for which the node's ceiling has no room
	Card     peer.Card    // if HasCard
	Body     wire.Reader
}

// detachCard takes the card off the end of the body.
func (m *Message) detachCard() {
	rest := m.Body.Rest()
	if len(rest) < peer.CardSize {
		m.Body.Fail()
		return
	}
	end := len(rest) - peer.CardSize
	m.Body, m.Card = *wire.NewReader(rest[:end]), peer.ReadCard(wire.NewReader(rest[end:]))
}

// Answers reports whether the message shows that its sender can hear us. A request does not:
// behind a one-way cut, requests keep coming from peers that we cannot reach.
func (m *Message) Answers() bool { return m.Kind.isReply() || m.Kind == DialDone }

// AddrHash is what Header.SentTo holds. It is salted, so that no two addresses collide for long.
func AddrHash(addr netip.AddrPort, salt uint16) uint8 { return uint8(AddrPrint(addr, salt)) }

// AddrPrint is the same in two bytes.
func AddrPrint(addr netip.AddrPort, salt uint16) uint16 {
	sum := uint64(addr.Port())<<16 | uint64(salt)
	for _, b := range addr.Addr().As16() {
		sum = sum*257 + uint64(b)
	}
	return uint16(Mix(sum))
}

// Mix scatters the bits of x. It is the finaliser of SplitMix64, and no defence against an adversary.
func Mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
