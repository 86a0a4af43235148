package quorum

import (
	"maps"
	"slices"

	"driftwood/internal/ring"
)

// A write-off says that some machines are gone. It does not say that they left no successors, and those would deny whatever
// is put under a configuration that replaced theirs. So a lost quorum is replaced, or a history started afresh, in two steps:
//
//  1. The partition is abandoned: every machine that may store takes a gap there, which lasts for ever.
//  2. Only once they have all shown that, or are gone, may the lost members be replaced (Orders.Replaced).
//
// A gap travels with every vote. So from then on each quorum of each configuration, known or not, has a member that is gone
// or tells of the gap, and nobody can say 404 again. One machine may be left out, since it is no quorum, unless it is the founder.

// Lost reports whether no configuration can follow these without a quorum of machines that are written off, even if all
// the others come back and are vouched for. A machine that is written off but has answered as the same run still votes.
func (h History) Lost(gone WriteOffs, answers []Vote) bool {
	if h.Empty() {
		return true
	}
	t := Tally{Orders: Orders{Gone: gone}, votes: answers}
	lost := func(c Config) Set { return gone.Among(c) & c.pending() &^ t.count(c, func(Vote) bool { return true }) }
	current := h.Current()
	return !current.rule().quorum(current.all()&^lost(current)) &&
		slices.ContainsFunc(h.Active, func(c Config) bool { return c.rule().quorum(lost(c)) })
}

// Roll has every machine that has ever had the right to store, and what one write-off has learnt of it.
// Earlier write-offs account for nobody, since those machines may be keepers again.
type Roll map[ring.ID]Attendance

// Attendance is one machine's line in a Roll.
type Attendance struct {
	Named    bool // by this write-off
	Answered bool
	HasGap   bool // it has shown that it holds the order that abandons the partitions
	Founder  bool // some answer says that it founded the network
}

// Absent lists the machines that must answer, or be named, before anything is abandoned.
func (r Roll) Absent() []ring.ID {
	return r.where(func(a Attendance) bool { return !a.Named && !a.Answered })
}

// WithoutGap lists those that must show the gap before anything is replaced. One that has answered still runs, named or not.
func (r Roll) WithoutGap() []ring.ID {
	return r.where(func(a Attendance) bool { return !a.HasGap && (a.Answered || !a.Named) })
}

// MayLeaveOut reports whether a step may be taken without these machines. The founder is a quorum by itself until it has backed
// a successor. Any history that is lost without naming it shows that it has, but to start afresh one must know who it is.
func (r Roll) MayLeaveOut(ids []ring.ID, afresh bool) bool {
	if len(ids) != 1 {
		return len(ids) == 0
	}
	founderIsKnown := len(r.where(func(a Attendance) bool { return a.Founder })) > 0
	return !r[ids[0]].Founder && (founderIsKnown || !afresh)
}

func (r Roll) where(test func(Attendance) bool) []ring.ID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r)), func(id ring.ID) bool { return !test(r[id]) })
}
