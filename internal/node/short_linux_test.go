package node

import (
	"net/netip"
	"slices"
	"syscall"
	"testing"

	"driftwood/internal/host"
)

// It runs beside no other test, since the limit is the whole process's.
func TestANodeWithoutDescriptorsDoesNotThinkThatItHasMoved(t *testing.T) {
	addresses, err := host.Addresses()
	var limit syscall.Rlimit
	if err != nil || len(addresses) == 0 || syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		t.Skip("this machine does not tell its addresses or its limits")
	}
	h := housekeeper{Node: &Node{config: Config{Listen: netip.MustParseAddrPort("0.0.0.0:0")}, loop: &loop{halted: true}}, addresses: addresses}
	syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: limit.Max})
	h.watchNetwork()
	syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit)
	if !slices.Equal(h.addresses, addresses) {
		t.Errorf("it has moved from %v to %v", addresses, h.addresses)
	}
}
