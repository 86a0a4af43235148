package keyindex

import (
	"math/rand/v2"
	"testing"

	"driftwood/internal/peer"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/storage/wal"
)

type noDisk struct{}

func (noDisk) Append([]byte)               {}
func (noDisk) Rewrite([][]byte)            {}
func (noDisk) Sync(func(peer.Time, error)) {}

// It is then not even the heir of the member that it was, and a second write-off used to be needed.
func TestANodeThatResignsAndThenFindsItsDiskOldStillHandsOff(t *testing.T) {
	x := New(&env.Env{Rand: rand.New(rand.NewPCG(1, 2))}, wal.New(noDisk{}))
	x.Open(true)
	x.Resign()
	x.reset()
	next := quorum.Config{ConfigID: quorum.ConfigID{Epoch: 2}, Members: []quorum.Member{x.Member}, Open: true}
	x.Amend(partition.Everything, func(h quorum.History) quorum.History { return h.With(next) })
	if active := x.Vote(0).History.Active; len(active) != 1 {
		t.Errorf("still active are %v", active)
	}
}
