package antientropy

import (
	"driftwood/internal/peer"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/partition"
)

// All the newcomers to a list pull from its leader. One that lacks much first fetches ahead from other members, and so leaves the leader
// only what those lacked. Nothing rests on a fetch: the pull ends as any other does, when this node has every key that its own source had.

const (
	// leastFetched is the fewest records that are worth the risk of a call to a member that is gone.
	leastFetched = 32
	// partFetched is about a second's worth of records. So many more are worth a further member.
	partFetched = 32_000
)

// fetchesFor divides a pull's span among its source's fellows, if it lacks much.
func (p *Puller) fetchesFor(whole *pull) (fetches []*pull) {
	lacking := int(whole.Keys.Count) - int(p.index.Count(whole.Span.Arc()))
	if whole.Fellows == nil || lacking < leastFetched || p.has(func(other *pull) bool { return other.depth == keyset.KeysAlone && whole.overlaps(other) }) {
		return nil
	}
	fellows := whole.Fellows()
	parts := min(len(fellows), maxCalling, 1+lacking/partFetched, whole.Span.Len())
	border := func(part int) partition.ID { return whole.Span.First + partition.ID(part*whole.Span.Len()/parts) }
	for i, fellow := range fellows[:parts] {
		var expected keyset.Digest
		if parts == 1 {
			expected = whole.Keys
		}
		from := Source{Contact: fellow, Span: partition.Span{First: border(i), Last: border(i+1) - 1}, Priority: whole.Priority}
		fetch := newPull(from, keyset.KeysAlone, expected, func(peer.Time, bool) {})
		fetch.aheadOf, fetch.freshAt, fetch.startAt = whole, whole.freshAt, whole.startAt
		fetches = append(fetches, fetch)
	}
	return fetches
}

// isFetch reports whether nobody waits for a pull itself. It then ends wherever another would wait.
func (next *pull) isFetch() bool { return next.aheadOf != nil }

// isOfSource reports whether an answer is from the index that a pull is to take over. Any will do for a fetch.
func (next *pull) isOfSource(serial uint32) bool { return serial == next.Serial || next.isFetch() }

// isAwaited reports whether a pull is of the keys of some of a span, and a node waits for it.
func (next *pull) isAwaited(by peer.Contact, span partition.Span) bool {
	return next.depth == keyset.KeysAlone && !next.isFetch() && next.ID == by.ID && next.Span.Overlaps(span)
}
