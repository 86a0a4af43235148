package link

import (
	"bytes"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"math/big"
	"slices"
	"testing"

	"driftwood/internal/member"
)

func TestTheKeyAgreementIsX25519(t *testing.T) {
	ours, theirs := Standard{}.NewSecret(Key{1, 2, 3}), must(ecdh.X25519().GenerateKey(rand.Reader))
	share := ours.Share()
	shared := must(theirs.ECDH(must(ecdh.X25519().NewPublicKey(share[:]))))
	want := Key(must(hkdf.Key(sha256.New, shared, nil, "said", len(Key{}))))
	if got, ok := ours.Agree(Share(theirs.PublicKey().Bytes()), []byte("said")); !ok || got != want {
		t.Error("it differs from the standard library's")
	}
	for _, lowOrder := range []Share{{}, {1}} {
		if _, ok := ours.Agree(lowOrder, nil); ok {
			t.Errorf("it agrees with %x, which anybody could", lowOrder)
		}
	}
}

// FuzzTheSuiteIsTheStandardLibrarys compares shares, signatures, and verdicts on those with one bit changed.
func FuzzTheSuiteIsTheStandardLibrarys(f *testing.F) {
	const bits = 8 * (ed25519.PublicKeySize + ed25519.SignatureSize)
	for bit := range uint(bits) {
		f.Add(bytes.Repeat([]byte{byte(bit)}, int(bit)), bit)
	}
	f.Fuzz(func(t *testing.T, statement []byte, bit uint) {
		seed := sha256.Sum256(statement)
		if share := (Standard{}).NewSecret(seed).Share(); share != Share(must(ecdh.X25519().NewPrivateKey(seed[:])).PublicKey().Bytes()) {
			t.Error("the shares differ")
		}
		private := ed25519.NewKeyFromSeed(seed[:])
		key, signature := member.PublicKeyOf(private), Standard{}.Sign(private, statement)
		if signature != member.Signature(ed25519.Sign(private, statement)) {
			t.Error("the signatures differ")
		}
		expectStandardVerdict(t, key, statement, signature)
		expectStandardVerdict(t, key, append(slices.Clip(statement), 0), signature)
		both := slices.Concat(key[:], signature[:])
		both[bit%bits/8] ^= 1 << (bit % 8)
		expectStandardVerdict(t, member.PublicKey(both), statement, member.Signature(both[len(key):]))
	})
}

// Libraries differ over points of small order, and over numbers that are not reduced.
func TestOddSignaturesGetTheStandardLibrarysVerdict(t *testing.T) {
	littleEndian := func(n *big.Int) []byte {
		b := n.FillBytes(make([]byte, 32))
		slices.Reverse(b)
		return b
	}
	number := func(text string) *big.Int {
		n, _ := new(big.Int).SetString(text, 0)
		return n
	}
	prime := number("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed")
	order := number("0x1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed")
	var points [][]byte
	for _, y := range []*big.Int{big.NewInt(0), big.NewInt(1), new(big.Int).Sub(prime, big.NewInt(1)), prime, new(big.Int).Add(prime, big.NewInt(1))} {
		points = append(points, littleEndian(y), littleEndian(new(big.Int).SetBit(y, 255, 1)))
	}
	for _, key := range points {
		for _, r := range points {
			for statement := range byte(8) {
				for _, s := range []*big.Int{big.NewInt(0), order} {
					expectStandardVerdict(t, member.PublicKey(key), []byte{statement}, member.Signature(slices.Concat(r, littleEndian(s))))
				}
			}
		}
	}
}

func expectStandardVerdict(t *testing.T, key member.PublicKey, statement []byte, signature member.Signature) {
	t.Helper()
	if got := (Standard{}).Verify(key, statement, signature); got != ed25519.Verify(key[:], statement, signature[:]) {
		t.Fatalf("it says %t of %x, signed %x by %x", got, statement, signature, key)
	}
}
