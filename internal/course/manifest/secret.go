package manifest

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"strings"

	"driftwood/internal/blob"
)

// The blobs of a restricted course are encrypted, its manifests too. A manifest there gives each blob's key, which is that of
// the ciphertext, with the secret that decrypts it. The key proves the one and the manifest the other, so together they
// fix the plaintext, and the cipher needs no check of its own. docs/design/restricted.md has the whole construction.

// RestrictedFolder is the entry by which an edition's root shows that it is restricted. It lists all the ciphertexts.
const RestrictedFolder = "driftwood-restricted-1"

// Secret is the AES-256 key of one blob, or empty if that is not encrypted.
type Secret string

const secretSize = sha256.Size

// SecretFor follows from the plaintext, so that what is published again is the same blob. And since no two
// plaintexts share a secret, the counter may always start at zero.
func SecretFor(courseSecret []byte, plainSum blob.Key) Secret {
	mac := hmac.New(sha256.New, courseSecret)
	mac.Write(plainSum[:])
	return Secret(mac.Sum(nil))
}

// String keeps a secret out of messages.
func (s Secret) String() string { return strings.Repeat("*", min(len(s), 1)) }

// StreamAt encrypts or decrypts a blob from an offset on, in counter mode.
func (s Secret) StreamAt(offset int64) cipher.Stream {
	block, err := aes.NewCipher([]byte(s))
	if err != nil {
		panic("a blob's secret has 32 bytes")
	}
	var counter, before [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	stream := cipher.NewCTR(block, counter[:])
	stream.XORKeyStream(before[:], before[:offset%aes.BlockSize])
	return stream
}

// Crypt changes the bytes at an offset of a blob in place, either way. An empty secret leaves them as they are.
func (s Secret) Crypt(p []byte, offset int64) {
	if s != "" {
		s.StreamAt(offset).XORKeyStream(p, p)
	}
}

// keyField is KEY, or KEY:SECRET.
func keyField(key blob.Key, secret Secret) string {
	if secret == "" {
		return key.String()
	}
	return key.String() + ":" + proofText.EncodeToString([]byte(secret))
}

func (l *line) keyAndSecret(field string) (blob.Key, Secret) {
	key, text, isEncrypted := strings.Cut(field, ":")
	if !isEncrypted {
		return l.key(key), ""
	}
	secret, _ := proofText.DecodeString(text)
	l.require(len(secret) == secretSize && proofText.EncodeToString(secret) == text, "bad secret")
	return l.key(key), Secret(secret)
}
