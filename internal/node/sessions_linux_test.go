package node

import (
	"os"
	"testing"

	"driftwood/internal/link"
	"driftwood/internal/peer"
)

func TestALabKeepsItsSessionsAcrossARestartButNotAReboot(t *testing.T) {
	f := newFleet(t)
	n := f.thirdOnARealDisk()
	config := n.config
	var err error
	config.AlwaysOn = true
	config.RunDir, err = os.MkdirTemp("/dev/shm", "driftwood-test-")
	f.must(err, n.Close())
	t.Cleanup(func() { os.RemoveAll(config.RunDir) })
	run := func() (stats link.Stats) {
		n := f.start(config)
		f.put(n, randomBlob(10))
		n.loop.enter(func(peer.Time) { stats = n.core.Link.Stats() })
		f.must(n.Close())
		return stats
	}
	run()
	if stats := run(); stats.Resumed < 2 {
		t.Errorf("after a restart: %+v", stats)
	}
	f.must(os.RemoveAll(config.RunDir))
	if stats := run(); stats.Resumed > 0 {
		t.Errorf("after a reboot: %+v", stats)
	}
}
