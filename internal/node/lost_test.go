package node

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
)

func TestANodeThatHasLostTheRingSaysSo(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for half a minute of silence")
	}
	f := newFleet(t).grow(2)
	if troubles := f.nodes[0].Status().Troubles; slices.Contains(troubles, "alone") {
		t.Fatal(troubles)
	}
	f.cutPower(f.nodes[1])
	f.eventually(func() error {
		if troubles := f.nodes[0].Status().Troubles; !slices.Contains(troubles, "alone") {
			return fmt.Errorf("its troubles are %v", troubles)
		}
		return nil
	})
}

func TestARunningNodeTakesUpANewJoinList(t *testing.T) {
	f := newFleet(t).grow(1)
	config := f.config()
	join := config.Join
	config.Join = []netip.AddrPort{netip.AddrPortFrom(f.ip, 1)}
	f.start(config).SetJoin(join)
	f.eventually(f.checkRing)
}
