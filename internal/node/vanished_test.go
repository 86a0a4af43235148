package node

import (
	"os"
	"path/filepath"
	"sync"
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/disk"
	"driftwood/internal/peer"
	"driftwood/internal/storage/outage"
)

// A file that an audit has indexed is no stray, but the inventory lacks it until the audit has entered the layers with its news.
func TestNoWipeIsApprovedWhileAnAuditHasNews(t *testing.T) {
	f, data := newFleet(t), randomBlob(100)
	n := f.thirdOnARealDisk()
	judge := func() outage.Obstacle {
		verdict := make(chan outage.Obstacle, 1)
		n.loop.enter(func(now peer.Time) { n.judgeFiles(now, func(_ peer.Time, o outage.Obstacle) { verdict <- o }) })
		return <-verdict
	}
	if obstacle := judge(); obstacle != outage.NoObstacle {
		t.Fatalf("an empty store has the obstacle %v", obstacle)
	}

	hasNews, mayTell, enter := make(chan struct{}), make(chan struct{}), n.shelf.Enter
	defer close(mayTell)
	announce := sync.OnceFunc(func() { close(hasNews) })
	n.shelf.Enter = func(call func(peer.Time)) {
		announce()
		<-mayTell
		enter(call)
	}
	f.must(os.WriteFile(filepath.Join(n.config.DataDir, "store", disk.CopyName(blob.KeyOf(data), int64(len(data)))), data, 0o600))
	_ = n.folder.store.CheckIndexed() // which finds the file, and so has an audit begin
	<-hasNews
	if judge() == outage.NoObstacle {
		t.Error("the files may be wiped, though one is in no inventory")
	}
}
