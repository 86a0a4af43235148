package placement

import (
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/replica/names"
	"driftwood/internal/ring"
)

func TestDigestsTellAliasesApart(t *testing.T) {
	var here, there names.Set
	here.Add(Alias(blob.KeyOf([]byte("one"))))
	there.Add(Alias(blob.KeyOf([]byte("another"))))
	if here.Digest(ring.Whole) == there.Digest(ring.Whole) {
		t.Error("two keepers with different aliases would merge ledgers without copying them")
	}
}

// In a small network one clerk's slices can hold both a key and its alias.
func TestDigestsTellAKeyFromItsAlias(t *testing.T) {
	one, other := blob.KeyOf([]byte("one")), blob.KeyOf([]byte("another"))
	all := []blob.Key{one, Alias(one), other, Alias(other)}
	seen := map[names.Digest]int{}
	for subset := range 1 << len(all) {
		var digest names.Digest
		for i, name := range all {
			if subset&(1<<i) != 0 {
				digest = digest.With(name)
			}
		}
		if earlier, alike := seen[digest]; alike {
			t.Errorf("the subsets %04b and %04b have one digest", earlier, subset)
		}
		seen[digest] = subset
	}
}
