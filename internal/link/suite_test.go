package link

import (
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"testing"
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
