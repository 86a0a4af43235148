package member

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"encoding/pem"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"
)

// A reader key opens the restricted courses that list it. It signs nothing. A person's is derived by the door from their login
// name, and given only at a login. A machine's follows from its credential. docs/design/restricted.md has the construction.

const (
	readerKeysType = "DRIFTWOOD READER KEYS 1"
	// ReaderKeyPrefix begins the public half of a reader key, as people pass it on.
	ReaderKeyPrefix = "dwr1"
	// maxLoginKeys keeps earlier editions open across so many changes of a person's key.
	maxLoginKeys = 4
)

var readerKeyText = base32.StdEncoding.WithPadding(base32.NoPadding)

// ReaderKey is the public half.
type ReaderKey PublicKey

// ReaderKeyOf takes the private half.
func ReaderKeyOf(key ed25519.PrivateKey) ReaderKey { return ReaderKey(PublicKeyOf(key)) }

// String survives a spreadsheet, and a change of case.
func (k ReaderKey) String() string {
	return ReaderKeyPrefix + strings.ToLower(readerKeyText.EncodeToString(binary.BigEndian.AppendUint32(k[:], crc32.ChecksumIEEE(k[:]))))
}

func (k ReaderKey) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

func (k *ReaderKey) UnmarshalText(text []byte) error {
	raw, _ := readerKeyText.DecodeString(strings.ToUpper(string(text[min(len(ReaderKeyPrefix), len(text)):])))
	if copy(k[:], raw); !strings.EqualFold(k.String(), string(text)) {
		return errors.New("that is not a whole reader key: copy all that `driftwood course reader-key` prints")
	}
	return nil
}

// FoldName gives all spellings of one login name the same text.
func FoldName(name string) string { return norm.NFC.String(strings.ToLower(name)) }

// DeriveKey returns the Ed25519 key that a secret has for one purpose.
func DeriveKey(secret, salt []byte, purpose string) ed25519.PrivateKey {
	seed, _ := hkdf.Key(sha256.New, secret, salt, purpose, ed25519.SeedSize) // the length is valid
	return ed25519.NewKeyFromSeed(seed)
}

// MachineKey is the reader key of this credential, whoever has signed in with it.
func (c Credential) MachineKey() ed25519.PrivateKey {
	return DeriveKey(c.PrivateKey.Seed(), nil, "driftwood machine reader key 1")
}

// readersSecret is what a door derives people's reader keys from. It outlasts a routine change of door, and not a theft.
func (i Issuer) readersSecret(ended uint8) Secret {
	return Secret(DeriveKey(ed25519.PrivateKey(i).Seed(), nil, fmt.Sprint("driftwood readers secret 1 ended ", ended)).Seed())
}

// WithLoginKey returns the keys that a machine has after a login, the newest first. One who has signed in before keeps the earlier ones.
func (c Credential) WithLoginKey(person string, key ed25519.PrivateKey) (keys []ed25519.PrivateKey) {
	if key != nil {
		keys = append(keys, key)
	}
	for _, earlier := range c.LoginKeys {
		if c.Login().Person == person && !earlier.Equal(key) && len(keys) < maxLoginKeys {
			keys = append(keys, earlier)
		}
	}
	return keys
}

func marshalLoginKeys(keys []ed25519.PrivateKey) []byte {
	if len(keys) == 0 {
		return nil
	}
	block := &pem.Block{Type: readerKeysType}
	for _, key := range keys {
		block.Bytes = append(block.Bytes, key.Seed()...)
	}
	return pem.EncodeToMemory(block)
}

// loginKeysIn reads the last block of a credential's file. If that is damaged the node still runs, and another login mends it.
func loginKeysIn(text []byte) (keys []ed25519.PrivateKey) {
	block, _ := pem.Decode(text[max(0, bytes.LastIndex(text, []byte("-----BEGIN "))):])
	if block == nil || block.Type != readerKeysType || len(block.Bytes)%ed25519.SeedSize != 0 {
		return nil
	}
	for seed := range slices.Chunk(block.Bytes, ed25519.SeedSize) {
		keys = append(keys, ed25519.NewKeyFromSeed(seed))
	}
	return keys
}
