package reconfig

import (
	"cmp"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/upkeep"
)

// A leader looks after the partitions whose first keeper this node is. It keeps each follower's last report,
// since a vote stays true once it is given, and calls only those that have something to learn.
type leader struct {
	*Reconfigurer
	span      partition.Span
	list      []peer.Info      // the keepers that the configuration should have
	lists     placement.Ranges // all of the block's preference lists
	followers []*follower      // the list in order, then the members outside it

	startAt, reviewAt peer.Time
	revision          uint64 // of the index, when it last reviewed

	proposedAt peer.Time
	movedAt    peer.Time // when the list last changed
	freshFrom  peer.Time // reports from before then must be given again
	// Since when a new configuration has been due, several members have been silent, some partition has had no history,
	// and the first has had only the founder.
	outgrownAt, darkAt, lostAt, earlyAt, unsettledAt peer.Time

	proposed     bool
	refusedEpoch uint32 // its next proposal must be newer: see outbid

	refusing, doubting int // partitions
}

// A follower is a node that the leader exchanges reports with.
type follower struct {
	peer.Contact
	wanted      bool           // in the next configuration
	listed      bool           // on one of the preference lists
	span, asked partition.Span // what it should have, and what it was last called about
	report      *report        // its last, merged; nil if it has given none since it was last silent, or restarted
	heardAt     peer.Time
	untried     bool // it is taken to be silent, on the view's word
	silent      bool
	inFull      bool // it could not make out a sketch
	calling     bool
	busy        bool // it last said "later"

	need     need
	since    peer.Time     // when the leader began to wait for it, or zero
	pause    time.Duration // after a call that brought nothing new, doubling
	notUntil peer.Time
}

// need is why a follower should be called.
type need uint8

const (
	nothing  need = iota
	routine       // to compare records, or to tell it what no answer waits for
	spare         // it could back a proposal, if those asked first are too few
	pressing      // a decision waits for it
	handOff       // it has yet to leave a configuration that is superseded
)

func (l *leader) work(now peer.Time) {
	// A founder that is alone cannot answer the leaders of a large network, and will soon have found members who can.
	l.earlyAt = since(l.earlyAt, now, now >= l.foundingUntil && l.founderAlone(l.span, anybody))
	if now < l.startAt || l.earlyAt != 0 && now-l.earlyAt < budget.Settle/2 {
		return
	}
	if now >= l.reviewAt || l.revision != l.Index.Revision {
		l.enrol(now)
		l.weighNeeds(now)
		revision := l.Index.Revision
		if l.decide(now); revision != l.Index.Revision {
			l.enrol(now)
			l.weighNeeds(now)
		}
		l.reviewAt, l.revision = now+budget.Call/2, l.Index.Revision
	}
	urgency := upkeep.Absence
	if l.refusing > 0 {
		urgency = upkeep.Puts
	}
	busy := slices.ContainsFunc(l.followers, func(f *follower) bool { return f.since != 0 && !f.overdue(now) })
	for _, f := range l.followers { // a configuration that is not retired soon may never be
		if f.need == handOff && !f.calling && now >= f.notUntil {
			l.contact(now, f, upkeep.Puts)
		}
	}
	for _, f := range l.followers {
		switch {
		case f.calling || now < f.notUntil:
		case f.need == pressing:
			l.contact(now, f, urgency)
		case f.need == routine && !busy:
			l.contact(now, f, upkeep.AntiEntropy)
		}
	}
}

// enrol brings the followers in line with the preference list and the history.
func (l *leader) enrol(now peer.Time) {
	old := l.followers
	l.followers = nil
	add := func(contact peer.Contact, listed bool, span partition.Span) {
		if f := find(l.followers, contact.ID); f != nil {
			f.span = partition.Span{First: min(f.span.First, span.First), Last: max(f.span.Last, span.Last)}
			return
		} else if contact.ID == l.Self.ID {
			return
		}
		f := find(old, contact.ID)
		switch {
		case !listed && (f == nil || f.listed) && l.hasLeftView(contact.ID): // it is dead, or else it has resigned and will say so
			f = &follower{Contact: contact, silent: true, untried: true, heardAt: now, pause: budget.Settle, notUntil: now + budget.Call}
		case f == nil || f.untried && !l.hasLeftView(f.ID):
			f = &follower{Contact: contact}
		case listed && (!f.listed && f.silent || f.Addr != contact.Addr): // it is back, or has moved
			l.searchAfresh(old)
			f = &follower{Contact: contact}
		case listed && !f.listed:
			f = &follower{Contact: f.Contact}
		}
		f.listed, f.wanted, f.span = listed, placement.Includes(l.list, contact.ID), span
		l.followers = append(l.followers, f)
	}
	for _, k := range l.list {
		add(k.Contact, true, l.span)
	}
	for _, own := range l.lists {
		for _, k := range own.Keepers {
			add(k.Contact, true, partition.Span{First: max(own.First, l.span.First), Last: min(own.Last, l.span.Last)})
		}
	}
	for _, run := range l.Index.In(l.span) {
		if now < l.foundingUntil { // other configurations have their own leaders
			break
		}
		for _, m := range run.Value.History.Pending() {
			add(peer.Contact{ID: m.ID}, false, l.span)
		}
	}
}

func (x *exchanger) hasLeftView(id ring.ID) bool {
	_, inView := x.Directory.InView(id)
	return !inView && x.Overlay.Keepers().Arc.Contains(id)
}

// searchAfresh is for when one silent follower is back. A cut may have healed, and the rest be in reach too.
func (l *leader) searchAfresh(followers []*follower) {
	for _, f := range followers {
		if f.silent {
			f.pause, f.notUntil = 0, min(f.notUntil, f.heardAt+budget.Settle)
		}
	}
}

func find(followers []*follower, id ring.ID) *follower {
	if i := slices.IndexFunc(followers, func(f *follower) bool { return f.ID == id }); i >= 0 {
		return followers[i]
	}
	return nil
}

// weighNeeds works out who has something to learn or to tell.
func (l *leader) weighNeeds(now peer.Time) {
	mine := l.Index.In(l.span)
	awaited := func(id ring.ID) bool {
		return slices.ContainsFunc(mine, func(r run) bool {
			active := r.Value.History.Active
			return len(active) > 1 && active[1].Open && slices.ContainsFunc(active[0].Pending(), quorum.Member{ID: id}.IsNode)
		})
	}
	for i, f := range l.followers {
		if f.asked.Covers(f.span) { // if its part grows again, it will have records to fetch
			f.asked = f.span
		}
		switch {
		case f.untried && l.doubting == 0 && now-f.heardAt < 2*budget.Settle:
			f.need = nothing
		case f.silent && !f.listed && (l.doubting == 0 || l.hasLeftView(f.ID) && (!f.untried || l.refusing == 0)):
			f.need = routine
		case !f.silent && f.report == nil && awaited(f.ID):
			f.need = handOff
		case f.report == nil || f.report.catchingUp || f.heardAt < l.freshFrom || !f.asked.Covers(f.span):
			f.need = pressing
		default:
			if f.need = f.report.needOf(mine); f.need == spare && (i+int(l.Self.ID))&1 == 0 {
				f.need = pressing // half of the members are a quorum with some to spare
			} else if f.need == nothing && now-f.heardAt >= budget.Refresh {
				f.need = routine
			}
		}
		if f.since = cmp.Or(f.since, now); f.need < pressing || f.silent {
			f.since = 0
		}
	}
	if !slices.ContainsFunc(l.followers, func(f *follower) bool {
		return f.need == pressing && f.report != nil && !f.busy && now-f.since < budget.Settle
	}) {
		for _, f := range l.followers {
			if f.need == spare {
				f.need = pressing
			}
		}
	}
}

// needOf compares a follower's histories with its leader's.
func (m *report) needOf(histories []run) (n need) {
	for _, theirs := range m.runs {
		for _, mine := range histories {
			if mine.Overlaps(theirs.Span) {
				n = max(n, needOf(mine.Value.History, theirs.Value.History, m.member))
			}
		}
	}
	return n
}

func needOf(mine, theirs quorum.History, them quorum.Member) (n need) {
	current := mine.Current()
	for _, c := range mine.Active {
		known, has := theirs.Find(c.ConfigID)
		switch superseded := c.Compare(current.ConfigID) < 0; {
		case !has && !c.Open && !superseded && current.Includes(them) && len(current.Members) >= largeConfig:
			n = max(n, spare)
		case superseded && quorum.History{Active: []quorum.Config{c}}.Awaits(them):
			return handOff
		case !has || known.Open != c.Open:
			n = pressing
		}
	}
	// That a configuration is retired can wait for the next refresh, since its members' hand-offs say as much to
	// whoever asks them all. But an heir waits for that news, and those who have gone on their way may take theirs along.
	for _, c := range theirs.Active {
		departed := slices.DeleteFunc(c.Pending(), func(m quorum.Member) bool { return slices.ContainsFunc(current.Members, m.IsNode) })
		if !mine.Knows(c.ConfigID) && (slices.ContainsFunc(c.Members, them.HeirOf) || len(departed) >= c.Quorum()/2) {
			n = max(n, routine)
		}
	}
	return n
}

// settled reports whether the leader has heard from all that it waits for. A pull goes on for as long as its source
// likes, and a follower may say "later" for ever, so the last two are not waited for long, nor any without end.
func (l *leader) settled(now peer.Time) bool {
	awaited, latest := 0, peer.Time(0)
	for _, f := range l.followers {
		if f.need >= spare && !f.silent && !f.overdue(now) && !f.busy && (f.report == nil || !f.report.catchingUp) {
			awaited, latest = awaited+1, max(latest, cmp.Or(f.since, now))
		}
	}
	return awaited == 0 || awaited <= 2 && now-latest >= budget.Settle
}

// longestWait is twice the longest that a node with no room sends a caller away for.
const longestWait = budget.Refresh

func (f *follower) overdue(now peer.Time) bool { return f.since != 0 && now-f.since >= longestWait }

// contact exchanges reports with a follower, if there is room. It first looks for one whose address is in doubt.
func (l *leader) contact(now peer.Time, f *follower, priority upkeep.Priority) {
	_, inView := l.Directory.InView(f.ID)
	search := !f.listed && (f.silent || !f.Addr.IsValid())
	switch {
	case search && !inView && l.writeOffs.gone[f.ID] != 0: // it reports by itself if the order was wrong
		l.heard(now, f, nil)
		return
	case !l.Ceiling.Fits(now, priority, usualExchange+budget.LookupBytes):
		return
	case !l.Calls.MayMaintain(now, f.Contact, asked(priority, true), usualExchange):
		f.busy = priority != upkeep.AntiEntropy
		return
	}
	if f.calling = true; !search {
		l.call(now, f, priority)
		return
	}
	if l.Directory.NeedsLookup(now, f.ID) {
		l.Calls.Wasted(now, budget.LookupBytes)
	}
	l.Directory.Search(now, f.ID, func(now peer.Time, at peer.Contact, found bool) {
		if !found {
			l.heard(now, f, nil)
			return
		}
		f.Contact = at
		l.call(now, f, priority)
	})
}

// call leaves out the members that the follower is thought to know. If that is a wrong guess, its reply shows it.
func (l *leader) call(now peer.Time, f *follower, priority upkeep.Priority) {
	known := configsOf(l.Index.In(l.span))
	if f.report != nil {
		known = configsOf(f.report.runs)
	}
	for id, c := range known {
		if c.Members == nil || f.report == nil && (!c.Open || !slices.ContainsFunc(c.Members, quorum.Member{ID: f.ID}.IsNode)) {
			delete(known, id)
		}
	}
	mine := l.compose(f.span, known)
	f.asked = f.span
	if mine.asLeader = true; !f.inFull {
		mine.sketched = worthSketching(mine.runs, mine.known)
	}
	l.exchange(now, f.Contact, mine, priority, func(now peer.Time, theirs *report, later bool) {
		if f.calling, f.busy = false, later && !l.Calls.MayMaintain(now, f.Contact, asked(priority, true), 0); !later {
			l.heard(now, f, theirs)
		} else {
			f.silent, f.untried, l.reviewAt = f.silent && !f.busy, false, 0
		}
	})
}

// heard takes a follower's report, or its silence.
func (l *leader) heard(now peer.Time, f *follower, theirs *report) {
	switch {
	case theirs == nil && f.listed:
		f.pause = max(2*f.pause, budget.Call)
		l.Overlay.Doubt(now, f.ID)
	case theirs == nil: // a search is dear, and it reports by itself if it returns
		f.pause = max(3*f.pause, budget.Settle)
	case theirs.catchingUp: // it reports by itself once it has
		f.inFull = f.inFull || theirs.unread
		f.pause = max(2*f.pause, budget.Call/4)
	case theirs.unread && !f.inFull:
		f.inFull = true
	case f.report != nil && theirs.sameAs(f.report) && theirs.needOf(l.Index.In(l.span)) != nothing:
		f.pause = max(2*f.pause, budget.Beat)
	default:
		f.pause, f.since, f.inFull = 0, 0, false
	}
	if f.silent && theirs != nil {
		l.searchAfresh(l.followers)
	}
	f.pause = min(f.pause, max(budget.Refresh, budget.Settle*time.Duration(len(l.followers)-len(l.list))/2))
	f.calling, f.report, f.silent, f.heardAt, f.notUntil = false, theirs, theirs == nil, now, now+f.pause
	f.untried, f.need, l.reviewAt = false, nothing, 0
	if !slices.ContainsFunc(l.followers, func(f *follower) bool { return f.calling }) {
		l.Alarms.SetUnless(now, func() bool { return !slices.Contains(l.leaders, l) }, l.work)
	}
}

// heardUnasked takes a report that a follower has made of its own accord. It is back, or has caught up, or is leaving.
func (l *leader) heardUnasked(now peer.Time, from peer.Contact, theirs *report) {
	f := find(l.followers, from.ID)
	switch {
	case f == nil || f.calling:
	case theirs.span.Covers(f.span):
		f.Contact, f.asked = from, f.span
		l.heard(now, f, theirs)
	case f.report == nil || f.report.catchingUp || f.report.keeper != theirs.keeper:
		f.Contact = from
		l.askAfresh(now, f)
	}
}

// askAfresh drops what is known of a follower, but only so often, for the leader then waits for it.
func (l *leader) askAfresh(now peer.Time, f *follower) {
	if !f.calling && l.Budget.Grant(now, f.ID, budget.Returns, 1) {
		*f = follower{Contact: f.Contact, listed: f.listed, wanted: f.wanted, span: f.span}
		l.reviewAt = 0
	}
}

// absentees are the members that the leader waits for in vain, where that causes doubt.
func (l *leader) absentees() (ids []ring.ID) {
	if l.doubting == 0 {
		return nil
	}
	for _, run := range l.Index.In(l.span) {
		for _, m := range run.Value.History.Pending() {
			f := find(l.followers, m.ID)
			if f != nil && (f.silent || f.report != nil && f.report.member.Disk != m.Disk) || m.ID == l.Self.ID && m.Disk != l.Index.Member.Disk {
				ids = append(ids, m.ID)
			}
		}
	}
	return ids
}
