package node

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"driftwood/internal/disk/vfs"
)

func TestAFileSystemWithoutBirthsKeepsTheLockAndTheNote(t *testing.T) {
	f, dir := newFleet(t), t.TempDir()
	if err := unix.Mount("none", dir, "ramfs", 0, ""); err != nil {
		t.Skip("needs the right to mount: ", err)
	}
	t.Cleanup(func() { unix.Unmount(dir, unix.MNT_DETACH) })
	config := f.config()
	config.Disk, config.DataDir, config.RunDir = nil, filepath.Join(dir, "data"), filepath.Join(dir, "run")
	data, err := claimFolder(config)
	f.must(err)
	defer data.close()

	run := openRunFolder(config, data.fs, "")
	run.bind(replaceRunFile(data.fs))
	notes, _ := filepath.Glob(config.RunDir + "/*")
	for _, name := range append(notes, filepath.Join(config.DataDir, vfs.LockFile)) {
		var before, after unix.Stat_t
		f.must(unix.Stat(name, &before))
		f.eventually(func() error {
			f.must(os.Chmod(name, 0o600), unix.Stat(name, &after))
			return demand(after.Ctim != before.Ctim, "the file system's clock has not moved")
		})
	}
	if err := data.check(); err != nil {
		t.Error("after a chmod:", err)
	}
	f.must(run.Write([]byte("note")), run.close())
	run = openRunFolder(config, data.fs, "")
	defer run.close()
	if string(run.left) != "note" {
		t.Errorf("the next process reads %q", run.left)
	}
}
