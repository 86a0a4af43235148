package reconfig

import (
	"cmp"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/upkeep"
)

// This file says when a leader acts: once its list is still, and there is room for work of that urgency, or it has waited as long as it may.
// That trades upkeep against the failures that a list can bear. No answer rests on it.

// Waits is how long reconfiguration puts things off. Any values are safe, and storms draw them at random.
type Waits struct {
	// Still is about how far apart a view notices deaths of the same instant. Stir bounds the wait for that.
	Still, Stir time.Duration
	// Drift is how long after its last change a list takes in one newcomer, or drops one dead laptop. Two wait half as long, and so on.
	Drift time.Duration
	// Campus is how long a list keeps a campus that has fallen silent, if that is part of its margin. It may only be distant: see distant.go.
	Campus time.Duration
}

// DefaultWaits are those of the program.
func DefaultWaits() Waits {
	return Waits{Still: 3 * time.Second, Stir: 6 * time.Second, Drift: 3 * time.Minute, Campus: 25 * time.Second}
}

const (
	// A configuration of largeConfig laptops can do without deadMembers of them for a while.
	largeConfig, deadMembers = 16, 2
	// outbidGap spaces the proposals that a liar can bring about.
	outbidGap = 45 * time.Second
	// longestQuiet is how seldom a leader and a follower that agree compare their records.
	longestQuiet = 8 * budget.Refresh
)

// quietFor is the pause after an exchange, if nothing had changed for so long before it. It grows as in Trickle (Levis et al.).
func quietFor(unchanged time.Duration) time.Duration {
	return min(max(2*unchanged, budget.Refresh), longestQuiet)
}

// A stir is moves of a list or a view that follow each other closely.
type stir struct{ stirredAt, movedAt peer.Time }

func (s *stir) move(now peer.Time, w Waits) {
	if now-s.movedAt >= w.Still || s.stirredAt == 0 {
		s.stirredAt = now
	}
	s.movedAt = now
}

// stillAt is when to stop waiting for its end, unless it goes on.
func (s stir) stillAt(w Waits) peer.Time { return min(s.movedAt+w.Still, s.stirredAt+w.Stir) }

// judgeUrgency sets the priority of the leader's calls, before anybody is asked.
func (l *leader) judgeUrgency(now peer.Time) {
	founds := l.isHead() || l.anyHistory(l.span, l.isUnfounded)
	l.pressed = founds || l.anyHistory(l.span, l.hasRebooted) || l.anyHistory(l.span, l.hasHeirless) // a few more reboots would cost an order
	switch {
	case l.anyHistory(l.span, l.restoresVotes):
		l.priority = upkeep.Vital
	case l.anyHistory(l.span, quorum.History.Empty) && !l.growth.small && !l.growth.lately(now, budget.Refresh):
		l.priority = upkeep.Puts // just after a cut, a view can make it the leader of far too much
	case l.pressed, l.anyHistory(l.span, l.cannotWait):
		l.priority = urgent
	case now < l.busyUntil: // half of a change refuses puts
		l.priority = min(l.priority, upkeep.Puts)
	default:
		l.priority = l.urgency()
	}
}

// cannotWait reports whether a history waits for a member that is written off, or for ones that are far from the list.
func (l *leader) cannotWait(h quorum.History) bool {
	return l.isSparse(oldest(h)) || slices.ContainsFunc(h.Active, func(c quorum.Config) bool {
		return !c.Settled() && l.writeOffs.gone.Among(c) != 0
	})
}

// isUnfounded reports whether a history is lacking, or has only one of the network's first configurations, far from the list.
func (l *leader) isUnfounded(h quorum.History) bool {
	c := h.Current()
	isFirst := len(c.Members) < quorum.BearsTwoCrashes && l.hasOutrun(c) && c.RetirableBy(slices.DeleteFunc(slices.Clone(c.Members), l.seemsGone))
	return h.Empty() || isFirst
}

func (l *leader) urgency() upkeep.Priority {
	most := upkeep.Routine
	if l.refusing > 0 {
		most = upkeep.Puts
	}
	for _, mine := range l.Index.In(l.span) {
		h := mine.Value.History
		for _, c := range h.Active {
			if !c.Settled() {
				most = min(most, l.urgencyOf(c, h))
			}
		}
	}
	return most
}

// urgencyOf is that of replacing a configuration, or of retiring it if it has been replaced.
func (l *leader) urgencyOf(c quorum.Config, h quorum.History) upkeep.Priority {
	present := slices.DeleteFunc(slices.Clone(c.Members), l.seemsGone)
	gone, bearable := len(c.Members)-len(present), c.RetirableBy(present)
	outrun := c.ConfigID == h.Current().ConfigID && (l.hasOutrun(c) || l.isSparse(c) || l.wouldSpread(h))
	switch {
	case outrun, l.writeOffs.gone.Among(c) != 0, bearable && l.isFrail(c, gone):
		return upkeep.Puts
	case h.Unsettled() > 1, l.Role.Stable && slices.ContainsFunc(c.Members, l.mayHaveResigned):
		return upkeep.Absence
	case !bearable: // puts go on, and no change brings the 404s back. Most such cuts heal first
		return upkeep.Routine
	case l.doubting > 0, len(c.Members) < len(l.list), !c.RetirableBy(l.listed(c)):
		return upkeep.Absence
	case l.missesTooMany(c, max(gone, l.countGone(c.Members))), slices.ContainsFunc(l.followers, (*follower).drains):
		return upkeep.Absence
	}
	return upkeep.Routine
}

// hasHeirless reports whether a member has drawn a new Disk, or is about to, so that its next reboot would be a death. A write-off does that,
// and does not show in a configuration whose leader had only a later order, as after a cut.
func (l *leader) hasHeirless(h quorum.History) bool {
	c := h.Current()
	return slices.ContainsFunc(c.Members, func(m quorum.Member) bool {
		latest := l.met[m.ID]
		if m.ID == l.Self.ID {
			latest = l.Index.Member
		}
		f := find(l.followers, m.ID)
		gaveUpDisk := latest.Disk != m.Disk || f != nil && l.isAboutToResign(f)
		return latest.Is(m) && gaveUpDisk && l.writeOffs.gone[m.ID] <= c.AsOf
	})
}

// isFrail reports whether a few more deaths would cost a write-off, and a change would prevent that.
func (l *leader) isFrail(c quorum.Config, gone int) bool {
	return isDepleted(c, gone) || len(c.Members) < min(smallestConfig, len(l.list))
}

// seemsGone reports whether a member has lost its disk, is silent, or has left the view and not been heard of since.
func (l *leader) seemsGone(m quorum.Member) bool {
	if met, has := l.met[m.ID]; has && !met.ActsFor(m) {
		return true
	}
	f := find(l.followers, m.ID)
	if f == nil {
		return l.hasLeftView(m.ID)
	}
	return f.silent || f.report == nil && !f.announced && l.hasLeftView(m.ID)
}

// mayHaveResigned reports whether a member has left the view, was no lab machine, and has yet to be called.
func (l *leader) mayHaveResigned(m quorum.Member) bool {
	f := find(l.followers, m.ID)
	return f != nil && f.heardAt == 0 && l.hasLeftView(m.ID) && !l.Directory.IsLost(m.ID)
}

// missesTooMany reports whether a configuration should not go on without so many. Lab machines seldom die,
// and after a power cut each that is missing counts.
func (l *leader) missesTooMany(c quorum.Config, dead int) bool {
	return dead > deadMembers || dead > 0 && (l.Role.Stable || len(c.Members) < largeConfig)
}

// listed returns the members of a configuration that are on the preference list.
func (l *leader) listed(c quorum.Config) []quorum.Member {
	return slices.DeleteFunc(slices.Clone(c.Members), func(m quorum.Member) bool { return !placement.Includes(l.list, m.ID) })
}

// waitsForList reports whether the list is still moving, and the leader can wait for it. Each wave of changes
// costs a keeper as much, whatever it changes.
func (l *leader) waitsForList(now peer.Time) bool {
	justBack := l.Index.Start != keyindex.FirstStart && now < min(l.StartedAt+2*l.Waits.Stir, l.movedAt+l.Waits.Still)
	lacksMany := func(h quorum.History) bool { return len(h.Current().Members)-len(l.listed(h.Current())) > deadMembers }
	if justBack && l.anyHistory(l.span, lacksMany) { // its view is filling
		return true
	}
	small := func(h quorum.History) bool { return !h.Newest().Open || len(h.Newest().Members) < smallestConfig }
	pressing := l.pressed || l.refusing > 0 || l.anyHistory(l.span, l.isEndangered) // deaths may keep coming
	return now < l.stillAt(l.Waits) && !pressing && !l.anyHistory(l.span, small)
}

// due reports whether to propose the next configuration now.
func (l *leader) due(now peer.Time, pieces []piece, next quorum.Config) bool {
	if len(pieces) > 0 && len(l.Index.In(l.span)) > maxRuns/2 && now-l.openedAt > budget.Call { // to make them one, before they outgrow a report
		return true
	}
	if !slices.ContainsFunc(pieces, func(p piece) bool { return l.outgrown(now, p.history().Newest(), next) }) {
		l.outgrownAt = 0
		return false
	}
	l.outgrownAt = cmp.Or(l.outgrownAt, now)
	harmless := l.doubting+l.refusing == 0
	restless := l.isRestless(now, soleChange(pieces, next))
	keepsCampus := l.dropsCampus(pieces[0].history().Newest(), next) && now-l.outgrownAt < l.Waits.Campus
	if harmless && (restless || keepsCampus && !l.pressed) || l.waitsForList(now) || l.awaitsHeal(now, pieces) || l.awaitsCampus(now, pieces[0].history().Current()) {
		return false
	}
	begun := l.dueAt != 0 && now < l.busyUntil // or its fresh reports would be wasted
	return begun || l.mayChange(now)           // the changes that wait become one
}

// awaitsCampus reports whether a member has rebooted, and others of its campus may be about to come back too. It has them asked.
// After a power cut they come within seconds of each other, and each would bring about a change of its own.
func (l *leader) awaitsCampus(now peer.Time, c quorum.Config) (awaits bool) {
	for _, m := range c.Members {
		sharesCut := func(other quorum.Member) bool { return other.Campus == m.Campus && l.met[other.ID].HeirOf(other) }
		f := find(l.followers, m.ID)
		if f == nil || !f.listed || now-l.outgrownAt >= l.Waits.Still/3 || sharesCut(m) || !slices.ContainsFunc(c.Members, sharesCut) {
			continue
		}
		f.stale = f.stale || !f.silent && max(f.heardAt, f.overheardAt) < l.outgrownAt-budget.Answer
		awaits = awaits || f.silent || f.stale
	}
	return awaits
}

// awaitsHeal reports whether lab machines have lost so many that no change would bring the 404s back, while puts go on.
// Most such cuts soon heal, and a change would then cost three times as much to undo.
func (l *leader) awaitsHeal(now peer.Time, pieces []piece) bool {
	gains := func(p piece) bool {
		c := p.history().Newest()
		return len(c.Members) < peer.WindowSize || c.RetirableBy(quorum.Voters(p.votes)) // a small network's changes are cheap
	}
	return l.Role.Stable && !l.pressed && l.urgency() == upkeep.Routine && now-l.outgrownAt < l.Waits.Drift && !slices.ContainsFunc(pieces, gains)
}

// isRestless reports whether the last proposals were all for one member. A change for each reboot in a crash loop
// would leave no room for those that matter.
func (l *leader) isRestless(now peer.Time, id ring.ID) bool {
	return id != 0 && id == l.restless && l.restlessFor >= 2 && now-l.openedAt < 2*budget.Settle
}

// A difference is what a proposal would change.
type difference struct {
	dead, added int
	awaited     bool // a member has rebooted and waits for its votes, or has resigned and waits to be switched off
}

func (l *leader) compare(c, next quorum.Config) (d difference) {
	for _, m := range c.Members {
		switch f := find(l.followers, m.ID); {
		case slices.Contains(next.Members, m):
		case f == nil || f.report == nil:
			d.dead++
		case f.report.member != m, !f.report.keeper && !f.listed:
			d.awaited = true
		}
	}
	for _, m := range next.Members {
		if !slices.Contains(c.Members, m) {
			d.added++
			d.awaited = d.awaited || hasID(c.Members, m.ID)
		}
	}
	return d
}

// outgrown reports whether a configuration should make way for the next.
func (l *leader) outgrown(now peer.Time, c, next quorum.Config) bool {
	d, since := l.compare(c, next), now-l.openedAt
	still := now - l.movedAt
	switch {
	case !c.Open, d.awaited, l.missesTooMany(c, d.dead):
		return true
	case l.writeOffs.gone.Among(c) != 0: // no vouch could cover those
		return true
	case (l.Role.Stable || l.boom.Lately) && next.Margin() > c.Margin() && (len(next.Members) <= len(c.Members) || still >= l.Waits.Still): // it may be what lets the list bear a power cut
		return true
	case c.Epoch <= l.refusedEpoch && (since >= outbidGap || leaderOf(l.list).ID != l.Self.ID): // a deputy does not stand in for so long
		return true
	case d.added > 0 && (len(c.Members) < smallestConfig/2 || l.hasOutrun(c) || l.isSparse(c)):
		return true
	case d.added > 0 && !hasID(next.Members, proposerOf(c)) && l.growth.lately(now, budget.Refresh) && still >= budget.Settle: // a head's
		return true
	case len(next.Members) > len(c.Members) && still >= l.Waits.Still: // but give all the newcomers time to catch up
		return len(next.Members) >= len(l.list) || still >= l.Waits.Stir
	}
	return time.Duration(d.dead+d.added)*since >= l.Waits.Drift && d.dead+d.added > 0
}

// dropsCampus reports whether a proposal has less margin, and leaves out only whole campuses, which are silent.
// If others go too, a wait would let the losses add up to a quorum.
func (l *leader) dropsCampus(c, next quorum.Config) bool {
	if slices.ContainsFunc(l.followers, (*follower).waitsToBeOutbid) { // only the proposal brings that one back
		return false
	}
	goesAlone := func(m quorum.Member) bool {
		return !hasID(next.Members, m.ID) && slices.ContainsFunc(next.Members, func(kept quorum.Member) bool { return kept.Campus == m.Campus })
	}
	return next.Margin() < c.Margin() && l.missesSome(c, next) && !slices.ContainsFunc(c.Members, goesAlone)
}

// missesSome reports whether a proposal leaves out members that have neither resigned nor been pushed out.
func (l *leader) missesSome(c, next quorum.Config) bool {
	return slices.ContainsFunc(c.Members, func(m quorum.Member) bool {
		f := find(l.followers, m.ID)
		return !hasID(next.Members, m.ID) && (f == nil || f.report == nil)
	})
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

// differsLittle reports whether a proposal made on old reports is harmless: whatever leaves it in doubt
// would nearly have left the present configurations so.
func differsLittle(pieces []piece, next quorum.Config) bool {
	const least = 19 // of 24
	return !slices.ContainsFunc(pieces, func(p piece) bool {
		left := func(m quorum.Member) bool { return !slices.Contains(next.Members, m) }
		return len(slices.DeleteFunc(slices.Clone(p.history().Newest().Members), left)) < least
	})
}

// oldestReport is how old a report may be that a proposal rests on. Where no member is missing, nothing hints at a cut.
func (l *leader) oldestReport(pieces []piece, next quorum.Config) time.Duration {
	if slices.ContainsFunc(pieces, func(p piece) bool { return l.missesSome(p.history().Newest(), next) }) {
		return 2 * budget.Call
	}
	return budget.Settle
}

// reportsFresh asks again those whose reports were too old when a step fell due. A node that has just been cut off
// would otherwise propose a configuration on the word of nodes that it can no longer reach.
func (l *leader) reportsFresh(now peer.Time, oldest time.Duration) bool {
	l.dueAt = cmp.Or(l.dueAt, now)
	all := true
	for _, f := range l.followers {
		if !f.silent && max(f.heardAt, f.overheardAt) < l.dueAt-oldest {
			f.stale, all = true, false
		}
	}
	return all
}
