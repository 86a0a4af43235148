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
	"driftwood/internal/storage/quorum"
	"driftwood/internal/storage/role"
	"driftwood/internal/storage/wal"
	"driftwood/internal/upkeep"
	"driftwood/internal/wire"
)

// Parts is what reconfiguration works with.
type Parts struct {
	*env.Env
	Log       *wal.Log
	Index     *keyindex.Index
	Puller    *antientropy.Puller
	Role      *role.Role
	Directory *directory.Directory
}

// exchanger is both sides of an exchange.
type exchanger struct {
	Parts
	writeOffs     writeOffs
	met           map[ring.ID]quorum.Member // see belief.go
	restarts      map[ring.ID][2]peer.Time  // the last two that each node was seen to make
	foundingUntil peer.Time                 // it leads the whole ring: see founderAlone
	// merged is told of each report that came unasked, once it is merged.
	merged func(now peer.Time, from peer.Contact, theirs *report)
	// refused is told of each rumour that nobody confirmed.
	refused func(now peer.Time, r *rumour)
	// untold is where this node knows that it is needed no more, and the last that it heard from did not.
	// Its own hand-off may have been the one that retired a configuration.
	untold partition.Map[flag]
}

const (
	// replyWithin is how long a reply waits for the pull. After that it says "catching up".
	replyWithin = 900 * time.Millisecond
	// usualExchange is about the IP bytes of two reports, one of which names new members.
	usualExchange = 600
)

// compose reads this node's state on a span.
func (x *exchanger) compose(span partition.Span, known quorum.Known) report {
	m := report{member: x.Index.Member, serial: x.Index.Serial, keeper: x.Role.Current().Keeper, known: known}
	m.runs = x.Index.In(span)
	m.runs = m.runs[:min(len(m.runs), maxRuns)]
	for len(m.runs) > 1 && rpc.Size(m) > upkeep.MaxExchange/2 {
		m.runs = m.runs[:len(m.runs)/2]
	}
	m.span = partition.Span{First: span.First, Last: m.runs[len(m.runs)-1].Last}
	m.keys, m.located = x.Index.Digest(m.span.Arc(), keyset.KeysAlone), x.Index.Digest(m.span.Arc(), keyset.WithValues)
	return m
}

func (x *exchanger) read(now peer.Time, from peer.Identity, body rpc.Raw) (*report, bool) {
	x.met[x.Self.ID] = x.Index.Member
	m, ok := readReport(body, from, configsOf(x.Index.In(partition.Everything)), x.met)
	if ok = ok && x.Believable(now, m.epoch()); ok {
		x.meet(m.member)
	}
	return &m, ok
}

// exchange sends a report, and merges the one that comes back. It calls done once: with that, or with nil if there
// was none to believe, or with later if either side had no room.
func (x *exchanger) exchange(now peer.Time, to peer.Contact, mine report, priority upkeep.Priority, done func(now peer.Time, theirs *report, later bool)) {
	hear := func(now peer.Time, body rpc.Raw, reply rpc.Reply) {
		theirs, ok := x.read(now, reply.From, body)
		if !ok || theirs.span.First != mine.span.First || theirs.span.Last > mine.span.Last {
			done(now, nil, reply.Later)
			return
		}
		x.merge(now, to, theirs, func(now peer.Time, result outcome) {
			if result != merged {
				theirs = nil
			}
			done(now, theirs, result == postponed)
		})
	}
	x.Log.Durably(now, func(now peer.Time, synced bool) {
		var w wire.Writer
		report{runs: mine.runs, known: configsOf(mine.runs)}.Write(&w)
		replyBytes := len(w)
		if !synced || !x.Ceiling.Fits(now, priority, 2*replyBytes) || !rpc.Maintain(x.Calls, now, to, rpc.Report, asked(priority, mine.asLeader), mine, replyBytes, hear) {
			done(now, nil, synced)
		}
	})
}

// asked is the priority at which the callee is to answer. That costs it little more than to say "later", so a call
// that a leader's decision waits for is rationed where it starts.
func asked(priority upkeep.Priority, byLeader bool) upkeep.Priority {
	if byLeader && priority != upkeep.AntiEntropy {
		return upkeep.Holders
	}
	return priority
}

func (x *exchanger) hasNews(theirs *report) bool {
	return slices.ContainsFunc(theirs.runs, func(told run) bool {
		return slices.ContainsFunc(x.Index.In(told.Span), func(mine run) bool {
			return !mine.Value.History.Merge(told.Value.History).Equal(mine.Value.History)
		})
	})
}

// An outcome is how a merge ended.
type outcome uint8

const (
	merged outcome = iota
	failed
	postponed // there was no room to check it
)

// merge takes over a node's records, and only then its history: every 404 rests on that order.
// If the history teaches nothing, then nothing waits for the records.
func (x *exchanger) merge(now peer.Time, from peer.Contact, theirs *report, done func(peer.Time, outcome)) {
	if !x.hasNews(theirs) {
		if x.noteUntold(theirs.runs...); !theirs.catchingUp { // else comparing would only find what it lacks
			x.Puller.Compare(now, theirs.source(from))
		}
		done(now, merged)
		return
	}
	serial := x.Index.Serial
	var proceed func(peer.Time, bool)
	proceed = func(now peer.Time, ok bool) {
		switch r := x.rumourIn(now, theirs); {
		case !ok || serial != x.Index.Serial: // it has forgotten some of them meanwhile
			done(now, failed)
		case r == nil && x.adopt(now, theirs, theirs.runs...):
			done(now, merged)
		case r == nil || !x.Budget.Grant(now, from.ID, budget.Rumours, 0):
			done(now, failed)
		default:
			x.inquire(now, r, func(now peer.Time, result outcome) {
				switch result {
				case postponed:
					done(now, postponed)
					return
				case failed:
					x.Budget.Charge(now, from.ID, budget.Rumours, 1+len(r.configs)/8)
					x.refused(now, r)
				}
				proceed(now, result == merged && serial == x.Index.Serial && x.adopt(now, theirs, r.run))
			})
		}
	}
	x.Puller.Pull(now, theirs.source(from), proceed)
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
			if theirs := told.Value.History; !theirs.Empty() {
				x.untold.Set(mine.Span, flag(theirs.Awaits(x.Index.Member) && !mine.Value.History.Includes(x.Index.Member)))
			}
		}
	}
}

func (x *exchanger) serve(now peer.Time, from peer.Identity, body rpc.Raw, respond rpc.Respond) {
	theirs, ok := x.read(now, from, body)
	if !ok {
		return
	}
	answered := false
	unread := slices.ContainsFunc(theirs.runs, func(told run) bool {
		return !x.Index.Vote(told.First).History.Merge(told.Value.History).Complete()
	})
	answer := func(now peer.Time, catchingUp bool) {
		mine := x.compose(theirs.span, configsOf(theirs.runs))
		mine.catchingUp, mine.unread, answered = catchingUp, unread, true
		if !theirs.asLeader {
			if leader, _, _ := x.leaderOf(now, theirs.span.First); leader.ID != x.Self.ID {
				mine.leader = leader.ID
			}
		}
		x.Log.Durably(now, func(now peer.Time, synced bool) {
			if synced {
				respond(now, mine)
			}
		})
	}
	// An old pull may still be waiting for room, to look for a difference that is gone.
	differs := theirs.keys != x.Index.Digest(theirs.span.Arc(), keyset.KeysAlone)
	if differs && x.Puller.Pulling(from.Contact, theirs.span) || !x.hasSay(theirs) {
		answer(now, true)
		return
	}
	x.Alarms.SetUnless(now+replyWithin, func() bool { return answered }, func(now peer.Time) { answer(now, true) })
	x.merge(now, from.Contact, theirs, func(now peer.Time, result outcome) {
		if result == merged {
			x.merged(now, from.Contact, theirs)
		}
		switch {
		case !answered:
			answer(now, result != merged)
		case result == merged && theirs.asLeader: // it has stopped waiting
			x.exchange(now, from.Contact, x.compose(theirs.span, configsOf(theirs.runs)), upkeep.Absence, func(peer.Time, *report, bool) {})
		}
	})
}
