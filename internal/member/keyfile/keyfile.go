// Package keyfile keeps credentials and other small secrets in files that only their owner can read,
// and that are either whole or absent.
package keyfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"syscall"

	"driftwood/internal/host/textfile"
	"driftwood/internal/member"
)

// Load reads a credential. Its errors are fit to show as they are.
func Load(path string) (member.Credential, error) {
	const remedy = "get one with `driftwood join TOKEN`, or with `driftwood authority issue DIR --campus NAME --out FILE`"
	text, err := textfile.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		return member.Credential{}, fmt.Errorf("there is no credential at %s: %s", path, remedy)
	}
	if err != nil {
		return member.Credential{}, fmt.Errorf("cannot read the credential: %w: check the path and its permissions", err)
	}
	credential, err := member.ParseCredential(text)
	if err != nil {
		return member.Credential{}, fmt.Errorf("cannot use %s: %w: restore it if you can, since a new one cannot publish its courses; or else move it aside, and %s", path, err, remedy)
	}
	return credential, nil
}

// Save writes a credential, in place of whatever was at path.
func Save(path string, credential member.Credential) error {
	if err := Replace(path, credential.Marshal()); err != nil {
		return fmt.Errorf("cannot write the credential to %s: %w", path, err)
	}
	return nil
}

// SaveNew writes a credential where there is no file.
func SaveNew(path string, credential member.Credential) error {
	if err := Create(path, credential.Marshal()); err != nil {
		return fmt.Errorf("cannot write the credential to %s: %w", path, err)
	}
	return nil
}

// Vacate makes sure that nothing is at path. It removes an empty file, and sets a credential of another network aside.
func Vacate(path string, network member.Network) error {
	info, err := os.Lstat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return fmt.Errorf("cannot write the credential: %w", err)
	case !info.Mode().IsRegular():
	case info.Size() == 0:
		return os.Remove(path)
	default:
		if old, err := Load(path); err == nil && old.Network != network {
			return os.Rename(path, path+"."+old.ID.String())
		}
	}
	return fmt.Errorf("%s exists, and may be a node's only identity: name another file, or move it aside first", path)
}

// Replace writes a file, in place of whatever was at path.
func Replace(path string, content []byte) error { return write(path, content, os.Rename) }

// Create writes a file, or fails with fs.ErrExist. Of several processes that race, one wins.
func Create(path string, content []byte) error { return write(path, content, claim) }

// claim gives a file a name that must be free. FAT and exFAT have no links, so there an empty file holds
// the name for a moment. If a crash leaves that behind, Vacate removes it.
func claim(from, to string) error {
	err := os.Link(from, to)
	if err == nil || errors.Is(err, fs.ErrExist) {
		return err
	}
	holder, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(holder.Close(), os.Rename(from, to))
}

func write(path string, content []byte, publish func(from, to string) error) error {
	folder := filepath.Dir(path)
	if err := os.MkdirAll(folder, 0o700); err != nil {
		return err
	}
	temp, err := os.CreateTemp(folder, ".new-*")
	if err != nil {
		return err
	}
	defer os.Remove(temp.Name())
	_, err = temp.Write(content)
	if err := errors.Join(err, temp.Sync(), temp.Close()); err != nil {
		return err
	}
	if err := publish(temp.Name(), path); err != nil {
		return err
	}
	return SyncFolder(folder)
}

// SyncFolder makes the names of the new files in a folder outlast a crash, wherever folders can be synced.
func SyncFolder(folder string) error {
	dir, err := os.Open(folder)
	if err == nil {
		err = errors.Join(dir.Sync(), dir.Close())
	}
	// Windows and write-only folders deny it, and some network file systems lack the call.
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, errors.ErrUnsupported) || errors.Is(err, syscall.EINVAL) || runtime.GOOS == "windows" {
		return nil
	}
	return err
}
