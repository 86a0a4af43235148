package blob

import (
	"math"
	"slices"
	"testing"

	"driftwood/internal/ring"
)

func noteBy(label string, author ring.ID, serial uint32) Key {
	return NoteKey(NewNote(LabelFor(label), author, serial, []byte("text")))
}

func TestANoteMatchesOnlyTheKeyThatItsHeaderGives(t *testing.T) {
	hasher := NewHasher()
	hasher.Write(NewNote(LabelFor("a"), 7, 3, []byte("text")))
	key := noteBy("a", 7, 3)
	if !hasher.Matches(key) || key.Label() != LabelFor("a") || key.Author() != 7 || key.Serial() != 3 {
		t.Errorf("its key is %s", key)
	}
	for i := range key {
		other := key
		if other[i]++; hasher.Matches(other) {
			t.Errorf("it matches %s", other)
		}
	}
}

func TestWhoMayFileANote(t *testing.T) {
	recorded := []Key{noteBy("shared", 5, 0), noteBy("claim/one", 5, 0), noteBy("claim/two", 5, 0), noteBy("claim/two", 9, 0)}
	down := []Key{noteBy("claim/down", 5, 2), noteBy("claim/down", math.MaxUint64, 0), noteBy("claim/anew", 5, 0)}
	recorded = slices.Concat(recorded, down, []Key{noteBy("claim/down", 5, 0), noteBy("claim/anew", 9, 0)})
	isDown := func(key Key) bool { return slices.Contains(down, key) }
	next := func(from Key) Key { return append(NotesPage(from, slices.Clone(recorded)), Key{})[0] }
	for _, c := range []struct {
		label          string
		author, putter ring.ID
		want           bool
	}{
		{"shared", 6, 6, true}, {"shared", 5, 6, false},
		{"claim/free", 6, 6, true}, {"claim/free", 5, 6, false},
		{"claim/one", 5, 5, true}, {"claim/one", 4, 4, false}, {"claim/one", 6, 6, false}, {"claim/one", 6, 5, false},
		{"claim/two", 9, 9, true}, {"claim/two", 7, 7, false},
		{"claim/down", 7, 7, true}, {"claim/down", 5, 5, false}, {"claim/anew", 9, 9, true}, {"claim/anew", 7, 7, false},
	} {
		if got := MayFile(noteBy(c.label, c.author, 1), c.putter, next, isDown); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
	if !MayFile(KeyOf(nil), 1, next, isDown) {
		t.Error("a blob is refused")
	}
}

func TestAPageStartsWithTheHighestSerial(t *testing.T) {
	keys := []Key{noteBy("other", 2, 999)}
	for serial := range uint32(100) {
		keys = append(keys, noteBy("a", 1, serial), noteBy("a", 2, serial), noteBy("a", 2, serial))
	}
	page := NotesPage(LabelFor("a").FirstKey(2), keys)
	if len(page) != NotesPerPage || page[0] != noteBy("a", 2, 99) || page[1] != noteBy("a", 2, 98) {
		t.Errorf("the page is %v", page)
	}
}

func TestANoteMatchesNoKeyOfABlob(t *testing.T) {
	blob := KeyOf([]byte("somebody's blob"))
	forged, hasher := slices.Concat([]byte(noteMagic), blob[:sumAt]), NewHasher()
	if hasher.Write(forged); hasher.Matches(NoteKey(forged)) {
		t.Errorf("it matches %s, which starts as %s does", NoteKey(forged), blob)
	}
}
