package reconfig

import (
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/neighbours"
	"driftwood/internal/storage/quorum"
)

// A proposal is a configuration, and the pieces in which it would follow the newest.
type proposal struct {
	pieces []piece
	next   quorum.Config
	kept   []quorum.Member // those of next that are silent, and have left the view: see seats.go
}

// nextConfig is what a proposal would be now: the keepers of the list that have caught up.
func (l *leader) nextConfig(pieces []piece) quorum.Config {
	next := quorum.Config{Members: l.nextMembers(pieces), AsOf: l.Operator.WriteOffs.AsOf()}
	for _, p := range pieces {
		for _, v := range p.votes {
			next.Epoch = max(next.Epoch, v.History.Newest().Epoch, v.MinEpoch)
		}
	}
	next.Epoch, next.Nonce = max(next.Epoch, l.refusedEpoch)+1, l.Rand.Uint32()|1
	next.Line = next.Nonce
	return next
}

func (l *leader) nextMembers(pieces []piece) []quorum.Member {
	members := []quorum.Member{l.Index.Member}
	for _, f := range l.followers {
		if (f.listed || len(members) < neighbours.SmallestConfig) && l.mayBeMember(f, pieces) {
			members = append(members, f.report.Member)
		}
	}
	// One that is not believed waits to be outbid. If the rest are too few for that, it is a member of the list that does so.
	for _, f := range l.followers {
		if m, met := l.Met(f.ID); met && f.waitsToBeOutbid() && len(members) < quorum.MinMembers && !neighbours.HasID(members, f.ID) {
			members = append(members, m)
		}
	}
	return members
}

// mayBeMember reports whether a follower is a keeper that has the span's records, or is a member already.
func (l *leader) mayBeMember(f *follower, pieces []piece) bool {
	if f.report == nil || !f.report.Keeper || l.isAboutToResign(f) {
		return false
	}
	isCurrent := func(p piece) bool { return p.history().Current().Includes(f.report.Member) }
	return !f.report.CatchingUp || slices.ContainsFunc(pieces, isCurrent)
}

// isAboutToResign reports whether a follower is written off, and did not know it when it reported. It then draws a new Disk.
// As a member with the old one it would have no heir, and the order would not apply to it either.
func (l *leader) isAboutToResign(f *follower) bool {
	return f.report != nil && f.report.Obeyed < l.Index.Orders.Gone[f.ID]
}

// changed adds to some nodes those in which a proposal differs from the newest configurations.
func (p proposal) changed(besides []ring.ID) []ring.ID {
	ids := slices.Clone(besides)
	for _, piece := range p.pieces {
		old := piece.history().Newest().Members
		for _, m := range slices.Concat(old, p.next.Members) {
			if slices.Contains(old, m) != slices.Contains(p.next.Members, m) && !slices.Contains(ids, m.ID) {
				ids = append(ids, m.ID)
			}
		}
	}
	return ids
}

// differsLittle reports whether a proposal made on old reports is harmless: whatever leaves it in doubt
// would nearly have left the present configurations so.
func (p proposal) differsLittle() bool {
	const least = 19 // of 24
	return !slices.ContainsFunc(p.pieces, func(piece piece) bool {
		left := func(m quorum.Member) bool { return !slices.Contains(p.next.Members, m) }
		return len(slices.DeleteFunc(slices.Clone(piece.history().Newest().Members), left)) < least
	})
}

// isConfirmed reports whether the reports on which a proposal rests are recent enough, and else has them renewed. all are the span's pieces.
func (l *leader) isConfirmed(now peer.Time, p proposal, all []piece) bool {
	mayBeCut := slices.ContainsFunc(l.followers, func(f *follower) bool { return f.listed && f.isSilent() }) // and its view has yet to show it
	mayBeCut = mayBeCut || now < l.stillAt(l.Waits) && l.AnyHistory(l.span, l.isEndangered)                  // or has shown only the first few
	sought := l.hasSought(now)
	return (p.differsLittle() && !mayBeCut || l.reportsFresh(now, l.oldestReport(all, p.next))) && sought
}

// oldestReport is how old a report may be that a proposal rests on. Where no member is missing, nothing hints at a cut.
func (l *leader) oldestReport(pieces []piece, next quorum.Config) time.Duration {
	if slices.ContainsFunc(pieces, func(p piece) bool { return l.missesSome(p.history().Newest(), next) }) {
		return 2 * budget.Call
	}
	return budget.Settle
}

// reportsFresh asks again those whose reports were too old when a step fell due. A node that has just been cut off
// would otherwise propose a configuration on the word of nodes that it can no longer reach.
func (l *leader) reportsFresh(now peer.Time, oldest time.Duration) bool {
	l.change.step(now, fellDue)
	all := true
	for _, f := range l.followers {
		if !f.isSilent() && max(f.heardAt, f.overheardAt) < l.change.dueAt-oldest {
			f.stale, all = true, false
		}
	}
	return all
}
