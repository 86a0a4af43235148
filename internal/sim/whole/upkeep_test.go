package whole

import (
	"testing"

	"driftwood/internal/mux"
	"driftwood/internal/rpc"
)

func TestABodyForgivesRepairsCallsButNoPullThatBroughtNothing(t *testing.T) {
	var kinds []label
	for _, kind := range []rpc.Kind{rpc.List, rpc.Copy, rpc.Heartbeat} {
		kinds = append(kinds, labelOf(mux.Storage, []byte{byte(kind)}))
	}
	for _, c := range []struct{ keys, bodies, want int64 }{
		{0, 0, 0}, {0, 500_000, 300}, {1000, 0, 1000}, {1000, 500_000, 1300}, {0, 100, 100},
	} {
		minute := traffic{kinds: [maxKinds]int32{5000, 300, 70}, keys: c.keys, bodies: c.bodies}
		if all, forgiven := minute.total(kinds); all != 5370 || forgiven != c.want {
			t.Errorf("%+v: %d of %d bytes are forgiven", c, forgiven, all)
		}
	}
}
