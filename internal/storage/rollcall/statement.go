package rollcall

import (
	"driftwood/internal/ring"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/wire"
)

// Statement is one machine's answer to the roll call, or a page of it.
type Statement struct {
	Member  quorum.Member          // without its campus
	Founder ring.ID                // or zero
	Runs    []partition.Run[Entry] // never none, and each begins where the last has ended
}

// Entry is what a machine knows of one partition.
type Entry struct {
	keyindex.State
	Abandoned bool // it holds the order, so any history that it has or gets there has a gap
}

const (
	// maxRuns and pageBytes keep a page to a second or two on a slow link.
	maxRuns   = 256
	pageBytes = 16 << 10
)

// StatementOf returns the page of a node's own statement that begins at a partition.
func StatementOf(index *keyindex.Index, from partition.ID) Statement {
	s := Statement{Member: index.Member, Founder: index.Founder}
	s.Member.Campus = 0
	for _, part := range index.Rulings(partition.Span{First: from, Last: partition.Everything.Last}) {
		for _, run := range index.In(part.Span) {
			s.Runs = append(s.Runs, partition.Run[Entry]{Span: run.Span, Value: Entry{run.Value, part.Value.Abandoned}})
		}
	}
	s.Runs = s.Runs[:min(len(s.Runs), maxRuns)]
	for len(s.Runs) > 1 && len(s.Marshal()) > pageBytes {
		s.Runs = s.Runs[:len(s.Runs)/2]
	}
	return s
}

// Collect joins the pages of a machine's statement. It fails if the machine falls silent, or becomes another member, on the way.
func Collect(page func(from partition.ID) (Statement, bool)) (Statement, bool) {
	var whole Statement
	for from := partition.ID(0); ; {
		s, ok := page(from)
		if !ok || s.Runs[0].First != from || from > 0 && s.Member != whole.Member {
			return Statement{}, false
		}
		whole.Member, whole.Founder, whole.Runs = s.Member, s.Founder, append(whole.Runs, s.Runs...)
		last := s.Runs[len(s.Runs)-1].Last
		if last == partition.Everything.Last {
			return whole, true
		}
		from = last + 1
	}
}

// Marshal encodes a page.
func (s Statement) Marshal() []byte {
	var w wire.Writer
	var known quorum.Known
	w.U32(s.Member.Disk)
	w.U32(s.Member.Incarnation)
	w.U64(uint64(s.Founder))
	w.Uvarint(uint64(len(s.Runs)))
	for _, run := range s.Runs {
		run.Span.Write(&w)
		w.Flags(run.Value.Abandoned)
		run.Value.State.Write(&w, &known)
	}
	return w
}

// Parse reads a page that a machine has sent, if an honest one could have.
func Parse(from ring.ID, text []byte) (Statement, bool) {
	r, known := wire.NewReader(text), new(quorum.Known)
	s := Statement{Member: quorum.Member{ID: from, Disk: r.U32(), Incarnation: r.U32()}, Founder: ring.ID(r.U64())}
	for i := range r.Count(maxRuns) {
		run := partition.Run[Entry]{Span: partition.ReadSpan(r)}
		r.Flags(&run.Value.Abandoned)
		run.Value.State = keyindex.ReadState(r, known)
		follows := i == 0 || int(run.First) == int(s.Runs[i-1].Last)+1
		if h := run.Value.History; !follows || !h.Complete() || !h.Valid() {
			return Statement{}, false
		}
		s.Runs = append(s.Runs, run)
	}
	return s, r.OK() && len(s.Runs) > 0
}
