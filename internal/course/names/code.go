package names

import "strings"

// A Code opens one restricted edition for whoever has it. It follows a course's name or key, after a "~".
type Code string

const (
	// CodeLetters are Crockford's, which leave out those that are easily misread. CodeLength of them are 100 bits.
	CodeLetters, CodeLength = "0123456789abcdefghjkmnpqrstvwxyz", 20
	codeGroup               = 5
)

var asInCodes = strings.NewReplacer("-", "", " ", "", "o", "0", "i", "1", "l", "1")

// ParseCode forgives case, dashes and the letters that look like digits.
func ParseCode(text string) (Code, bool) {
	if text = asInCodes.Replace(strings.ToLower(text)); len(text) != CodeLength || strings.Contains(text, "~") {
		return "", false
	}
	return Code(text), true
}

// String is in groups, to be read aloud.
func (c Code) String() string {
	if len(c) <= codeGroup {
		return string(c)
	}
	return string(c[:codeGroup]) + "-" + c[codeGroup:].String()
}

// CutCode parts REF~CODE. Any other text stays whole.
func CutCode(text string) (ref string, _ Code) {
	ref, after, _ := strings.Cut(text, "~")
	if code, ok := ParseCode(after); ok {
		return ref, code
	}
	return text, ""
}
