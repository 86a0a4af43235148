package files

import (
	"bufio"
	"bytes"
	"io"
	"regexp"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// declaredWithin is how far into a page browsers look for its charset.
	declaredWithin = 1024
	// examined is how much of a text must be UTF-8 for it to be labelled so. A file's first part is never shorter.
	examined = 1 << 20
)

// declarations match the ways in which a type can name its own charset.
var declarations = map[string]*regexp.Regexp{
	"text/html": regexp.MustCompile(`(?i)<meta\s[^>]*charset\s*=`),
	"text/xml":  regexp.MustCompile(`^<\?xml\s[^>]*encoding\s*=`),
	"text/css":  regexp.MustCompile(`^@charset "`),
}

// charsetOf returns the charset that a text's bytes show. A label overrules both the text's own declaration and
// the browser's guess, so there is none for a text that declares one, is in a legacy charset, or cannot be read.
func charsetOf(contentType string, content io.Reader) string {
	text := bufio.NewReaderSize(io.LimitReader(content, examined), 16*declaredWithin)
	head, _ := text.Peek(declaredWithin) // it may be shorter
	if bytes.HasPrefix(head, []byte("\xff\xfe")) || bytes.HasPrefix(head, []byte("\xfe\xff")) {
		return "utf-16"
	}
	if declaration := declarations[contentType]; declaration != nil && declaration.Match(head) {
		return ""
	}
	valid, err := io.Copy(io.Discard, transform.NewReader(text, encoding.UTF8Validator))
	if err == nil || valid > examined-utf8.UTFMax { // the limit may fall inside a character
		return "utf-8"
	}
	return ""
}

// toUTF8 reads text as browsers do a page that declares nothing: by its byte order mark, else as UTF-8 if it is that, else as Western.
func toUTF8(text []byte) ([]byte, error) {
	guess := unicode.UTF8
	if !utf8.Valid(text) {
		guess = charmap.Windows1252
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(guess.NewDecoder()), text)
	return text, err
}
