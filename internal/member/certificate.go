// Package member says who belongs to a network. A network is one Ed25519 key, its authority's, and a
// member is whoever holds a certificate signed by it, or by one of its door keys. Anyone can check that without asking anybody.
//
// Nothing here touches a file: see keyfile and authority for that.
package member

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

const (
	// MaxCampusName is short because the name rides in every first contact.
	MaxCampusName = 32
	// MaxCertificate is the most that Certificate.Write appends.
	MaxCertificate = 8 + len(PublicKey{}) + 4 + 1 + 1 + MaxCampusName + len(Signature{})
)

type (
	// PublicKey is an Ed25519 public key.
	PublicKey [ed25519.PublicKeySize]byte
	// Signature is an Ed25519 signature.
	Signature [ed25519.SignatureSize]byte
	// Network is the public key of a network's authority.
	Network PublicKey
)

// Tag abbreviates the network, to tell it from others at a glance. It proves nothing.
func (n Network) Tag() [4]byte {
	sum := sha256.Sum256(n[:])
	return [4]byte(sum[:])
}

func (n Network) String() string {
	tag := n.Tag()
	return hex.EncodeToString(tag[:])
}

// Certified reports whether the network's root key signed c, which may have expired since.
func (n Network) Certified(c Certificate) bool {
	return n.Admitted(c, Doors{})
}

// Expiry is the Unix second at which a certificate ends.
type Expiry uint32

// NeverExpires is the Expiry of a certificate that only a revocation ends.
const NeverExpires Expiry = 0

// ExpiryAt rounds t down to a second within the range of an Expiry, which ends in 2106.
func ExpiryAt(t time.Time) Expiry { return Expiry(min(max(t.Unix(), 1), int64(^Expiry(0)))) }

// Passed reports whether the certificate has ended by the given time.
func (e Expiry) Passed(now time.Time) bool { return e != NeverExpires && now.Unix() >= int64(e) }

// Time is meaningless for NeverExpires.
func (e Expiry) Time() time.Time { return time.Unix(int64(e), 0).UTC() }

func (e Expiry) String() string {
	if e == NeverExpires {
		return "never"
	}
	return e.Time().Format(time.RFC3339)
}

// Terms are what the authority grants a member.
type Terms struct {
	Campus     string
	MayPublish bool // it may put blobs and name courses
	MayStore   bool // it may be a keeper, and so is believed about what was put
	Expires    Expiry
}

// Rights says in words what the member may do, such as "read and store".
func (t Terms) Rights() string {
	switch {
	case t.MayPublish && t.MayStore:
		return "read, publish and store"
	case t.MayPublish:
		return "read and publish"
	case t.MayStore:
		return "read and store"
	}
	return "only read"
}

// Certificate is the authority's word that the holder of Key is the member ID, on these terms.
type Certificate struct {
	ID  ring.ID
	Key PublicKey
	Terms
	Door      uint8 // the number of the door key that signed it, or 0 for the root
	Signature Signature
}

// doorShift puts Door in the byte of the rights, above them.
const doorShift = 2

// Statement is the text that the authority signs.
func (c Certificate) Statement() []byte {
	w := append(make(wire.Writer, 0, MaxCertificate), "driftwood certificate 1\x00"...)
	c.writeClaims(&w)
	return w
}

// Write appends 110 bytes and the campus's name.
func (c Certificate) Write(w *wire.Writer) {
	c.writeClaims(w)
	w.Raw(c.Signature[:])
}

func (c Certificate) writeClaims(w *wire.Writer) {
	w.U64(uint64(c.ID))
	w.Raw(c.Key[:])
	w.U32(uint32(c.Expires))
	w.Flags(c.MayPublish, c.MayStore)
	(*w)[len(*w)-1] |= c.Door << doorShift
	w.Bytes([]byte(c.Campus))
}

// ReadCertificate takes what Certificate.Write wrote. It does not check the signature.
func ReadCertificate(r *wire.Reader) (c Certificate) {
	c.ID = ring.ID(r.U64())
	r.Fill(c.Key[:])
	c.Expires = Expiry(r.U32())
	flags := r.U8()
	c.MayPublish, c.MayStore, c.Door = flags&1 != 0, flags&2 != 0, flags>>doorShift
	c.Campus = string(r.Raw(r.Count(MaxCampusName)))
	r.Fill(c.Signature[:])
	if c.ID == 0 {
		r.Fail()
	}
	return c
}

// CheckCampus says what is wrong with a campus's name, if anything.
func CheckCampus(name string) error {
	unprintable := func(r rune) bool { return !unicode.IsPrint(r) }
	if name == "" || len(name) > MaxCampusName || name != strings.TrimSpace(name) ||
		!utf8.ValidString(name) || strings.ContainsFunc(name, unprintable) {
		return fmt.Errorf("%.80q cannot name a campus: use 1 to %d bytes of printable text", name, MaxCampusName)
	}
	return nil
}
