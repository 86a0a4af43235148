// Package exchange is the one conversation of reconfiguration. Two nodes swap reports, and each takes over the other's key records,
// and only then its history: every 404 rests on that order (merge.go). A report leaves only once all that it says is on disk.
// Package belief says what may be merged, and package reconfig who calls whom, and when.
package exchange

import (
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/antientropy"
	"driftwood/internal/storage/belief"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/neighbours"
	"driftwood/internal/storage/operator"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/storage/report"
	"driftwood/internal/storage/wal"
)

// Listener is told what exchanges show.
type Listener interface {
	// Merged is told of each report that came unasked, once it is merged.
	Merged(now peer.Time, from peer.Contact, theirs *report.Report)
	// Renewed is told when a report on any partition shows that its sender has become another run.
	Renewed(peer.Time, quorum.Member)
	// Refused is told of each rumour that nobody confirmed.
	Refused(*belief.Rumour)
	// Disbelieved is belief.Judge.Disbelieved.
	Disbelieved(p partition.ID, id ring.ID) bool
}

// Exchanger is both sides of one node's exchanges.
type Exchanger struct {
	*neighbours.Table
	Puller *antientropy.Puller
	// Untold is where this node knows that it is needed no more, and the last node that it heard from did not.
	// Its own hand-off may have been the one that retired a configuration. A drain starts by assuming so.
	Untold partition.Set

	log      *wal.Log
	judge    belief.Judge
	listener Listener

	fellows   map[ring.ID]bool // see fellows.go
	inquiries []*inquiry       // under way
}

// A Done ends a call, with the report that came back, or with nil.
type Done func(peer.Time, *report.Report)

// replyWithin is how long a reply waits for the pull. After that it says "catching up".
const replyWithin = 900 * time.Millisecond

// New begins to serve.
func New(table *neighbours.Table, log *wal.Log, puller *antientropy.Puller, writeOffs *operator.WriteOffs, listener Listener) *Exchanger {
	x := &Exchanger{
		Table: table, Puller: puller, log: log, listener: listener,
		judge:   belief.Judge{Table: table, WriteOffs: writeOffs, Disbelieved: listener.Disbelieved},
		fellows: map[ring.ID]bool{},
	}
	puller.MayList = x.mayList
	rpc.Handle(x.Calls, rpc.Report, x.serve)
	rpc.Handle(x.Calls, rpc.Reports, x.servePair)
	return x
}

// Compose is this node's report on a span: see report.Of.
func (x *Exchanger) Compose(span partition.Span, known []quorum.History) report.Report {
	return report.Of(x.Index, x.Role, span, known)
}

// KnownTo guesses that a node knows the configurations that it is a member of. If not, its reply shows it.
func (x *Exchanger) KnownTo(id ring.ID, span partition.Span) []quorum.History {
	return report.ConfigsWhere(x.Index.In(span), func(c quorum.Config) bool { return neighbours.HasID(c.Members, id) })
}

// Exchange is Call, but the report that comes back is first merged. If that fails, done gets nil.
func (x *Exchanger) Exchange(now peer.Time, to peer.Contact, mine report.Report, done Done) {
	x.Call(now, to, mine, func(now peer.Time, theirs *report.Report) {
		switch {
		case theirs == nil:
			done(now, nil)
		case theirs.CatchingUp && !x.hasNews(theirs): // comparing records in mid-pull would only find what it lacks
			x.noteUntold(theirs.Runs...)
			done(now, theirs)
		default:
			x.merge(now, to, theirs, mine.AsLeader, func(now peer.Time, ok bool) {
				if !ok {
					theirs = nil
				}
				done(now, theirs)
			})
		}
	})
}

// Call sends a report. The caller has seen to the ceiling on upkeep. The callee cannot put it off, since that would cost nearly as much as to answer.
func (x *Exchanger) Call(now peer.Time, to peer.Contact, mine report.Report, done Done) {
	keeps := x.Keeps(mine.Span.First)
	if keeps {
		x.NoteFellow(to.ID)
	}
	// A stranger may be a newcomer, and know nobody. But to a node that has restarted, its old leaders are strangers too.
	_, met := x.Met(to.ID)
	isOldLeader := !mine.AsLeader && keeps && neighbours.HasID(mine.Runs[0].Value.History.Current().Members, to.ID)
	mine.Brief = (met || isOldLeader) && !mine.AmongStrangers
	known := mine.Known
	if mine.Brief && !mine.AsLeader { // a leader is the first to retire what has been replaced, and says so if it lacks any of that
		mine.Known = slices.Concat(known, report.Replaced(mine.Runs))
	}
	if x.Role.Draining && !x.log.Healthy() { // it can hand nothing off, but may learn that it is needed no more
		x.send(now, to, mine.AsQuestion(), known, done)
		return
	}
	x.log.Durably(now, func(now peer.Time, synced bool) {
		if synced {
			x.send(now, to, mine, known, done)
		} else {
			done(now, nil)
		}
	})
}

// send sends a brief report again in full, but for the members of the known configurations, if either end is puzzled by it.
func (x *Exchanger) send(now peer.Time, to peer.Contact, mine report.Report, known []quorum.History, done Done) {
	rpc.Call(x.Calls, now, to, rpc.Report, mine, func(now peer.Time, body rpc.Raw, reply rpc.Reply) {
		switch theirs, ok := x.read(now, reply.From, body, &mine); {
		case theirs.Puzzled && mine.Brief:
			mine.Brief, mine.Known = false, known
			x.send(now, to, mine, known, done)
		case !ok || theirs.Span.First != mine.Span.First || theirs.Span.Last > mine.Span.Last:
			done(now, nil)
		default:
			done(now, theirs)
		}
	})
}

// read decodes a report, and notes what its sender says of itself. That needs no belief.
func (x *Exchanger) read(now peer.Time, from peer.Identity, body rpc.Raw, request *report.Report) (*report.Report, bool) {
	x.Meet(x.Index.Member) // a report may name this run by its fingerprint
	m, ok := report.Read(body, from, x.knownNear, request)
	if !ok || !x.Believable(now, m.Epoch()) {
		return &m, false
	}
	if changed := x.Meet(m.Member); changed {
		x.listener.Renewed(now, m.Member)
	}
	if !m.AsLeader {
		x.Directory.NoteAddress(now, from.Contact)
	}
	x.Directory.Labs.NoteDrain(now, from.ID, m.Draining)
	return &m, true
}

// knownNear is a report.KnownNear. A member that thousands of leaders call has a run for each of them, and cannot search them all for every call.
func (x *Exchanger) knownNear(p partition.ID) *quorum.Known {
	return &quorum.Known{Histories: report.Histories(x.Index.Around(p, 2*report.MaxRuns)), Others: x.acquaintances}
}

// acquaintances yields the members that this node has met, and those of the rumours that it is asking about, whom a witness will name.
func (x *Exchanger) acquaintances(yield func(quorum.Member) bool) {
	for m := range x.AllMet() {
		if !yield(m) {
			return
		}
	}
	for _, q := range x.inquiries {
		for _, c := range q.Value.History.Active {
			if slices.ContainsFunc(c.Members, func(m quorum.Member) bool { return !yield(m) }) {
				return
			}
		}
	}
}

// serve merges a caller's report, and answers with this node's.
func (x *Exchanger) serve(now peer.Time, from peer.Identity, body rpc.Raw, respond rpc.Respond) {
	switch theirs, ok := x.read(now, from, body, nil); {
	case theirs.Puzzled, ok && theirs.Brief && !theirs.AsLeader && x.lacksMembers(theirs):
		respond(now, report.Report{Puzzled: true})
	case ok:
		x.mergeAndAnswer(now, from.Contact, theirs, respond)
	}
}

func (x *Exchanger) mergeAndAnswer(now peer.Time, from peer.Contact, theirs *report.Report, respond rpc.Respond) {
	answered := false
	answer := func(now peer.Time, catchingUp bool) {
		answered = true
		x.answer(now, theirs, catchingUp, respond)
	}
	x.Puller.Hasten(theirs.Source(from))
	// An old pull may still be searching, on its budget, for a difference that is gone.
	differs := theirs.Keys != x.Index.Digest(theirs.Span.Arc(), keyset.KeysAlone)
	if differs && x.Puller.Pulling(from, theirs.Span) || !x.judge.HasSay(theirs) {
		answer(now, true)
		return
	}
	x.Alarms.SetUnless(now+replyWithin, func() bool { return answered }, func(now peer.Time) { answer(now, true) })
	x.merge(now, from, theirs, !theirs.AsLeader, func(now peer.Time, ok bool) {
		if ok {
			x.listener.Merged(now, from, theirs)
		}
		switch {
		case !answered:
			answer(now, !ok)
		case ok && theirs.AsLeader: // it has stopped waiting
			x.Exchange(now, from, x.Compose(theirs.Span, report.Histories(theirs.Runs)), func(peer.Time, *report.Report) {})
		}
	})
}

// answer says nothing if the log cannot be synced.
func (x *Exchanger) answer(now peer.Time, request *report.Report, catchingUp bool, respond rpc.Respond) {
	mine := x.Compose(request.Span, report.Histories(request.Runs)).InReplyTo(request)
	mine.CatchingUp = catchingUp
	for i, id := range request.Sought {
		if x.InView(id) {
			mine.Seen |= 1 << i
		}
	}
	x.log.Durably(now, func(now peer.Time, synced bool) {
		if synced {
			respond(now, mine)
		}
	})
}
