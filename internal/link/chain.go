package link

import (
	"driftwood/internal/member"
	"driftwood/internal/wire"
)

// A fingerprint stands for all of a certificate. It is a MAC under a key of this process, so nobody can look for two that collide.
type fingerprint [TagSize]byte

func (l *Link) fingerprintOf(c member.Certificate) fingerprint {
	w := append(make(wire.Writer, 0, 2*member.MaxCertificate), "driftwood fingerprint 1\x00"...)
	c.Write(&w)
	return l.Suite.MAC(l.gate.cookieKey, w)
}

// signedBy checks both links of the chain from the authority to a statement.
func (l *Link) signedBy(signer member.Certificate, statement []byte, signature member.Signature) bool {
	return l.certified(signer) && l.Suite.Verify(signer.Key, statement, signature)
}

// certified reports whether the authority signed a certificate, which may have expired or been revoked since: see Judge.
// One that has opened a session is not checked again, since hellos are repeated most when the callee is busy.
func (l *Link) certified(c member.Certificate) bool {
	if s := l.sessions.latest(c.ID); s != nil && s.certificate == l.fingerprintOf(c) {
		return true
	}
	signer, exists := l.Credential.Network.SignerOf(c, l.Keys.Doors)
	return exists && l.Suite.Verify(signer, c.Statement(), c.Signature)
}
