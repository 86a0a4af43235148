package keyindex

import (
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/ring"
	"driftwood/internal/storage/keyset"
)

// While puts come in, two keepers seldom have the same keys at the same instant. Most often one has only heard of a few
// sooner, and need not search the other's records for what it might lack.

const (
	// maxLatest keys are remembered in the order in which they came, and at times twice as many.
	maxLatest = 512
	// maxOvertaken is among how many of an arc's latest keys the order may differ from one keeper to another.
	maxOvertaken = 4
)

// Latest is the keys that an index has taken last.
type Latest struct {
	keys    []blob.Key
	records *keyset.Table[entry]
}

func (l *Latest) add(key blob.Key) {
	if len(l.keys) == 2*maxLatest {
		l.keys = slices.Delete(l.keys, 0, maxLatest)
	}
	l.keys = append(l.keys, key)
}

// IsAheadOf reports whether a digest stands for this node's records on an arc, less some of the latest. That proves that it has them all.
func (l *Latest) IsAheadOf(arc ring.Arc, depth keyset.Depth, theirs keyset.Digest) bool {
	ahead := int(l.records.Count(arc)) - int(theirs.Count)
	if ahead <= 0 || ahead > len(l.keys) {
		return false
	}
	type candidate struct {
		key  blob.Key
		hash uint64
	}
	var latest []candidate // the last first
	for _, key := range slices.Backward(l.keys) {
		if arc.Contains(key.Position()) && len(latest) < ahead+maxOvertaken/2 {
			e, _ := l.records.Get(key)
			latest = append(latest, candidate{key, keyset.HashAt(depth, e)})
		}
	}
	var without func(sum keyset.Sum, candidates []candidate, count int) bool
	without = func(sum keyset.Sum, candidates []candidate, count int) bool {
		if count == 0 || count > len(candidates) {
			return count == 0 && sum.Digest() == theirs
		}
		less := sum
		less.Remove(candidates[0].key, candidates[0].hash)
		return without(less, candidates[1:], count-1) || count <= maxOvertaken && without(sum, candidates[1:], count)
	}
	return without(l.records.Sum(arc, depth), latest, ahead)
}
