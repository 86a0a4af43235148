package member

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/pem"
	"errors"
	"net/netip"
	"regexp"
	"strconv"
	"time"

	"driftwood/internal/wire"
)

// Credential is all that makes a node a member. It is a secret.
type Credential struct {
	Network Network
	Secret  Secret
	Certificate
	PrivateKey ed25519.PrivateKey
	Enrolment
	Receipt []byte // the authority's signed copy of its record of an enrolled member, in case it loses that
	Doors   Order  // of the kind Door. A credential from before there were door keys has none.
	// LoginKeys are the reader keys of the person who has signed in, the newest first.
	LoginKeys []ed25519.PrivateKey
}

// Secret is the same for all members of a network. It lets a node tell a stranger's datagram from a
// member's before it checks a signature, and grants nothing.
type Secret [32]byte

// Enrolment is what a member that joined by invitation knows besides. An issued credential has no Authority.
type Enrolment struct {
	Authority  string           // HOST:PORT of the server that renews the certificate
	RenewAfter Expiry           // when to start asking it
	Join       []netip.AddrPort // members to start from, which the operator keeps up
	Sample     []netip.AddrPort // random members that were up when it joined, to be tried before those
}

// MaxJoin bounds each of Enrolment's lists.
const MaxJoin = 64

// Write appends the enrolment.
func (e Enrolment) Write(w *wire.Writer) {
	w.Bytes([]byte(e.Authority))
	w.U32(uint32(e.RenewAfter))
	for _, list := range [][]netip.AddrPort{e.Join, e.Sample} {
		w.Uvarint(uint64(len(list)))
		for _, addr := range list {
			w.Addr(addr)
		}
	}
}

// ReadEnrolment takes what Enrolment.Write wrote.
func ReadEnrolment(r *wire.Reader) (e Enrolment) {
	e.Authority, e.RenewAfter = string(r.Bytes()), Expiry(r.U32())
	for _, list := range []*[]netip.AddrPort{&e.Join, &e.Sample} {
		for range r.Count(MaxJoin) {
			*list = append(*list, r.Addr())
		}
	}
	return e
}

// The door keys have a block of their own in the file, after the credential's.
const credentialType, doorsType = "DRIFTWOOD CREDENTIAL 2", "DRIFTWOOD DOORS 1"

// Marshal returns the text of a credential file. Its headers are for people; nothing reads them.
func (c Credential) Marshal() []byte {
	var w wire.Writer
	w.Raw(c.Network[:])
	w.Raw(c.Secret[:])
	c.Certificate.Write(&w)
	w.Raw(c.PrivateKey.Seed())
	if c.Authority != "" || len(c.Join) > 0 {
		c.Enrolment.Write(&w)
		w.Raw(c.Receipt)
	}
	text := pem.EncodeToMemory(&pem.Block{Type: credentialType, Bytes: w, Headers: map[string]string{
		"Network":     c.Network.String(),
		"Node":        c.ID.String(),
		"Campus":      c.Campus,
		"May-Publish": strconv.FormatBool(c.MayPublish),
		"May-Store":   strconv.FormatBool(c.MayStore),
		"Expires":     c.Expires.String(),
	}})
	if c.Doors.Kind == Door {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: doorsType, Bytes: c.Doors.Marshal()})...)
	}
	return append(text, marshalLoginKeys(c.LoginKeys)...)
}

// IsOverdue reports whether a credential that renews itself, and now ends at expires, has missed a tenth of its time for that.
func (c Credential) IsOverdue(expires Expiry, now time.Time) bool {
	window := max(0, c.Expires.Time().Sub(c.RenewAfter.Time()))
	return c.Authority != "" && expires.Passed(now.Add(window-window/10))
}

// lineEnd takes in the indentation and the blank lines that mail and notes add.
var lineEnd = regexp.MustCompile(`[\s\p{Zs}]*[\r\n][\s\p{Zs}]*`)

// ParseCredential reads what Marshal wrote, and checks all but its expiry.
func ParseCredential(text []byte) (c Credential, err error) {
	block, rest := pem.Decode(lineEnd.ReplaceAll(bytes.TrimSpace(text), []byte("\n")))
	if (block == nil || block.Type == doorsType) && bytes.Contains(text, []byte(credentialType)) {
		return Credential{}, errDamaged
	}
	if block == nil || block.Type != credentialType {
		return Credential{}, errors.New("it is not a credential that this version of Driftwood can read")
	}
	r := wire.NewReader(block.Bytes)
	r.Fill(c.Network[:])
	r.Fill(c.Secret[:])
	c.Certificate = ReadCertificate(r)
	seed := r.Raw(ed25519.SeedSize)
	if r.More() {
		c.Enrolment = ReadEnrolment(r)
	}
	if r.More() {
		c.Receipt = r.Rest()
	}
	if c.Doors, err = c.Network.doorsIn(rest); err != nil || !r.OK() {
		return Credential{}, errDamaged
	}
	c.PrivateKey, c.LoginKeys = ed25519.NewKeyFromSeed(seed), loginKeysIn(rest)
	if PublicKeyOf(c.PrivateKey) != c.Key || !c.Network.Admitted(c.Certificate, c.Doors.Doors()) {
		return Credential{}, errors.New("it is damaged: its keys and its signature do not agree")
	}
	return c, nil
}

var errDamaged = errors.New("it is cut short or damaged")

// doorsIn reads what follows the credential's block in its file.
func (n Network) doorsIn(text []byte) (Order, error) {
	if !bytes.Contains(text, []byte(doorsType)) {
		return Order{}, nil
	}
	if block, _ := pem.Decode(text); block != nil {
		if order, ok := n.ParseOrder(block.Bytes); ok && order.Kind == Door {
			return order, nil
		}
	}
	return Order{}, errDamaged
}

// PublicKeyOf returns the public half of a key.
func PublicKeyOf(key ed25519.PrivateKey) PublicKey { return PublicKey(key[ed25519.SeedSize:]) }

// Lock returns a cipher that only this member's machines have, for one purpose. It chooses its own nonces.
func (c Credential) Lock(purpose string) cipher.AEAD {
	// None of these can fail with a key of this length.
	key, _ := hkdf.Key(sha256.New, c.PrivateKey.Seed(), nil, purpose, 32)
	block, _ := aes.NewCipher(key)
	lock, _ := cipher.NewGCMWithRandomNonce(block)
	return lock
}

// ErrForged means that a proof is not a member's, or not for this record.
var ErrForged = errors.New("it is not signed by a member of this network")

// Sign returns a proof, with the member's certificate in it, that this member wrote record.
// A proof is good for one purpose only, such as "course edition 1".
func (c Credential) Sign(purpose string, record []byte) []byte {
	var proof wire.Writer
	c.Certificate.Write(&proof)
	proof.Raw(ed25519.Sign(c.PrivateKey, recordStatement(c.Certificate, purpose, record)))
	return proof
}

// Verify checks a proof from Sign and returns who made it. A record outlives its author's
// certificate, so the rights and the expiry in that are for the caller to judge.
func (n Network) Verify(purpose string, record, proof []byte) (Certificate, error) {
	r := wire.NewReader(proof)
	author := ReadCertificate(r)
	signature := r.Rest()
	if !r.OK() || !n.Certified(author) ||
		!ed25519.Verify(author.Key[:], recordStatement(author, purpose, record), signature) {
		return Certificate{}, ErrForged
	}
	return author, nil
}

func recordStatement(author Certificate, purpose string, record []byte) []byte {
	w := wire.Writer("driftwood record 1\x00")
	author.Write(&w)
	w.Bytes([]byte(purpose))
	sum := sha256.Sum256(record)
	w.Raw(sum[:])
	return w
}
