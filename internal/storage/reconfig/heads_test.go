package reconfig

import (
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/storage/neighbours"
	"driftwood/internal/storage/quorum"
)

func TestALeaderThatHasLongSoughtTheFoundersConfigurationDoesNotWaitForHeadsAgain(t *testing.T) {
	const now, sought = time.Hour, 5 * neighbours.TurnTime
	l := leader{fetching: wait{since: now - sought}}
	founders, full := quorum.Config{Members: make([]quorum.Member, 1)}, quorum.Config{Members: make([]quorum.Member, peer.WindowSize)}
	if passed := now - l.turnsFrom(now, founders); passed != sought-neighbours.TurnTime {
		t.Errorf("%v of the turns have passed", passed)
	}
	if l.turnsFrom(now, full) != now {
		t.Error("a configuration that takes puts can wait for its heads")
	}
}
