// Package fake makes links for simulations and tests. They speak the real protocol with datagrams of
// the real sizes, but checksums stand in for the cryptography: they catch a wrong key or a flipped
// bit, and would stop no attacker.
package fake

import (
	"crypto/ed25519"
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"time"

	"driftwood/internal/link"
	"driftwood/internal/member"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// Network is the network that all of Credential's members belong to.
var Network = member.Network{'f', 'a', 'k', 'e'}

// Config is for a member with every right, whose wall clock is Wall. Each start of a node needs a seed of its own.
func Config(id ring.ID, campus string, seed uint64) link.Config {
	return link.Config{
		Credential: Credential(id, member.Terms{Campus: campus, MayPublish: true, MayStore: true}),
		Suite:      Suite{},
		Random:     &random{*rand.NewPCG(uint64(id), seed)},
		Wall:       Wall,
	}
}

// Wall is a right clock, in a world whose steady clocks all read the same.
func Wall(now peer.Time) time.Time { return time.Unix(1_800_000_000, int64(now)) }

// Credential makes a member that only Suite believes in.
func Credential(id ring.ID, terms member.Terms) member.Credential {
	c := member.Credential{Network: Network, PrivateKey: make(ed25519.PrivateKey, ed25519.PrivateKeySize)}
	binary.BigEndian.PutUint64(c.PrivateKey[ed25519.SeedSize:], uint64(id))
	c.Certificate = member.Certificate{ID: id, Key: member.PublicKeyOf(c.PrivateKey), Terms: terms}
	c.Signature = signature(member.PublicKey(Network), c.Statement())
	return c
}

// Suite is a link.Suite that hides nothing.
type Suite struct{}

func (Suite) Sign(key ed25519.PrivateKey, statement []byte) member.Signature {
	return signature(member.PublicKeyOf(key), statement)
}

func (Suite) Verify(key member.PublicKey, statement []byte, s member.Signature) bool {
	return s == signature(key, statement)
}

func (Suite) NewSecret(seed link.Key) link.Secret { return secret(seed) }

func (Suite) Seal(dst []byte, key link.Key, nonce link.Nonce, message []byte) []byte {
	t := tag(key, nonce, message)
	return append(append(dst, message...), t[:]...)
}

func (Suite) Open(dst []byte, key link.Key, nonce link.Nonce, sealed []byte) ([]byte, bool) {
	end := len(sealed) - link.TagSize
	if end < 0 || [link.TagSize]byte(sealed[end:]) != tag(key, nonce, sealed[:end]) {
		return nil, false
	}
	return append(dst, sealed[:end]...), true
}

func (Suite) MAC(key link.Key, text []byte) [link.TagSize]byte { return tag(key, link.Nonce{}, text) }

type secret link.Key

func (s secret) Share() link.Share { return link.Share(s) }

func (s secret) Agree(theirs link.Share, transcript []byte) (key link.Key, ok bool) {
	for i := range key {
		key[i] = s[i] ^ theirs[i]
	}
	return link.Key(mark(key, transcript)), true
}

func signature(key member.PublicKey, statement []byte) (s member.Signature) {
	marked := mark(key, statement)
	copy(s[:], marked[:])
	return s
}

func tag(key link.Key, nonce link.Nonce, message []byte) [link.TagSize]byte {
	marked := mark(key, message)
	for i, b := range nonce {
		marked[4+i] ^= b
	}
	return [link.TagSize]byte(marked[:])
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// mark mixes a checksum of text into the first four bytes of key.
func mark(key [32]byte, text []byte) [32]byte {
	binary.BigEndian.PutUint32(key[:], binary.BigEndian.Uint32(key[:])^crc32.Checksum(text, castagnoli))
	return key
}

type random struct{ source rand.PCG }

func (r *random) Read(p []byte) (int, error) {
	for i := range p {
		p[i] = byte(r.source.Uint64())
	}
	return len(p), nil
}
