package reconfig

import (
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/antientropy"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/directory"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/storage/role"
	"driftwood/internal/storage/wal"
	"driftwood/internal/upkeep"
)

// Parts is what reconfiguration works with.
type Parts struct {
	*env.Env
	Log       *wal.Log
	Index     *keyindex.Index
	Puller    *antientropy.Puller
	Role      *role.Role
	Directory *directory.Directory
	Waits     Waits // zero for the defaults
}

// exchanger is both sides of an exchange.
type exchanger struct {
	Parts
	// StartedAt is when this run began.
	StartedAt peer.Time
	writeOffs writeOffs
	orderedAt peer.Time // when the last fresh write-off came
	growth    growth
	met       map[ring.ID]quorum.Member // see belief.go
	fellows   map[ring.ID]bool          // see fellows.go
	outbox    map[peer.Contact]*letter  // see pair.go
	inquiries []*rumour                 // under way
	meeting   bool                      // see meetAnother
	// merged is told of each report that came unasked, once it is merged.
	merged func(now peer.Time, from peer.Contact, theirs *report)
	// renewed is told when a report on any partition shows that its sender has become another member.
	renewed func(peer.Time, quorum.Member)
	// refused is told of each rumour that nobody confirmed.
	refused func(r *rumour)
	// silent reports whether this node leads a partition, and has no report from one of its followers.
	silent func(p partition.ID, id ring.ID) bool
	// untold is where this node knows that it is needed no more, and the last that it heard from did not.
	// Its own hand-off may have been the one that retired a configuration. A drain starts by assuming so.
	untold partition.Map[flag]
}

// replyWithin is how long a reply waits for the pull. After that it says "catching up".
const replyWithin = 900 * time.Millisecond

// anyHistory reports whether this node's history of some partition of a span passes a test.
func (x *exchanger) anyHistory(span partition.Span, test func(quorum.History) bool) bool {
	return slices.ContainsFunc(x.Index.In(span), func(mine run) bool { return test(mine.Value.History) })
}

// knownTo guesses that a node knows the configurations that it is a member of. If not, its reply shows it.
func (x *exchanger) knownTo(id ring.ID, span partition.Span) []quorum.History {
	return configsWhere(x.Index.In(span), func(c quorum.Config) bool { return hasID(c.Members, id) })
}

// compose reads this node's state on a span.
func (x *exchanger) compose(span partition.Span, known []quorum.History) report {
	m := report{member: x.Index.Member, serial: x.Index.Serial, keeper: x.Role.Current().Keeper, draining: x.Role.Draining, known: known}
	m.obeyed, m.runs, m.priority = x.Index.Obeyed(), x.Index.In(span), upkeep.Absence
	m.runs = m.runs[:min(len(m.runs), maxRuns)]
	for len(m.runs) > 1 && rpc.Size(m) > rpc.MaxBody/2 {
		m.runs = m.runs[:len(m.runs)/2]
	}
	m.span = partition.Span{First: span.First, Last: m.runs[len(m.runs)-1].Last}
	m.keys, m.located = x.Index.Digest(m.span.Arc(), keyset.KeysAlone), x.Index.Digest(m.span.Arc(), keyset.WithValues)
	return m
}

// asQuestion leaves nothing in a report to merge, so it needs nothing on disk.
func (m report) asQuestion() report {
	m.keys, m.located, m.runs = keyset.Digest{}, keyset.Digest{}, []run{{Span: m.span}}
	return m
}

func (x *exchanger) read(now peer.Time, from peer.Identity, body rpc.Raw, request *report) (*report, bool) {
	x.meet(x.Index.Member) // a report may name this run by its fingerprint
	m, ok := readReport(body, from, x.knownNear, request)
	if ok = ok && x.Believable(now, m.epoch()); ok {
		changed := x.meet(m.member)
		if changed {
			x.renewed(now, m.member)
		}
		if !m.asLeader {
			x.Directory.NoteAddress(now, from.Contact)
		}
		x.writeOffs.noteDrain(now, from.ID, m.draining)
	}
	return &m, ok
}

// knownNear is what a report that begins at a partition may leave out. A member that thousands of leaders call has a run
// for each of them, and cannot search them all for every call.
func (x *exchanger) knownNear(p partition.ID) *quorum.Known {
	return &quorum.Known{Histories: historiesOf(x.Index.Around(p, 2*maxRuns)), Others: x.acquaintances}
}

// acquaintances yields the members that this node has met, and those of the rumours that it is asking about, whom a witness will name.
func (x *exchanger) acquaintances(yield func(quorum.Member) bool) {
	for _, m := range x.met {
		if !yield(m) {
			return
		}
	}
	for _, r := range x.inquiries {
		for _, c := range r.Value.History.Active {
			if slices.ContainsFunc(c.Members, func(m quorum.Member) bool { return !yield(m) }) {
				return
			}
		}
	}
}

// call sends a report, and calls done with the one that comes back, or with nil. The caller has seen to it that there is room.
// The callee cannot put it off, since that would cost nearly as much as to answer.
func (x *exchanger) call(now peer.Time, to peer.Contact, mine report, done func(peer.Time, *report)) {
	if x.Role.Ranges().At(mine.span.First) != nil {
		x.noteFellow(to.ID)
	}
	// A stranger may be a newcomer, and know nobody. But to a node that has restarted, its old leaders are strangers too.
	_, met := x.met[to.ID]
	isOldLeader := !mine.asLeader && x.Role.Ranges().At(mine.span.First) != nil && hasID(mine.runs[0].Value.History.Current().Members, to.ID)
	mine.brief = (met || isOldLeader) && !mine.amongStrangers
	known := mine.known
	if mine.brief && !mine.asLeader { // a leader is the first to retire what has been replaced, and says so if it lacks any of that
		mine.known = slices.Concat(known, replacedIn(mine.runs))
	}
	var send func(peer.Time, report)
	send = func(now peer.Time, mine report) {
		x.post(now, to, mine, func(now peer.Time, body rpc.Raw, reply rpc.Reply) {
			theirs, ok := x.read(now, reply.From, body, &mine)
			if theirs.puzzled && mine.brief {
				mine.brief, mine.known = false, known
				send(now, mine)
				return
			}
			if !ok || theirs.span.First != mine.span.First || theirs.span.Last > mine.span.Last {
				theirs = nil
			}
			done(now, theirs)
		})
	}
	if x.Role.Draining && !x.Log.Healthy() { // it can hand nothing off, but may learn that it is needed no more
		send(now, mine.asQuestion())
		return
	}
	x.Log.Durably(now, func(now peer.Time, synced bool) {
		if synced {
			send(now, mine)
		} else {
			done(now, nil)
		}
	})
}

// exchange is call, but the report that comes back is first merged.
func (x *exchanger) exchange(now peer.Time, to peer.Contact, mine report, done func(peer.Time, *report)) {
	x.call(now, to, mine, func(now peer.Time, theirs *report) {
		if theirs == nil {
			done(now, nil)
			return
		}
		if theirs.catchingUp && !x.hasNews(theirs) { // comparing records in mid-pull would only find what it lacks
			x.noteUntold(theirs.runs...)
			done(now, theirs)
			return
		}
		x.merge(now, to, theirs, mine.asLeader, func(now peer.Time, ok bool) {
			if !ok {
				theirs = nil
			}
			done(now, theirs)
		})
	})
}

func (x *exchanger) hasNews(theirs *report) bool {
	return slices.ContainsFunc(theirs.runs, func(told run) bool {
		return x.anyHistory(told.Span, func(h quorum.History) bool { return !h.Merge(told.Value.History).Equal(h) })
	})
}

// lacksMembers reports whether a report has left out members that it could not be merged without.
func (x *exchanger) lacksMembers(theirs *report) bool {
	return slices.ContainsFunc(theirs.runs, func(told run) bool {
		return x.anyHistory(told.Span, func(h quorum.History) bool { return !h.Merge(told.Value.History).Complete() })
	})
}

// merge takes over a node's records, and only then its history: every 404 rests on that order.
func (x *exchanger) merge(now peer.Time, from peer.Contact, theirs *report, urgent bool, done func(peer.Time, bool)) {
	serial := x.Index.Serial
	waited := false
	var proceed func(peer.Time, bool)
	proceedWithoutGaps := func(now peer.Time) {
		var fewer bool
		theirs, fewer = x.withoutNeedlessGaps(theirs)
		proceed(now, fewer)
	}
	proceed = func(now peer.Time, ok bool) {
		switch r := x.rumourIn(now, theirs); {
		case !ok || serial != x.Index.Serial: // it has forgotten some of them meanwhile
			done(now, false)
		case r == nil:
			done(now, x.adopt(now, theirs, theirs.runs...))
		case r.early && len(r.witnesses) < r.needed: // which is not held against the teller
			done(now, false)
		case !waited && x.joinInquiry(r, func(now peer.Time) { proceed(now, true) }):
			waited = true
		case !x.Budget.Grant(now, from.ID, budget.Rumours, 1):
			proceedWithoutGaps(now)
		default:
			x.inquire(now, r, func(now peer.Time, confirmed bool) {
				if !confirmed {
					x.refused(r)
				}
				if !confirmed && r.gap {
					x.catchUp(now, r.run, r.asked(), proceedWithoutGaps)
					return
				}
				proceed(now, confirmed && serial == x.Index.Serial && x.adopt(now, theirs, r.run))
			})
		}
	}
	// A history that adds nothing needs no records. So whoever has fewer pulls first, and the other then seldom has to search.
	if theirs.keys.Count < x.Index.Count(theirs.span.Arc()) && !x.hasNews(theirs) {
		proceed(now, true)
		return
	}
	source := theirs.source(from)
	if own := x.Role.Ranges().At(theirs.span.Last); own == nil || !placement.Includes(own.Keepers, from.ID) {
		source.Located = keyset.Digest{} // only the preference list is asked where a blob is, and is told when that changes
	}
	source.Refused = func() { x.withdraw(now, theirs) }
	x.Puller.Pull(now, source, urgent, proceed)
}

func (x *exchanger) adopt(now peer.Time, theirs *report, runs ...run) bool {
	from := theirs.member.ID
	if !x.Budget.Grant(now, from, budget.Cuts, 0) {
		return false
	}
	before := x.Index.Runs()
	x.Index.Merge(theirs.span, theirs.keys, runs...)
	x.noteUntold(runs...)
	x.Budget.Charge(now, from, budget.Cuts, x.Index.Runs()-before)
	return true
}

func (x *exchanger) noteUntold(runs ...run) {
	for _, told := range runs {
		for _, mine := range x.Index.In(told.Span) {
			if theirs := told.Value.History; !theirs.Empty() && theirs.Complete() {
				// Whoever an old configuration waits for may have proposed one with this node in it, and told nobody yet.
				unsure := x.Role.Draining && bool(x.untold.At(mine.First)) && mine.Value.History.Unsettled() > 1
				x.untold.Set(mine.Span, flag(unsure || theirs.Awaits(x.Index.Member) && !mine.Value.History.Includes(x.Index.Member)))
			}
		}
	}
}

func (x *exchanger) serve(now peer.Time, from peer.Identity, body rpc.Raw, respond rpc.Respond) {
	theirs, ok := x.read(now, from, body, nil)
	if theirs.puzzled || ok && theirs.brief && !theirs.asLeader && x.lacksMembers(theirs) {
		respond(now, report{puzzled: true})
		return
	}
	if !ok {
		return
	}
	answered := false
	answer := func(now peer.Time, catchingUp bool) {
		mine := x.compose(theirs.span, historiesOf(theirs.runs)).inReplyTo(theirs)
		mine.catchingUp, answered = catchingUp, true
		for i, id := range theirs.sought {
			if _, inView := x.Directory.InView(id); inView {
				mine.seen |= 1 << i
			}
		}
		x.Log.Durably(now, func(now peer.Time, synced bool) {
			if synced {
				respond(now, mine)
			}
		})
	}
	x.Puller.Hasten(theirs.source(from.Contact))
	// An old pull may still be searching, on its budget, for a difference that is gone.
	differs := theirs.keys != x.Index.Digest(theirs.span.Arc(), keyset.KeysAlone)
	if differs && x.Puller.Pulling(from.Contact, theirs.span) || !x.hasSay(now, theirs) {
		answer(now, true)
		return
	}
	x.Alarms.SetUnless(now+replyWithin, func() bool { return answered }, func(now peer.Time) { answer(now, true) })
	x.merge(now, from.Contact, theirs, !theirs.asLeader, func(now peer.Time, ok bool) {
		if ok {
			x.merged(now, from.Contact, theirs)
		}
		switch {
		case !answered:
			answer(now, !ok)
		case ok && theirs.asLeader: // it has stopped waiting
			x.exchange(now, from.Contact, x.compose(theirs.span, historiesOf(theirs.runs)), func(peer.Time, *report) {})
		}
	})
}
