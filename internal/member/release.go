package member

import (
	"crypto/ed25519"
	"fmt"
	"math"
	"time"
	"unique"

	"driftwood/internal/ring"
	"driftwood/internal/tag"
	"driftwood/internal/wire"
)

// A Release is an owner's word that it no longer wants a course's blobs whose stamps are below some number.
type Release struct {
	Title     string
	Below     tag.Stamp
	Issued    int64 // Unix milliseconds, by the owner's clock. No wait is counted from it
	author    unique.Handle[Certificate]
	Signature Signature
}

// Release signs one, for a course of this member's.
func (c Credential) Release(title string, below tag.Stamp, now time.Time) Release {
	r := Release{Title: title, Below: below, Issued: now.UnixMilli(), author: unique.Make(c.Certificate)}
	r.Signature = Signature(ed25519.Sign(c.PrivateKey, r.statement()))
	return r
}

// Author is the owner's certificate.
func (r Release) Author() Certificate { return r.author.Value() }

// Course is the one that it is about.
func (r Release) Course() tag.Course { return tag.Course{Owner: r.Author().ID, Title: r.Title} }

// Released reports whether a publisher of this network signed r. It may have been revoked since, or have a new key.
func (n Network) Released(r Release) bool {
	author := r.Author()
	return author.MayPublish && n.Certified(author) && ed25519.Verify(author.Key[:], r.statement(), r.Signature[:])
}

func (r Release) statement() []byte {
	w := wire.Writer("driftwood release 1\x00")
	r.writeClaims(&w)
	return w
}

func (r Release) writeClaims(w *wire.Writer) {
	r.Author().Write(w)
	w.Bytes([]byte(r.Title))
	w.U32(uint32(r.Below))
	w.U64(uint64(r.Issued))
}

// Write appends about 210 bytes.
func (r Release) Write(w *wire.Writer) {
	r.writeClaims(w)
	w.Raw(r.Signature[:])
}

// ReadRelease takes what Release.Write wrote. It does not check the signature.
func ReadRelease(r *wire.Reader) (m Release) {
	m.author = unique.Make(ReadCertificate(r))
	m.Title, m.Below, m.Issued = string(r.Bytes()), tag.Stamp(r.U32()), int64(r.U64())
	if r.Fill(m.Signature[:]); !tag.IsTitle(m.Title) {
		r.Fail()
	}
	return m
}

// SetWait and Close are the orders that carry a tag.Wait and a tag.Closure.
const SetWait, Close OrderKind = 29, FirstOfMember + 13

// WaitOrder is the order, not yet signed, that sets the wait.
func WaitOrder(wait tag.Wait) Order {
	var w wire.Writer
	w.U32(wait.Number)
	w.U64(uint64(wait.Length))
	return Order{Kind: SetWait, subject: string(w)}
}

// Wait is what a SetWait sets.
func (o Order) Wait() tag.Wait {
	r := wire.NewReader([]byte(o.subject))
	return tag.Wait{Number: r.U32(), Length: time.Duration(min(r.U64(), math.MaxInt64/4))} // so that no sum overflows
}

// ClosureOrder is the order, not yet signed, that retires a course or a revoked member's all, or undoes that.
func ClosureOrder(c tag.Closure) Order {
	var w wire.Writer
	w.U64(uint64(c.Owner))
	w.Bytes([]byte(c.Title))
	w.U32(c.Number)
	w.Flags(c.Undone)
	return Order{Kind: Close, subject: string(w)}
}

// Closure is what a Close says.
func (o Order) Closure() (c tag.Closure) {
	r := wire.NewReader([]byte(o.subject))
	c.Owner, c.Title, c.Number = ring.ID(r.U64()), string(r.Bytes()), r.U32()
	r.Flags(&c.Undone)
	return c
}

func (o Order) describeWait() string {
	w := o.Wait()
	if w.Length == 0 {
		return fmt.Sprintf("wait %d for ever", w.Number)
	}
	return fmt.Sprintf("wait %d of %v", w.Number, w.Length)
}

func (o Order) describeClosure() string {
	c := o.Closure()
	text := fmt.Sprintf("retire %d of %v", c.Number, c.Course)
	if c.Title == "" {
		text = fmt.Sprintf("retire %d of all that %v has stored", c.Number, c.Owner)
	}
	if c.Undone {
		return text + " undone"
	}
	return text
}
