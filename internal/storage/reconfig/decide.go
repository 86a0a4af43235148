package reconfig

import (
	"cmp"
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/operator"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
)

// decide takes the next step for each partition, once every follower has either reported or been found silent:
// write members off, open a proposal, start afresh, or propose.
func (l *leader) decide(now peer.Time) {
	l.fold()
	l.writeOff()
	pieces := l.pieces()
	l.count(pieces)
	l.callUpFor(now, pieces)
	next := l.nextConfig(pieces)
	kept := l.keptSeats(now, pieces, next.Members)
	var replaceable, lost []piece
	for _, p := range pieces {
		newest := p.history().Newest()
		// A member that is known to be out of reach is no newcomer that has been lost.
		abandoned := !newest.Open && p.lostNewcomer(without(newest, slices.Concat(l.distant(newest), kept)), l.followers)
		switch p.plan(next, abandoned) {
		case stepRefound:
			lost = append(lost, p)
		case stepPropose:
			replaceable = append(replaceable, p)
		case stepOpen:
			l.open(now, p.span, newest)
		}
	}
	if len(next.Members) < quorum.MinMembers {
		return
	}
	lost = l.refoundable(now, lost)
	if len(lost) > 0 && l.reportsFresh(now, 2*budget.Call) {
		l.refound(now, lost, next)
		return
	}
	switch p := l.spareDistant(replaceable, next).keeping(kept); {
	case l.isDue(now, p):
		if l.isConfirmed(now, p, pieces) {
			l.propose(now, p)
		}
		l.change.busyUntil = now + budget.Call
	case len(lost) == 0: // else the fresh reports are still wanted
		l.change.step(now, putOff)
	}
}

// isDue reports whether a proposal has a cause and no hold, and notes which.
func (l *leader) isDue(now peer.Time, p proposal) bool {
	c := &l.change
	if c.hold = noHold; l.shrinksTooFar(p) {
		c.hold = wouldShrink
		return false
	}
	switch c.cause = l.causeOf(now, p); c.cause {
	case noCause:
		c.step(now, foundNeedless)
		return false
	case fragmented:
		return true
	}
	c.step(now, foundCause)
	c.hold = l.holdOn(now, p)
	return c.hold == noHold
}

// propose enters a configuration for all of some pieces, so that they become one run.
func (l *leader) propose(now peer.Time, p proposal) {
	env.Assert(len(p.pieces) > 0 && len(p.next.Members) >= quorum.MinMembers, "a proposal replaces something, and could record keys")
	l.change.step(now, madeProposal)
	l.stirredAt = now
	if l.restless, l.restlessFor = p.changed(l.restless), l.restlessFor+1; len(l.restless) > maxRestless {
		l.restless, l.restlessFor = p.changed(nil), 1
	}
	shared := inLine(p.next, p.pieces)
	for _, each := range p.pieces {
		if len(each.history().Retired) == 0 {
			l.enter(each.span, shared)
		} else { // a doubt keeps it apart anyway, and each line that it left would stay in its history
			l.enter(each.span, inLine(p.next, []piece{each}))
		}
	}
}

// open is for a proposal that a quorum of an older configuration has synced.
func (l *leader) open(now peer.Time, span partition.Span, c quorum.Config) {
	env.Assert(!c.Open, "only a proposal is opened")
	c.Open = true
	l.enter(span, c)
	l.stats.Opened++
	l.change.busyUntil = now + budget.Call
}

func (l *leader) enter(span partition.Span, c quorum.Config) {
	l.Index.Amend(span, func(h quorum.History) quorum.History { return h.With(c) })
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
		return !l.Operator.WriteOffs.StartAfresh(now, l.Index.RulingOn(p.span.First).Afresh, p.votes)
	})
}

// refound starts the histories of some pieces afresh. They are abandoned, so each gets a gap, and needs no name.
func (l *leader) refound(now peer.Time, lost []piece, first quorum.Config) {
	for _, p := range lost {
		env.Assert(p.history().Empty(), "only a history that nobody has is started afresh")
		c := first
		c.Epoch = max(first.Epoch, operator.EpochOf(l.Index.RulingOn(p.span.First).Afresh))
		afresh := quorum.Found(c)
		afresh.Founding = 0
		l.Index.Amend(p.span, func(quorum.History) quorum.History { return afresh })
		l.stats.Refounded++
	}
	l.change.step(now, putOff)
}

// fold keeps the histories small: see quorum.History.Folded.
func (l *leader) fold() {
	name := l.Rand.Uint32() | 1
	l.Index.Amend(l.span, func(h quorum.History) quorum.History { return h.Folded(name) })
}

// pieces cuts the span wherever a vote or a ruling changes.
func (l *leader) pieces() (pieces []piece) {
	starts := slices.Concat(partition.Edges(l.Index.In(l.span)), partition.Edges(l.Index.Rulings(l.span)))
	for _, f := range l.followers {
		if f.report != nil {
			starts = append(starts, partition.Edges(f.report.Runs)...)
		}
	}
	for _, span := range partition.Pieces(l.span, starts) {
		p := piece{span, []quorum.Vote{l.Index.Vote(span.First)}, l.Index.OrdersOn(span.First)}
		for _, f := range l.followers {
			if f.report != nil {
				if v, covered := f.report.Vote(span.First); covered {
					p.votes = append(p.votes, v)
				}
			}
		}
		pieces = append(pieces, p)
	}
	return pieces
}

// writeOff stops waiting for the machines that are written off, once all the others have had their say.
func (l *leader) writeOff() {
	if len(l.Index.Orders.Gone) == 0 {
		return
	}
	pieces := l.pieces()
	if slices.ContainsFunc(l.followers, func(f *follower) bool { return f.mayYetHaveASay(pieces) }) {
		return
	}
	for _, p := range pieces {
		if !p.awaitsVoter() && p.votersKnow() {
			l.Index.Amend(p.span, func(h quorum.History) quorum.History { return h.WriteOff(p.orders, quorum.Voters(p.votes)...) })
		}
	}
}

// mayYetHaveASay reports whether a follower is catching up, and is on the list or can hand something off. One that is asked only for
// its former disk's sake has no word to give. It may also be too far from the list to believe its leader, and so never catch up.
func (f *follower) mayYetHaveASay(pieces []piece) bool {
	if f.report == nil || !f.report.CatchingUp {
		return false
	}
	awaitsIt := func(p piece) bool { return slices.ContainsFunc(p.history().Pending(), f.report.Member.ActsFor) }
	return f.listed || slices.ContainsFunc(pieces, awaitsIt)
}

// count notes how many partitions fall short.
func (l *leader) count(pieces []piece) {
	if l.counts.guessed && slices.ContainsFunc(l.followers, (*follower).hasOnlyBeenScouted) {
		return
	}
	l.counts = counts{}
	l.counted = l.counted || l.isFirstInList()
	for _, p := range pieces {
		if p.refuses() {
			l.counts.refusing += p.span.Len()
		}
		if t := p.tally(); !t.Covered() || t.Gap() == quorum.GapUntilCallUp {
			l.counts.doubting += p.span.Len()
		}
		if p.awaitsVouch() {
			l.counts.unvouched += p.span.Len()
		}
	}
}

// callUpFor has the hand-offs of heirs counted under a standing vouch, where the others' are not enough.
func (l *leader) callUpFor(now peer.Time, pieces []piece) {
	needsIt := func(p piece) bool { return !p.awaitsVoter() && p.history().AwaitsVouch(p.orders) }
	ringIsYoung := now < l.StartedAt+budget.Settle/2
	if !l.Index.Orders.Standing || l.callingUp || ringIsYoung || !slices.ContainsFunc(pieces, needsIt) {
		return
	}
	var heirs []quorum.Reboot
	for _, p := range pieces {
		heirs = append(heirs, p.history().Reboots()...)
	}
	l.callingUp = true
	l.Operator.CallUpFor(now, l.span, heirs, func() { l.callingUp = false })
}
