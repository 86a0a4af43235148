package names

import (
	"cmp"
	"fmt"
	"regexp"
	"strconv"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/member"
	"driftwood/internal/wire"
)

const purpose = "course record 2"

// The labels of a title's notes. Each note's key names its author, so publishers share them.
func editionsLabel(title string) string { return "course/" + title }
func numbersLabel(title string) string  { return "number/" + title }
func bidsLabel(title string) string     { return "bid/" + title }
func claimsLabel(title string) string   { return blob.ExclusivePrefix + "course/" + title }

// Edition is what a publisher has signed: that a key is edition so-and-so of its course.
type Edition struct {
	Name   Name // qualified
	Number uint32
	Key    blob.Key
	Time   time.Time
}

// ID tells an edition from all others of its course, in addresses and tags: its number, and the start of its key.
func (e Edition) ID() string { return fmt.Sprintf("%d-%x", e.Number, e.Key[:6]) }

var idPattern = regexp.MustCompile(`^([1-9][0-9]*)-[0-9a-f]{12}$`)

// IsID reports whether text has the form of an Edition's ID.
func IsID(text string) bool { return idPattern.MatchString(text) }

func numberOf(id string) (number uint32, ok bool) {
	match := idPattern.FindStringSubmatch(id)
	if match == nil {
		return 0, false
	}
	parsed, err := strconv.ParseUint(match[1], 10, 32)
	return uint32(parsed), err == nil
}

// record is an Edition with its proof. The zero record stands for none, and is older than any.
type record struct {
	Edition
	note []byte
	// saysMore is set if fields follow those that this version knows. They may lead to a newer edition, so the
	// record opens unconfirmed, and this version signs no successor that would drop them.
	saysMore bool
}

func (r record) exists() bool { return r.Number > 0 }

// newerThan also orders two of one number, which two machines with one credential can sign.
func (r record) newerThan(other record) bool {
	return cmp.Or(cmp.Compare(r.Number, other.Number), r.Time.Compare(other.Time), r.Key.Compare(other.Key)) > 0
}

// noteKey is the key that the record is listed under.
func (r record) noteKey() blob.Key {
	return blob.NoteKey(blob.NewNote(blob.LabelFor(editionsLabel(r.Name.Title)), r.Name.Publisher, r.Number, r.note))
}

func sign(self member.Credential, e Edition) record {
	var statement, note wire.Writer
	statement.Bytes([]byte(e.Name.Title))
	statement.U64(uint64(e.Time.UnixNano()))
	statement.U32(e.Number)
	statement.Raw(e.Key[:])

	note.Bytes(statement)
	note.Raw(self.Sign(purpose, statement))
	e.Name = e.Name.by(self.ID)
	return record{Edition: e, note: note}
}

// parseRecord reads a note that a publisher of this network signed, and takes any other for none.
// A certificate that has expired since still counts: a course outlives its lecturer's term.
func parseRecord(network member.Network, note []byte) record {
	outer := wire.NewReader(note)
	statement, proof := outer.Bytes(), outer.Rest()
	signer, err := network.Verify(purpose, statement, proof)
	if err != nil || !signer.MayPublish {
		return record{}
	}
	r, fields := record{note: note}, wire.NewReader(statement)
	r.Name = Name{Title: string(fields.Bytes())}.by(signer.ID)
	r.Time = time.Unix(0, int64(fields.U64()))
	r.Number = fields.U32()
	fields.Fill(r.Key[:])
	r.saysMore = fields.More()
	if !fields.OK() || !r.exists() {
		return record{}
	}
	return r
}
