package keepers

import (
	"slices"
	"testing"

	"driftwood/internal/peer"
)

func TestADrainedKeeperIsNamedThoughAnotherHasItsFingerprint(t *testing.T) {
	gone := drained{{Contact: peer.Contact{ID: 7}}}
	same := fingerprints(gone, 1)[0]
	if places := gone.among([]uint16{same, same + 1, same}, 1); !slices.Equal(places, []byte{0, 2}) {
		t.Errorf("it names the places %v", places)
	}
}
