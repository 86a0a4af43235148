package blob

import (
	"bytes"
	"crypto/sha256"
)

// A note is a small blob that is filed under a label, so that it can be found without knowing its
// bytes. Its key is half label and half hash: notes of one label are neighbours on the ring, and each
// still proves itself. Storage treats a note as any other blob, and gives its text no meaning.
const (
	// MaxNoteSize bounds a note, header included.
	MaxNoteSize = 4 << 10

	noteMagic      = "driftwood note 1"
	noteHeaderSize = len(noteMagic) + len(Label{})
)

// Label is the first half of the keys of the notes that are filed under it.
type Label [16]byte

// LabelFor hashes a label's text.
func LabelFor(text string) Label {
	sum := sha256.Sum256([]byte(noteMagic + text))
	return Label(sum[:])
}

// Label is the label that a note with this key is filed under.
func (k Key) Label() Label { return Label(k[:]) }

// FirstKey is the least key that a note of this label can have.
func (l Label) FirstKey() Key { return l.key(Key{}) }

func (l Label) key(sum Key) (key Key) {
	copy(key[copy(key[:], l[:]):], sum[:])
	return key
}

// NewNote returns the body that files text under label.
func NewNote(label Label, text []byte) []byte {
	return append(append([]byte(noteMagic), label[:]...), text...)
}

// NoteKey is the key to store a body from NewNote under.
func NoteKey(body []byte) Key {
	label, _ := labelOf(body)
	return label.key(KeyOf(body))
}

// NoteText returns the text that NewNote was given, or false if body is no note.
func NoteText(body []byte) ([]byte, bool) {
	if _, isNote := labelOf(body); !isNote {
		return nil, false
	}
	return body[noteHeaderSize:], true
}

func labelOf(body []byte) (Label, bool) {
	if len(body) < noteHeaderSize || !bytes.HasPrefix(body, []byte(noteMagic)) {
		return Label{}, false
	}
	return Label(body[len(noteMagic):]), true
}
