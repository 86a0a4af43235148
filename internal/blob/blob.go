// Package blob says what a blob is: its key, its size limit, and how bytes are checked against a key.
package blob

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"

	"driftwood/internal/ring"
)

// MaxSize is the largest blob. Larger files are cut up above this layer.
const MaxSize = 64 << 20

// Key is the SHA-256 of a blob's bytes (or a note's key: see NoteKey).
type Key [sha256.Size]byte

// IsOfNothing reports whether the key is that of the blob with no bytes.
func (k Key) IsOfNothing() bool { return k == KeyOf(nil) }

// KeyOf hashes a whole blob.
func KeyOf(body []byte) Key { return sha256.Sum256(body) }

// ParseKey reads what sha256sum prints.
func ParseKey(text string) (Key, error) {
	var key Key
	if len(text) == hex.EncodedLen(len(key)) {
		if _, err := hex.Decode(key[:], []byte(text)); err == nil && key.String() == text {
			return key, nil
		}
	}
	return Key{}, fmt.Errorf("%.80q is not a key: want 64 lower-case hex digits, as sha256sum prints", text)
}

func (k Key) String() string { return hex.EncodeToString(k[:]) }

// Position is the key's place on the ring.
func (k Key) Position() ring.ID { return ring.ID(binary.BigEndian.Uint64(k[:])) }

// Compare orders keys as the ring does, from position zero.
func (k Key) Compare(other Key) int { return bytes.Compare(k[:], other[:]) }

// Hasher checks a body that is written to it piece by piece.
type Hasher struct {
	sum   sha
	state [stateSize]byte // scratch
	head  []byte          // as much of the start as a note's header takes
	size  int64
}

// NewHasher returns a Hasher that has seen no bytes.
func NewHasher() *Hasher { return &Hasher{sum: sha256.New().(sha)} }

func (h *Hasher) Write(p []byte) (int, error) {
	h.head = append(h.head, p[:min(len(p), noteHeaderSize-len(h.head))]...)
	h.size += int64(len(p))
	return h.sum.Write(p)
}

// Key is the SHA-256 of the bytes so far.
func (h *Hasher) Key() Key { return Key(h.sum.Sum(nil)) }

// Matches reports whether the bytes so far may be stored under key, as a blob or as a note.
// Whoever answers a client's get of a blob must compare with Key instead.
func (h *Hasher) Matches(key Key) bool {
	sum := h.Key()
	if sum == key {
		return true
	}
	return key.IsNote() && isNote(h.head) && h.size <= MaxNoteSize && noteKey(h.head, sum) == key
}
