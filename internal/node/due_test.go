package node

import (
	"testing"
	"testing/synctest"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/due"
	"driftwood/internal/peer"
)

func TestAListingAndASearchForCopiesGoByTheirCallsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &Node{loop: &loop{}, stopping: t.Context()}
		n.loop.line.join(func(peer.Time) {}) // which nobody serves, so no call is answered
		ctx, began := due.Start(t.Context()), time.Now()
		time.Sleep(5 * time.Second)
		_, unlisted := n.List(ctx, blob.Key{})
		_, unfound := n.Where(ctx, blob.Key{})
		if took := time.Since(began); unlisted == nil || unfound == nil || took > 10*time.Second {
			t.Errorf("after %v: %v, %v", took, unlisted, unfound)
		}
	})
}
