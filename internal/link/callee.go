package link

import (
	"driftwood/internal/member"
	"driftwood/internal/peer"
	"driftwood/internal/wire"
)

// maxCredit stops a caller from saving up for one great burst at somebody else's address.
const maxCredit = 16 << 10

// A greeting is a welcome that the caller may not have yet. One goes for each hello, and one more if data bounces.
type greeting struct {
	welcome
	due          bool
	repeatedFrom uint32 // the counter of that one, or lastCounter
}

// repeatFor reports whether a lost welcome explains a bounce, and then has it go again. If what followed the repeat bounces too, the caller has restarted.
func (g *greeting) repeatFor(bounced, next uint32) bool {
	if g == nil || bounced >= g.repeatedFrom {
		return false
	}
	if g.repeatedFrom == lastCounter {
		g.due, g.repeatedFrom = true, next
	}
	return true
}

// receiveHello makes its checks in order of cost: comparisons, two MACs, two signatures, a key agreement.
func (l *Link) receiveHello(in arrival, r *wire.Reader) bool {
	h := readHello(r)
	var signature member.Signature
	r.Fill(signature[:])
	tag := r.Rest()
	if !r.OK() || len(tag) != memberTagSize {
		return false
	}
	tagged := in.datagram[:len(in.datagram)-memberTagSize]
	if memberTag(tag) != l.memberTag(tagged) {
		l.refuse(in, Foreign)
		return false
	}
	if !l.meantForUs(in, &h) || len(h.message) > 0 && !in.port.IsPublic(h.message) || l.gate.spent(in.now, h.caller.ID) {
		return false
	}
	s := l.sessions.byID(in.session)
	if s != nil && (s.weCalled || s.peer != h.caller.ID || s.addr != endpointOf(in.from) || !s.received.isNew(h.counter)) {
		return false
	}
	hasCookie := l.gate.goodCookie(in, h.cookie)
	// A hello to "whoever is there" would be as good at any other member, so its stamp is not enough.
	if !hasCookie && (h.to == 0 || !l.isFresh(in.now, &h)) {
		l.challenge(in, h)
		return true
	}
	if hasCookie && l.gate.blamed(in) {
		return false
	}
	if !l.signedBy(h.caller, tagged[:len(tagged)-len(signature)], signature) {
		l.gate.noteForgery(in, hasCookie)
		return false
	}
	l.gate.noteHello(in.now, h.caller.ID)
	if s == nil {
		s = l.answer(in, &h)
	}
	if s == nil {
		return false
	}
	s.received.note(h.counter)
	l.skew.note(h.caller.ID, l.stamp(in.now), h.stamp)
	s.greetedAt, s.hasCookie = in.now, s.hasCookie || hasCookie
	if s.proved = s.proved || hasCookie; !s.proved {
		s.credit = min(s.credit+int32(peer.Amplification*Cost(in.from, in.datagram)), maxCredit)
	}
	if h.stamp <= l.stamp(in.now)+clockTolerance {
		s.stamp = max(s.stamp, h.stamp)
		l.keepStamp(h.stamp)
	}
	l.sessions.heard(in.now, s)
	if g := l.greeting[s.id]; g != nil {
		g.due = true
	}

	if hasCookie && in.detour == 0 {
		in.detour = Cost(in.from, in.datagram) + Cost(in.from, nil) + headSize // the same without the cookie, and the challenge
	}
	before := s.next
	l.deliver(in, s, h.message)
	if s.id == in.session && s.next == before { // No reply carried a welcome, so send a bare one.
		cost, _ := l.sendSealed(in.now, s, in.from, nil, in.port)
		s.owed += int32(cost)
	}
	return true
}

func (l *Link) meantForUs(in arrival, h *hello) bool {
	if refusal := l.Judge(in.now, h.caller); refusal != 0 {
		l.refuse(in, refusal)
		return false
	}
	echo := h.caller.ID == l.Credential.ID && l.callByID(in.now, in.session) != nil
	return (h.to == 0 || h.to == l.Credential.ID) && !echo && h.share.sessionID() == in.session && l.dialledUs(h)
}

func (l *Link) isFresh(now peer.Time, h *hello) bool {
	for s := range l.sessions.with(h.caller.ID) {
		if h.stamp <= s.floor {
			return false
		}
	}
	return l.gate.goodStamp(now, h.stamp, l.stamp(now))
}

// answer opens the session that a hello asks for.
func (l *Link) answer(in arrival, h *hello) *session {
	secret, from := l.Suite.NewSecret(l.randomKey()), l.placeOf(in.from)
	script := transcript(h.caller.ID, l.Credential.ID, h.share, secret.Share(), from)
	key, ok := secret.Agree(h.share, script)
	if !ok {
		return nil
	}
	s := l.open(in, key, h.caller, in.from, false)
	if s != nil {
		l.seen(s, h.dialled, false)
		v := &welcome{share: secret.Share(), seenAt: from, callee: l.Credential.Certificate, signature: l.Suite.Sign(l.Credential.PrivateKey, script)}
		v.tag = l.memberTag(v.tagged(s.id))
		l.greeting[s.id] = &greeting{welcome: *v, repeatedFrom: lastCounter}
	}
	return s
}
