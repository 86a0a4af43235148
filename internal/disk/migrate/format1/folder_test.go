package format1

import (
	"strings"
	"testing"
	"unicode"
)

// A course's name is printed, and any member of the old network could have written it.
func FuzzParseEdition(f *testing.F) {
	for _, title := range []string{"tides", "\x1b[2Js"} {
		f.Add([]byte("\x33\x03\x05" + title + strings.Repeat("\x01", 8+4+32+8)))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		if edition, ok := parseEdition(text); ok && strings.ContainsFunc(edition.Name, unicode.IsControl) {
			t.Errorf("%q passed for a name", edition.Name)
		}
	})
}
