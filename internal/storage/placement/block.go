package placement

import (
	"cmp"
	"math/bits"
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/partition"
)

// The partitions of a block share one list of keepers for their key records: the first 24 from the block's middle.
// So a keeper is in about three configurations, and a failure changes that many. See journal/decisions/blocks-of-keepers.md.
//
// The ring is halved until no block has more than halfBlock keepers in either half. A block's list and the preference list of any of its
// partitions then differ in at most so many, so readers and writers need not know of blocks: a put finds its quorum
// on the preference list, and the first answer to a read names the rest.
// A block stays halved for as long as a keeper's card says so, and failures move no borders. Blocks are hints: no answer rests on them.

const halfBlock = peer.WindowSize / 4

// sharedBits is how often the ring can be halved before a partition and a keeper are in different blocks.
func sharedBits(p partition.ID, id ring.ID) uint8 {
	return uint8(bits.LeadingZeros16(uint16(p ^ partition.At(id))))
}

// Grains bounds how often the ring should be halved around a partition, by the keepers that there are.
// With fewer than least its block has too many. At most it has halfBlock or fewer, so more would only add lists.
func Grains(known peer.Keepers, p partition.ID) (least, most uint8) {
	if known.Arc.IsWhole() && len(known.List) <= peer.WindowSize {
		return 0, 0
	}
	var within [peer.FinestGrain + 2]int // the keepers in its block, by grain
	for i := range known.List {
		within[sharedBits(p, known.List[i].ID)]++
	}
	for grain := peer.FinestGrain; grain >= 0; grain-- {
		within[grain] += within[grain+1]
	}
	for least < peer.FinestGrain-1 && max(within[least+1], within[least]-within[least+1]) > halfBlock {
		least++
	}
	for most < peer.FinestGrain-1 && within[most] > halfBlock {
		most++
	}
	return least, most
}

// DeclaredGrain is that of the largest block around a partition which no keeper has halved. It ignores grains above a limit.
func DeclaredGrain(known peer.Keepers, p partition.ID, limit uint8) (grain uint8) {
	for i := range known.List {
		if reach := sharedBits(p, known.List[i].ID) + 1; reach > grain {
			if theirs := known.Cards[known.List[i].ID].Grain; theirs <= limit {
				grain = max(grain, min(theirs, reach))
			}
		}
	}
	return grain
}

// BlockAt returns the block that a partition is in.
func BlockAt(known peer.Keepers, p partition.ID) partition.Span {
	least, _ := Grains(known, p)
	return partition.Block(p, partition.Everything.Len()>>max(least, DeclaredGrain(known, p, peer.FinestGrain)))
}

// Range is neighbouring blocks that have the same list.
type Range struct {
	partition.Span
	// Anchor is where the list begins: the middle of the first block.
	Anchor  ring.ID
	Keepers []peer.Info
}

// blockAt returns a range of one block, without its keepers.
func blockAt(known peer.Keepers, p partition.ID) Range {
	span := BlockAt(known, p)
	return Range{Span: span, Anchor: (span.First + partition.ID(span.Len()/2)).Start()}
}

// AnchorOf is the partition whose preference list is that of p's block.
func AnchorOf(known peer.Keepers, p partition.ID) partition.ID {
	return partition.At(blockAt(known, p).Anchor)
}

// BlockList is PreferenceList for a partition's key records. The first of those keepers is its leader.
func BlockList(known peer.Keepers, p partition.ID) (list []peer.Info, complete bool) {
	return PreferenceList(known, AnchorOf(known, p))
}

// RangeFrom returns a partition's range from its block on. It has no keepers if the view does not reach its anchor.
func RangeFrom(known peer.Keepers, p partition.ID) (r Range, complete bool) {
	r = blockAt(known, p)
	r.Keepers, complete = PreferenceList(known, partition.At(r.Anchor))
	for len(r.Keepers) > 0 && r.Last < partition.Everything.Last {
		next := blockAt(known, r.Last+1)
		if !known.Arc.Contains(next.Anchor) || known.List[known.Index(next.Anchor)%len(known.List)].ID != r.Keepers[0].ID {
			break
		}
		r.Last = next.Last
	}
	return r, complete
}

// Ranges is those of one keeper, in ring order from zero.
type Ranges []Range

// At returns the range that a partition is in, or nil.
func (list Ranges) At(p partition.ID) *Range {
	for i := range list {
		if list[i].Contains(p) {
			return &list[i]
		}
	}
	return nil
}

// Nearest returns the partition of any range that is nearest to p, or else p.
func (list Ranges) Nearest(p partition.ID) partition.ID {
	nearest, least := p, partition.Everything.Len()
	for _, r := range list {
		for _, end := range [...]partition.ID{r.First, min(max(p, r.First), r.Last), r.Last} {
			if apart := int(min(end-p, p-end)); apart < least {
				nearest, least = end, apart
			}
		}
	}
	return nearest
}

// Equal reports whether both give the same partitions the same lists.
func (list Ranges) Equal(other Ranges) bool {
	return slices.EqualFunc(list, other, func(a, b Range) bool { return a.Span == b.Span && slices.Equal(a.Keepers, b.Keepers) })
}

// RangesIn returns the ranges whose lists begin in a view.
func RangesIn(known peer.Keepers) (ranges Ranges) {
	for _, span := range partition.StartingOn(known.Arc) {
		for p := int(span.First); p <= int(span.Last); {
			r, _ := RangeFrom(known, partition.ID(p))
			if p = int(r.Last) + 1; len(r.Keepers) > 0 && ranges.At(r.First) == nil {
				ranges = append(ranges, r)
			}
		}
	}
	slices.SortFunc(ranges, func(a, b Range) int { return cmp.Compare(a.First, b.First) })
	return ranges
}

// RangesOf returns the ranges whose list has the keeper id.
func RangesOf(known peer.Keepers, id ring.ID) Ranges {
	return slices.DeleteFunc(RangesIn(known), func(r Range) bool { return !Includes(r.Keepers, id) })
}

// Core is the keepers of a complete preference list that are on their block's list too, wherever that begins.
func Core(list []peer.Info) []peer.Info {
	if len(list) < peer.WindowSize {
		return list
	}
	return list[halfBlock : peer.WindowSize-halfBlock]
}

// Voters orders a key's preference list for a put that has its holders: those, the core, and then the rest.
func Voters(key blob.Key, list, holders []peer.Info) []peer.Info {
	first := slices.Concat(holders, Rank(key, Core(list), holders, len(list)))
	return append(first, Rank(key, list, first, len(list))...)
}

// Audited returns a keeper's share of the ring, for work that needs the key records and is to be done once. A partition falls
// to the first keeper of its preference list if that has the records, and else to its leader.
func Audited(known peer.Keepers, id ring.ID) (spans []partition.Span) {
	for _, r := range RangesOf(known, id) {
		for p := int(r.First); p <= int(r.Last); {
			span, auditor := partition.Span{First: partition.ID(p), Last: partition.ID(p)}, r.Keepers[0].ID
			if first := known.From(span.First.Start(), 1); len(first) > 0 && known.Arc.Contains(span.First.Start()) {
				if span.Last = min(r.Last, partition.LedFrom(span.First, first[0].ID).Last); Includes(r.Keepers, first[0].ID) {
					auditor = first[0].ID
				}
			}
			switch last := len(spans) - 1; {
			case auditor != id:
			case last >= 0 && int(spans[last].Last)+1 == p:
				spans[last].Last = span.Last
			default:
				spans = append(spans, span)
			}
			p = int(span.Last) + 1
		}
	}
	return spans
}
