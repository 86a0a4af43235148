package fetch

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"driftwood/internal/blob"
	"driftwood/internal/course/manifest"
)

// The user may save a file at any moment. So one that was found to be a fetch's is first moved to a passing name, which
// no editor knows, and is deleted only if it is unchanged there.

const passingSuffix = ".swap"

func passingName(path string) string {
	return filepath.Join(filepath.Dir(path), manifest.ReservedPrefix+rand.Text()+passingSuffix)
}

// checked is a variable so that a test can save a file just after it was looked at.
var checked = func(path string) {}

// These are variables so that a test can play a disk that lacks some.
var renameAtOnce, linkName, rename = renameAs, (*os.Root).Link, (*os.Root).Rename

// takePlace gives its name to a file whose bytes are safe.
func (d *download) takePlace() error {
	d.naming.Lock()
	defer d.naming.Unlock()
	if err := d.order.check(); err != nil {
		return err
	}
	for {
		old, err := d.keepUsersFile(d.path, d.entry.Sum)
		if err != nil {
			return err
		}
		checked(d.path)
		d.ledger.note(written{d.path, d.entry.Sum})
		if old != nil {
			if err := d.pass(); err != nil {
				return err
			}
			if renameAtOnce(exchanging, d.root, d.partial, d.path) == nil {
				return d.dispose(d.partial, d.path, old)
			}
			if err := d.discard(d.path, old); err != nil && !errors.Is(err, fs.ErrNotExist) { // this disk cannot exchange names
				return err
			}
		}
		if err := d.takeFreeName(); !errors.Is(err, fs.ErrExist) || !exists(d.root.FS(), d.path) {
			return d.blameName(err, d.partial)
		}
	}
}

// pass moves the file to a passing name.
func (d *download) pass() error {
	passing := passingName(d.path)
	err := d.root.Rename(d.partial, passing)
	if err == nil {
		d.partial, d.private = passing, true
	}
	return err
}

// takeFreeName fails with fs.ErrExist if the name is taken. Where a rename always replaces, a link sees to that.
func (d *download) takeFreeName() error {
	if err := renameAtOnce(notReplacing, d.root, d.partial, d.path); err == nil || errors.Is(err, fs.ErrExist) {
		return err
	}
	if err := d.pass(); err != nil { // or a kill could leave the file a second name that a later fetch writes to
		return err
	}
	if linkName(d.root, d.partial, d.path) == nil {
		return d.root.Remove(d.partial)
	}
	return d.renameIfFree(d.partial, d.path)
}

// renameIfFree fails with fs.ErrExist if the name is taken. Where the disk cannot see to that, it looks just before.
func (j *job) renameIfFree(from, to string) error {
	if err := renameAtOnce(notReplacing, j.root, from, to); err == nil || errors.Is(err, fs.ErrExist) {
		return err
	}
	if exists(j.root.FS(), to) {
		return fs.ErrExist
	}
	return rename(j.root, from, to)
}

// discard removes the file that was found at path. If the user has saved another there since, that is set aside.
func (j *job) discard(path string, found fs.FileInfo) error {
	checked(path)
	passing := passingName(path)
	if err := j.root.Rename(path, passing); err != nil {
		return err
	}
	return j.dispose(passing, path, found)
}

// dispose is discard for a file that has been moved to a passing name.
func (j *job) dispose(passing, path string, found fs.FileInfo) error {
	if j.isUnchanged(passing, found) {
		return j.root.Remove(passing)
	}
	return j.setAside(passing, path, false)
}

// isUnchanged goes by size and date. Some disks number a file anew when it is renamed.
func (j *job) isUnchanged(path string, before fs.FileInfo) bool {
	now, err := j.root.Lstat(path)
	return err == nil && now.Size() == before.Size() && now.ModTime().Equal(before.ModTime())
}

// sweep finishes with the files that a killed fetch has left under passing names.
func (j *job) sweep(folder string) {
	entries, _ := fs.ReadDir(j.root.FS(), filepath.ToSlash(folder)) // its sync will fail too
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), manifest.ReservedPrefix) || !strings.HasSuffix(entry.Name(), passingSuffix) {
			continue
		}
		path := filepath.Join(folder, entry.Name())
		if info, _ := j.existing(path); info != nil {
			if sum, ok := j.sumOf(path, info); ok && (hasMark(info, sum) || j.ledger.hasBytes(sum)) {
				_ = j.root.Remove(path) // the next fetch tries again
			}
		}
	}
}

// clearForFolder takes away a file that this edition lacks, since a folder needs its name.
func (j *job) clearForFolder(path string) error {
	info, err := j.existing(path)
	if err := cmp.Or(err, j.checkMayChange(path)); err != nil || info == nil {
		return err
	}
	if j.prunes && j.isAsFetched(path, info, blob.KeyOf(nil)) {
		return j.discard(path, info)
	}
	return j.setAside(path, path, false)
}

// isFolderInTree reports whether a file of a tree is to take the place of a folder, as in a new edition.
func (j *job) isFolderInTree(path string) bool {
	info, err := j.root.Lstat(path)
	return err == nil && info.IsDir() && j.isTree
}

// keepUsersFile moves aside what is at path, unless nothing would be lost with it: that it returns. sum is that of the bytes to come.
func (j *job) keepUsersFile(path string, sum blob.Key) (left fs.FileInfo, _ error) {
	isFolder := j.isFolderInTree(path)
	if isFolder && j.prunes && j.dissolve(path) {
		return nil, nil
	}
	if !isFolder {
		if info, err := j.existing(path); info == nil || info.Size() == 0 || j.isAsFetched(path, info, sum) {
			return info, err
		}
	}
	return nil, j.setAside(path, path, isFolder)
}

// setAside moves what is at from to the first free NAME.~N~ of path.
func (j *job) setAside(from, path string, isFolder bool) error {
	folder, name := filepath.Split(path)
	name = strings.ToValidUTF8(name[:min(len(name), 240)], "") // with room for the number
	for n := 1; ; n++ {
		aside := fmt.Sprintf("%s%s.~%d~", folder, name, n)
		switch err := j.moveToFreeName(from, aside, isFolder); {
		case errors.Is(err, fs.ErrExist):
		case errors.Is(err, fs.ErrNotExist): // another fetch has moved it
			return nil
		case err != nil:
			return err
		default:
			j.notify(Kept, aside)
			return nil
		}
	}
}

// moveToFreeName fails with fs.ErrExist if the name is taken. A file's rename would replace what another fetch
// has just put there, so the name is first made this one's own.
func (j *job) moveToFreeName(path, name string, isFolder bool) error {
	if isFolder {
		return j.renameIfFree(path, name)
	}
	claim, err := j.root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	claim.Close()
	if err = j.root.Rename(path, name); err != nil {
		_ = j.root.Remove(name)
	}
	return err
}
