//go:build unix

package main

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestAReplacedFileKeepsItsModeAndOwner(t *testing.T) {
	path := filepath.Join(t.TempDir(), "shared")
	os.WriteFile(path, nil, 0o600)
	os.Chmod(path, 0o666)
	os.Chown(path, 1234, 1234) // which only root may
	before, _ := os.Stat(path)
	if err := save(path, []byte("new")); err != nil {
		t.Fatal(err)
	}
	after, _ := os.Stat(path)
	if was, is := before.Sys().(*syscall.Stat_t), after.Sys().(*syscall.Stat_t); after.Mode() != 0o666 || is.Uid != was.Uid || is.Gid != was.Gid {
		t.Errorf("it has become %v, of %d:%d", after.Mode(), is.Uid, is.Gid)
	}
}
