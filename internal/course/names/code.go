package names

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"driftwood/client"
)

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

// ErrRestricted refuses files in the clear for a course that has once been restricted.
var ErrRestricted = fmt.Errorf("%w: this course is restricted, and stays so: publish its files with `driftwood publish`, or choose another name for an open course", client.ErrForbidden)

// Foresee returns the record that this member's next edition of a course would follow, which may be a withdrawal or have no number.
// It fails where signing would. isLost says that a later record is lost.
func (g *Registry) Foresee(ctx context.Context, asked Name) (newest Resolved, isLost bool, _ error) {
	s, err := g.surveyToSign(ctx, asked)
	newest = s.newest.resolved(false)
	newest.Name = s.own.name
	return newest, s.lost() != nil, err
}

// CheckOpen comes before files are sent in the clear for a course. It fails if that is restricted, or may be.
func (g *Registry) CheckOpen(ctx context.Context, asked Name) error {
	newest, err := g.Resolve(ctx, asked)
	if errors.Is(err, client.ErrNotFound) {
		return nil
	}
	if err != nil || newest.InDoubt {
		newest, _, err = g.Foresee(ctx, asked)
	}
	if err == nil && newest.Restricted {
		return ErrRestricted
	}
	return err
}
