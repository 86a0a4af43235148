package reconfig

import (
	"cmp"
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
)

// smallestConfig is filled up with old members if the list is shorter, which may be a passing delusion.
const smallestConfig = 12

func (l *leader) fold() {
	name := l.Rand.Uint32() | 1
	l.Index.Amend(l.span, func(h quorum.History) quorum.History { return h.Folded(name) })
}

func (l *leader) pieces() (pieces []piece) {
	starts := slices.Concat(partition.Edges(l.Index.In(l.span)), partition.Edges(l.Index.Rulings(l.span)))
	for _, f := range l.followers {
		if f.report != nil {
			starts = append(starts, partition.Edges(f.report.runs)...)
		}
	}
	for _, span := range partition.Pieces(l.span, starts) {
		p := piece{span, []quorum.Vote{l.Index.Vote(span.First)}, l.Index.OrdersOn(span.First)}
		for _, f := range l.followers {
			if f.report != nil {
				if v, covered := f.report.vote(span.First); covered {
					p.votes = append(p.votes, v)
				}
			}
		}
		pieces = append(pieces, p)
	}
	return pieces
}

// decide takes the next step for each partition, once every follower has either reported or been found silent:
// write members off, open a proposal, propose, or start afresh.
func (l *leader) decide(now peer.Time) {
	l.fold()
	l.writeOff()
	pieces := slices.DeleteFunc(l.pieces(), l.skips)
	l.count(pieces)
	l.callUpFor(now, pieces)
	next := l.nextConfig(pieces)
	var replaceable, lost []piece
	for _, p := range pieces {
		newest := p.history().Newest()
		switch p.plan(next, !newest.Open && p.lostNewcomer(l.withoutDistant(newest), l.followers)) {
		case stepRefound:
			lost = append(lost, p)
		case stepPropose:
			replaceable = append(replaceable, p)
		case stepOpen:
			newest.Open = true
			l.enter(p.span, newest)
			l.stats.Opened++
			l.busyUntil = now + budget.Call
		}
	}
	if len(next.Members) < quorum.MinMembers {
		return
	}
	lost = l.refoundable(now, lost)
	refounding := len(lost) > 0
	if refounding && l.reportsFresh(now, 2*budget.Call) {
		for _, p := range lost {
			first := next
			first.Epoch = max(next.Epoch, epochOf(l.Index.RulingOn(p.span.First).Afresh))
			afresh := quorum.Found(first) // the partition is abandoned, so it gets a gap
			afresh.Founding = 0           // and needs no name
			l.Index.Amend(p.span, func(quorum.History) quorum.History { return afresh })
			l.stats.Refounded++
		}
		l.dueAt = 0
		return
	}
	replaceable, next = l.spareDistant(replaceable, next)
	if l.shrinksTooFar(replaceable, next) || l.gathers(now, replaceable, pieces) || !l.due(now, replaceable, next) {
		if !refounding {
			l.dueAt = 0
		}
		return
	}
	mayBeCut := slices.ContainsFunc(l.followers, func(f *follower) bool { return f.listed && f.silent }) // and its view has yet to show it
	harmless := differsLittle(replaceable, next) && !mayBeCut
	if sought := l.hasSought(now); (harmless || l.reportsFresh(now, l.oldestReport(pieces, next))) && sought {
		l.propose(now, replaceable, next)
	}
	l.busyUntil = now + budget.Call
}

// writeOff stops waiting for the machines that are written off, once all the others have had their say.
func (l *leader) writeOff() {
	catchingUp := func(f *follower) bool { return f.report != nil && f.report.catchingUp }
	if len(l.writeOffs.gone) == 0 || slices.ContainsFunc(l.followers, catchingUp) {
		return
	}
	for _, p := range l.pieces() {
		if !p.awaitsVoter() && p.votersKnow() {
			l.Index.Amend(p.span, func(h quorum.History) quorum.History { return h.WriteOff(p.orders, quorum.Voters(p.votes)...) })
		}
	}
}

// count notes how many partitions fall short.
func (l *leader) count(pieces []piece) {
	if l.guessing && slices.ContainsFunc(l.followers, (*follower).hasOnlyBeenScouted) {
		return
	}
	l.refusing, l.doubting, l.unvouched, l.guessing = 0, 0, 0, false
	l.counted = l.counted || leaderOf(l.list).ID == l.Self.ID && !l.isHead()
	for _, p := range pieces {
		if p.refuses() {
			l.refusing += p.span.Len()
		}
		if t := p.tally(); !t.Covered() || t.Gap() == quorum.GapUntilCallUp {
			l.doubting += p.span.Len()
		}
		if p.awaitsVouch() {
			l.unvouched += p.span.Len()
		}
	}
}

// propose enters a configuration for all of some pieces, so that they become one run.
func (l *leader) propose(now peer.Time, pieces []piece, next quorum.Config) {
	l.openedAt, l.outgrownAt, l.dueAt, l.canvassing = now, 0, 0, true
	l.stirredAt = now
	if id := soleChange(pieces, next); id == l.restless {
		l.restlessFor++
	} else {
		l.restless, l.restlessFor = id, 1
	}
	shared := inLine(next, pieces)
	for _, p := range pieces {
		if len(p.history().Retired) == 0 {
			l.enter(p.span, shared)
		} else { // a doubt keeps it apart anyway, and each line that it left would stay in its history
			l.enter(p.span, inLine(next, []piece{p}))
		}
	}
}

// shrinksTooFar reports whether a proposal would bear fewer crashes, only for want of keepers that are alive and
// do not answer, as when their disks are full. One death could then leave a doubt that their return would not end.
// It is no use to wait for one that is left out because it is not believed, since only the proposal can bring that one back.
func (l *leader) shrinksTooFar(pieces []piece, next quorum.Config) bool {
	worthWaitingFor := slices.DeleteFunc(slices.Clone(l.list), func(k peer.Info) bool {
		f := find(l.followers, k.ID)
		return f != nil && f.disbelieved && !hasID(next.Members, k.ID)
	})
	return slices.ContainsFunc(pieces, func(p piece) bool {
		return len(next.Members) < min(len(p.history().Current().Members), len(worthWaitingFor), quorum.BearsTwoCrashes)
	})
}

func (l *leader) enter(span partition.Span, c quorum.Config) {
	l.Index.Amend(span, func(h quorum.History) quorum.History { return h.With(c) })
}

// isAboutToResign reports whether a follower is written off, and did not know it when it reported. It then draws a new Disk.
// As a member with the old one it would have no heir, and the order would not apply to it either.
func (l *leader) isAboutToResign(f *follower) bool {
	return f.report != nil && f.report.obeyed < l.writeOffs.gone[f.ID]
}

// nextConfig is what a proposal would be now: the keepers of the list that have caught up.
func (l *leader) nextConfig(pieces []piece) quorum.Config {
	next := quorum.Config{Members: []quorum.Member{l.Index.Member}, AsOf: l.writeOffs.asOf()}
	for _, f := range l.followers {
		room := f.listed || len(next.Members) < smallestConfig
		isCurrent := func(p piece) bool { return p.history().Current().Includes(f.report.member) }
		if f.report == nil || !f.report.keeper || l.isAboutToResign(f) {
			continue
		}
		// Among many newcomers some have no view yet, and each that was left out would bring about another change.
		soonReady := l.lacksFewKeys(f.report) && l.anyHistory(l.span, func(h quorum.History) bool { return l.isSparse(h.Current()) })
		if room && (!f.report.catchingUp || soonReady || slices.ContainsFunc(pieces, isCurrent)) {
			next.Members = append(next.Members, f.report.member)
		}
	}
	// One that is not believed waits to be outbid. If the rest are too few for that, it is a member of the list that does so.
	for _, f := range l.followers {
		if m, met := l.met[f.ID]; met && f.waitsToBeOutbid() && len(next.Members) < quorum.MinMembers && !hasID(next.Members, f.ID) {
			next.Members = append(next.Members, m)
		}
	}
	for _, p := range pieces {
		for _, v := range p.votes {
			next.Epoch = max(next.Epoch, v.History.Newest().Epoch, v.MinEpoch)
		}
	}
	next.Epoch, next.Nonce = max(next.Epoch, l.refusedEpoch)+1, l.Rand.Uint32()|1
	next.Line = next.Nonce
	return next
}

// refoundable returns those of the pieces with no history that an order starts afresh. It waits until nobody has brought one for a while,
// since the leader before may have done so already.
func (l *leader) refoundable(now peer.Time, lost []piece) []piece {
	if len(lost) == 0 {
		l.lostAt = 0
		return nil
	}
	l.lostAt = cmp.Or(l.lostAt, now)
	if now-l.lostAt < budget.Settle || slices.ContainsFunc(l.followers, func(f *follower) bool { return l.Puller.Pulling(f.Contact, l.span) }) {
		return nil
	}
	return slices.DeleteFunc(lost, func(p piece) bool {
		return !l.writeOffs.startsAfresh(now, l.Index.RulingOn(p.span.First).Afresh, p.votes)
	})
}
