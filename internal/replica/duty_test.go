package replica

import (
	"testing"
	"time"
)

func TestALaptopWithNoViewYetWaitsBeforeItStores(t *testing.T) {
	b := newBench(nil)
	b.keepers, b.now = nil, time.Minute
	b.node.Start(b.now, Boot{})
	if b.run(leastPatience - time.Second); b.node.Stats().Role.Keeper {
		t.Error("it became a keeper before it could know of any other")
	}
	if b.run(leastPatience + idleBeatPeriod); !b.node.Stats().Role.Keeper {
		t.Error("it did not become a keeper, though there is none")
	}
}

// largeFleet is an overlay whose first view of the keepers has only two of them.
type largeFleet struct{ *bench }

func (largeFleet) Population() float64 { return 60_000 }

func TestANewcomerToALargeFleetStoresAtOnceOnlyIfOtherLaptopsDo(t *testing.T) {
	for _, stable := range []bool{true, false} {
		b := newBench(nil)
		b.node.Overlay, b.keepers = largeFleet{b}, b.keepers[1:3]
		b.keepers[0].Stable, b.keepers[1].Stable = true, stable
		b.node.Start(0, Boot{})
		if b.run(time.Second); b.node.Stats().Role.Keeper == stable {
			t.Errorf("beside keepers that are all stable: %t, it is a keeper: %t", stable, stable)
		}
	}
}
