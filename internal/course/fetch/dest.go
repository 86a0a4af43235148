package fetch

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/course/manifest"
	"driftwood/internal/host/filelock"
)

// syncFile is a variable so that a test can see when it is called.
var syncFile = (*os.File).Sync

// partialName is as short for a long name as for any, and the same at each attempt.
func partialName(path string) string {
	folder, name := filepath.Split(path)
	return fmt.Sprintf("%s%s%.24s.part", folder, manifest.ReservedPrefix, blob.KeyOf([]byte(name)))
}

// open takes the partial file that an earlier fetch left, or else one that no other fetch can have.
// The file is renamed or removed before it is closed, so that its lock covers that too.
func (d *download) open() (err error) {
	mode := fs.FileMode(0o666)
	if d.entry.Kind == manifest.KindProgram {
		mode = 0o777
	}
	const anew = os.O_RDWR | os.O_CREATE | os.O_EXCL
	left, err := d.existing(d.partial)
	if err != nil {
		return err
	}
	if left == nil {
		d.file, err = d.root.OpenFile(d.partial, anew, mode)
	} else {
		d.file, err = d.root.OpenFile(d.partial, os.O_RDWR, 0)
	}
	if err == nil {
		if d.claim(left == nil) {
			return nil
		}
		d.file.Close()
	}
	d.partial, d.private = d.partial+"-"+rand.Text(), true
	d.file, err = d.root.OpenFile(d.partial, anew, mode)
	return err
}

// claim locks the open partial file, unless another fetch has it or another login has planted it.
func (d *download) claim(madeNow bool) bool {
	opened, err := d.file.Stat()
	if err != nil || !madeNow && (hasOtherNames(opened) || d.isPlanted(d.partial, opened)) {
		return false
	}
	if err := filelock.Lock(d.file); err != nil {
		if !errors.Is(err, filelock.ErrLocked) { // this disk has no locks
			_ = d.root.Remove(d.partial)
		}
		return false
	}
	named, _ := d.root.Lstat(d.partial)
	if !os.SameFile(opened, named) { // another has just finished it
		return false
	}
	d.resumable = named.Size()
	return true
}

// dropPartial removes what an interrupted fetch has left of a file, unless another is at work on it.
func (j *job) dropPartial(path string) {
	if left, _ := j.existing(partialName(path)); left == nil {
		return
	}
	if d := (&download{job: j, partial: partialName(path)}); d.open() == nil {
		d.private = true
		d.abandon()
	}
}

// isPlanted reports whether a file that was there already would stay another login's to change.
func (j *job) isPlanted(path string, file fs.FileInfo) bool {
	folder, err := j.root.Stat(filepath.Dir(path))
	return err != nil || isAnothers(file, folder)
}

// existing describes the file at path, or returns nil if there is none. Anything else there is an error.
func (j *job) existing(path string) (fs.FileInfo, error) {
	switch info, err := j.root.Lstat(path); {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case isNameError(err):
		return nil, errUnfitName
	case err == nil && !info.Mode().IsRegular():
		return nil, fmt.Errorf("%q is in the way, and is not a plain file: fetch to another place", filepath.Join(j.root.Name(), path))
	default:
		return info, err
	}
}

func (d *download) setDateAndMode() {
	now := time.Now()
	dated := now.Truncate(time.Second).Add(mark(d.entry.Sum))
	if dated.After(now) {
		dated = dated.Add(-time.Second)
	}
	// Without its mark it is only kept when it need not be.
	if d.isUnnamed() {
		_ = os.Chtimes(pathOf(d.file), time.Time{}, dated)
		return
	}
	_ = d.root.Chtimes(d.partial, time.Time{}, dated)
	d.allowRunning(d.partial, d.entry)
}

// mark is the fraction of a second in the date of a fetched file. It follows from the bytes, so a later fetch can tell with no
// record that nobody has changed them. It counts in the 100 ns that Windows keeps, and is never zero.
func mark(sum blob.Key) time.Duration {
	const step = 100 * time.Nanosecond
	return time.Duration(1+binary.BigEndian.Uint64(sum[:])%uint64(time.Second/step-1)) * step
}

func hasMark(file fs.FileInfo, sum blob.Key) bool {
	return time.Duration(file.ModTime().Nanosecond()) == mark(sum)
}

// folder makes a folder, in the place of a file if need be. Through a link, two paths of a tree could be one file.
func (j *job) folder(path string) error {
	j.naming.Lock()
	defer j.naming.Unlock()
	info, err := j.root.Lstat(path)
	if made := (written{path: path}); err != nil || !info.IsDir() || j.ledger.has(made) {
		j.ledger.note(made)
	}
	if err == nil && !info.IsDir() {
		if err := j.clearForFolder(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if err := j.root.MkdirAll(path, 0o777); err != nil {
		return j.blameName(err, filepath.Dir(path))
	}
	j.noteIfEmpty(path)
	return nil
}

// allowRunning gives a program the right to run that its bytes, being on the disk already, may lack.
func (j *job) allowRunning(path string, entry manifest.Entry) (changed bool) {
	if entry.Kind != manifest.KindProgram || runtime.GOOS == "windows" {
		return false
	}
	info, err := j.root.Lstat(path)
	return err == nil && info.Mode()&0o100 == 0 && j.root.Chmod(path, info.Mode()|info.Mode()&0o444>>2) == nil // some disks have no modes
}

// isAsFetched reports whether nothing would be lost with a file: it has the bytes to come, or those that a fetch gave it.
func (j *job) isAsFetched(path string, info fs.FileInfo, toCome blob.Key) bool {
	sum, ok := j.sumOf(path, info)
	return ok && (sum == toCome || j.wasFetched(written{path, sum}, info))
}

// wasFetched goes by a file's receipt, or else by its mark.
func (j *job) wasFetched(file written, info fs.FileInfo) bool {
	if j.ledger.has(file) {
		return true
	}
	if !hasMark(info, file.sum) {
		return false
	}
	j.lacksReceipt.Store(true)
	return true
}

// sumOf hashes a file. It is not ok if that fails, or the file is no longer as it was before.
func (j *job) sumOf(path string, before fs.FileInfo) (sum blob.Key, ok bool) {
	f, err := j.root.Open(path)
	if err != nil {
		return sum, false
	}
	defer f.Close()
	hash := sha256.New()
	if _, err := io.Copy(hash, f); err != nil {
		return sum, false
	}
	after, err := j.root.Lstat(path)
	return blob.Key(hash.Sum(nil)), err == nil && os.SameFile(before, after) && after.ModTime().Equal(before.ModTime())
}
