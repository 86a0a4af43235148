package neighbours

import (
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/quorum"
)

// While keepers multiply, the first keeper of a block of partitions may lead all of it, as its head: see reconfig/heads.go.
// This file is how large those blocks are, and how other nodes recognise a head.

const (
	fanOut = 16
	// BlockKeepers leaves the last list of a block half of the head's.
	BlockKeepers = peer.WindowSize / 2
	// TurnTime is how long heads have, before blocks of half the size get their turn.
	TurnTime = 2 * budget.Call
	// HeadTime is how long a head tries.
	HeadTime = 3 * budget.Settle
)

// LeastBlock is the size of the largest block around a partition that has at most BlockKeepers.
func LeastBlock(keepers []peer.Info, p partition.ID) int {
	for size := 1; size < partition.Everything.Len(); size *= 2 {
		outside := func(k peer.Info) bool { return !partition.Block(p, 2*size).Contains(partition.At(k.ID)) }
		if len(slices.DeleteFunc(slices.Clone(keepers), outside)) > BlockKeepers {
			return size
		}
	}
	return partition.Everything.Len()
}

// ShareOf is the size of the blocks of which fanOut would cover a configuration's members and one of its partitions.
// The first few keepers of a network stand for the whole ring, wherever they are.
func ShareOf(c quorum.Config, p partition.ID) int {
	places := []ring.ID{p.Start()}
	for _, m := range c.Members {
		places = append(places, m.ID)
	}
	slices.Sort(places)
	width := partition.Everything.Len()
	for i, last := range places {
		if first := places[(i+1)%len(places)]; len(c.Members) >= SmallestConfig/2 && first != last {
			width = min(width, int(partition.At(last-first)))
		}
	}
	size := 1
	for size*fanOut < width {
		size *= 2
	}
	return size
}

// ProposerOf is the head that made a configuration, if one did.
func ProposerOf(c quorum.Config) ring.ID {
	if len(c.Members) < quorum.MinMembers {
		return 0
	}
	return c.Members[0].ID
}

// IsHeadOf reports whether a span is a block that a keeper may be changing. This node's view may lag that one's.
func (t *Table) IsHeadOf(now peer.Time, id ring.ID, span partition.Span) bool {
	if span.Len() > span.First.Roundness() || !t.Growth.Lately(now, HeadTime) {
		return false
	}
	list, _ := placement.PreferenceList(t.Overlay.Keepers(), span.First)
	seemsSparse := len(Listed(Oldest(t.Index.Vote(span.First).History), list)) < LargeConfig
	return seemsSparse && IsAmongFirst(id, span.First, list) || ProposerOf(t.Index.Vote(span.Last).History.Newest()) == id
}

// MayHead reports whether a keeper is near enough before a partition to be the head of its block, while keepers multiply.
func (t *Table) MayHead(now peer.Time, id ring.ID, p partition.ID) bool {
	if !t.Growth.Lately(now, HeadTime) || t.HasOnlyRestarted() || len(t.Overlay.Keepers().List) < peer.WindowSize {
		return false
	}
	c := Oldest(t.Index.Vote(p).History)
	least := LeastBlock(t.Overlay.Keepers().List, partition.At(t.Self.ID))
	return HasID(c.Members, t.Self.ID) && int(p-partition.At(id)) < max(least, ShareOf(c, p))
}
