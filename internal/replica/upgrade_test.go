package replica

import (
	"testing"

	"driftwood/internal/blob"
)

func TestAStoreOrderOfTheFirstReleaseIsStillUnderstood(t *testing.T) {
	key := blob.Key{1}
	const size, noSources = 100, 0
	if got, ok := decode[order](append(key[:], size, noSources)); !ok || got.key != key || got.size != size || got.standIn {
		t.Errorf("read %+v, %t", got, ok)
	}
}
