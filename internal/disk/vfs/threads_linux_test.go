package vfs

import (
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"golang.org/x/sys/unix"
)

// The limit is read once, so the test runs in a process of its own.
func TestASlowDiskHoldsNoMoreThreadsThanTheProcessMayHave(t *testing.T) {
	const limit, variable = 200, "DRIFTWOOD_TEST_THREADS"
	if os.Getuid() != 0 {
		t.Skip("any account but root may be over that limit already, and would be refused the test's own threads")
	}
	if os.Getenv(variable) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), variable+"=1")
		if out, err := child.CombinedOutput(); err != nil || !strings.Contains(string(out), "--- PASS") {
			t.Errorf("%v: %s", err, out)
		}
		return
	}
	if err := unix.Setrlimit(unix.RLIMIT_NPROC, &unix.Rlimit{Cur: limit, Max: limit}); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		mem := NewMem(1 << 20)
		w := Watch(mem)
		file, _ := w.Create("file")
		var waiting atomic.Int32
		defer mem.Hang(func(Op) bool { waiting.Add(1); return true })()
		for range limit {
			go file.Sync()
			go file.Size()
			go file.ReadAt(make([]byte, 1), 0)
		}
		if synctest.Wait(); waiting.Load() > limit*3/4 {
			t.Errorf("%d threads wait for the disk", waiting.Load())
		}
	})
}
