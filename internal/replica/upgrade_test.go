package replica

import (
	"math"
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

func TestACensusThatIsSilentOnLossesReportsNone(t *testing.T) {
	const length, bits, noStrays, noFlags = 1, 1, 0, 0
	if got, ok := decode[census]([]byte{length, bits, noStrays, noFlags}); !ok || !got.has(0) || got.intact != math.MaxUint32 {
		t.Errorf("read %+v, %t", got, ok)
	}
}
