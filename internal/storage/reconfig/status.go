package reconfig

import (
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/neighbours"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/quorum"
)

// This file answers questions about reconfiguration, and changes nothing.

// Stats is a snapshot for status pages and metrics.
type Stats struct {
	// Partitions are those that this node leads. Some of them may refuse puts, or withhold not-found.
	Partitions, RefusingPuts, InDoubt int
	// AwaitingVouch counts those whose puts or 404s wait for the operator to vouch for reboots.
	AwaitingVouch int
	// Opened and Refounded count configurations: those that this node opened, and those that it started afresh.
	Opened, Refounded int64
}

// Stats takes a snapshot.
func (r *Reconfigurer) Stats() Stats {
	s := r.stats
	for _, l := range r.leaders {
		if !l.isFirstInList() { // it only stands in
			continue
		}
		s.Partitions += l.span.Len()
		s.RefusingPuts += l.counts.refusing
		s.InDoubt += l.counts.doubting
		s.AwaitingVouch += l.counts.unvouched
	}
	return s
}

// Share is Stats for a keeper's own share of the ring, so that each has figures though few lead. The shares cover the ring once.
func (r *Reconfigurer) Share() Stats {
	s := r.stats
	for _, span := range placement.Audited(r.Overlay.Keepers(), r.Self.ID) {
		c := r.countIn(span)
		s.Partitions, s.RefusingPuts = s.Partitions+span.Len(), s.RefusingPuts+c.refusing
		s.InDoubt, s.AwaitingVouch = s.InDoubt+c.doubting, s.AwaitingVouch+c.unvouched
	}
	return s
}

// Troubles reports whether some partitions that this node keeps wait for missing machines, or for a vouch.
func (r *Reconfigurer) Troubles() (inDoubt, awaitsVouch bool) {
	for _, own := range r.Role.Ranges() {
		c := r.countIn(own.Span)
		inDoubt, awaitsVouch = inDoubt || c.any(), awaitsVouch || c.unvouched > 0
	}
	return inDoubt, awaitsVouch
}

// countIn takes the leader's counts in proportion, if this node is that. Any other goes by its view.
func (r *Reconfigurer) countIn(span partition.Span) (c counts) {
	if i := slices.IndexFunc(r.leaders, func(l *leader) bool { return l.span.Contains(span.First) && l.isFirstInList() }); i >= 0 {
		l := r.leaders[i]
		part := func(count int) int {
			return min(span.Len(), int((int64(count)*int64(span.Len())+int64(l.span.Len()-1))/int64(l.span.Len())))
		}
		return counts{refusing: part(l.counts.refusing), doubting: part(l.counts.doubting), unvouched: part(l.counts.unvouched)}
	}
	for _, mine := range r.Index.In(span) {
		h, seen := mine.Value.History, r.presumed(mine.First)
		present := slices.DeleteFunc(h.Pending(), r.isKnownGone)
		if _, records := h.Current().Backers(present); !records || seen.tally().PutsAwaitVouch() {
			c.refusing += mine.Len()
		}
		if h.Empty() || !h.SoundAmong(present) {
			c.doubting += mine.Len()
		}
		if seen.awaitsVouch() {
			c.unvouched += mine.Len()
		}
	}
	return c
}

// isKnownGone reports whether a member has left the view, or has lost its disk.
func (r *Reconfigurer) isKnownGone(m quorum.Member) bool {
	return m.ID != r.Self.ID && r.HasLeftView(m.ID) || r.hasLostDisk(m)
}

func (r *Reconfigurer) hasLostDisk(m quorum.Member) bool {
	latest, met := r.Met(m.ID)
	return met && !latest.ActsFor(m)
}

// Starting reports whether a keeper has yet to hear from the members of what it leads, for the first time since its start.
// Until then its Stats show nothing that waits, whatever does.
func (r *Reconfigurer) Starting() bool {
	isOwn := func(own placement.Range) bool { return neighbours.LeaderOf(own.Keepers).ID == r.Self.ID }
	return !r.counted && (len(r.Role.Ranges()) == 0 || slices.ContainsFunc(r.Role.Ranges(), isOwn))
}

// Settling reports whether the keepers have just changed, and some of this node's partitions still have no history,
// or a configuration that bears fewer crashes than the fleet could. At worst that is the founder's, of one member.
func (r *Reconfigurer) Settling(now peer.Time) bool {
	if r.Role.Idle() || r.Role.Reviewed() && now-r.member.movedAt > 2*budget.Call {
		return false
	}
	enough := min(int(r.Overlay.Population()+0.5), quorum.BearsTwoCrashes)
	frail := func(h quorum.History) bool {
		return h.Empty() || slices.ContainsFunc(h.Active, func(c quorum.Config) bool { return len(c.Members) < enough })
	}
	return len(r.Role.Ranges()) == 0 || slices.ContainsFunc(r.Role.Ranges(), func(own placement.Range) bool { return r.AnyHistory(own.Span, frail) })
}

// Founding reports whether the node leads partitions that have yet to take their first put, as far as it knows.
func (r *Reconfigurer) Founding() bool { return slices.ContainsFunc(r.leaders, (*leader).isFounding) }

// Voting reports whether the node has its votes after a reboot: the configurations of its former runs wait for nobody, nor for a call-up, and this run
// is a member wherever the node keeps, unless a large configuration is complete without it.
// The next machine can then reboot, or fail, at no more than its own cost.
func (r *Reconfigurer) Voting() bool {
	self := r.Index.Member
	hasFormerRun := func(c quorum.Config) bool {
		return (!c.Settled() || r.Index.Orders.Standing) && slices.ContainsFunc(c.Members, self.HeirOf)
	}
	for _, run := range r.Index.In(partition.Everything) {
		if h := run.Value.History; (r.Keeps(run.First) || h.Awaits(self)) && slices.ContainsFunc(h.Active, hasFormerRun) {
			return false
		}
	}
	lacksSelf := func(h quorum.History) bool {
		members := h.Current().Members
		needed := len(members) < peer.WindowSize || neighbours.HasID(members, self.ID)
		return needed && !slices.Contains(members, self) // under a Disk that it has given up, it would have no heir
	}
	isLacking := func(own placement.Range) bool { return r.AnyHistory(own.Span, lacksSelf) }
	return !slices.ContainsFunc(r.Role.Ranges(), isLacking) && (r.Role.Spare() || len(r.Role.Ranges()) > 0)
}

// Released reports whether no configuration that is still active has this node, and the leaders know it,
// so that it will not be missed.
func (r *Reconfigurer) Released() bool {
	return !r.AnyHistory(partition.Everything, func(h quorum.History) bool { return h.Includes(r.Index.Member) }) && !r.Untold.Overlaps(partition.Everything)
}

// Duties lists the histories in which something rests on this node: it has yet to hand off, or no leader knows that it has.
// It follows no others, so what it has of those may be hours old.
func (r *Reconfigurer) Duties() (histories []partition.Run[quorum.History]) {
	for _, run := range r.Index.In(partition.Everything) {
		if r.Untold.Overlaps(run.Span) || run.Value.History.Awaits(r.Index.Member) {
			histories = append(histories, partition.Run[quorum.History]{Span: run.Span, Value: run.Value.History})
		}
	}
	return histories
}

// Awaited lists the members that this node's partitions wait for and that are gone, or have another disk. It may name one twice.
func (r *Reconfigurer) Awaited() (missing []ring.ID) {
	for _, run := range r.Index.In(partition.Everything) {
		// Where this node is not listed its history may be old, and one that has drained may have handed off since.
		mayHaveHandedOff := func(id ring.ID) bool { return !r.Keeps(run.First) && r.Directory.Labs.IsLeaving(id) }
		missing = append(missing, slices.DeleteFunc(r.missingFrom(run.Value.History), mayHaveHandedOff)...)
	}
	for _, own := range r.Role.Ranges() {
		missing = append(missing, r.emptiedIn(own.Span)...)
	}
	for _, l := range r.leaders {
		missing = append(missing, l.absentees()...)
	}
	return missing
}

func (r *Reconfigurer) missingFrom(h quorum.History) (missing []ring.ID) {
	for _, c := range h.Active {
		for _, m := range c.Pending() {
			emptied := slices.ContainsFunc(h.Newest().Members, func(now quorum.Member) bool { return now.ID == m.ID && !now.ActsFor(m) })
			if r.Index.Orders.Gone[m.ID] <= c.AsOf && (emptied || m.ID != r.Self.ID && r.HasLeftView(m.ID)) {
				missing = append(missing, m.ID)
			}
		}
	}
	return missing
}

// emptiedIn lists the members that run with another disk, where a history cannot do without them.
func (r *Reconfigurer) emptiedIn(span partition.Span) (ids []ring.ID) {
	for _, mine := range r.Index.In(span) {
		for _, c := range mine.Value.History.Active {
			isStuck := !c.RetirableBy(slices.DeleteFunc(c.Pending(), r.isKnownGone))
			for _, m := range c.Pending() {
				if isStuck && r.hasLostDisk(m) && r.Index.Orders.Gone[m.ID] <= c.AsOf {
					ids = append(ids, m.ID)
				}
			}
		}
	}
	return ids
}

// absentees are the members that the leader waits for in vain, where that causes doubt or stops puts.
func (l *leader) absentees() (ids []ring.ID) {
	if !l.counts.any() {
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
