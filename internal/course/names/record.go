package names

import (
	"fmt"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/member"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

const purpose = "course record 1"

// editionsPerPage keeps each label's listing short, however many editions a course comes to have.
const editionsPerPage = 16

type kind uint8

const (
	kindIntent  kind = 1 // "I am about to claim this title"
	kindClaim   kind = 2 // "this title is mine"
	kindEdition kind = 3 // "this is edition number so-and-so of my course"
)

// record is one signed statement about a title.
type record struct {
	kind   kind
	title  string
	time   time.Time
	number uint32   // of an edition
	key    blob.Key // of an edition

	publisher ring.ID // who signed it
	note      []byte  // all of the above, with the proof
}

// label is the only label under which the record counts. Anyone can copy a note to another label,
// and an old edition on a late page would otherwise pass for the newest.
func (r record) label() string {
	if r.kind == kindEdition {
		return pageLabel(Name{r.title, r.publisher, true}, (r.number-1)/editionsPerPage)
	}
	return titleLabel(r.title)
}

func titleLabel(title string) string { return "course/" + title }

func pageLabel(name Name, page uint32) string { return fmt.Sprintf("course/%s/%d", name, page) }

func (r record) signedBy(self member.Credential) record {
	var statement, note wire.Writer
	statement.U8(uint8(r.kind))
	statement.Bytes([]byte(r.title))
	statement.U64(uint64(r.time.UnixNano()))
	statement.U32(r.number)
	statement.Raw(r.key[:])

	note.Bytes(statement)
	note.Raw(self.Sign(purpose, statement))
	r.publisher, r.note = self.ID, note
	return r
}

// parseRecord reads a note, if a publisher of this network signed it. A certificate that has expired
// since still counts: otherwise a title would pass to whoever waited for that.
func parseRecord(network member.Network, note []byte) (r record, ok bool) {
	outer := wire.NewReader(note)
	statement, proof := outer.Bytes(), outer.Rest()
	signer, err := network.Verify(purpose, statement, proof)
	if err != nil || !signer.MayPublish {
		return record{}, false
	}
	fields := wire.NewReader(statement)
	r.kind = kind(fields.U8())
	r.title = string(fields.Bytes())
	r.time = time.Unix(0, int64(fields.U64()))
	r.number = fields.U32()
	fields.Fill(r.key[:])
	r.publisher, r.note = signer.ID, note
	return r, fields.OK() && (r.kind != kindEdition || r.number > 0)
}
