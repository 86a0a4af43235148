// Package tag says who wants a stored copy, and who pays for it. docs/design/space.md has the rules.
//
// Whatever is in doubt here turns into "kept for ever": a claim that was left out, a copy with no tags, bytes that cannot be read.
package tag

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"strings"

	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// A Stamp is a number above those of all the records that a course had when a blob was wanted for it.
type Stamp uint32

// ForEver is above every other stamp.
const ForEver Stamp = math.MaxUint32

// After is the stamp for the edition that follows a record. A course with no record counts from zero.
func After(record uint32) Stamp { return Stamp(min(record, math.MaxUint32-1) + 1) }

// Course is a course's full name. The zero Course stands for none.
type Course struct {
	Owner ring.ID
	Title string
}

func (c Course) String() string { return c.Title + "@" + c.Owner.String() }

// IsTitle reports whether text can be a course's title. That is lower-case ASCII, so that no two look alike, and shorter than a key, so that none is one.
func IsTitle(text string) bool {
	const longest, first, others = 63, "abcdefghijklmnopqrstuvwxyz0123456789", "._-"
	return text != "" && len(text) <= longest && strings.Contains(first, text[:1]) && strings.Trim(text, first+others) == ""
}

// A Claim is what a blob is wanted for. The zero Claim is that of a raw put: for no course, and for ever.
type Claim struct {
	Course
	Stamp Stamp
}

// IsRaw reports whether the claim is for no course.
func (c Claim) IsRaw() bool { return c.Title == "" }

// String is the form that ParseClaim reads.
func (c Claim) String() string { return fmt.Sprintf("%v/%d", c.Course, c.Stamp) }

// ParseClaim reads "title@owner/stamp".
func ParseClaim(text string) (Claim, error) {
	name, number, _ := strings.Cut(text, "/")
	title, owner, _ := strings.Cut(name, "@")
	id, idErr := ring.ParseID(owner)
	stamp, stampErr := strconv.ParseUint(number, 10, 32)
	if idErr != nil || stampErr != nil || stamp == 0 || !IsTitle(title) {
		return Claim{}, fmt.Errorf("%.120q is no tag: want a course's full name, a slash, and the number of its next edition", text)
	}
	return Claim{Course{id, title}, Stamp(stamp)}, nil
}

// Write appends an optional last field, which a raw put leaves out.
func (c Claim) Write(w *wire.Writer) {
	if !c.IsRaw() {
		c.WriteInFull(w)
	}
}

// WriteInFull is Write where more follows.
func (c Claim) WriteInFull(w *wire.Writer) {
	if w.Bytes([]byte(c.Title)); !c.IsRaw() {
		w.U64(uint64(c.Owner))
		w.Uvarint(uint64(c.Stamp))
	}
}

func (c *Claim) Read(r *wire.Reader) {
	if *c = (Claim{}); !r.More() {
		return
	}
	title := r.Bytes()
	if len(title) == 0 {
		return
	}
	owner, stamp := r.U64(), r.Uvarint()
	if *c = (Claim{Course{ring.ID(owner), string(title)}, Stamp(stamp)}); stamp == 0 || stamp > uint64(ForEver) || !IsTitle(c.Title) {
		r.Fail()
	}
}

// A Tag is a claim, with the member that made it and pays for it.
type Tag struct {
	Payer ring.ID
	Claim
}

// compare orders tags without their stamps. A set has one tag for each payer and course.
func (t Tag) compare(other Tag) int {
	return cmp.Or(cmp.Compare(t.Payer, other.Payer), cmp.Compare(t.Owner, other.Owner), strings.Compare(t.Title, other.Title))
}
