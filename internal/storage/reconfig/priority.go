package reconfig

import (
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/neighbours"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/upkeep"
)

// This file says how urgent a leader's work is, and so how long it waits for room under the ceiling on upkeep (room.go). No answer rests on it.

// A large configuration can do without deadMembers of them for a while.
const deadMembers = 2

// judgeUrgency sets the priority of the leader's calls, before anybody is asked.
func (l *leader) judgeUrgency(now peer.Time) {
	founds := l.isHead() || l.AnyHistory(l.span, l.isUnfounded)
	l.pressed = founds || l.AnyHistory(l.span, l.HasRebooted) || l.AnyHistory(l.span, l.hasHeirless) // a few more reboots would cost an order
	switch {
	case l.AnyHistory(l.span, l.restoresVotes):
		l.priority = upkeep.Vital
	case l.AnyHistory(l.span, quorum.History.Empty) && !l.Growth.Small && !l.Growth.Lately(now, budget.Refresh):
		l.priority = upkeep.Puts // just after a cut, a view can make it the leader of far too much
	case l.pressed, l.AnyHistory(l.span, l.cannotWait):
		l.priority = urgent
	case now < l.change.busyUntil: // half of a change refuses puts
		l.priority = min(l.priority, upkeep.Puts)
	default:
		l.priority = l.urgency()
	}
}

// cannotWait reports whether a history waits for a member that is written off, or for ones that are far from the list.
func (l *leader) cannotWait(h quorum.History) bool {
	return l.isSparse(neighbours.Oldest(h)) || slices.ContainsFunc(h.Active, func(c quorum.Config) bool {
		return !c.Settled() && l.Index.Orders.Gone.Among(c) != 0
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
	if l.counts.refusing > 0 {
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
	case outrun, l.Index.Orders.Gone.Among(c) != 0, bearable && l.isFrail(c, gone):
		return upkeep.Puts
	case h.Unsettled() > 1, l.Role.Stable && slices.ContainsFunc(c.Members, l.mayHaveResigned):
		return upkeep.Absence
	case !bearable: // puts go on, and no change brings the 404s back. Most such cuts heal first
		return upkeep.Routine
	case l.counts.doubting > 0, len(c.Members) < len(l.list), !c.RetirableBy(neighbours.Listed(c, l.list)):
		return upkeep.Absence
	case missesTooMany(c, max(gone, l.CountGone(c.Members)), l.Role.Stable), slices.ContainsFunc(l.followers, (*follower).drains):
		return upkeep.Absence
	}
	return upkeep.Routine
}

// hasHeirless reports whether a member has drawn a new Disk, or is about to, so that its next reboot would be a death. A write-off does that,
// and does not show in a configuration whose leader had only a later order, as after a cut.
func (l *leader) hasHeirless(h quorum.History) bool {
	c := h.Current()
	return slices.ContainsFunc(c.Members, func(m quorum.Member) bool {
		latest, _ := l.Met(m.ID)
		if m.ID == l.Self.ID {
			latest = l.Index.Member
		}
		f := find(l.followers, m.ID)
		gaveUpDisk := latest.Disk != m.Disk || f != nil && l.isAboutToResign(f)
		return latest.Is(m) && gaveUpDisk && l.Index.Orders.Gone[m.ID] <= c.AsOf
	})
}

// isFrail reports whether a few more deaths would cost a write-off, and a change would prevent that.
func (l *leader) isFrail(c quorum.Config, gone int) bool {
	return isDepleted(c, gone) || len(c.Members) < min(neighbours.SmallestConfig, len(l.list))
}

// seemsGone reports whether a member has lost its disk, is silent, or has left the view and not been heard of since.
func (l *leader) seemsGone(m quorum.Member) bool {
	if met, has := l.Met(m.ID); has && !met.ActsFor(m) {
		return true
	}
	f := find(l.followers, m.ID)
	if f == nil {
		return l.HasLeftView(m.ID)
	}
	return f.isSilent() || f.link == unasked && l.HasLeftView(m.ID)
}

// mayHaveResigned reports whether a member has left the view, was no lab machine, and has yet to be called.
func (l *leader) mayHaveResigned(m quorum.Member) bool {
	f := find(l.followers, m.ID)
	return f != nil && f.heardAt == 0 && l.HasLeftView(m.ID) && !l.Directory.IsLost(m.ID)
}

// missesTooMany reports whether a configuration should not go on without so many. Lab machines seldom die,
// and after a power cut each that is missing counts.
func missesTooMany(c quorum.Config, dead int, amongLabs bool) bool {
	return isDepleted(c, dead) || dead > 0 && amongLabs
}
