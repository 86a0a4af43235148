package names

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/member"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

const purpose = "course record 2"

// One of the first two may follow the key in a record's statement, and the third may follow the second's fields.
const (
	termsFollow = 1 + iota
	secondFollows
	finishesFollows
)

// The labels of a title's notes. Each note's key names its author, so publishers share them.
func editionsLabel(title string) string { return "course/" + title }
func numbersLabel(title string) string  { return "number/" + title }
func bidsLabel(title string) string     { return "bid/" + title }
func claimsLabel(title string) string   { return blob.ExclusivePrefix + "course/" + title }

// A NoteRole is what a note does for a course.
type NoteRole string

const (
	Claim   NoteRole = "the claim to its name: do not take that down, or the name is lost"
	Signed  NoteRole = "its signed record"
	Keeping NoteRole = "a note by which it was named or numbered"
)

// Labels returns those under which the publishers of a course file its notes.
func (n Name) Labels() map[blob.Label]NoteRole {
	labels := map[blob.Label]NoteRole{blob.LabelFor(claimsLabel(n.Title)): Claim, blob.LabelFor(bidsLabel(n.Title)): Keeping, blob.LabelFor(markLabel(n.Title)): Keeping}
	for _, subject := range []string{n.Title, n.String()} {
		labels[blob.LabelFor(editionsLabel(subject))], labels[blob.LabelFor(numbersLabel(subject))] = Signed, Keeping
	}
	return labels
}

// A series is the notes that one member posts for a course.
type series struct {
	name   Name    // qualified
	second ring.ID // zero for the owner's
}

func (s series) signer() ring.ID  { return cmp.Or(s.second, s.name.Publisher) }
func (s series) editions() string { return editionsLabel(s.subject()) }
func (s series) numbers() string  { return numbersLabel(s.subject()) }

// subject keeps a second publisher's notes apart from those of its own course of the same title.
func (s series) subject() string {
	if s.second != 0 {
		return s.name.String()
	}
	return s.name.Title
}

// lastNumber keeps a second publisher from using up the owner's numbers.
func (s series) lastNumber() uint32 {
	if s.second != 0 {
		return 4_000_000_000
	}
	return math.MaxUint32
}

// Edition is what a publisher has signed: that a key is edition so-and-so of its course.
type Edition struct {
	Name   Name // qualified
	Number uint32
	Key    blob.Key
	Time   time.Time
	Second ring.ID // who signed it, unless the owner did
}

// NoFiles is the key of an edition that withdraws its course. No blob has it.
var NoFiles = blob.Key(bytes.Repeat([]byte{0xff}, len(blob.Key{})))

// IsWithdrawal reports whether the edition has no files, and only says that the course is withdrawn.
func (e Edition) IsWithdrawal() bool { return e.Key == NoFiles }

// RecordKey is the key of the edition's record, with zeros in the place of its hash.
func (e Edition) RecordKey() blob.Key {
	s := series{e.Name, e.Second}
	return blob.LabelFor(s.editions()).KeyAt(s.signer(), e.Number)
}

// ID tells an edition from all others of its course, in addresses and tags: its number, and the start of its key.
func (e Edition) ID() string { return fmt.Sprintf("%d-%x", e.Number, e.Key[:keyStart]) }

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
	Terms
	access Access
	note   []byte
	signer member.Certificate
	// grantor is the owner's record that lets a second publisher's count, and whose Terms it has. See join.
	grantor *record
	// finishes is the reservation of an owner's record that counts once this one does, or zero. See unfinished.go.
	finishes blob.Key
	// saysMore is set if fields follow those that this version knows. They may lead to a newer edition, so the
	// record opens unconfirmed, and this version signs no successor that would drop them.
	saysMore bool
}

func (r record) exists() bool { return r.Number > 0 }

// newerThan also orders two of one number, which two machines with one credential can sign.
func (r record) newerThan(other record) bool {
	return cmp.Or(cmp.Compare(r.Number, other.Number), r.Time.Compare(other.Time), r.Key.Compare(other.Key), bytes.Compare(r.note, other.note)) > 0
}

func (r record) series() series { return series{r.Name, r.Second} }

// noteKey is the key that the record is listed under.
func (r record) noteKey() blob.Key { return blob.NoteKey(r.asNote()) }

func (r record) asNote() []byte {
	return blob.NewNote(blob.LabelFor(r.series().editions()), r.series().signer(), r.Number, r.note)
}

func (r record) resolved(confirmed bool) Resolved {
	return Resolved{Edition: r.Edition, Terms: r.Terms, Access: r.access, Record: r.noteKey(), Confirmed: confirmed && !r.saysMore}
}

// newRecord signs an edition. Of the terms, a second publisher's has only which grant it rests on.
func newRecord(self member.Credential, e Edition, terms Terms, access Access, finishes blob.Key) record {
	var statement, note wire.Writer
	statement.Bytes([]byte(e.Name.Title))
	statement.U64(uint64(e.Time.UnixNano()))
	statement.U32(e.Number)
	statement.Raw(e.Key[:])
	switch {
	case e.Second != 0:
		statement.U8(secondFollows)
		statement.U64(uint64(e.Name.Publisher))
		statement.U32(terms.Grant.Since)
		if finishes.IsNote() {
			statement.U8(finishesFollows)
			statement.Raw(finishes[:])
		}
	case terms != Terms{}:
		statement.U8(termsFollow)
		terms.write(&statement)
	}
	access.write(&statement)
	note.Bytes(statement)
	note.Raw(self.Sign(purpose, statement))
	return record{Edition: e, Terms: terms, access: access, note: note, signer: self.Certificate, finishes: finishes}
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
	r, fields := record{note: note, signer: signer}, wire.NewReader(statement)
	r.Name = Name{Title: string(fields.Bytes())}.by(signer.ID)
	r.Time = time.Unix(0, int64(fields.U64()))
	r.Number = fields.U32()
	fields.Fill(r.Key[:])
	if fields.More() {
		switch fields.U8() {
		case termsFollow:
			r.Terms = readTerms(fields)
		case secondFollows:
			r.Name.Publisher, r.Second = ring.ID(fields.U64()), signer.ID
			r.Grant = Grant{To: signer.ID, Since: fields.U32()}
		default:
			r.saysMore = true
		}
	}
	r.readOptional(fields)
	if !fields.OK() || !r.exists() {
		return record{}
	}
	return r
}

// readOptional reads the marked fields at the end of a statement, up to any that this version does not know.
func (r *record) readOptional(fields *wire.Reader) {
	for isOwners := r.Second == 0; fields.OK() && fields.More() && !r.saysMore; {
		switch mark := fields.U8(); {
		case mark == finishesFollows && !isOwners:
			fields.Fill(r.finishes[:])
		case mark == retirementFollows && isOwners:
			r.retirement = fields.U32()
		case mark == restrictedMark && isOwners:
			r.Restricted = true
		case mark == accessFollows:
			r.access = readAccess(fields)
		default:
			r.saysMore = true
		}
	}
}
