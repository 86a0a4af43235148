package reconfig

import (
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/neighbours"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/storage/report"
)

// A cause is why a configuration should make way for the next. Causes and holds (holds.go) trade upkeep against the failures
// that a list can bear. No answer rests on them.
type cause string

const (
	noCause cause = ""
	// fragmented is the one cause that nothing holds up: the span has so many runs that they would soon outgrow a report.
	fragmented cause = "its runs are too many"
	// outbidGap spaces the proposals that a liar can bring about.
	outbidGap = 45 * time.Second
)

// causes are tried in this order.
var causes = []struct {
	cause   cause
	applies func(c comparison) bool
}{
	{"a proposal cannot open", func(c comparison) bool { return !c.old.Open }},
	{"a member has rebooted or resigned", func(c comparison) bool { return c.awaited }},
	{"members have died", func(c comparison) bool { return missesTooMany(c.old, c.dead, c.amongLabs) }},
	// No vouch could cover those.
	{"members are written off", func(c comparison) bool { return c.writtenOff }},
	// It may be what lets the list bear a power cut.
	{"the margin would rise", func(c comparison) bool {
		return (c.amongLabs || c.inBoom) && c.next.Margin() > c.old.Margin() && (!c.grows() || c.sinceMove >= c.waits.Still)
	}},
	// A deputy does not stand in for so long.
	{"a rumour must be outbid", func(c comparison) bool { return c.refused && (c.sinceProposal >= outbidGap || c.standsIn) }},
	{"newcomers have outrun it", func(c comparison) bool {
		return c.added > 0 && (len(c.old.Members) < neighbours.SmallestConfig/2 || c.outrun)
	}},
	// All the newcomers get some time to catch up.
	{"it has vacancies", func(c comparison) bool {
		return c.fillsUp() && (len(c.next.Members) >= c.listed || c.sinceMove >= c.waits.Stir)
	}},
	{"it has drifted from the list", func(c comparison) bool {
		return !c.fillsUp() && c.dead+c.added > 0 && time.Duration(c.dead+c.added)*c.sinceProposal >= c.waits.Drift
	}},
}

// A comparison is all that the causes depend on.
type comparison struct {
	old, next   quorum.Config
	dead, added int
	awaited     bool // a member has rebooted and waits for its votes, or has resigned and waits to be switched off
	writtenOff  bool // a member of the old one is
	refused     bool // the leader has refused a configuration that is as new as the old one
	outrun      bool // newcomers have pushed too many of the old one off the list

	listed                   int  // the length of the list
	amongLabs, standsIn      bool // the leader is a lab machine; it is only a deputy
	inBoom                   bool
	sinceProposal, sinceMove time.Duration // the leader's last, and the list's
	waits                    Waits
}

func (c comparison) grows() bool { return len(c.next.Members) > len(c.old.Members) }

func (c comparison) fillsUp() bool { return c.grows() && c.sinceMove >= c.waits.Still }

func (c comparison) cause() cause {
	for _, row := range causes {
		if row.applies(c) {
			return row.cause
		}
	}
	return noCause
}

// causeOf returns the first cause that any piece has for a proposal.
func (l *leader) causeOf(now peer.Time, p proposal) cause {
	if len(p.pieces) > 0 && len(l.Index.In(l.span)) > report.MaxRuns/2 && now-l.change.proposedAt > budget.Call {
		return fragmented
	}
	for _, piece := range p.pieces {
		if cause := l.compare(now, piece.history().Newest(), p.next).cause(); cause != noCause {
			return cause
		}
	}
	return noCause
}

func (l *leader) compare(now peer.Time, old, next quorum.Config) comparison {
	c := comparison{
		old: old, next: next, writtenOff: l.Index.Orders.Gone.Among(old) != 0, refused: old.Epoch <= l.refusedEpoch,
		listed: len(l.list), amongLabs: l.Role.Stable, standsIn: !l.isFirstInList(), inBoom: l.boom.Lately,
		sinceProposal: now - l.change.proposedAt, sinceMove: now - l.movedAt, waits: l.Waits,
	}
	for _, m := range old.Members {
		switch f := find(l.followers, m.ID); {
		case slices.Contains(next.Members, m):
		case f == nil || f.report == nil:
			c.dead++
		case f.report.Member != m, !f.report.Keeper && !f.listed:
			c.awaited = true
		}
	}
	for _, m := range next.Members {
		if !slices.Contains(old.Members, m) {
			c.added++
			c.awaited = c.awaited || neighbours.HasID(old.Members, m.ID)
		}
	}
	c.outrun = c.added > 0 && l.hasOutrun(old)
	return c
}
