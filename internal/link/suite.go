package link

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"

	"github.com/cloudflare/circl/dh/x25519"
	"golang.org/x/crypto/chacha20poly1305"

	"driftwood/internal/member"
)

// TagSize is what Suite.Seal adds to a message.
const TagSize = 16

type (
	// Key is a symmetric key, or the seed of a Secret.
	Key [32]byte
	// Share is the public half of a Secret.
	Share [32]byte
	// Nonce is never used twice with one Key.
	Nonce [12]byte
)

// Suite is the cryptography of a link. Nodes use Standard. The simulator uses a fake with the same
// sizes, so that it runs the same protocol and counts the same bytes.
type Suite interface {
	Sign(key ed25519.PrivateKey, statement []byte) member.Signature
	Verify(key member.PublicKey, statement []byte, signature member.Signature) bool
	NewSecret(seed Key) Secret
	// Seal appends the encrypted message and its tag to dst.
	Seal(dst []byte, key Key, nonce Nonce, message []byte) []byte
	// Open appends the message to dst, if sealed is what Seal made with this key and nonce.
	Open(dst []byte, key Key, nonce Nonce, sealed []byte) ([]byte, bool)
	MAC(key Key, text []byte) [TagSize]byte
}

// Secret is one side of a key agreement.
type Secret interface {
	Share() Share
	// Agree returns the key that both sides arrive at, if they pass the same transcript.
	Agree(theirs Share, transcript []byte) (Key, bool)
}

// Standard is Ed25519, X25519, HKDF-SHA-256 and ChaCha20-Poly1305. That cipher needs no key
// schedule, so a session keeps 32 bytes for it.
type Standard struct{}

func (Standard) Sign(key ed25519.PrivateKey, statement []byte) member.Signature {
	return member.Signature(ed25519.Sign(key, statement))
}

func (Standard) Verify(key member.PublicKey, statement []byte, signature member.Signature) bool {
	return ed25519.Verify(key[:], statement, signature[:])
}

func (Standard) NewSecret(seed Key) Secret {
	pair := &keyPair{private: x25519.Key(seed)}
	x25519.KeyGen(&pair.public, &pair.private)
	return pair
}

func (Standard) Seal(dst []byte, key Key, nonce Nonce, message []byte) []byte {
	return must(chacha20poly1305.New(key[:])).Seal(dst, nonce[:], message, nil)
}

func (Standard) Open(dst []byte, key Key, nonce Nonce, sealed []byte) ([]byte, bool) {
	message, err := must(chacha20poly1305.New(key[:])).Open(dst, nonce[:], sealed, nil)
	return message, err == nil
}

func (Standard) MAC(key Key, text []byte) [TagSize]byte {
	mac := hmac.New(sha256.New, key[:])
	mac.Write(text)
	return [TagSize]byte(mac.Sum(nil))
}

// keyPair uses CIRCL's X25519, which takes under half the time of the standard library's.
type keyPair struct{ private, public x25519.Key }

func (p *keyPair) Share() Share { return Share(p.public) }

func (p *keyPair) Agree(theirs Share, transcript []byte) (Key, bool) {
	var shared x25519.Key
	if !x25519.Shared(&shared, &p.private, (*x25519.Key)(&theirs)) {
		return Key{}, false
	}
	return Key(must(hkdf.Key(sha256.New, shared[:], nil, string(transcript), len(Key{})))), true
}

// must is for calls that fail only on a wrong length, which our array types rule out.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
