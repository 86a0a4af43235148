package gossip

import (
	"net/netip"
	"slices"
	"time"

	"driftwood/internal/link"
	"driftwood/internal/peer"
	"driftwood/internal/upkeep"
	"driftwood/internal/wire"
)

// A hello has cost its callee 300 bytes before that can say no, and its caller as much if nobody is there. So a stranger
// first taps, with ten bytes that go round the link, and calls only if the answer lets it in. An answer proves nothing.
//
//	tap     mark | token 4 | priority 1 | what a newcomer asks of a join address, if anything | tag 4
//	answer  mark | token 4 | flags 1    | the answer to that
const (
	tapMark, tapAnswerMark = 0x7c, 0x7b
	tapSize, tagSize       = 6, 4

	// tapLife is longer than any round trip that is of use.
	tapLife = 4 * time.Second
)

// A Tap is one that has come from anybody.
type Tap struct {
	From     netip.AddrPort
	Priority upkeep.Priority
	Body     []byte
	OfMember bool // it has the network's tag
	Token    uint32

	cost int
}

// A TapAnswer is what somebody at a tap's address says.
type TapAnswer struct {
	LetIn, Keeper bool
	Body          []byte
}

type openTap struct {
	token    uint32
	kind     Kind
	sentAt   peer.Time
	answered func(peer.Time, TapAnswer)
}

// IsTap picks out taps and their answers.
func IsTap(datagram []byte) bool {
	return len(datagram) >= tapSize && (datagram[0] == tapMark || datagram[0] == tapAnswerMark)
}

// IsStranger reports whether a peer must be tapped before it is called. Under heavy loss each further datagram is a risk.
func (p *Port) IsStranger(now peer.Time, to peer.Contact) bool {
	return !p.Peers.Met(now, to) && !p.Loss.Heavy(now)
}

// Tap asks whoever is at an address whether it has room for a stranger's message of some kind.
func (p *Port) Tap(now peer.Time, to netip.AddrPort, kind Kind, priority upkeep.Priority, body []byte, answered func(peer.Time, TapAnswer)) {
	t := openTap{p.Rand.Uint32(), kind, now, answered}
	p.taps = append(slices.DeleteFunc(p.taps, func(t openTap) bool { return now-t.sentAt > tapLife }), t)
	w := wire.Writer{tapMark}
	w.U32(t.token)
	w.U8(uint8(priority))
	w.Raw(body)
	w.U32(p.tag(w))
	p.SendTap(to, w)
	p.Count(now, kind, link.Cost(to, w))
}

// IsTapping reports whether a tap may yet be answered.
func (p *Port) IsTapping(now peer.Time) bool {
	return len(p.taps) > 0 && now-p.taps[len(p.taps)-1].sentAt <= tapLife
}

func (p *Port) tag(text []byte) uint32 {
	if p.Tag == nil {
		return 0
	}
	return p.Tag(text)
}

// OpenTap takes a datagram that IsTap has picked out. It hands an answer to whoever waits for it, and returns only a tap.
func (p *Port) OpenTap(now peer.Time, from netip.AddrPort, datagram []byte) (t Tap, ok bool) {
	r, cost := wire.NewReader(datagram), link.Cost(from, datagram)
	mark, token := r.U8(), r.U32()
	if mark == tapMark {
		priority := min(max(upkeep.Priority(r.U8()), upkeep.Ring), upkeep.Routine)
		t = Tap{From: from, Priority: priority, Token: token, cost: cost}
		if end := len(datagram) - tagSize; end >= tapSize && wire.NewReader(datagram[end:]).U32() == p.tag(datagram[:end]) {
			t.Body, t.OfMember = datagram[tapSize:end], true
		}
		return t, true
	}
	var answer TapAnswer
	r.Flags(&answer.LetIn, &answer.Keeper)
	answer.Body = r.Rest()
	if i := slices.IndexFunc(p.taps, func(t openTap) bool { return t.token == token }); i >= 0 {
		open := p.taps[i]
		p.taps = slices.Delete(p.taps, i, i+1)
		p.Count(now, open.kind, cost)
		open.answered(now, answer)
	}
	return t, false
}

// AnswerTap returns the IP bytes of both datagrams. The body must be no longer than the tap's, whose address may be forged.
func (p *Port) AnswerTap(t Tap, letIn bool, body []byte) (cost int) {
	w := wire.Writer{tapAnswerMark}
	w.U32(t.Token)
	w.Flags(letIn, p.Self.Keeper)
	w.Raw(body)
	p.SendTap(t.From, w)
	return t.cost + link.Cost(t.From, w)
}
