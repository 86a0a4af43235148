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
