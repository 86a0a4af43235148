package runnote

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/sys/unix"

	"driftwood/internal/host"
	"driftwood/internal/host/fileid"
)

// IsInMemory reports whether a folder is known to have no disk.
func IsInMemory(dir string) bool {
	var folder unix.Statfs_t
	return unix.Statfs(dir, &folder) == nil && folder.Type == unix.TMPFS_MAGIC
}

// OpenMemory claims a node's Memory. It has what the last process left only if that is to be kept.
func OpenMemory(dir, node string, size int, keep bool) (_ *Memory, err error) {
	if !IsInMemory(dir) {
		return nil, fmt.Errorf("%s is not in memory: %w", dir, errors.ErrUnsupported)
	}
	file, err := claim(dir, node+".sessions")
	if err != nil {
		return nil, err
	}
	mapped, err := mapFile(file, sha256.Size+size, keep)
	if err != nil {
		return nil, errors.Join(err, file.Truncate(0), file.Close())
	}
	return &Memory{bytes: mapped[sha256.Size:], close: func() error { return errors.Join(unix.Munmap(mapped), file.Close()) }}, nil
}

func mapFile(file *os.File, size int, keep bool) ([]byte, error) {
	expected, err := sealOf(file)
	if err != nil {
		return nil, err
	}
	// All its pages are taken now, since a write to one that finds the folder full would fail.
	if err := unix.Fallocate(int(file.Fd()), 0, 0, int64(size)); err != nil {
		return nil, err
	}
	mapped, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	var unsealed error
	if !unlessCutShort(func() { unsealed = sealAnew(file, mapped, keep && bytes.HasPrefix(mapped, expected)) }) {
		unsealed = io.ErrUnexpectedEOF
	}
	if unsealed != nil {
		return nil, errors.Join(unsealed, unix.Munmap(mapped))
	}
	return mapped, nil
}

func sealAnew(file *os.File, mapped []byte, keep bool) error {
	if !keep {
		clear(mapped)
	}
	// The first write to each page may count as a change of the file, so all of those are made before it is sealed.
	copy(mapped, bytes.Clone(mapped))
	seal, err := sealOf(file)
	copy(mapped, seal)
	return err
}

func sealOf(file *os.File) ([]byte, error) {
	var stat unix.Stat_t
	boot, bootErr := host.Boot()
	identity, idErr := fileid.Of(file)
	err := errors.Join(bootErr, idErr, unix.Fstat(int(file.Fd()), &stat))
	sum := sha256.Sum256(fmt.Append(nil, boot, identity, stat.Size, stat.Ctim.Nano()))
	return sum[:], err
}
