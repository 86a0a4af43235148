package link

import (
	"net/netip"
	"testing"

	"driftwood/internal/peer"
)

func TestADatagramByTCPCostsItsSegmentAndTheAcknowledgement(t *testing.T) {
	if cost := Cost(netip.AddrPortFrom(peer.StandIns.Addr().Next(), 1), nil); cost < 2*52 {
		t.Errorf("it costs %d", cost)
	}
}
