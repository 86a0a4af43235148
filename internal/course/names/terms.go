package names

import (
	"cmp"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

const (
	// These are in characters. With maxWithdrawn, they keep any record within one note.
	maxTitle, maxLecturer, maxDescription = 100, 80, 300
	maxWithdrawn                          = 256
	// keyStart is how many bytes of its key tell an edition from the others of its course.
	keyStart = 6
)

// About is what people are told of a course. Any of it may be empty.
type About struct{ Title, Lecturer, Description string }

// Tidy makes one line of each text, and refuses what a terminal or a list could not show.
func (a About) Tidy() (About, error) {
	line := func(text string) string { return norm.NFC.String(strings.Join(strings.Fields(text), " ")) }
	a = About{line(a.Title), line(a.Lecturer), line(a.Description)}
	return a, a.Check()
}

// Check refuses what Tidy would, and changes nothing.
func (a About) Check() error {
	return cmp.Or(checkText("title", a.Title, maxTitle), checkText("lecturer", a.Lecturer, maxLecturer), checkText("description", a.Description, maxDescription))
}

func checkText(field, text string, limit int) error {
	switch {
	case !utf8.ValidString(text) || strings.ContainsFunc(text, unicode.IsControl):
		return fmt.Errorf("%w: a course's %s must be plain text in UTF-8", client.ErrInvalid, field)
	case len(text) > limit && utf8.RuneCountInString(text) > limit:
		return fmt.Errorf("%w: a course's %s may have %d characters, and this has %d", client.ErrInvalid, field, limit, utf8.RuneCountInString(text))
	}
	return nil
}

// A Grant lets a second member publish a course.
type Grant struct {
	To    ring.ID // zero for nobody
	Since uint32  // the edition with which To last changed. It tells one grant from the next.
	// Ending says that the member is to publish no more, though readers still count its editions.
	Ending bool
}

// Terms are what only a course's owner decides. Each of its records has them whole, so the newest says all.
type Terms struct {
	About
	Unlisted bool // the course stays out of the catalogue
	Grant    Grant
	// Restricted says that every edition from here on is encrypted. Nothing clears it.
	Restricted bool

	first     uint32 // all editions below this number are withdrawn
	withdrawn string // and those whose keys have one of these starts, which lie end to end
	// retirement is the number of the last record that gave up the space of all that was withdrawn, or zero. See retire.go.
	retirement uint32
}

// Optional fields follow the others in the order of these marks. A program that does not know one signs no successor.
const retirementFollows, restrictedMark, accessFollows = 4, 5, 6

// Withdraws reports whether an edition is no longer to be listed or opened by name.
func (t Terms) Withdraws(e Edition) bool { return e.Number < t.first || t.placeOf(e.Key) >= 0 }

// LastRetirement is the number of the last record that gave up space, or zero. No release of the owner's is above the stamp after it.
func (t Terms) LastRetirement() uint32 { return t.retirement }

func (t Terms) placeOf(key blob.Key) int {
	for at := 0; at < len(t.withdrawn); at += keyStart {
		if t.withdrawn[at:at+keyStart] == string(key[:keyStart]) {
			return at
		}
	}
	return -1
}

func (t *Terms) withdraw(keys ...blob.Key) error {
	for _, key := range keys {
		switch {
		case t.placeOf(key) >= 0:
		case len(t.withdrawn) == maxWithdrawn*keyStart:
			return fmt.Errorf("%w: %d editions can be withdrawn one by one: withdraw the whole course, and publish it again", client.ErrTooLarge, maxWithdrawn)
		default:
			t.withdrawn += string(key[:keyStart])
		}
	}
	return nil
}

func (t *Terms) restore(key blob.Key) {
	if at := t.placeOf(key); at >= 0 {
		t.withdrawn = t.withdrawn[:at] + t.withdrawn[at+keyStart:]
	}
}

func (t Terms) write(w *wire.Writer) {
	for _, text := range []string{t.Title, t.Lecturer, t.Description} {
		w.Bytes([]byte(text))
	}
	w.Flags(t.Unlisted, t.Grant.Ending)
	w.U64(uint64(t.Grant.To))
	w.U32(t.Grant.Since)
	w.U32(t.first)
	w.Bytes([]byte(t.withdrawn))
	if t.retirement != 0 {
		w.U8(retirementFollows)
		w.U32(t.retirement)
	}
	if t.Restricted {
		w.U8(restrictedMark)
	}
}

// readTerms reads all but the optional fields.
func readTerms(r *wire.Reader) (t Terms) {
	t = Terms{About: About{string(r.Bytes()), string(r.Bytes()), string(r.Bytes())}}
	r.Flags(&t.Unlisted, &t.Grant.Ending)
	t.Grant.To, t.Grant.Since = ring.ID(r.U64()), r.U32()
	t.first, t.withdrawn = r.U32(), string(r.Bytes())
	if t.Check() != nil || len(t.withdrawn)%keyStart != 0 {
		r.Fail()
	}
	return t
}
