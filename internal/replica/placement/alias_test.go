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
