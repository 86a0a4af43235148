package reconfig

import (
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/quorum"
)

// A node that has just come back has met too few keepers to find its own history sound, and would take any other for want of witnesses.
// But time will bring them. So until then it keeps to the histories on its disk, against a list of members that it knows nothing of,
// unless witnesses confirm that list.

// meetingTime is how long a run may take to meet the keepers that are there.
const meetingTime = 3 * budget.Settle

// isTooEarlyFor reports whether a rumour must be confirmed, however few keepers this node has met.
func (x *exchanger) isTooEarlyFor(now peer.Time, r *rumour) bool {
	ofStrangers := func(c quorum.Config) bool { return !c.RetirableBy(x.real(c, r.presumes)) }
	records := func(h quorum.History) bool { return len(h.Current().Members) >= quorum.MinMembers }
	justBack := x.Index.Start != keyindex.FirstStart && now-x.StartedAt < meetingTime
	return justBack && slices.ContainsFunc(r.configs, ofStrangers) && x.anyHistory(partition.Everything, records)
}

// meetAnother calls a keeper of a rumour's list that this node has yet to meet, once most have called by themselves. In a calm the rest may not.
func (x *exchanger) meetAnother(now peer.Time, r *rumour) {
	list, _ := placement.PreferenceList(x.Overlay.Keepers(), r.First)
	unmet := slices.DeleteFunc(slices.Clone(list), func(k peer.Info) bool { _, met := x.met[k.ID]; return met })
	if now-x.StartedAt < meetingTime/2 || len(unmet) == 0 || x.meeting {
		return
	}
	x.meeting = true
	question := x.compose(partition.Span{First: r.First, Last: r.First}, nil).asQuestion()
	x.call(now, unmet[x.Rand.IntN(len(unmet))].Contact, question, func(peer.Time, *report) { x.meeting = false })
}
