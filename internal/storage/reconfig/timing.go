package reconfig

import (
	"cmp"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/quorum"
)

// This file says when a leader proposes. That trades upkeep against the failures that a list can bear. No answer rests on it.

// Waits is how long reconfiguration puts things off. Any values are safe, and storms draw them at random.
type Waits struct {
	// Still is about how far apart a view notices deaths of the same instant. Stir bounds the wait for that.
	Still, Stir time.Duration
	// Growth bounds how long a list that has lost nobody goes without its newcomers, while more keep coming.
	Growth time.Duration
	// Within Quiet of its last change, a large list of laptops waits for one more death, or twice as many newcomers.
	// One death reaches 24 leaders at once, and each such wave costs a keeper a tenth of a minute's maintenance.
	Quiet time.Duration
	// Campus is how long a list keeps a campus that has fallen silent, if that is part of its margin. It may only be distant: see distant.go.
	Campus time.Duration
	// After Drift any difference is enough.
	Drift time.Duration
	// Thrift bounds the wait for slack under the limit on upkeep. If 404s wait too, Doubt does:
	// it leaves most of the 40 rounds in which they must be back.
	Thrift, Doubt time.Duration
}

// DefaultWaits are those of the program.
func DefaultWaits() Waits {
	return Waits{
		Still: 3 * time.Second, Stir: 6 * time.Second, Growth: 30 * time.Second, Quiet: 45 * time.Second, Drift: 5 * time.Minute,
		Campus: 25 * time.Second, Thrift: time.Minute, Doubt: 30 * time.Second,
	}
}

const (
	// A small configuration has no slack, and follows every change of its preference list. A large one is replaced
	// when this many of its members are dead, or more keepers are new.
	largeConfig = 16
	deadMembers = 2
	// roundsPerChange are to ask afresh, to propose, to open and to retire.
	roundsPerChange = 4
)

// due lets large configurations wait while the list is still moving, as it is for some seconds after many
// have died. Each wave of proposals costs a keeper as much, whatever it changes.
func (l *leader) due(now peer.Time, pieces []piece, next quorum.Config) bool {
	if len(pieces) > 0 && len(l.Index.In(l.span)) > maxRuns/2 && now-l.openedAt > budget.Call { // to make them one, before they outgrow a report
		return true
	}
	if !slices.ContainsFunc(pieces, func(p piece) bool { return l.outgrown(now, p.history().Newest(), next) }) {
		l.outgrownAt = 0
		return false
	}
	// A change for each reboot of a member in a crash loop would leave no budget for those that matter.
	if l.restless != 0 && l.restlessFor >= 2 && now-l.openedAt < 2*budget.Settle && l.doubting+l.refusing == 0 && soleChange(pieces, next) == l.restless {
		return false
	}
	l.outgrownAt = cmp.Or(l.outgrownAt, now)
	if l.dropsCampus(pieces[0].history().Newest(), next) {
		return l.isUrgent() || l.doubting > 0 || now-l.outgrownAt >= l.Waits.Campus
	}
	if l.refusing == 0 && !slices.ContainsFunc(pieces, func(p piece) bool { return !l.pace().onlyTakesIn(p.history().Newest(), next) }) {
		allReady := len(next.Members) >= len(l.list) || now-l.outgrownAt >= l.Waits.Stir
		return now-l.outgrownAt >= l.Waits.Growth || now-l.movedAt >= l.Waits.Still && allReady
	}
	small := slices.ContainsFunc(pieces, func(p piece) bool {
		c := p.history().Newest()
		return len(c.Members) < largeConfig && !onlyGrows(c, next) && (len(c.Members) < smallestConfig || c.Margin() == 0 || !l.missesSome(c, next))
	})
	return small || l.isUrgent() || now >= l.stillAt(l.Waits)
}

// isUrgent reports whether puts are refused, or a lab machine of a large list has rebooted. While such a list waited to be still,
// more reboots could cost a vouch. A small one does not wait for that.
func (l *leader) isUrgent() bool {
	return l.refusing > 0 || l.Role.Stable && len(l.list) >= largeConfig && l.anyHistory(l.span, l.hasRebooted)
}

// outgrown reports whether a configuration should make way for the next.
func (l *leader) outgrown(now peer.Time, c, next quorum.Config) bool {
	if !c.Open || l.writeOffs.gone.Among(c) != 0 { // no vouch could cover those
		return true
	}
	dead, added, rebooted := 0, 0, false
	for _, m := range c.Members {
		f := find(l.followers, m.ID)
		if f != nil && f.report != nil && !f.report.keeper && !f.listed {
			return true // it has resigned, and may be waiting to be switched off
		} else if !slices.Contains(next.Members, m) && (f == nil || f.report == nil || f.report.member != m) {
			dead++
			rebooted = rebooted || f != nil && f.report != nil // it waits for this change, even if it has been pushed out
		}
	}
	for _, m := range next.Members {
		if !slices.Contains(c.Members, m) {
			added++
			rebooted = rebooted || hasID(c.Members, m.ID)
		}
	}
	switch since := now - l.openedAt; {
	case l.Role.Stable && next.Margin() > c.Margin(): // it may be what lets the list bear a power cut
		return true
	case l.outgrownAt == 0 && l.refusing == 0 && !l.hasOutrun(c) && l.lacksRoom(now, roundsPerChange*len(l.followers)):
		return false // the changes that wait become one
	case c.Epoch <= l.refusedEpoch && since >= l.Waits.Quiet: // no sooner, for a liar can bring that about
		return true
	case !l.Role.Stable && len(c.Members) == peer.WindowSize && dead < deadMembers && !rebooted && l.outgrownAt == 0 && l.doubting+l.refusing == 0 &&
		!l.affords(now, roundsPerChange*len(l.followers)):
		return false // nothing waits for this change, so it can wait for room
	case len(c.Members) < largeConfig || since > l.Waits.Drift:
		return dead+added > 0
	case l.Role.Stable && (dead > 0 || len(next.Members) > len(c.Members)): // lab machines seldom die, and after a power cut each that is missing counts
		return true
	case since < l.Waits.Quiet:
		return dead > deadMembers || added > 2*deadMembers+1
	}
	return dead >= deadMembers || added > deadMembers || rebooted || len(next.Members) > len(c.Members) // an upgrade waits for those votes
}

// dropsCampus reports whether a proposal has less margin, and leaves out only whole campuses, which are silent.
// If others go too, a wait would let the losses add up to a quorum.
func (l *leader) dropsCampus(c, next quorum.Config) bool {
	goesAlone := func(m quorum.Member) bool {
		return !hasID(next.Members, m.ID) && slices.ContainsFunc(next.Members, func(kept quorum.Member) bool { return kept.Campus == m.Campus })
	}
	return next.Margin() < c.Margin() && l.missesSome(c, next) && !slices.ContainsFunc(c.Members, goesAlone)
}

// missesSome reports whether a proposal leaves out members that have neither resigned nor been pushed out.
func (l *leader) missesSome(c, next quorum.Config) bool {
	return slices.ContainsFunc(c.Members, func(m quorum.Member) bool {
		f := find(l.followers, m.ID)
		return !hasID(next.Members, m.ID) && (f == nil || f.report == nil)
	})
}

// onlyGrows reports whether a proposal adds members to a configuration, and bears no more failures for it.
func onlyGrows(c, next quorum.Config) bool {
	leaves := func(m quorum.Member) bool { return !slices.Contains(next.Members, m) }
	return c.Open && len(c.Members) >= smallestConfig/2 && next.Margin() <= c.Margin() && !slices.ContainsFunc(c.Members, leaves)
}

// soleChange is the one node in which a proposal differs from the newest configurations, or zero.
func soleChange(pieces []piece, next quorum.Config) (id ring.ID) {
	for _, p := range pieces {
		old := p.history().Newest().Members
		for _, m := range slices.Concat(old, next.Members) {
			switch {
			case slices.Contains(old, m) && slices.Contains(next.Members, m):
			case id != 0 && id != m.ID:
				return 0
			default:
				id = m.ID
			}
		}
	}
	return id
}

// differsLittle reports whether a proposal made on old reports is harmless: whatever leaves it in doubt
// would nearly have left the present configurations so.
func differsLittle(pieces []piece, next quorum.Config) bool {
	const least = 19 // of 24
	return !slices.ContainsFunc(pieces, func(p piece) bool {
		left := func(m quorum.Member) bool { return !slices.Contains(next.Members, m) }
		return len(slices.DeleteFunc(slices.Clone(p.history().Newest().Members), left)) < least
	})
}

// reportsFresh asks again those who answered too long ago. A node that has just been cut off would
// otherwise propose a configuration on the word of nodes that it can no longer reach.
func (l *leader) reportsFresh(now peer.Time) bool {
	age := func(f *follower) time.Duration { return now - max(f.heardAt, f.overheardAt) }
	if !slices.ContainsFunc(l.followers, func(f *follower) bool { return !f.silent && age(f) > 2*budget.Call }) {
		return true
	}
	for _, f := range l.followers {
		f.stale = f.stale || !f.silent && age(f) > budget.Call
	}
	return false
}
