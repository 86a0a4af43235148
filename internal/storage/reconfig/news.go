package reconfig

import (
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/neighbours"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/storage/report"
)

// This file says whether a leader and a follower have anything to tell each other.

// agreesWith reports whether the leader, with these histories, has nothing pressing to tell the follower, or to hear from it.
func (l *leader) agreesWith(f *follower, histories []report.Run) bool {
	if f.report == nil || f.report.CatchingUp {
		return false
	}
	if f.listed && !f.report.Keeper || l.isAboutToResign(f) { // the view or the report is out of date
		return false
	}
	if span := f.report.Span; span.First < histories[0].First && span.Last < histories[len(histories)-1].Last {
		return false // it was cut short when this node led more
	}
	for _, theirs := range f.report.Runs {
		for _, mine := range histories {
			if mine.Overlaps(theirs.Span) && f.lacks(mine.Value.History, theirs.Value.History, l.HasLeftView) {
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
			return !mine.Knows(c.ConfigID) && len(c.Members) >= neighbours.SmallestConfig && !slices.ContainsFunc(c.Members, f.report.Member.HeirOf)
		})
	}
	return isNews(mine, theirs, f.report.Member) || waitsForFrailer(mine, theirs, dead)
}

// waitsForFrailer reports whether a history has a retired configuration that bears less than the current one's margin.
// After the loss of a campus, those who are left could not retire it again. So they must know.
func waitsForFrailer(mine, theirs quorum.History, dead func(ring.ID) bool) bool {
	current := mine.Current()
	ended := func(m quorum.Member) bool {
		return !slices.Contains(current.Members, m) && (neighbours.HasID(current.Members, m.ID) || dead(m.ID))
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

// countsOtherKeys reports whether a report's count differs from the leader's. One from when the leader had another span
// may match the present count by chance.
func (l *leader) countsOtherKeys(theirs *report.Report, keys uint32) bool {
	return theirs.Keys.Count != keys || theirs.Span != l.span && theirs.Keys.Count != l.Index.Count(theirs.Span.Arc())
}

// refreshAt is when to compare records with a follower although no history has changed.
func (l *leader) refreshAt(f *follower) peer.Time {
	switch soon := f.heardAt + budget.Refresh; {
	case l.pressed, l.counts.any():
		return soon
	case f.changedAt != 0: // a relay has its chance first
		return max(soon, f.changedAt+budget.Settle)
	}
	return f.heardAt + quietFor(f.heardAt-l.change.proposedAt)
}

// longestQuiet is how seldom a leader and a follower that agree compare their records.
const longestQuiet = 8 * budget.Refresh

// quietFor is the pause after an exchange, if nothing had changed for so long before it. It grows as in Trickle (Levis et al.).
func quietFor(unchanged time.Duration) time.Duration {
	return min(max(2*unchanged, budget.Refresh), longestQuiet)
}
