package runnote

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"driftwood/internal/host/fileid"
)

func TestANoteFromBeforeAnchorsIsReadUntilTheFolderHasOne(t *testing.T) {
	dir, copied := t.TempDir(), t.TempDir()
	path := filepath.Join(dir, "node.note")
	var stat unix.Statx_t
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	check(t, err, os.WriteFile(path, nil, 0o600), unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &stat))
	sum := sha256.Sum256(fmt.Appendf(boot, "%d %d %d %d %dvote", stat.Dev_major, stat.Dev_minor, stat.Ino, stat.Btime.Sec, stat.Btime.Nsec))
	check(t, os.WriteFile(path, append([]byte("\x04vote"), sum[:]...), 0o600), os.CopyFS(copied, os.DirFS(dir)))
	for _, c := range []struct {
		dir    string
		anchor fileid.ID
		want   string
	}{{dir, "", "vote"}, {dir, "anchor", ""}, {copied, "", ""}} {
		f, left, err := Open(c.dir, "node", c.anchor)
		check(t, err)
		if check(t, f.Close()); string(left) != c.want {
			t.Errorf("%+v: it reads %q", c, left)
		}
	}
}
