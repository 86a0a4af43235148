package link

import (
	"driftwood/internal/member"
	"driftwood/internal/wire"
)

// receiveHello makes its checks in order of cost: comparisons, a MAC, two signatures, a key agreement.
func (l *Link) receiveHello(in arrival, r *wire.Reader) bool {
	h := readHello(r)
	signature := r.Rest()
	if !r.OK() || len(signature) != len(member.Signature{}) || !l.meantForUs(in, &h) {
		return false
	}
	s := l.sessions.byID(in.session)
	if s != nil && (s.weCalled || s.peer != h.caller.ID || !s.received.isNew(h.counter)) {
		return false
	}
	hasCookie := l.gate.goodCookie(in, h.cookie)
	// A hello to "whoever is there" would be as good at any other member, so its stamp is not enough.
	if !hasCookie && (h.to == 0 || !l.gate.goodStamp(in.now, h.stamp, l.stamp(in.now))) {
		l.challenge(in)
		return true
	}
	if hasCookie && l.gate.blamed(in) {
		return false
	}
	if !l.signedBy(h.caller, in.datagram[:len(in.datagram)-len(signature)], member.Signature(signature)) {
		l.gate.noteForgery(in, hasCookie)
		return false
	}
	if s == nil {
		s = l.answer(in, &h)
	}
	if s == nil {
		return false
	}
	s.received.note(h.counter)
	l.skew.note(h.caller.ID, l.stamp(in.now), h.stamp)
	s.greetedAt, s.hasCookie = in.now, s.hasCookie || hasCookie
	if h.stamp <= l.stamp(in.now)+clockTolerance {
		s.stamp = max(s.stamp, h.stamp)
	}
	l.sessions.heard(in, s)

	before := s.next
	l.deliver(in, s, h.message)
	if s.id == in.session && s.next == before { // No reply carried a welcome, so send a bare one.
		l.sendSealed(in.now, s, in.from, nil, in.port)
	}
	return true
}

func (l *Link) meantForUs(in arrival, h *hello) bool {
	refusal := Foreign
	if h.network == l.network {
		refusal = l.judge(in.now, h.caller)
	}
	if refusal != 0 {
		l.refuse(in, refusal)
		return false
	}
	echo := h.caller.ID == l.Credential.ID && l.callByID(in.now, in.session) != nil
	return (h.to == 0 || h.to == l.Credential.ID) && !echo && h.share.sessionID() == in.session
}

// answer opens the session that a hello asks for.
func (l *Link) answer(in arrival, h *hello) *session {
	secret := l.Suite.NewSecret(l.randomKey())
	script := transcript(h.caller.ID, l.Credential.ID, h.share, secret.Share())
	key, ok := secret.Agree(h.share, script)
	if !ok {
		return nil
	}
	s := l.open(in.now, in.session, key, h.caller, in.from)
	if s != nil {
		l.greeting[s.id] = &welcome{secret.Share(), l.Credential.Certificate, l.Suite.Sign(l.Credential.PrivateKey, script)}
	}
	return s
}

// challenge needs no limit on its rate: it is a tenth of the hello's size, and honest callers depend on it.
func (l *Link) challenge(in arrival) {
	l.stats.Challenges++
	l.begin(kindChallenge, in.session).Raw(l.gate.cookie(in, ticksOf(in.now)))
	l.transmit(in.from, in.port)
}
