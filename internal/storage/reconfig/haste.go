package reconfig

import (
	"slices"

	"driftwood/internal/storage/neighbours"
	"driftwood/internal/storage/quorum"
)

// A configuration whose missing votes add up to a quorum can never be retired, and only the operator can then end the doubt.
// This file says when a leader races against the next failure, and so does not wait for its list to be still. No answer rests on it.

// A large configuration can do without deadMembers of them for a while.
const deadMembers = 2

// isPressed reports whether a history takes no puts yet, or a few more reboots would cost it an order.
func (l *leader) isPressed(h quorum.History) bool {
	return l.isUnfounded(h) || l.HasRebooted(h) || l.hasHeirless(h)
}

// isUnfounded reports whether a history is lacking, or has only one of the network's first configurations, far from the list.
func (l *leader) isUnfounded(h quorum.History) bool {
	c := h.Current()
	isFirst := len(c.Members) < quorum.BearsTwoCrashes && l.hasOutrun(c) && c.RetirableBy(slices.DeleteFunc(slices.Clone(c.Members), l.seemsGone))
	return h.Empty() || isFirst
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

// seemsGone reports whether a member has lost its disk, is silent, or has left the view and not been heard of since.
func (l *leader) seemsGone(m quorum.Member) bool {
	if l.hasLostDisk(m) {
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
	return f != nil && f.heardAt == 0 && l.HasLeftView(m.ID) && !l.Directory.Labs.IsLost(m.ID)
}

// missesTooMany reports whether a configuration should not go on without so many. Lab machines seldom die,
// and after a power cut each that is missing counts.
func missesTooMany(c quorum.Config, dead int, amongLabs bool) bool {
	return isDepleted(c, dead) || dead > 0 && amongLabs
}

// isEndangered reports whether some configuration can still be retired, and a few more deaths would end that.
func (l *leader) isEndangered(h quorum.History) bool {
	return slices.ContainsFunc(h.Active, func(c quorum.Config) bool {
		present := slices.DeleteFunc(slices.Clone(c.Members), l.seemsGone)
		return !c.Settled() && c.RetirableBy(present) && isDepleted(c, len(c.Members)-len(present))
	})
}

// isDepleted reports whether a configuration that has lost so many members has little slack left.
func isDepleted(c quorum.Config, gone int) bool {
	return gone > deadMembers || gone > 0 && len(c.Members) < neighbours.LargeConfig
}
