package usage

import (
	"cmp"
	"maps"
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/inventory"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/placement"
	"driftwood/internal/tag"
	"driftwood/internal/wire"
)

const (
	// maxRows keeps a reply within one message, whatever its titles.
	maxRows = 800
	// A row counts in sixteenths of a byte, so that the parts of a blob add up.
	unit = 16
	// mostUnits is far beyond any store, and so small that no sum overflows.
	mostUnits = 1 << 52
)

// A statement is a keeper's reply.
type statement struct {
	limit int64 // of its store
	rows  map[Row]int64
	// If the rows would not fit, they are of only the first of its copies. Keys are hashes, so those are a fair sample.
	counted, copies int64
	next            blob.Key // the first that is left out
	refused         bool
	notes           keyset.Keys // see Page
}

func (m statement) Write(w *wire.Writer) {
	w.Flags(m.refused)
	for _, number := range []int64{m.limit, m.counted, m.copies, int64(len(m.rows))} {
		w.Uvarint(uint64(number))
	}
	for _, row := range slices.SortedFunc(maps.Keys(m.rows), Row.compare) {
		w.U64(uint64(row.Payer))
		w.Flags(row.IsTotal, row.IsRetired)
		if w.Bytes([]byte(row.Title)); row.Title != "" {
			w.U64(uint64(row.Owner))
		}
		w.Uvarint(uint64(m.rows[row]))
	}
	w.Raw(m.next[:])
	m.notes.Write(w)
}

func (m *statement) Read(r *wire.Reader) {
	r.Flags(&m.refused)
	for _, number := range []*int64{&m.limit, &m.counted, &m.copies} {
		*number = int64(min(r.Uvarint(), mostUnits/unit))
	}
	m.rows = map[Row]int64{}
	for range r.Count(maxRows + 4*tag.MaxTags) {
		row := Row{Payer: ring.ID(r.U64())}
		r.Flags(&row.IsTotal, &row.IsRetired)
		if row.Title = string(r.Bytes()); row.Title != "" {
			if row.Owner = ring.ID(r.U64()); !tag.IsTitle(row.Title) {
				r.Fail()
			}
		}
		m.rows[row] = int64(min(r.Uvarint(), mostUnits))
	}
	r.Fill(m.next[:])
	m.notes.Read(r)
}

func (a Row) compare(b Row) int {
	return cmp.Or(cmp.Compare(a.Payer, b.Payer), cmp.Compare(a.Owner, b.Owner), cmp.Compare(a.Title, b.Title), cmp.Compare(a.rank(), b.rank()))
}

// rank has a total first, and each row before its retired part.
func (a Row) rank() int {
	return 2*slices.Index([]bool{true, false}, a.IsTotal) + slices.Index([]bool{false, true}, a.IsRetired)
}

// mayAsk keeps the names of other members' courses, which may be unlisted, for the operator.
func (s *Service) mayAsk(now peer.Time, from peer.Identity, q Question) bool {
	switch q.Scope {
	case Own, Publishers:
		return from.MayPublish || from.MayStore
	case Courses, Names:
		return s.Warranted(now, from.ID, q.Warrant)
	}
	return false
}

func (s *Service) serve(now peer.Time, from peer.Identity, q Question, respond rpc.Respond) {
	m := statement{rows: map[Row]int64{}}
	arc := ring.Arc{First: q.from.Position(), Last: ring.Whole.Last}
	_, m.limit = s.Bodies.Space()
	if m.refused = !s.mayAsk(now, from, q) || !s.Budget.Grant(now, from.ID, budget.Scans, budget.ScansPerCall+s.Inventory.Count(arc)); m.refused {
		respond(now, m)
		return
	}
	var tags []tag.Tag
	env.Scan(s.Env, now, s.Inventory.Charges, arc, func(key blob.Key, c inventory.Charge) {
		switch {
		case key.Compare(q.from) < 0:
			return
		case m.counted < m.copies:
		case len(m.rows) >= maxRows || len(m.notes) == keyset.MaxKeys:
			m.next = key
		default:
			if m.counted++; q.Scope != Names || key.IsNote() {
				tags = c.AppendTags(tags[:0])
				s.add(m.rows, from.ID, q.Scope, key, c, tags)
			}
			if q.Scope == Names && key.IsNote() && !slices.ContainsFunc(tags, func(t tag.Tag) bool { return !t.IsRaw() }) {
				m.offer(key)
			}
		}
		m.copies++
	}, func(now peer.Time) { respond(now, m) })
}

// offer lists a note that may be a record, unless it has a later one of the same author and label. Records count from 1.
func (m *statement) offer(note blob.Key) {
	last := len(m.notes) - 1
	if note.Serial() > 0 && (last < 0 || m.notes[last].Label() != note.Label() || m.notes[last].Author() != note.Author()) {
		m.notes = append(m.notes, note)
	}
}

// add counts this copy's part of a blob, of which every running holder counts as much.
func (s *Service) add(rows map[Row]int64, asker ring.ID, scope Scope, key blob.Key, c inventory.Charge, tags []tag.Tag) {
	if scope == Own {
		tags = slices.DeleteFunc(tags, func(t tag.Tag) bool { return t.Payer != asker })
	} else if len(tags) == 0 {
		tags, c.Room = append(tags, tag.Tag{}), placement.Footprint(s.Bodies.Size(key))
	}
	if len(tags) == 0 {
		return
	}
	holders := int64(1)
	for _, id := range c.Holders {
		if absent, _ := s.Partners.Absent(id); !absent {
			holders++
		}
	}
	isDead := s.IsDead(key)
	count := func(row Row) {
		rows[row] += c.Room * unit / holders
		if row.IsRetired = true; isDead {
			rows[row] += c.Room * unit / holders
		}
	}
	for i, t := range tags {
		if isFirst := i == 0 || tags[i-1].Payer != t.Payer; isFirst && scope != Names {
			count(Row{Payer: t.Payer, IsTotal: true})
		}
		if scope == Own || scope != Publishers && !t.IsRaw() && standsForCourse(tags, i) {
			count(Row{Payer: t.Payer, Course: t.Course})
		}
	}
}

// standsForCourse picks one of a copy's tags for each course, so that a course's rows add up to its size. That is its owner's, if it has one.
func standsForCourse(tags []tag.Tag, place int) bool {
	t := tags[place]
	isOwners := func(other tag.Tag) bool { return other.Course == t.Course && other.Payer == t.Owner }
	if owners := slices.IndexFunc(tags, isOwners); owners >= 0 {
		return place == owners
	}
	return place == slices.IndexFunc(tags, func(other tag.Tag) bool { return other.Course == t.Course })
}
