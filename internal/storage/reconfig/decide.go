package reconfig

import (
	"cmp"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/upkeep"
)

const (
	// Lab machines seldom change, and a small configuration has no slack, so those follow every change. A large one
	// of laptops is replaced when this many members are dead or more keepers are new, and for any difference after driftLimit.
	largeConfig     = 16
	deadMembers     = 2
	driftLimit      = 5 * time.Minute
	bearsTwoCrashes = 5 // members
	// stillFor is about how far apart a view notices deaths of the same instant.
	stillFor = 3 * time.Second
	// Several lab machines that fall silent together are likely to be rebooting, and keep their places for so long.
	rebooting = 15 * time.Second
	// outbidGap keeps a liar from having the leader propose all the time.
	outbidGap = 45 * time.Second
	// smallestConfig is filled up with old members if the list is shorter, which may be a passing delusion.
	smallestConfig = 12
	// With so many configurations in doubt, one more is added only to keep puts going. At maxInDoubt none is.
	manyInDoubt, maxInDoubt = 8, quorum.MaxActive / 2
)

// A piece is partitions on which the leader and all its followers each have one vote.
type piece struct {
	span  partition.Span
	votes []quorum.Vote // the leader's first
}

func (p piece) history() quorum.History { return p.votes[0].History }

// tally counts the votes, as they are or as they would be once every voter had synced a proposal.
func (p piece) tally(proposals ...quorum.Config) *quorum.Tally {
	t := new(quorum.Tally)
	for _, v := range p.votes {
		for _, c := range proposals {
			v.History = v.History.With(c)
		}
		t.Add(v)
	}
	return t
}

func (l *leader) pieces() (pieces []piece) {
	var starts []partition.ID
	for _, run := range l.Index.In(l.span) {
		starts = append(starts, run.First)
	}
	for _, f := range l.followers {
		if f.report != nil {
			for _, run := range f.report.runs {
				starts = append(starts, run.First, run.Last+1)
			}
		}
	}
	for _, span := range partition.Pieces(l.span, starts) {
		p := piece{span, []quorum.Vote{l.Index.Vote(span.First)}}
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

// decide takes the next step for each partition: write members off, open a proposal, propose, or start afresh.
// Only opening does not wait until the leader has heard from everybody.
func (l *leader) decide(now peer.Time) {
	settled, gone := l.settled(now), quorum.WriteOffs(nil)
	if settled {
		gone = l.writeOffs.gone
	}
	if len(gone) > 0 && !slices.ContainsFunc(l.followers, func(f *follower) bool { return f.report != nil && f.report.catchingUp }) {
		l.Index.Amend(l.span, func(h quorum.History) quorum.History { return h.WriteOff(gone) })
	}
	pieces := l.pieces()
	next := l.nextConfig(now, pieces)
	var others, lost []piece
	l.refusing, l.doubting = 0, 0
	for _, p := range pieces {
		tally, newest := p.tally(), p.history().Newest()
		opens := !newest.Open && l.newcomersKnow(p, newest) && tally.MayOpen(newest.ConfigID, gone)
		l.takeStock(now, p, tally)
		switch {
		case p.history().Empty():
			lost = append(lost, p)
		case opens:
			newest.Open = true
			l.enter(p.span, newest)
			l.stats.Opened++
			settled = false
		default:
			others = append(others, p)
		}
	}
	// If new causes to wait keep coming, it must not fall behind the deaths.
	l.unsettledAt = since(l.unsettledAt, now, !settled)
	overdue := now-max(l.unsettledAt, l.proposedAt) >= 2*budget.Settle && !slices.ContainsFunc(pieces, func(p piece) bool { return !p.history().Newest().Open })
	if !settled && !overdue || len(next.Members) < quorum.MinMembers {
		return
	}
	if now < l.foundingUntil {
		others = slices.DeleteFunc(others, func(p piece) bool { return p.history().Current().Members[0].ID != l.Self.ID })
	}
	if settled && l.mayRefound(now, lost) && l.reportsFresh(l.lostAt) {
		next.Epoch = max(next.Epoch, l.writeOffs.epoch())
		for _, p := range lost {
			l.Index.Amend(p.span, func(quorum.History) quorum.History { return quorum.Found(next) })
			l.stats.Refounded++
		}
	} else if l.due(now, others, next) {
		l.propose(now, others, next)
	}
}

// takeStock counts a piece if it refuses puts or withholds not-found. A member that has yet to be heard is
// expected to vote, but only for as long as the leader waits for it.
func (l *leader) takeStock(now peer.Time, p piece, tally *quorum.Tally) {
	for _, m := range p.history().Pending() {
		if f := find(l.followers, m.ID); f != nil && f.report == nil && !f.silent && !f.overdue(now) {
			tally.Add(quorum.Vote{Member: m, History: p.history()})
		}
	}
	if recorded, _ := tally.Recorded(); !recorded {
		l.refusing += p.span.Len()
	}
	if !tally.Covered() {
		l.doubting += p.span.Len()
	}
}

// newcomersKnow reports whether a proposal is known to those of its members that are not in the current configuration.
// It must be before it opens. Then no node is waited for unawares, and one that finds itself in none may be switched off.
// One that has no room to hear of it is busy, and so is not about to be.
func (l *leader) newcomersKnow(p piece, proposal quorum.Config) bool {
	return !slices.ContainsFunc(proposal.Members, func(m quorum.Member) bool {
		knows := func(v quorum.Vote) bool { return v.ID == m.ID && v.History.Knows(proposal.ConfigID) }
		f := find(l.followers, m.ID)
		return !p.history().Current().Includes(m) && (f == nil || !f.busy) && !slices.ContainsFunc(p.votes, knows)
	})
}

// propose enters one configuration for all the pieces that can take it, so that they become one run.
// A proposal that cannot open would only add to the doubt.
func (l *leader) propose(now peer.Time, pieces []piece, next quorum.Config) {
	gone := l.writeOffs.gone
	pieces = slices.DeleteFunc(pieces, func(p piece) bool { return !p.hasRoom(gone) || !p.tally(next).MayOpen(next.ConfigID, gone) })
	// A node that has just been cut off would otherwise name members on the word of nodes that it can no longer reach.
	if !l.anyOutgrown(now, pieces, next) || !differsLittle(pieces, next) && !l.reportsFresh(l.movedAt-stillFor) {
		return
	}
	l.proposed, l.proposedAt, l.outgrownAt, next = true, now, 0, l.inLine(next, pieces)
	for _, p := range pieces {
		l.enter(p.span, next)
	}
}

// hasRoom reports whether the history may grow. It always may if the current configuration would then be retired.
func (p piece) hasRoom(gone quorum.WriteOffs) bool {
	h, voters := p.history(), []quorum.Member(nil)
	for _, v := range p.votes {
		voters = append(voters, v.Member)
	}
	current := h.Current()
	current.HandedOff = gone.Among(current)
	if len(h.Active) < manyInDoubt || len(h.Active) <= maxInDoubt && current.RetirableBy(voters) {
		return true
	}
	present := slices.DeleteFunc(voters, func(m quorum.Member) bool { return !current.Includes(m) })
	recorded, _ := p.tally().Recorded()
	return len(h.Active) < maxInDoubt && (!recorded || len(present) <= len(current.Members)*7/8)
}

// inLine has a proposal continue the line of the configurations that it replaces, if it can. Else it starts its own.
func (l *leader) inLine(next quorum.Config, pieces []piece) quorum.Config {
	continued, gone := next, l.writeOffs.gone
	continued.Line = pieces[0].history().Current().Line
	for _, p := range pieces {
		if line, heldUp := p.history().Line(); heldUp || line != continued.Line || !p.tally(continued).MayOpen(continued.ConfigID, gone) {
			return next
		}
	}
	return continued
}

func (l *leader) enter(span partition.Span, c quorum.Config) {
	l.Index.Amend(span, func(h quorum.History) quorum.History { return h.With(c) })
}

// nextConfig is what a proposal would be now: the keepers of the list that have caught up.
func (l *leader) nextConfig(now peer.Time, pieces []piece) quorum.Config {
	next := quorum.Config{Members: []quorum.Member{l.Index.Member}, AsOf: l.writeOffs.asOf()}
	h := pieces[len(pieces)-1].history()
	current, newest := h.Current().Members, h.Newest()
	for _, f := range l.followers {
		place := slices.IndexFunc(current, quorum.Member{ID: f.ID}.IsNode)
		switch {
		case !f.wanted && len(next.Members) >= smallestConfig:
		case f.report == nil && f.wanted && !f.silent && !f.overdue(now) && place >= 0:
			next.Members = append(next.Members, current[place])
		case f.report != nil && f.report.keeper && (h.Current().Includes(f.report.member) || !f.overdue(now) && (!f.report.catchingUp || newest.Includes(f.report.member))):
			next.Members = append(next.Members, f.report.member)
		}
	}
	for _, p := range pieces {
		for _, v := range p.votes {
			next.Epoch = max(next.Epoch, v.History.Newest().Epoch, v.MinEpoch)
		}
	}
	next.Epoch, next.Nonce = max(next.Epoch, l.refusedEpoch)+1, l.Rand.Uint32()
	next.Line = next.Nonce
	return next
}

// due lets a change wait while more are likely to follow, since each costs as much, whatever it changes.
func (l *leader) due(now peer.Time, pieces []piece, next quorum.Config) bool {
	silent := 0
	for _, f := range l.followers {
		if f.silent && slices.ContainsFunc(pieces, func(p piece) bool {
			return slices.ContainsFunc(p.history().Current().Members, quorum.Member{ID: f.ID}.IsNode)
		}) {
			silent++
		}
	}
	l.darkAt = since(l.darkAt, now, l.Role.Stable && silent > deadMembers)
	l.outgrownAt = since(l.outgrownAt, now, l.anyOutgrown(now, pieces, next))
	switch {
	case l.outgrownAt == 0 || l.refusing > 0:
		return l.outgrownAt != 0
	case l.darkAt != 0 && now-l.darkAt < rebooting:
		return false
	case slices.ContainsFunc(pieces, func(p piece) bool { return len(p.history().Newest().Members) < largeConfig }):
		return silent > 0 || now-l.movedAt >= budget.Call/2 || now-l.outgrownAt >= stillFor || len(pieces[0].history().Current().Members) < bearsTwoCrashes
	case silent < deadMembers && now-l.outgrownAt < rebooting && !l.Ceiling.Fits(now, upkeep.Absence, upkeep.Wave/2):
		return false // it can wait for the room to finish in one go
	}
	return now-l.movedAt >= stillFor || now-l.outgrownAt >= 2*stillFor
}

// since keeps the time from which something has been true, or zero.
func since(from, now peer.Time, holds bool) peer.Time {
	if !holds {
		return 0
	}
	return cmp.Or(from, now)
}

func (l *leader) anyOutgrown(now peer.Time, pieces []piece, next quorum.Config) bool {
	tooMany := len(l.Index.In(l.span)) > maxRuns/2 && now-l.proposedAt > budget.Call // they must become one before they outgrow a report
	return slices.ContainsFunc(pieces, func(p piece) bool { return tooMany || l.outgrown(now, p.history().Newest(), next) })
}

// outgrown reports whether a configuration should make way for the next.
func (l *leader) outgrown(now peer.Time, c, next quorum.Config) bool {
	dead, added := 0, 0
	for _, m := range c.Members {
		f := find(l.followers, m.ID)
		switch {
		case f != nil && f.report != nil && !f.report.keeper && !f.listed:
			return true // it has resigned, and may be waiting to be switched off
		case slices.ContainsFunc(next.Members, m.HeirOf):
			return true // an upgrade may be waiting for its vote
		case !slices.Contains(next.Members, m) && (f == nil || f.report == nil || f.report.member != m):
			dead++
		}
	}
	for _, m := range next.Members {
		if !slices.Contains(c.Members, m) {
			added++
		}
	}
	switch age := now - l.proposedAt; {
	case !c.Open && age > longestWait, c.Epoch <= l.refusedEpoch && (age >= outbidGap || !l.proposed):
		return true
	case !c.Open || len(c.Members) < largeConfig || l.Role.Stable || age > driftLimit:
		return dead+added > 0
	}
	return dead >= deadMembers || added > deadMembers
}

// differsLittle reports whether a proposal made on old reports is harmless: whatever leaves it in doubt
// would nearly have left the present configurations so.
func differsLittle(pieces []piece, next quorum.Config) bool {
	const least = 19 // of 24
	return !slices.ContainsFunc(pieces, func(p piece) bool {
		left := func(m quorum.Member) bool { return !slices.Contains(next.Members, m) }
		return len(slices.DeleteFunc(slices.Clone(p.history().Newest().Members), left)) < least
	})
}

// reportsFresh reports whether every follower has answered since some time. If not, they are asked again.
func (l *leader) reportsFresh(from peer.Time) bool {
	l.freshFrom = max(l.freshFrom, from)
	return !slices.ContainsFunc(l.followers, func(f *follower) bool { return f.report != nil && f.heardAt < from && f.since == 0 })
}

// mayRefound reports whether partitions may start afresh: nobody has brought a history of them for a while, the
// operator has just written off machines around here, and every lab machine that this node has seen go is among them.
func (l *leader) mayRefound(now peer.Time, lost []piece) bool {
	if l.lostAt = since(l.lostAt, now, len(lost) > 0); l.lostAt == 0 {
		return false
	}
	bringing := slices.ContainsFunc(l.followers, func(f *follower) bool { return l.Puller.Pulling(f.Contact, l.span) })
	return !bringing && now < l.writeOffs.refoundUntil && now-l.lostAt >= budget.Settle && len(l.writeOffs.vanished(l.Overlay.Keepers())) == 0
}
