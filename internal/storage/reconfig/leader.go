package reconfig

import (
	"cmp"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/upkeep"
)

// A leader looks after the partitions whose first keeper this node is. It keeps each follower's last report,
// since a vote stays true once it is given, and calls only those that have something to learn.
type leader struct {
	*Reconfigurer
	span      partition.Span
	list      []peer.Info // the preference list
	followers []*follower // the list in order, then the members outside it
	stir                  // of the list

	priority          upkeep.Priority // of its calls
	shortfall         shortfall
	pressed           bool // it does not wait for its list to be still
	startAt, reviewAt peer.Time
	revision          uint64 // of the index, when it last reviewed

	openedAt   peer.Time // when it last proposed
	busyUntil  peer.Time // a change that has begun is seen through until then, room or not
	outgrownAt peer.Time // since when a new configuration has been wanted, or zero
	dueAt      peer.Time // since when it has waited only for fresh reports, or zero
	freshFrom  peer.Time // calls that began before then must be made again
	lostAt     peer.Time // since when some partition has had no history at all, or zero

	turn       turn
	share      int // if it is a head: the shareOf the configuration that it replaces
	standingBy bool
	boom       peer.Boom // as of its last work

	fetching   wait // for a history
	callingUp  bool // see callUpFor
	canvassing bool // its proposal is with the backers alone

	refusedEpoch uint32 // its next proposal must be newer: see outbid

	restless    ring.ID // the one node for which its last proposals were made
	restlessFor int

	refusing, doubting, unvouched int  // partitions
	guessing                      bool // at the first two
}

// A follower is a node that the leader exchanges reports with.
type follower struct {
	peer.Contact
	listed   bool    // on the preference list
	report   *report // its last, merged; nil if it has given none since it was last silent
	heardAt  peer.Time
	calling  bool
	calledAt peer.Time
	silent   bool
	uncalled bool // it counts as silent only because it left the view with many others
	tries    int  // since it last agreed
	notUntil peer.Time
	floor    uint32 // the leader's highest, when tries was last reset

	changedAt   peer.Time // when it was first seen to have restarted, or the span to have other keys, since it reported
	overheardAt peer.Time // when it last called as a leader itself, and was as it had reported
	announced   bool      // it has reported unasked, so it is there
	draining    bool      // it said so then
	stale       bool      // a proposal waits for it to report again
	spared      bool      // others are enough to back a proposal, and to know of a retirement
	backs       bool      // the proposal needs it, though some runs may be backed without it

	disbelieved bool // it answers, and counts as silent until a new configuration has outbid what it tells of
}

// waitsToBeOutbid reports whether it is a keeper that counts as silent only because it is not believed.
func (f *follower) waitsToBeOutbid() bool { return f.listed && f.silent && f.disbelieved }

// drains reports whether an operator waits to switch it off.
func (f *follower) drains() bool {
	if f.report != nil {
		return f.report.draining
	}
	return f.draining && !f.silent
}

func (l *leader) work(now peer.Time) {
	if now < l.startAt || now < l.reviewAt && l.revision == l.Index.Revision {
		return
	}
	l.boom = l.Overlay.Boom(now)
	l.enrol(now)
	l.judgeUrgency(now)
	l.standingBy = l.standsBy(now)
	l.guessing = l.guessing || l.standingBy
	if l.guessing {
		l.guessCounts()
	}
	if l.standingBy {
		l.standBy(now)
		return
	}
	if now >= l.busyUntil && l.waitsForList(now) {
		if l.guessing {
			l.standBy(now)
		}
		return
	}
	l.reviewAt = now + budget.Call
	if l.heardEnough(now) {
		l.canvassing = false
		l.decide(now)
		l.judgeUrgency(now)
	} else if l.doubting > 0 && l.seemsCovered() { // its followers may wait for room
		l.doubting = 0
	}
	l.revision = l.Index.Revision
	l.fetchHistory(now)
	l.chooseBackers()
	if l.canvassing {
		l.chooseCanvass()
	}
	l.holdRound(now)
}

// heardEnough reports whether every follower has reported or is silent. The last two are not waited for long,
// since a pull goes on for as long as its source likes. Nor is one that may not be asked yet: two in crash loops would take turns at that.
func (l *leader) heardEnough(now peer.Time) bool {
	awaited := slices.DeleteFunc(slices.Clone(l.followers), func(f *follower) bool {
		return f.silent || !f.calling && (f.report != nil || now < f.notUntil)
	})
	if len(awaited) > 2 || slices.ContainsFunc(awaited, func(f *follower) bool { return !f.calling || now-f.calledAt < budget.Settle }) {
		return false
	}
	for _, f := range awaited {
		f.report, f.silent = nil, true
	}
	return true
}

// enrol brings the followers in line with the preference list and the history.
func (l *leader) enrol(now peer.Time) {
	old, healed := l.followers, false
	l.followers = nil
	add := func(contact peer.Contact, listed bool) {
		if contact.ID == l.Self.ID || find(l.followers, contact.ID) != nil {
			return
		}
		f := find(old, contact.ID)
		switch {
		case f == nil || listed && (!f.listed || f.Addr != contact.Addr):
			healed = healed || f != nil && f.silent
			f = &follower{Contact: contact} // what was known of it is out of date
		case f.listed && !listed && !f.silent && !l.isPushedOut(f): // it may have died or resigned: a call is cheaper than a search
			f = &follower{Contact: f.Contact}
		}
		f.listed = listed
		l.followers = append(l.followers, f)
	}
	for _, k := range l.list {
		add(k.Contact, true)
	}
	for _, run := range l.Index.In(l.span) {
		if l.isAnothers(run.Value.History, run.First) {
			continue
		}
		members := run.Value.History.Pending()
		if l.doubting > 0 { // an heir may have been a clone, and the word of the member that still runs counts for more
			members = append(members, run.Value.History.Succeeded()...)
		}
		for _, m := range members {
			add(peer.Contact{ID: m.ID}, false)
		}
	}
	if healed {
		l.searchAfresh()
	}
	// One that drains will be switched off. If only this node knew that it is needed no more, it would count as
	// a dead machine if this node's campus were lost.
	released := func(f *follower) bool { return f.drains() && find(l.followers, f.ID) == nil }
	if slices.ContainsFunc(old, released) {
		l.freshFrom, l.busyUntil = now, now+budget.Call
	}
}

// searchAfresh is for when one silent follower is back. A cut may have healed, and those of the rest that never
// heard of their membership will not report by themselves.
func (l *leader) searchAfresh() {
	for _, f := range l.followers {
		if f.silent {
			f.tries, f.notUntil = 0, min(f.notUntil, f.heardAt+budget.Settle)
		}
	}
}

func find(followers []*follower, id ring.ID) *follower {
	if i := slices.IndexFunc(followers, func(f *follower) bool { return f.ID == id }); i >= 0 {
		return followers[i]
	}
	return nil
}

// chooseBackers spares the members of large configurations that a quorum can do without. They hear of a proposal
// once it is open, and of a retirement at the next call. No read is covered without a backer, who knows of both.
// A head makes no next call.
func (l *leader) chooseBackers() {
	voters := []quorum.Member{l.Index.Member}
	for _, f := range l.followers {
		if f.spared = f.listed && f.report != nil && !f.report.catchingUp && !f.report.draining; f.spared {
			voters = append(voters, f.report.member)
		}
	}
	for _, run := range l.Index.In(l.span) {
		c := run.Value.History.Current()
		backers, _ := c.Backers(l.asMembers(c, voters))
		for _, f := range l.followers {
			f.spared = f.spared && (l.canvassing || !l.isHead()) && len(c.Members) >= smallestConfig && c.Includes(f.report.member) && !hasID(backers, f.ID)
		}
	}
}

// chooseCanvass marks those who must see a proposal before it opens: a quorum of each run, with members that have left the list
// only if the rest are too few. While a fleet grows those are many, and a head's runs have few members in common.
func (l *leader) chooseCanvass() {
	var able []*follower
	voters := []quorum.Member{l.Index.Member}
	for _, f := range l.followers {
		if f.backs = f.report == nil || f.report.catchingUp || f.report.draining || !f.report.keeper; !f.backs {
			able, voters = append(able, f), append(voters, f.report.member)
		}
	}
	for _, run := range l.Index.In(l.span) {
		c := run.Value.History.Current()
		backers, enough := c.Backers(l.asMembers(c, voters))
		for _, f := range able {
			f.backs = f.backs || !enough || len(c.Members) < smallestConfig || hasID(backers, f.ID) && hasID(c.Members, f.ID)
		}
	}
}

// isBystander reports whether a proposal can open without a follower, which is not in it or has just said that it keeps.
func (l *leader) isBystander(now peer.Time, f *follower) bool {
	return !f.backs && (!f.listed || now-f.heardAt < 2*budget.Call)
}

// asMembers puts the members of a configuration in the places of their heirs that are vouched for.
func (x *exchanger) asMembers(c quorum.Config, voters []quorum.Member) []quorum.Member {
	members, orders := slices.Clone(voters), x.Index.Orders
	for i, voter := range voters {
		if place := slices.IndexFunc(c.Members, voter.HeirOf); place >= 0 && (orders.Standing || orders.Vouched[voter.Incarnation]) {
			members[i] = c.Members[place]
		}
	}
	return members
}

// holdRound calls every follower that has something to learn, or has not been heard for too long.
func (l *leader) holdRound(now peer.Time) {
	mine, keys := l.Index.In(l.span), l.Index.Count(l.span.Arc())
	for _, f := range l.followers {
		if f.report != nil && l.countsOtherKeys(f.report, keys) {
			f.changedAt = cmp.Or(f.changedAt, now)
		}
		if f.silent && !f.listed && l.mayBeThronged(f) {
			f.notUntil = min(f.notUntil, f.heardAt+budget.Call+budget.Beat<<f.tries)
		}
		switch wanted := (f.stale || f.calledAt < l.freshFrom) && !f.silent; {
		case f.calling, f.spared && l.canvassing, !wanted && now < l.refreshAt(f) && l.agreesWith(f, mine):
		case l.canvassing && (l.isFreshNewcomer(now, f) || l.isBystander(now, f)), l.tellsLater(f, mine):
		case now < f.notUntil && !wanted:
			l.reviewAt = min(l.reviewAt, f.notUntil)
		case !f.listed && f.heardAt == 0 && !f.announced && l.wentWithOthers(now, f.ID):
			l.heard(now, f, nil)
			f.uncalled = true
		case !f.listed && f.silent && !l.maySearch(now, f):
		default:
			l.contact(now, f)
		}
	}
}

// countsOtherKeys reports whether a report's count differs from the leader's. One from when the leader had another span
// may match the present count by chance.
func (l *leader) countsOtherKeys(theirs *report, keys uint32) bool {
	return theirs.keys.Count != keys || theirs.span != l.span && theirs.keys.Count != l.Index.Count(theirs.span.Arc())
}

// isFreshNewcomer reports whether a follower cannot back a proposal, and has just said that it keeps, so that it need not see it.
func (l *leader) isFreshNewcomer(now peer.Time, f *follower) bool {
	isMember := func(h quorum.History) bool {
		return slices.ContainsFunc(h.Active, func(c quorum.Config) bool { return c.Open && hasID(c.Members, f.ID) })
	}
	return f.report != nil && now-f.heardAt < 2*budget.Call && !l.anyHistory(l.span, isMember)
}

// refreshAt is when to compare records with a follower although no history has changed.
func (l *leader) refreshAt(f *follower) peer.Time {
	switch soon := f.heardAt + budget.Refresh; {
	case l.priority != upkeep.Routine:
		return soon
	case f.changedAt != 0: // a relay has its chance first
		return max(soon, f.changedAt+budget.Settle)
	}
	return f.heardAt + quietFor(f.heardAt-l.openedAt)
}

// isPushedOut reports whether a follower is still a keeper, as it was, though newcomers have its place in the list.
func (l *leader) isPushedOut(f *follower) bool {
	k, inView := l.Directory.InView(f.ID)
	return inView && k.Contact == f.Contact && !k.Failing
}

// wentWithOthers reports whether a lab machine has left the view in a cut or a mass failure. The view has then called it
// often enough. If it has only resigned, it reports.
func (l *leader) wentWithOthers(now peer.Time, id ring.ID) bool {
	manyGone := func(h quorum.History) bool { return l.countGone(h.Newest().Members) > deadMembers }
	return l.Directory.IsLost(id) && l.hasLeftView(id) && !l.Peers.Congested(now) && l.anyHistory(l.span, manyGone)
}

// maySearch reports whether the leader may look up a silent member now. A lab machine that returns shows in the view, or reports.
// All leaders seek the same ones, and so ask the same few nodes.
func (l *leader) maySearch(now peer.Time, f *follower) bool {
	if !l.Directory.IsLost(f.ID) || !l.hasLeftView(f.ID) || !l.Directory.NeedsLookup(now, f.ID) {
		return true
	}
	if now < l.searchAt || !l.Ceiling.Fits(now, upkeep.Routine, budget.LookupBytes) {
		return false
	}
	l.searchAt = now + 2*budget.Call
	return true
}

// agreesWith reports whether the leader, with these histories, has nothing pressing to tell the follower, or to hear from it.
func (l *leader) agreesWith(f *follower, histories []partition.Run[keyindex.State]) bool {
	if f.report == nil || f.report.catchingUp {
		return false
	}
	if f.listed && !f.report.keeper || l.isAboutToResign(f) { // the view or the report is out of date
		return false
	}
	if span := f.report.span; span.First < histories[0].First && span.Last < histories[len(histories)-1].Last {
		return false // it was cut short when this node led more
	}
	for _, theirs := range f.report.runs {
		for _, mine := range histories {
			if mine.Overlaps(theirs.Span) && f.lacks(mine.Value.History, theirs.Value.History, l.hasLeftView) {
				return false
			}
		}
	}
	return true
}

// lacks is isNews or waitsForFrailer, but one that is spared need not hear that a large configuration is retired. An heir must, to have its votes back.
func (f *follower) lacks(mine, theirs quorum.History, dead func(ring.ID) bool) bool {
	if f.spared {
		theirs.Active = slices.DeleteFunc(slices.Clone(theirs.Active), func(c quorum.Config) bool {
			return !mine.Knows(c.ConfigID) && len(c.Members) >= smallestConfig && !slices.ContainsFunc(c.Members, f.report.member.HeirOf)
		})
	}
	return isNews(mine, theirs, f.report.member) || waitsForFrailer(mine, theirs, dead)
}

// waitsForFrailer reports whether a history has a retired configuration that bears less than the current one's margin.
// After the loss of a campus, those who are left could not retire it again. So they must know.
func waitsForFrailer(mine, theirs quorum.History, dead func(ring.ID) bool) bool {
	current := mine.Current()
	ended := func(m quorum.Member) bool {
		return !slices.Contains(current.Members, m) && (hasID(current.Members, m.ID) || dead(m.ID))
	}
	return slices.ContainsFunc(theirs.Active, func(c quorum.Config) bool {
		return !mine.Knows(c.ConfigID) && current.Margin() > 0 &&
			(c.Margin() < current.Margin() || slices.ContainsFunc(c.Pending(), ended))
	})
}

// isNews leaves out that a configuration is retired, if its members' own hand-offs say as much to anybody who asks
// them all. Where several members have gone on their way, the others must be told, or the news could go with them.
func isNews(mine, theirs quorum.History, them quorum.Member) bool {
	current := mine.Current()
	for _, c := range mine.Active {
		if known, has := theirs.Find(c.ConfigID); !has || known.Open != c.Open || known.Settled() != c.Settled() {
			return true
		}
		if c.Compare(current.ConfigID) < 0 && (quorum.History{Active: []quorum.Config{c}}).Awaits(them) {
			return true
		}
	}
	return slices.ContainsFunc(theirs.Active, func(c quorum.Config) bool {
		stays := func(m quorum.Member) bool { return slices.Contains(current.Members, m) }
		return !mine.Knows(c.ConfigID) && (!slices.Contains(c.Members, them) || len(slices.DeleteFunc(c.Pending(), stays)) >= c.Quorum()/2)
	})
}

// contact exchanges reports with a follower, and first looks for it if its address is in doubt.
func (l *leader) contact(now peer.Time, f *follower) {
	if !l.mayCall(now, f) {
		l.reviewAt = min(l.reviewAt, now+budget.Call/2)
		return
	}
	f.calling, f.calledAt = true, now
	if !f.Addr.IsValid() && !f.silent {
		f.Addr, _ = l.Directory.Address(now, f.ID)
	}
	if f.listed || f.Addr.IsValid() && !f.silent {
		l.call(now, f)
		return
	}
	missedAt := l.Directory.MissedAt(now, f.ID)
	l.Directory.Search(now, f.ID, func(now peer.Time, at peer.Contact, found bool) {
		if !found {
			if l.heard(now, f, nil); l.doubting > 0 && missedAt != peer.Never { // or the directory's wait and its own would add up
				f.notUntil = min(f.notUntil, missedAt+budget.Refresh)
			}
			return
		}
		f.Contact = at
		l.call(now, f)
	})
}

// call leaves out the members that the follower is thought to know.
func (l *leader) call(now peer.Time, f *follower) {
	known := l.knownTo(f.ID, l.span)
	if f.report != nil {
		known = configsWhere(f.report.runs, func(c quorum.Config) bool { return c.Members != nil })
	}
	mine := l.compose(l.span, known)
	mine.asLeader, mine.priority, mine.sought = true, l.priorityFor(f), l.sought(now)
	mine.amongStrangers = l.growth.lately(now, headTime)
	l.exchange(now, f.Contact, mine, func(now peer.Time, theirs *report) { l.heard(now, f, theirs) })
}

// heard ends a contact, with a report or with none.
func (l *leader) heard(now peer.Time, f *follower, theirs *report) {
	if f.silent && theirs != nil {
		l.searchAfresh()
	}
	f.calling, f.report, f.silent, f.heardAt, l.reviewAt = false, theirs, theirs == nil, now, 0
	f.disbelieved, f.stale, f.uncalled, f.changedAt = f.disbelieved && f.silent, false, false, 0
	mine, floor := l.Index.In(l.span), uint32(0)
	for _, run := range mine {
		floor = max(floor, run.Value.History.Floor)
	}
	if l.agreesWith(f, mine) || !f.silent && floor > f.floor { // a long backlog of configurations is retired step by step
		f.tries, f.floor = 0, floor
	}
	f.notUntil = now + min(budget.Beat<<min(f.tries, 8)-budget.Beat, budget.Refresh)
	switch {
	case !f.silent && theirs.catchingUp && l.lacksFewKeys(theirs): // its view lags, and it will not report
		f.notUntil += budget.Answer
	case !f.silent && theirs.catchingUp: // it reports by itself once it has
		f.notUntil += budget.Settle / 2
	case f.silent && f.listed:
		f.notUntil += budget.Call
		l.Overlay.Doubt(now, f.ID)
	case f.silent: // a search is dear, the more so the more there are, and it reports by itself if it returns
		if l.hasLeftView(f.ID) && l.Role.Stable { // the view will show it too
			f.tries = max(f.tries, 1)
		}
		f.notUntil = now + min(budget.Settle<<min(2*f.tries, 8), max(budget.Refresh, budget.Settle*time.Duration(len(l.followers)-len(l.list))/2))
	}
	f.tries++
}

func (l *leader) lacksFewKeys(theirs *report) bool {
	const few = 32
	return theirs.keys.Count+few >= l.Index.Count(theirs.span.Arc())
}

// heardUnasked has a follower that reports of its own accord asked afresh, if that is news: it is back, or has caught up.
func (l *leader) heardUnasked(now peer.Time, from peer.Contact, theirs *report) {
	f := find(l.followers, from.ID)
	if f == nil || f.calling {
		return
	}
	changed := f.report == nil || f.report.member != theirs.member || f.report.catchingUp || f.report.keeper != theirs.keeper
	if changed && l.Budget.Grant(now, f.ID, budget.Returns, 1) {
		if f.silent {
			l.searchAfresh()
		}
		*f = follower{Contact: from, listed: f.listed, announced: true, draining: theirs.draining}
		l.reviewAt = 0
	}
}

// overhear takes a follower's call as a leader for a sign of life, which spares asking it before a proposal.
func (l *leader) overhear(now peer.Time, from peer.Contact, theirs *report) {
	if theirs.span.Overlaps(l.span) {
		l.turn.headedAt = now
	}
	if f := find(l.followers, from.ID); f != nil && f.listed && f.report != nil && f.report.member == theirs.member && f.report.keeper == theirs.keeper {
		f.overheardAt = now
	}
}

// waitsInVainFor reports whether a member is silent, or is no longer that member.
func (l *leader) waitsInVainFor(m quorum.Member) bool {
	f := find(l.followers, m.ID)
	return f != nil && (f.silent || f.report != nil && !f.report.member.ActsFor(m)) || m.ID == l.Self.ID && !l.Index.Member.ActsFor(m)
}

// absentees are the members that the leader waits for in vain, where that causes doubt or stops puts.
func (l *leader) absentees() (ids []ring.ID) {
	if l.doubting+l.refusing == 0 {
		return nil
	}
	for _, run := range l.Index.In(l.span) {
		for _, m := range run.Value.History.Pending() {
			if l.waitsInVainFor(m) {
				ids = append(ids, m.ID)
			}
		}
	}
	return ids
}
