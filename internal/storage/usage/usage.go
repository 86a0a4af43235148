// Package usage tells who uses the stores, and for which courses, when somebody asks. Until then it sends nothing.
//
// Each keeper sums up its copies' tags (keeper.go). The asker adds up all the keepers' sums, or in a large network scales up a sample.
package usage

import (
	"errors"
	"maps"
	"math"
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/directory"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/inventory"
	"driftwood/internal/storage/partners"
	"driftwood/internal/storage/placement"
	"driftwood/internal/tag"
	"driftwood/internal/wire"
)

// sampled is how many keepers are asked at most. A course of 10 GB has some 700 copies on so many of 3,000, which tell its size to 4%.
const sampled = 100

// ErrNoAnswer is a "retry later".
var ErrNoAnswer = errors.New("no keeper has said what it holds: they may be out of reach, busy, or of an earlier version")

// Parts is what the summing works with.
type Parts struct {
	*env.Env
	Inventory *inventory.Inventory
	Partners  *partners.Table
	Directory *directory.Directory
	// IsDead reports whether all of a copy's tags are.
	IsDead func(blob.Key) bool
	// Warranted reports whether a member asks for the operator.
	Warranted func(now peer.Time, member ring.ID, warrant []byte) bool
}

// Service is one node's part.
type Service struct{ Parts }

// New begins to serve.
func New(parts Parts) *Service {
	s := &Service{parts}
	rpc.Handle(s.Calls, rpc.Usage, s.serve)
	return s
}

// A Scope says which rows are wanted.
type Scope uint8

const (
	Own        Scope = iota // the asker's total, each of its courses, and its raw puts
	Publishers              // every payer's total
	Courses                 // those, and all their courses, in which a blob counts for only one payer
	Names                   // the courses whose records a keeper holds
)

// A Question is for keepers.
type Question struct {
	Scope   Scope
	Warrant []byte // the authority's, for Courses and Names
	from    blob.Key
}

func (m Question) Write(w *wire.Writer) { w.U8(uint8(m.Scope)); w.Bytes(m.Warrant); w.Raw(m.from[:]) }
func (m *Question) Read(r *wire.Reader) {
	m.Scope, m.Warrant = Scope(r.U8()), r.Bytes()
	r.Fill(m.from[:])
}

// A Row is what one member pays for: in all, for one course, or in raw puts. Blobs that no member pays for are under the payer zero.
// A blob counts in full in every row that wants it, and once in a total.
type Row struct {
	Payer   ring.ID
	IsTotal bool
	// IsRetired marks the part of a row's bytes that nobody wants any more, and that is about to go.
	IsRetired bool
	tag.Course
}

// A Report has the rows' bytes, with each blob counted once however many copies it has.
type Report struct {
	Bytes map[Row]int64
	// Room is how many such bytes the running keepers could hold.
	Room              int64
	Keepers, Answered int
	// Exact says that every copy on every running keeper was counted.
	Exact bool
}

// Rows lists them by payer, with the total first.
func (r Report) Rows() []Row { return slices.SortedFunc(maps.Keys(r.Bytes), Row.compare) }

// Survey calls done once.
func (s *Service) Survey(now peer.Time, q Question, done func(peer.Time, Report, error)) {
	s.Directory.All(now, func(now peer.Time, keepers []peer.Info, complete bool) {
		if !complete {
			done(now, Report{}, ErrNoAnswer)
			return
		}
		var answers []statement
		asked := min(len(keepers), sampled)
		one := rpc.Countdown(now, asked, func(now peer.Time) {
			if len(answers) == 0 {
				done(now, Report{}, ErrNoAnswer)
			} else {
				done(now, scaleUp(answers, len(keepers)), nil)
			}
		})
		for i := range asked {
			rpc.Call(s.Calls, now, keepers[i*len(keepers)/asked].Contact, rpc.Usage, q, func(now peer.Time, m statement, reply rpc.Reply) {
				if q.Scope == Own { // whatever a hostile keeper has added
					maps.DeleteFunc(m.rows, func(row Row, _ int64) bool { return row.Payer != s.Self.ID })
				}
				if reply.OK && !m.refused {
					answers = append(answers, m)
				}
				one(now)
			})
		}
	})
}

func scaleUp(answers []statement, keepers int) Report {
	report := Report{Bytes: map[Row]int64{}, Keepers: keepers, Answered: len(answers), Exact: len(answers) == keepers}
	sums, room, scale := map[Row]float64{}, 0.0, float64(keepers)/float64(len(answers))
	for _, m := range answers {
		room += float64(m.limit)
		report.Exact = report.Exact && m.counted == m.copies
		for row, units := range m.rows {
			sums[row] += float64(units) / unit * float64(m.copies) / float64(max(m.counted, 1))
		}
	}
	round := func(bytes float64) int64 { return int64(min(math.Round(bytes*scale), 1<<62)) }
	for row, bytes := range sums {
		report.Bytes[row] = round(bytes)
	}
	report.Room = round(room / float64(min(keepers, placement.Copies)))
	return report
}

// A Page has some of the courses whose records a keeper holds.
type Page struct {
	Rows []Row
	// Notes have no course's tag. The records that a program without tags has posted are among them, and only their texts tell.
	Notes []blob.Key
	Next  blob.Key // zero after the last
}

// ListNames asks one keeper for a page.
func (s *Service) ListNames(now peer.Time, keeper peer.Contact, warrant []byte, from blob.Key, done func(peer.Time, Page, error)) {
	rpc.Call(s.Calls, now, keeper, rpc.Usage, Question{Names, warrant, from}, func(now peer.Time, m statement, reply rpc.Reply) {
		if !reply.OK || m.refused || m.next != (blob.Key{}) && m.next.Compare(from) <= 0 {
			done(now, Page{}, ErrNoAnswer)
		} else {
			done(now, Page{Report{Bytes: m.rows}.Rows(), m.notes, m.next}, nil)
		}
	})
}
