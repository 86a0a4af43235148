package blob

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"

	"driftwood/internal/ring"
)

// A note is a small blob that is filed under a label, so that it can be found without knowing its
// bytes. Storage keeps it as any other blob, and gives its text no meaning. Its key is
//
//	label (10 bytes) | author (8) | serial, inverted (4) | start of the body's SHA-256 (10)
//
// So in key order a label's notes lie together, by author, and each author's highest serial comes
// first. Only its author may file a note (MayFile), so nobody can crowd another's out of a listing.
const (
	// MaxNoteSize bounds a note, header included.
	MaxNoteSize = 4 << 10
	// MaxNoteText is what a note has room for after its header.
	MaxNoteText = MaxNoteSize - noteHeaderSize
	// NotesPerPage is the most keys that one listing returns.
	NotesPerPage = 32
	// NoteWitnesses is how many keepers sign a note's key, besides its author.
	NoteWitnesses = 2
	// ExclusivePrefix starts the text of a label that belongs to the first author to file under it.
	ExclusivePrefix = "claim/"

	// A label ends in one of these marks. One blob in 2^39 has a key that looks so, and cannot be put.
	sharedMark, exclusiveMark = "note+", "note!"

	markAt, authorAt, serialAt, sumAt = 5, 10, 18, 22 // in a key

	noteMagic      = "driftwood note 2"
	noteHeaderSize = len(noteMagic) + sumAt
)

// Label is the start of the keys of the notes that are filed under it.
type Label [authorAt]byte

// LabelFor hashes a label's text.
func LabelFor(text string) Label {
	sum, mark := sha256.Sum256([]byte(noteMagic+text)), sharedMark
	if strings.HasPrefix(text, ExclusivePrefix) {
		mark = exclusiveMark
	}
	return Label(append(sum[:markAt], mark...))
}

// FirstKey is the least key that a note by this author can have under the label.
func (l Label) FirstKey(author ring.ID) (key Key) {
	copy(key[:], l[:])
	binary.BigEndian.PutUint64(key[authorAt:], uint64(author))
	return key
}

// KeyAt is the least key that a note with this author and serial can have under the label.
func (l Label) KeyAt(author ring.ID, serial uint32) Key {
	key := l.FirstKey(author)
	binary.BigEndian.PutUint32(key[serialAt:], ^serial)
	return key
}

// Label is the label that a note with this key is filed under.
func (k Key) Label() Label { return Label(k[:]) }

// IsNote reports whether the key is a note's.
func (k Key) IsNote() bool {
	mark := string(k[markAt:authorAt])
	return mark == sharedMark || mark == exclusiveMark
}

// IsClaim reports whether the key is a note's whose label belongs to its first author.
func (k Key) IsClaim() bool { return string(k[markAt:authorAt]) == exclusiveMark }

// Author is the member that filed the note with this key.
func (k Key) Author() ring.ID { return ring.ID(binary.BigEndian.Uint64(k[authorAt:])) }

// Serial is the number that its author gave the note with this key.
func (k Key) Serial() uint32 { return ^binary.BigEndian.Uint32(k[serialAt:]) }

// MayFile reports whether a keeper may take key from the member that puts it. next returns the least
// key that the keeper has recorded at or after another, or any key of another label if there is none.
// An author's claim is its first key under the label. Once that is down, its other notes there count for nothing.
func MayFile(key Key, putter ring.ID, next func(from Key) Key, isDown func(Key) bool) bool {
	if !key.IsNote() {
		return true
	}
	label := key.Label()
	if key.Author() != putter || !key.IsClaim() {
		return key.Author() == putter
	}
	if own := next(label.FirstKey(putter)); own.Label() == label && own.Author() == putter {
		return !isDown(own)
	}
	for claim := next(label.FirstKey(0)); claim.Label() == label; claim = next(label.FirstKey(claim.Author() + 1)) {
		if isDown := isDown(claim); !isDown || claim.Author()+1 == 0 {
			return isDown
		}
	}
	return true
}

// NotesPage returns the listing that starts at from, out of keys in any order. It reuses keys.
func NotesPage(from Key, keys []Key) []Key {
	keys = slices.DeleteFunc(keys, func(key Key) bool { return key.Label() != from.Label() || key.Compare(from) < 0 })
	slices.SortFunc(keys, Key.Compare)
	keys = slices.Compact(keys)
	return keys[:min(len(keys), NotesPerPage)]
}

// NewNote returns the body that files text under label.
func NewNote(label Label, author ring.ID, serial uint32, text []byte) []byte {
	key := label.KeyAt(author, serial)
	return slices.Concat([]byte(noteMagic), key[:sumAt], text)
}

// NoteKey is the key to store a body from NewNote under.
func NoteKey(body []byte) Key { return noteKey(body, KeyOf(body)) }

func noteKey(header []byte, sum Key) (key Key) {
	copy(key[:sumAt], header[len(noteMagic):])
	copy(key[sumAt:], sum[:])
	return key
}

// NoteText returns the text that NewNote was given, or false if body is no note.
func NoteText(body []byte) ([]byte, bool) {
	if !isNote(body) {
		return nil, false
	}
	return body[noteHeaderSize:], true
}

func isNote(body []byte) bool {
	return len(body) >= noteHeaderSize && bytes.HasPrefix(body, []byte(noteMagic))
}

// StubSize is how much of a blob's key tells it from all others, and NoteStubSize how much of a note's.
const StubSize, NoteStubSize = 8, sumAt + 2

// Stub is the key with zeros in place of the rest. It shows whether the key has been taken down, and opens nothing.
func (k Key) Stub() Key {
	if k.IsNote() {
		clear(k[NoteStubSize:])
	} else {
		clear(k[StubSize:])
	}
	return k
}
