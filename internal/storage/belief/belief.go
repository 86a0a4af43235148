// Package belief decides which reports of other keepers a node may merge. It sends nothing: package exchange asks the witnesses.
//
// Histories are not signed, and what is merged cannot be taken back. But to ignore a report is always safe,
// for it might have been lost. So a node ignores those that would put it at the mercy of their sender, the teller:
//
//  1. A report must be about partitions that one of the two nodes may lead, and come from near them. Only a keeper leads.
//  2. A history is sound if the keepers of the list, as this node has met them, could retire all of it without
//     the teller, or meet every quorum of it. A sound one takes no configuration that they could not retire,
//     unless two keepers of the list have that too. From an outsider, which neither keeps nor is awaited, it takes nothing else either.
//  3. A gap that lasts for ever needs orders that explain it in a configuration that this node has, or the same two keepers.
//     Without either, the rest of the report may still be taken (gap.go). Any other gap ends with a vouch.
//
// Honest news passes the second rule, since a quorum of members knows whatever follows a configuration.
// A node whose history is not sound may need a stranger's. It takes any that two keepers of the list have too,
// or to which two of them answer with no sound one. But if it needs members of whom the node knows nothing, those must answer instead,
// or be written off (see Judge.strangeIn). Silence confirms nothing: a keeper that is in view counts, however slow it is.
package belief

import (
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/neighbours"
	"driftwood/internal/storage/operator"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/storage/report"
)

// Judge applies the rules for one node.
type Judge struct {
	*neighbours.Table
	WriteOffs *operator.WriteOffs
	// Disbelieved reports whether this node leads a partition, and refuses the reports of one of its followers.
	Disbelieved func(p partition.ID, id ring.ID) bool
}

// HasSay is the first rule.
func (j *Judge) HasSay(theirs *report.Report) bool {
	span, teller, view := theirs.Span, theirs.Member, j.Overlay.Keepers()
	first, _ := placement.RangeFrom(view, span.First)
	if !view.Arc.Contains(first.Anchor) {
		return j.hasSayBeyondView(theirs)
	}
	if view.Copied && j.InView(teller.ID) && j.isAwaitedIn(theirs) { // a copy has no cards, so the blocks may be finer than it shows
		return true
	}
	needsIt := func(mine report.Run) bool {
		return mine.Value.History.Includes(teller) || !mine.Value.History.SoundAmong(j.present(mine.First, teller.ID))
	}
	isNeeded := func() bool { return slices.ContainsFunc(j.Index.In(span), needsIt) }
	if mayLead(view, teller.ID, span) && (view.Copied || j.InView(teller.ID) || isNeeded()) { // a copy may be older than the leader
		return true
	}
	return mayLead(view, j.Self.ID, span) && (view.Arc.Contains(teller.ID) || isNeeded())
}

// mayLead reports whether a keeper with some id would be among the first of every list of a span.
func mayLead(view peer.Keepers, id ring.ID, span partition.Span) bool {
	r, _ := placement.RangeFrom(view, span.First)
	for neighbours.IsAmongFirst(id, r) && r.Last < span.Last && view.Arc.Contains(r.Anchor) {
		r, _ = placement.RangeFrom(view, r.Last+1)
	}
	return neighbours.IsAmongFirst(id, r) && view.Arc.Contains(r.Anchor)
}

// hasSayBeyondView is for partitions whose leader this node cannot know. It hears anybody on the histories that it has, or that wait for it.
func (j *Judge) hasSayBeyondView(theirs *report.Report) bool {
	// A new keeper's first view shows only those after it, and its leaders are before it.
	view, near := j.Overlay.Keepers(), ring.Arc{First: theirs.Span.First.Start(), Last: j.Self.ID}
	mayFollow := view.Copied && j.Role.Current().Keeper && near.Contains(theirs.Member.ID) && near.Share() < 2*view.Arc.Share()
	return mayFollow || j.isAwaitedIn(theirs) || !j.AnyHistory(theirs.Span, quorum.History.Empty)
}

func (j *Judge) isAwaitedIn(theirs *report.Report) bool {
	return slices.ContainsFunc(theirs.Runs, func(told report.Run) bool {
		return neighbours.HasID(told.Value.History.Pending(), j.Self.ID) || neighbours.HasID(told.Value.History.Succeeded(), j.Self.ID)
	})
}

// present lists the keepers of a partition as this node has met them, all but one. Those whose reports
// its leader refuses are no help. Else two of them could each be refused for the sake of the other.
func (j *Judge) present(p partition.ID, but ring.ID) (members []quorum.Member) {
	list, _ := placement.BlockList(j.Overlay.Keepers(), p)
	for _, k := range list {
		if m, met := j.Met(k.ID); k.ID == j.Self.ID {
			members = append(members, j.Index.Member)
		} else if met && k.ID != but && !j.Disbelieved(p, k.ID) {
			members = append(members, m)
		}
	}
	return members
}

// helpers lists those who must be able to retire a configuration without the teller. Just after growth the keepers have yet to meet, and a block's
// members are not all on each of its lists. So its members that are in view are presumed present. A wrong guess shows when one is a witness.
func (j *Judge) helpers(r *Rumour, c quorum.Config) []quorum.Member {
	members := j.present(r.First, r.Teller)
	if !r.presumes {
		return members
	}
	for _, m := range c.Members {
		met, hasMet := j.Met(m.ID)
		isThere := j.InView(m.ID) && (!hasMet || met == m) && !j.Disbelieved(r.First, m.ID)
		if isThere && m.ID != r.Teller && !neighbours.HasID(members, m.ID) {
			members = append(members, m)
		}
	}
	return members
}

// real lists the members of a configuration as this node has met them. Those that it has not met count if it
// has believed another configuration with them: neighbouring ones share most of theirs. For presumes, see helpers.
func (j *Judge) real(c quorum.Config, presumes bool) (members []quorum.Member) {
	for _, m := range c.Members {
		switch met, has := j.Met(m.ID); {
		case has:
			members = append(members, met)
		case m.ID == j.Self.ID:
			members = append(members, j.Index.Member)
		case presumes && j.InView(m.ID), j.AnyHistory(partition.Everything, func(h quorum.History) bool { return h.Includes(m) }):
			members = append(members, m)
		}
	}
	return members
}

// canOutbid reports whether some keepers could replace all of a history without the teller. Heirs can help to retire it,
// but to open its successor takes votes, and the teller's may be the one that is lacking.
func (j *Judge) canOutbid(h quorum.History, keepers []quorum.Member, teller quorum.Member) bool {
	current := h.Current()
	_, opens := current.Backers(j.AsMembers(current, keepers))
	if !opens && slices.Contains(current.Members, teller) && j.HasRebooted(h) {
		return false
	}
	return !slices.ContainsFunc(h.Active, func(c quorum.Config) bool { return !c.RetirableBy(keepers) })
}

// outlasts reports whether a leader's configuration could be retired once that leader is revoked.
func (j *Judge) outlasts(c quorum.Config, real []quorum.Member, leader ring.ID) bool {
	others := slices.DeleteFunc(slices.Clone(real), func(m quorum.Member) bool { return m.ID == leader || !j.InView(m.ID) && m.ID != j.Self.ID })
	return c.RetirableBy(others) || len(others) == len(c.Members)-1 && neighbours.HasID(c.Members, leader)
}
