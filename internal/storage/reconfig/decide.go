package reconfig

import (
	"cmp"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
)

const (
	// A small configuration has no slack, and follows every change of its preference list. A large one is replaced
	// when this many of its members are dead or more keepers are new, and for any difference after driftLimit.
	largeConfig = 16
	deadMembers = 2
	driftLimit  = 5 * time.Minute
	// Within quietPeriod of the last, it takes one more dead, or twice as many new. One death reaches 24 leaders
	// at once, and each such wave costs a keeper a tenth of a minute's maintenance.
	quietPeriod = 45 * time.Second
	// roundsPerChange are to ask afresh, to propose, to open and to retire.
	roundsPerChange = 4
	// smallestConfig is filled up with old members if the list is shorter, which may be a passing delusion.
	smallestConfig = 12
	// With so many configurations in doubt, one more is added only to keep puts going. At maxInDoubt none is.
	manyInDoubt, maxInDoubt = 6, quorum.MaxActive / 4
)

// A piece is partitions on which the leader and all its followers each have one vote.
type piece struct {
	span   partition.Span
	votes  []quorum.Vote // the leader's first
	orders quorum.Orders
}

func (p piece) history() quorum.History { return p.votes[0].History }

// tally counts the votes, as they are or as they would be once every voter had synced a proposal.
func (p piece) tally(proposals ...quorum.Config) *quorum.Tally {
	t := &quorum.Tally{Orders: p.orders}
	for _, v := range p.votes {
		for _, c := range proposals {
			if !v.History.Empty() { // or its floor would be the proposal's epoch, and overrule all that could open it
				v.History = v.History.With(c)
			}
		}
		t.Add(v)
	}
	return t
}

// fold keeps the gaps after reboots from filling a history.
func (l *leader) fold() {
	name := l.Rand.Uint32() | 1
	l.Index.Amend(l.span, func(h quorum.History) quorum.History { return h.Folded(name) })
}

// missesSome reports whether a proposal leaves out members that have neither resigned nor been pushed out.
func (l *leader) missesSome(c, next quorum.Config) bool {
	return slices.ContainsFunc(c.Members, func(m quorum.Member) bool {
		f := find(l.followers, m.ID)
		return !hasID(next.Members, m.ID) && (f == nil || f.report == nil)
	})
}

func (l *leader) pieces() (pieces []piece) {
	starts := partition.Edges(l.Index.In(l.span))
	for _, f := range l.followers {
		if f.report != nil {
			starts = append(starts, partition.Edges(f.report.runs)...)
		}
	}
	for _, span := range partition.Pieces(l.span, starts) {
		p := piece{span, []quorum.Vote{l.Index.Vote(span.First)}, l.Index.Orders}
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
	if len(l.writeOffs.gone)+len(l.writeOffs.revoked) > 0 && !slices.ContainsFunc(l.followers, func(f *follower) bool { return f.report != nil && f.report.catchingUp }) {
		for _, p := range l.pieces() {
			if !p.awaitsVoter() && p.votersKnow() {
				l.Index.Amend(p.span, func(h quorum.History) quorum.History { return h.WriteOff(p.orders) })
			}
		}
	}
	pieces := l.pieces()
	next := l.nextConfig(pieces)
	var replaceable, lost []piece
	l.refusing, l.doubting, l.unvouched = 0, 0, 0
	for _, p := range pieces {
		tally, newest := p.tally(), p.history().Newest()
		if tally.Gap() == quorum.GapAfterReboots || !tally.Recorded() && tally.AfterVouch().Recorded() {
			l.unvouched += p.span.Len()
		}
		if !tally.Recorded() {
			l.refusing += p.span.Len()
		}
		if !tally.Covered() {
			l.doubting += p.span.Len()
		}
		switch {
		case p.history().Empty():
			lost = append(lost, p)
		case !newest.Open && p.lostNewcomer(l.withoutDistant(newest), l.followers) && len(next.Members) >= quorum.MinMembers && p.mayTake(next):
			replaceable = append(replaceable, p)
		case !newest.Open && tally.MayOpen(newest.ConfigID):
			newest.Open = true
			l.enter(p.span, newest)
			l.stats.Opened++
		case !newest.Open && p.tally(newest).MayOpen(newest.ConfigID): // it is on its way
		case p.mayTake(next):
			replaceable = append(replaceable, p)
		}
	}
	if len(next.Members) < quorum.MinMembers {
		return
	}
	if l.mayRefound(now, lost) && l.reportsFresh(now) {
		next.Epoch = max(next.Epoch, l.writeOffs.epoch())
		afresh := quorum.Found(next)
		afresh.WrittenOff = true
		for _, p := range lost {
			l.Index.Amend(p.span, func(quorum.History) quorum.History { return afresh })
			l.stats.Refounded++
		}
		return
	}
	replaceable, next = l.spareDistant(replaceable, next)
	if l.shrinksTooFar(replaceable, next) || !l.due(now, replaceable, next) {
		return
	}
	if sought := l.hasSought(now); (differsLittle(replaceable, next) || l.reportsFresh(now)) && sought {
		l.propose(now, replaceable, next)
	}
	l.busyUntil = now + budget.Call
}

// propose enters a configuration for all of some pieces, so that they become one run.
func (l *leader) propose(now peer.Time, pieces []piece, next quorum.Config) {
	l.openedAt, l.outgrownAt, l.canvassing = now, 0, true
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

// awaitsVoter reports whether a voter has yet to hand off. Even if it is written off, its own word may spare a gap.
func (p piece) awaitsVoter() bool {
	return slices.ContainsFunc(p.votes, func(v quorum.Vote) bool {
		v.History = p.history()
		return !v.HandOff(p.orders).Equal(v.History)
	})
}

// votersKnow reports whether every voter has heard of the configurations whose write-off would leave a gap.
// They believe a gap that they can work out for themselves.
func (p piece) votersKnow() bool {
	return p.history().WrittenOff || !slices.ContainsFunc(p.history().Active, func(c quorum.Config) bool {
		return p.orders.Gone.WereQuorum(c) && slices.ContainsFunc(p.votes, func(v quorum.Vote) bool { return !v.History.Knows(c.ConfigID) })
	})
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

// lostNewcomer reports whether a proposal has a member that is new to the partitions, and is silent or has resigned.
// It may be draining, and be switched off in the belief that nobody waits for it.
func (p piece) lostNewcomer(proposal quorum.Config, followers []*follower) bool {
	return slices.ContainsFunc(proposal.Members, func(m quorum.Member) bool {
		f := find(followers, m.ID)
		return !hasID(p.history().Current().Members, m.ID) && f != nil && !f.waitsToBeOutbid() && (f.report == nil || !f.report.keeper)
	})
}

// mayTake reports whether a proposal would be of use. One that cannot open only adds to the doubt.
func (p piece) mayTake(next quorum.Config) bool {
	return p.hasRoom() && p.tally(next).MayOpen(next.ConfigID)
}

// hasRoom reports whether the history may grow. It always may if the current configuration would then be retired.
func (p piece) hasRoom() bool {
	h, voters := p.history(), quorum.Voters(p.votes)
	current := h.Current()
	current.HandedOff = p.orders.Gone.Among(current)
	if h.Unsettled() < manyInDoubt || h.Unsettled() <= maxInDoubt && current.RetirableBy(voters) {
		return true
	}
	const spare = 3
	hasSlack := piece{votes: p.votes[:max(1, len(p.votes)-spare)], orders: p.orders}.tally().Recorded()
	present := slices.DeleteFunc(voters, func(m quorum.Member) bool { return !current.Includes(m) })
	return h.Unsettled() < maxInDoubt && (!hasSlack || 3*len(present) < 2*len(current.Members))
}

// inLine has a proposal continue the line of the configurations that it replaces, if it can. Else it starts its own.
func inLine(next quorum.Config, pieces []piece) quorum.Config {
	continued := next
	continued.Line = pieces[0].history().Current().Line
	for _, p := range pieces {
		if line, heldUp := p.history().Line(); heldUp || line != continued.Line || !p.tally(continued).MayOpen(continued.ConfigID) {
			return next
		}
	}
	return continued
}

func (l *leader) enter(span partition.Span, c quorum.Config) {
	l.Index.Amend(span, func(h quorum.History) quorum.History { return h.With(c) })
}

// nextConfig is what a proposal would be now: the keepers of the list that have caught up.
func (l *leader) nextConfig(pieces []piece) quorum.Config {
	next := quorum.Config{Members: []quorum.Member{l.Index.Member}, AsOf: l.writeOffs.asOf()}
	for _, f := range l.followers {
		room := f.listed || len(next.Members) < smallestConfig
		isCurrent := func(p piece) bool { return p.history().Current().Includes(f.report.member) }
		if f.report != nil && f.report.keeper && room && (!f.report.catchingUp || slices.ContainsFunc(pieces, isCurrent)) {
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

// due lets large configurations wait while the list is still moving, as it is for some seconds after many
// have died. Each wave of proposals costs a keeper as much, whatever it changes.
func (l *leader) due(now peer.Time, pieces []piece, next quorum.Config) bool {
	if len(pieces) > 0 && len(l.Index.In(l.span)) > maxRuns/2 && now-l.openedAt > budget.Call { // to make them one, before they outgrow a report
		return true
	}
	if !slices.ContainsFunc(pieces, func(p piece) bool { return l.outgrown(now, p.history().Newest(), next) }) {
		l.outgrownAt = 0
		return false
	}
	// A change for each restart of a member in a crash loop would leave no budget for those that matter.
	if l.restless != 0 && l.restlessFor >= 2 && now-l.openedAt < 2*budget.Settle && l.doubting+l.refusing == 0 && soleChange(pieces, next) == l.restless {
		return false
	}
	l.outgrownAt = cmp.Or(l.outgrownAt, now)
	if l.refusing == 0 && !slices.ContainsFunc(pieces, func(p piece) bool { return !l.pace().onlyTakesIn(p.history().Newest(), next) }) {
		allReady := len(next.Members) >= len(l.list) || now-l.outgrownAt >= longestStir
		return now-l.outgrownAt >= longestGrowth || now-l.movedAt >= stillFor && allReady
	}
	small := slices.ContainsFunc(pieces, func(p piece) bool {
		c := p.history().Newest()
		return len(c.Members) < largeConfig && !onlyGrows(c, next) && (len(c.Members) < smallestConfig || c.Margin() == 0 || !l.missesSome(c, next))
	})
	return small || l.refusing > 0 || now >= l.stillAt()
}

// onlyGrows reports whether a proposal adds members to a configuration, and bears no more failures for it.
func onlyGrows(c, next quorum.Config) bool {
	leaves := func(m quorum.Member) bool { return !slices.Contains(next.Members, m) }
	return c.Open && len(c.Members) >= smallestConfig/2 && next.Margin() <= c.Margin() && !slices.ContainsFunc(c.Members, leaves)
}

// soleChange is the one node in which a proposal differs from the newest configurations, or zero.
func soleChange(pieces []piece, next quorum.Config) (id ring.ID) {
	for _, p := range pieces {
		old := p.history().Newest().Members
		for _, m := range slices.Concat(old, next.Members) {
			switch {
			case slices.Contains(old, m) && slices.Contains(next.Members, m):
			case id != 0 && id != m.ID:
				return 0
			default:
				id = m.ID
			}
		}
	}
	return id
}

// outgrown reports whether a configuration should make way for the next.
func (l *leader) outgrown(now peer.Time, c, next quorum.Config) bool {
	if !c.Open || l.writeOffs.gone.Among(c) != 0 { // no vouch could cover those
		return true
	}
	dead, added, restarted := 0, 0, false
	for _, m := range c.Members {
		f := find(l.followers, m.ID)
		if f != nil && f.report != nil && !f.report.keeper && !f.listed {
			return true // it has resigned, and may be waiting to be switched off
		} else if !slices.Contains(next.Members, m) && (f == nil || f.report == nil || f.report.member != m) {
			dead++
		}
	}
	for _, m := range next.Members {
		if !slices.Contains(c.Members, m) {
			added++
			restarted = restarted || hasID(c.Members, m.ID)
		}
	}
	switch since := now - l.openedAt; {
	case l.Role.Stable && next.Margin() > c.Margin(): // it may be what lets the list bear a power cut
		return true
	case l.outgrownAt == 0 && l.refusing == 0 && l.Calls.Paced && !l.affords(now, roundsPerChange*len(l.followers)):
		return false // the changes that wait become one
	case c.Epoch <= l.refusedEpoch && since >= quietPeriod: // no sooner, for a liar can bring that about
		return true
	case !l.Role.Stable && len(c.Members) == peer.WindowSize && dead < deadMembers && !restarted && l.outgrownAt == 0 && l.doubting+l.refusing == 0 &&
		!l.affords(now, roundsPerChange*len(l.followers)):
		return false // nothing waits for this change, so it can wait for room
	case len(c.Members) < largeConfig || since > driftLimit:
		return dead+added > 0
	case l.Role.Stable && (dead > 0 || len(next.Members) > len(c.Members)): // lab machines seldom die, and after a power cut each that is missing counts
		return true
	case since < quietPeriod:
		return dead > deadMembers || added > 2*deadMembers+1
	}
	return dead >= deadMembers || added > deadMembers || restarted || len(next.Members) > len(c.Members) // an upgrade waits for those votes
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

// reportsFresh asks again those who answered too long ago. A node that has just been cut off would
// otherwise propose a configuration on the word of nodes that it can no longer reach.
func (l *leader) reportsFresh(now peer.Time) bool {
	age := func(f *follower) time.Duration { return now - max(f.heardAt, f.overheardAt) }
	if !slices.ContainsFunc(l.followers, func(f *follower) bool { return !f.silent && age(f) > 2*budget.Call }) {
		return true
	}
	for _, f := range l.followers {
		f.stale = f.stale || !f.silent && age(f) > budget.Call
	}
	return false
}

// mayRefound reports whether partitions may start afresh: nobody has brought a history of them for a while, the
// operator has just written off machines around here, and every lab machine that this node has seen go is among them.
func (l *leader) mayRefound(now peer.Time, lost []piece) bool {
	if len(lost) == 0 {
		l.lostAt = 0
		return false
	}
	l.lostAt = cmp.Or(l.lostAt, now)
	bringing := slices.ContainsFunc(l.followers, func(f *follower) bool { return l.Puller.Pulling(f.Contact, l.span) })
	givesUp := l.writeOffs.givesUp(now, l.list, l.Overlay.Keepers().List)
	// A leader whose own disk was emptied has seen nobody go, and may have started after the order. It follows a neighbour
	// that has started afresh on it.
	recent := len(l.writeOffs.inForce(now)) > 0 || l.Wall(now).Sub(l.writeOffs.latest).Abs() < orderInForce
	follows := recent && l.anyHistory(partition.Everything, func(h quorum.History) bool { return !h.Empty() && h.Floor >= l.writeOffs.epoch() })
	return !bringing && (givesUp || follows) && now-l.lostAt >= budget.Settle && len(l.writeOffs.vanished(l.Overlay.Keepers())) == 0
}
