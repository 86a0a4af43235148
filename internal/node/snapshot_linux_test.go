package node

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"driftwood/internal/peer"
)

func TestASnapshotThatTheKernelReportsIsAReboot(t *testing.T) {
	f := newFleet(t)
	config := f.config()
	config.RunDir, config.KernelRoot = t.TempDir(), t.TempDir()
	path := filepath.Join(config.KernelRoot, "dev", "kmsg")
	f.must(os.Mkdir(filepath.Dir(path), 0o700))
	f.must(unix.Mkfifo(path, 0o600))
	log, err := os.OpenFile(path, os.O_RDWR, 0)
	f.must(err)
	defer log.Close()
	const kernel, user = 5, 13
	report := func(priority, number int) {
		fmt.Fprintf(log, "%d,%d,5140900,-;random: crng reseeded due to virtual machine fork\n", priority, number)
	}
	n := f.start(config)
	startAfter := func(priority, number int, want string) {
		t.Helper()
		f.eventually(func() (err error) {
			n.loop.enter(func(peer.Time) { err = demand(n.journal.syncs > 0, "it has left no note") })
			return err
		})
		f.must(n.Close())
		report(priority, number)
		if n = f.start(config); n.Status().Start != want {
			t.Errorf("after record %d it is a %s", number, n.Status().Start)
		}
	}
	startAfter(user, 700, "restart")

	f.must(n.Drain())
	report(kernel, 701)
	select {
	case <-n.Moved():
	case <-time.After(patience):
		t.Fatal("it runs on")
	}
	n, err = n.Reopen(config)
	f.must(err)
	if f.adopt(n); n.Status().Start != "reboot" {
		t.Error("it has kept its votes")
	} else if !n.Status().Draining {
		t.Error("it has given up its drain")
	}
	startAfter(kernel, 701, "restart")
	startAfter(kernel, 702, "reboot")
}
