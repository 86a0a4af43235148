package freeing

import (
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/tag"
	"driftwood/internal/wire"
)

// A plea asks whether some blobs may be freed, which have these tags at the caller.
type plea struct {
	keys keyset.Keys
	tags tag.Sets
}

func (m plea) Write(w *wire.Writer) { m.keys.Write(w); m.tags.Write(w) }
func (m *plea) Read(r *wire.Reader) { m.keys.Read(r); m.tags.Read(r) }

// A verdict is one keeper's on one blob. The first three are objections, as is any that the caller does not know.
type verdict uint8

const (
	wanted  verdict = iota // its own copy has more tags, or may have lost some
	unaware                // it knows of nothing that ends those tags, or knows that to be void
	late                   // a publisher has put or named the blob within the wait
	waiting                // it has no objection, but cannot say that the wait is over
	over
)

type opinion struct {
	verdict
	age time.Duration // of a late tag
}

// opinions answer a plea, key by key.
type opinions []opinion

func (m opinions) Write(w *wire.Writer) {
	w.Uvarint(uint64(len(m)))
	for _, o := range m {
		if w.U8(uint8(o.verdict)); o.verdict == late {
			w.Uvarint(uint64(o.age / time.Millisecond))
		}
	}
}

func (m *opinions) Read(r *wire.Reader) {
	for range r.Count(keyset.MaxKeys) {
		o := opinion{verdict: verdict(r.U8())}
		if o.verdict == late {
			o.age = time.Duration(min(r.Uvarint(), 1<<42)) * time.Millisecond
		}
		*m = append(*m, o)
	}
}

func (s *Service) serveConsent(now peer.Time, _ peer.Identity, m plea, respond rpc.Respond) {
	var all opinions
	for i, key := range m.keys {
		all = append(all, s.opinionOn(now, key, m.tags.At(i)))
	}
	respond(now, all)
}

func (s *Service) opinionOn(now peer.Time, key blob.Key, theirs tag.Set) opinion {
	f := s.judge(theirs)
	age, isLate := s.lateness(now, key)
	switch {
	case key.IsNote() || !theirs.Covers(s.Inventory.Tags(key)):
		return opinion{verdict: wanted}
	case !f.isDead || s.wait.Length == 0:
		return opinion{verdict: unaware}
	case isLate:
		return opinion{late, age}
	case s.Inventory.Has(key) && !s.isUnwanted(now, key):
		return opinion{verdict: wanted}
	case s.isOver(now, f):
		return opinion{verdict: over}
	}
	return opinion{verdict: waiting}
}

// An outcome answers a call to free some blobs.
type outcome struct{ gone, wanted keyset.Bits }

func (m outcome) Write(w *wire.Writer) { m.gone.Write(w); m.wanted.Write(w) }
func (m *outcome) Read(r *wire.Reader) { m.gone.Read(r); m.wanted.Read(r) }

// serveFree takes the caller's word that three keepers have agreed, but deletes only what this one finds to be over too.
// So no one keeper's mistake or malice shortens another's wait. For the rest it will begin a round of its own.
func (s *Service) serveFree(now peer.Time, from peer.Identity, records keyindex.Records, respond rpc.Respond) {
	var keys keyset.Keys
	for _, record := range records {
		keys = append(keys, record.Key)
	}
	m := outcome{wanted: keys.Where(func(key blob.Key) bool { return s.Inventory.Has(key) && !s.isUnwanted(now, key) })}
	records = slices.DeleteFunc(records, func(record keyindex.Record) bool { return !record.IsFreed() || !s.isUnwanted(now, record.Key) })
	s.Index.Learn(now, from.ID, budget.Hearsay, records...)
	for _, record := range records {
		if s.isRecordedFreed(record.Key) && s.isOver(now, s.fateOf(record.Key)) { // the caller's record may be from before the blob was put again
			for _, id := range s.Inventory.Others(record.Key) { // the caller tells them
				s.Partners.Note(record.Key, id, false)
			}
			s.free(record.Key)
			s.search.heardAt = now
		}
	}
	m.gone = keys.Where(func(key blob.Key) bool { return !s.Inventory.Has(key) })
	s.Partners.TellOthers(keys) // a copy that stays may be the last
	respond(now, m)
}
