package member

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"

	"driftwood/internal/ring"
)

// Issuer is the root: the private key of a network's authority.
type Issuer ed25519.PrivateKey

// NewIssuer makes a new network's key.
func NewIssuer() Issuer { return Issuer(NewKey()) }

// NewKey makes a private key.
func NewKey() ed25519.PrivateKey {
	seed := make([]byte, ed25519.SeedSize)
	rand.Read(seed)
	return ed25519.NewKeyFromSeed(seed)
}

// Network is what members know the issuer by.
func (i Issuer) Network() Network { return Network(PublicKeyOf(ed25519.PrivateKey(i))) }

// Secret is what the issuer gives to every member.
func (i Issuer) Secret() Secret {
	mac := hmac.New(sha256.New, ed25519.PrivateKey(i).Seed())
	mac.Write([]byte("driftwood network secret 1"))
	return Secret(mac.Sum(nil))
}

// Issue makes a new member, key and all.
func (i Issuer) Issue(terms Terms) Credential {
	key := NewKey()
	return Credential{Network: i.Network(), Secret: i.Secret(), Certificate: i.Certify(NewID(), PublicKeyOf(key), terms), PrivateKey: key}
}

// Certify signs that key belongs to the member id. The campus must have passed CheckCampus.
func (i Issuer) Certify(id ring.ID, key PublicKey, terms Terms) Certificate {
	return Signer{Key: ed25519.PrivateKey(i)}.Certify(id, key, terms)
}

// NewID draws a place on the ring. It owes nothing to the member's key, so trying keys cannot steer
// it. Among a million members, two share an id with a chance of 1 in 37 million.
func NewID() ring.ID {
	for {
		var b [8]byte
		rand.Read(b[:])
		if id := ring.ID(binary.BigEndian.Uint64(b[:])); id != 0 && !IsDoorID(id) {
			return id
		}
	}
}
