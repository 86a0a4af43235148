package reconfig

import (
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/storage/report"
)

// A follower is a node that a leader exchanges reports with: a keeper of its list, or a member that one of its configurations waits for.
type follower struct {
	peer.Contact
	listed bool // on the list

	link   link
	report *report.Report // its last, merged. It is nil unless the link is reported
	// disbelieved says that it has told of a configuration that nobody confirms. Its replies then count as silence, until a new one has outbid that.
	disbelieved bool
	draining    bool // it said so when it announced itself

	calling           bool      // a contact is under way, whatever the link
	calledAt, heardAt peer.Time // when the last one began, and ended
	tries             int       // since it last agreed
	floor             uint32    // the leader's highest, when tries was last reset
	notUntil          peer.Time // see backOff

	changedAt   peer.Time // when it was first seen to have restarted, or the span to have other keys, since it reported
	overheardAt peer.Time // when it last called as a leader itself, and was as it had reported
	stale       bool      // a proposal waits for it to report again
	spared      bool      // others are enough to back a proposal, and to know of a retirement
	backs       bool      // the proposal needs it, though some runs may be backed without it
}

// A link is what a leader last learnt from a follower. One whose address or run has changed is replaced by a new follower, so no link leads back to the first two.
type link uint8

const (
	unasked      link = iota // nothing
	announced                // it has reported of its own accord, so it is there, and has yet to be asked
	reported                 // it has answered, and its report is merged
	silent                   // it has not answered, or not so that it is believed
	presumedGone             // it has left the view with many others, and counts as silent without a call
)

// A linkEvent moves a link.
type linkEvent uint8

const (
	callEnded      linkEvent = iota // with a report, or with none
	callOverdue                     // the leader goes on without it. The call will still end
	leftWithOthers                  // see wentWithOthers. It follows a contact that has ended without a call
)

func (f *follower) step(e linkEvent, theirs *report.Report) {
	switch {
	case e == callEnded && theirs != nil:
		f.link, f.disbelieved = reported, false
	case e == leftWithOthers:
		env.Assert(f.link == silent && !f.listed, "only a member that is off the list is presumed gone")
		f.link = presumedGone
	default:
		env.Assert(e == callEnded || f.calling && theirs == nil, "only a call that is under way is overdue")
		f.link = silent
	}
	f.report = theirs
}

func (f *follower) isSilent() bool { return f.link == silent || f.link == presumedGone }

// isUnheard reports whether the leader has yet to learn whether it answers.
func (f *follower) isUnheard() bool { return f.link == unasked || f.link == announced }

func (l *leader) hasUnheard() bool { return slices.ContainsFunc(l.followers, (*follower).isUnheard) }

// waitsToBeOutbid reports whether it is a keeper that counts as silent only because it is not believed.
func (f *follower) waitsToBeOutbid() bool { return f.listed && f.isSilent() && f.disbelieved }

// drains reports whether an operator waits to switch it off.
func (f *follower) drains() bool {
	if f.report != nil {
		return f.report.Draining
	}
	return f.draining && !f.isSilent()
}

func find(followers []*follower, id ring.ID) *follower {
	if i := slices.IndexFunc(followers, func(f *follower) bool { return f.ID == id }); i >= 0 {
		return followers[i]
	}
	return nil
}

// enrol brings the followers in line with the list and the history.
func (l *leader) enrol(now peer.Time) {
	old, healed := l.followers, false
	l.followers = nil
	add := func(contact peer.Contact, listed bool) {
		if contact.ID != l.Self.ID && find(l.followers, contact.ID) == nil {
			was := find(old, contact.ID)
			f := l.renew(was, contact, listed)
			l.followers, healed = append(l.followers, f), healed || was != nil && f != was && was.isSilent()
		}
	}
	for _, k := range l.list {
		add(k.Contact, true)
	}
	for _, m := range l.awaitedMembers() {
		add(peer.Contact{ID: m.ID}, false)
	}
	if healed {
		l.searchAfresh()
	}
	// One that drains will be switched off. If only this node knew that it is needed no more, it would count as
	// a dead machine if this node's campus were lost.
	released := func(f *follower) bool { return f.drains() && find(l.followers, f.ID) == nil }
	if slices.ContainsFunc(old, released) {
		l.freshFrom, l.change.busyUntil = now, now+budget.Call
	}
}

// renew returns a follower, which may be nil, as it is to go on. That is a new one if what was known of it is out of date.
func (l *leader) renew(f *follower, contact peer.Contact, listed bool) *follower {
	switch {
	case f == nil || listed && (!f.listed || f.Addr != contact.Addr):
		f = &follower{Contact: contact}
	case f.listed && !listed && !f.isSilent() && !l.isPushedOut(f): // it may have died or resigned: a call is cheaper than a search
		f = &follower{Contact: f.Contact}
	}
	f.listed = listed
	return f
}

// awaitedMembers lists those whose word the leader's configurations need. One may be named many times.
func (l *leader) awaitedMembers() (members []quorum.Member) {
	for _, run := range l.Index.In(l.span) {
		members = append(members, run.Value.History.Pending()...)
		if l.counts.doubting > 0 { // an heir may have been a clone, and the word of the member that still runs counts for more
			members = append(members, run.Value.History.Succeeded()...)
		}
	}
	return members
}

// isPushedOut reports whether a follower is still a keeper, as it was, though newcomers have its place in the list.
func (l *leader) isPushedOut(f *follower) bool {
	k, inView := l.Directory.InView(f.ID)
	return inView && k.Contact == f.Contact && !k.Failing
}

// heardUnasked has a follower that reports of its own accord asked afresh, if that is news: it is back, or has caught up.
func (l *leader) heardUnasked(now peer.Time, from peer.Contact, theirs *report.Report) {
	f := find(l.followers, from.ID)
	if f == nil || f.calling {
		return
	}
	changed := f.report == nil || f.report.Member != theirs.Member || f.report.CatchingUp || f.report.Keeper != theirs.Keeper
	if changed && l.Budget.Grant(now, f.ID, budget.Returns, 1) {
		if f.isSilent() {
			l.searchAfresh()
		}
		*f = follower{Contact: from, listed: f.listed, link: announced, draining: theirs.Draining}
		l.reviewAt = 0
	}
}

// overhear takes a follower's call as a leader for a sign of life, which spares asking it before a proposal.
func (l *leader) overhear(now peer.Time, from peer.Contact, theirs *report.Report) {
	if f := find(l.followers, from.ID); f != nil && f.listed && f.report != nil && f.report.Member == theirs.Member && f.report.Keeper == theirs.Keeper {
		f.overheardAt = now
	}
}

// waitsInVainFor reports whether a member is silent, or is no longer that member.
func (l *leader) waitsInVainFor(m quorum.Member) bool {
	f := find(l.followers, m.ID)
	return f != nil && (f.isSilent() || f.report != nil && !f.report.Member.ActsFor(m)) || m.ID == l.Self.ID && !l.Index.Member.ActsFor(m)
}
