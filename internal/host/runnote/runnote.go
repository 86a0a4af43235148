// Package runnote keeps the few bytes by which a node's next process can tell a restart from a reboot: see env.RunNote.
//
// They lie in the run folder, in a file that is named for the node and locked while its process lives. Their checksum
// also covers the machine's boot, the file's own identity and that of an anchor, a file in the data folder. So a note reads as none
// if it has outlived a reboot, if it is a copy, or if the data folder is.
package runnote

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"driftwood/internal/host"
	"driftwood/internal/host/fileid"
	"driftwood/internal/host/filelock"
	"driftwood/internal/host/snapshot"
	"driftwood/internal/wire"
)

// maxFile is one page. A note is written in place, so only the first can find the folder full.
const maxFile = 4096

const suffix = ".note"

// File is one node's note.
type File struct {
	file      *os.File
	dir, node string
	place     []byte // the boot, and the file's identity
	anchor    fileid.ID
	last      []byte // the latest note
	// Failure is that of the latest Write, even if the old note could be erased.
	Failure error
}

// Open claims a node's note, and makes the folder if need be. It also returns what the last process left, or nil.
func Open(dir, node string, anchor fileid.ID) (*File, []byte, error) {
	file, err := claim(dir, node+suffix)
	if err != nil {
		return nil, nil, err
	}
	boot, bootErr := host.Boot()
	identity, err := fileid.Of(file)
	if err != nil || bootErr != nil {
		return nil, nil, errors.Join(bootErr, err, file.Truncate(0), file.Close())
	}
	f := &File{file: file, dir: dir, node: node, anchor: anchor, place: []byte(boot + string(identity.Lasting()))}
	left := f.read()
	if former, ok := formerIdentity(file); ok && left == nil && anchor == "" { // an upgrade is a restart
		left = (&File{file: file, place: []byte(boot + former)}).read()
	}
	return f, left, nil
}

func claim(dir, name string) (*os.File, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	folder, err := os.OpenRoot(dir)
	if err != nil {
		return nil, err
	}
	defer folder.Close()
	for _, name := range []string{".", name} {
		if info, err := folder.Lstat(name); err == nil && isAnothers(info) {
			return nil, fmt.Errorf("%s, or the note in it, belongs to another account", dir)
		}
	}
	file, err := folder.OpenFile(name, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := filelock.Lock(file); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", file.Name(), err), file.Close())
	}
	return file, nil
}

func (f *File) read() []byte {
	text, err := io.ReadAll(io.NewSectionReader(f.file, 0, maxFile))
	note := wire.NewReader(text).Bytes()
	if err != nil || !bytes.HasPrefix(text, f.seal(note)) {
		return nil
	}
	return note
}

func (f *File) seal(note []byte) wire.Writer {
	sum := sha256.Sum256(slices.Concat(f.place, []byte(f.anchor), note))
	var w wire.Writer
	w.Bytes(note)
	w.Raw(sum[:])
	return w
}

// Write implements env.RunNote.
func (f *File) Write(note []byte) error {
	f.last = note
	_, f.Failure = f.file.WriteAt(f.seal(note), 0)
	if f.Failure != nil {
		return f.file.Truncate(0)
	}
	return nil
}

// Predates reports whether the note is older than the machine's latest resumption from a snapshot, and then erases it.
func (f *File) Predates(sign snapshot.Sign) bool {
	path := filepath.Join(f.dir, f.node+".snapshot")
	if heeded, _ := os.ReadFile(path); sign == "" || snapshot.Sign(heeded) == sign { // what cannot be read matches nothing
		return false
	}
	if f.file.Truncate(0) == nil {
		_ = os.WriteFile(path, []byte(sign), 0o600) // or else the next start is a reboot too
	}
	return true
}

// Bind ties later notes to another anchor.
func (f *File) Bind(anchor fileid.ID) { f.anchor = anchor }

// Mend writes the note anew if its path no longer names it.
func (f *File) Mend() {
	named, _ := os.Stat(filepath.Join(f.dir, f.node+suffix))
	if held, err := f.file.Stat(); err != nil || os.SameFile(named, held) {
		return
	}
	fresh, _, err := Open(f.dir, f.node, f.anchor)
	if f.Failure = err; err == nil {
		_, _ = f.file.Truncate(0), f.file.Close() // it may only have been moved away, and must not come back out of date
		f.file, f.place = fresh.file, fresh.place
		_ = f.Write(f.last)
	}
}

// Close leaves the note for the next process.
func (f *File) Close() error { return f.file.Close() }

// Unclaimed stands in for a note that Open has refused, and that no other process holds. What this process syncs outdates
// the note that an earlier one left, and that would then pass a backup of the data folder off as the latest.
type Unclaimed struct {
	Dir, Node string
	Erased    bool
}

// Write implements env.RunNote, by erasing. Another account's file is in nobody's way, since Open never reads it.
// A note in a folder that cannot be entered may stay, but its anchor has gone with the new run.
func (u *Unclaimed) Write([]byte) error {
	if u.Erased {
		return nil
	}
	path := filepath.Join(u.Dir, u.Node+suffix)
	refusal := os.Remove(path)
	left, err := os.Lstat(path)
	if err == nil && !isAnothers(left) {
		return refusal
	}
	u.Erased = true
	return nil
}
