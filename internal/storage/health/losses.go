package health

import (
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
	"driftwood/internal/wire"
)

// maxLosses fit one reply. An audit that names them ends once it has half as many.
const maxLosses = 2 * fewRecords

// A Loss is a blob that has a record, and no copy on a machine that answers.
type Loss struct {
	Key     blob.Key
	Awaited bool // a silent machine may have one
}

// Losses are all those on the first part of an arc.
type Losses struct {
	OK     bool    // or else it says nothing: ask again
	Last   ring.ID // where that part ends
	Losses []Loss
}

type lossQuery struct {
	arc     ring.Arc
	warrant []byte
	own     bool // it asks for the blobs that the caller may hold instead, which needs no warrant
	final   bool // it asks only for an OK if no machine is awaited, which needs none either
}

// Lost has the leader of an arc's first partition name the losses that it can find in one call. It calls done once.
func (s *Service) Lost(now peer.Time, arc ring.Arc, warrant []byte, done func(peer.Time, Losses)) {
	s.askLeader(now, lossQuery{arc: arc, warrant: warrant}, done)
}

// IsFinal has the leader of a key tell whether no machine is awaited that could bring a copy which the record does not name. It calls done once.
func (s *Service) IsFinal(now peer.Time, key blob.Key, done func(peer.Time, bool)) {
	q := lossQuery{arc: ring.Arc{First: key.Position(), Last: key.Position()}, final: true}
	s.askLeader(now, q, func(now peer.Time, m Losses) { done(now, m.OK) })
}

// A muster is the part of an audit that accounts for the machines. Anybody may ask for one, so those who do together share it.
type muster struct {
	complete bool // no machine is awaited
	until    peer.Time
	waiting  []func(peer.Time)
}

func (s *Service) callMuster(now peer.Time, done func(peer.Time)) {
	if now < s.muster.until {
		done(now)
		return
	}
	if s.muster.waiting = append(s.muster.waiting, done); len(s.muster.waiting) > 1 {
		return
	}
	s.newAudit(now, ring.Whole).callRoll(now, func(now peer.Time, a *audit) {
		waiting := s.muster.waiting
		s.muster = muster{complete: !a.refused && !a.mayReturn(nil), until: now + budget.Answer}
		for _, done := range waiting {
			done(now)
		}
	})
}

// callRoll asks the keepers whom they miss, and then calls those.
func (a *audit) callRoll(now peer.Time, done func(peer.Time, *audit)) {
	a.ask(now, a.asked, inquiry{}, func(statement) {}, func(now peer.Time) { a.run(now, nil, done) })
}

func (s *Service) askLeader(now peer.Time, q lossQuery, done func(peer.Time, Losses)) {
	s.Directory.Range(now, partition.At(q.arc.First), func(now peer.Time, _ partition.Span, keepers []peer.Info) {
		if len(keepers) == 0 {
			done(now, Losses{})
			return
		}
		rpc.Call(s.Calls, now, keepers[0].Contact, rpc.Losses, q, func(now peer.Time, m Losses, reply rpc.Reply) {
			m.OK = m.OK && reply.OK && q.arc.Contains(m.Last)
			done(now, m)
		})
	})
}

func (s *Service) serveLosses(now peer.Time, from peer.Identity, q lossQuery, respond rpc.Respond) {
	if q.final && s.Role.Current().Keeper && s.Budget.Grant(now, from.ID, budget.Scans, budget.ScansPerCall) {
		s.callMuster(now, func(now peer.Time) { respond(now, Losses{OK: s.muster.complete, Last: q.arc.Last}) })
		return
	}
	first := partition.At(q.arc.First)
	keepers, _ := placement.PreferenceList(s.Overlay.Keepers(), first)
	own, _ := placement.RangeFrom(s.Overlay.Keepers(), first)
	leads := len(keepers) > 0 && len(own.Keepers) > 0 && own.Keepers[0].ID == s.Self.ID
	led := partition.Span{First: first, Last: own.Last}
	if !leads || !s.hasRecordsOf(led) || !s.Budget.Grant(now, from.ID, budget.Scans, budget.ScansPerCall) || !(q.own && from.MayStore || s.Warranted(now, from.ID, q.warrant)) {
		respond(now, Losses{})
		return
	}
	q.arc.Last = min(q.arc.Last, led.Arc().Last)
	if q.own {
		q.arc.Last = min(q.arc.Last, partition.LedFrom(first, keepers[0].ID).Arc().Last) // as far as they are the preference list
		s.serveOwn(now, from, keepers, q.arc, respond)
		return
	}
	a := s.newAudit(now, ring.Arc{})
	a.naming = &Losses{}
	a.examine(now, q.arc, inAll, func(now peer.Time) {
		a.naming.OK = a.naming.OK && !a.refused
		respond(now, *a.naming)
	})
}

// hasRecordsOf reports whether this leader has caught up. A keeper takes over a history only after the records that go with it.
func (s *Service) hasRecordsOf(span partition.Span) bool {
	isNew := func(run partition.Run[keyindex.State]) bool { return run.Value.History.Empty() }
	return !s.Reconfig.Starting() && !slices.ContainsFunc(s.Index.In(span), isNew)
}

func (q lossQuery) Write(w *wire.Writer) {
	keyset.Arc(q.arc).Write(w)
	w.Bytes(q.warrant)
	if q.own || q.final {
		w.Flags(q.own, q.final)
	}
}

func (q *lossQuery) Read(r *wire.Reader) {
	(*keyset.Arc)(&q.arc).Read(r)
	if q.warrant = r.Bytes(); r.More() {
		r.Flags(&q.own, &q.final)
	}
}

func (m Losses) Write(w *wire.Writer) {
	w.Flags(m.OK)
	w.U64(uint64(m.Last))
	w.Uvarint(uint64(len(m.Losses)))
	for _, loss := range m.Losses {
		w.Raw(loss.Key[:])
		w.Flags(loss.Awaited)
	}
}

func (m *Losses) Read(r *wire.Reader) {
	r.Flags(&m.OK)
	m.Last = ring.ID(r.U64())
	m.Losses = make([]Loss, r.Count(maxLosses))
	for i := range m.Losses {
		r.Fill(m.Losses[i].Key[:])
		r.Flags(&m.Losses[i].Awaited)
	}
}
