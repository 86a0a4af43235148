package blobs

import (
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/env"
)

func TestOnlyAPutInLineGetsTheTimeOfOtherPuts(t *testing.T) {
	const othersMoved = 5 * time.Second
	for obstacle, want := range map[env.Obstacle]peer.Time{env.NoObstacle: othersMoved + timeLimit, env.NoObstacle + 1: timeLimit} {
		p := &put{Service: new(Service), size: 2 * chainAbove, obstacle: obstacle}
		p.Env, p.uplink.movedAt = &env.Env{Peers: new(rpc.Peers)}, othersMoved
		p.followLine(othersMoved)
		if got := p.deadline(); got != want {
			t.Errorf("with obstacle %d its deadline is %v, want %v", obstacle, got, want)
		}
	}
}
