// Package disk is a node's data folder as a whole: who may use it, its format, and what its parts
// have in common.
//
//	format   the version of this layout
//	network  the network that it belongs to
//	store/   durable copies (package store)
//	store.sizes  lets a large store start without listing them, and may be lost
//	cache/   disposable copies (package cache)
//	spool/   large bodies in transit (package spool)
//	followed/ the courses that are kept whole (package pinned)
//	journal  what storage must not forget (package journal)
package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"driftwood/internal/blob"
	"driftwood/internal/disk/vfs"
)

const (
	// Format is the version of the layout that this program reads and writes.
	Format = 8
	// oldestFormat is the oldest that it takes over. Package migrate reads what is that old.
	oldestFormat = 2

	// OrdersFile has the authority's orders.
	OrdersFile = "orders"
	// EditionsDir has the newest edition of each course that the node has served.
	EditionsDir = "editions"

	formatFile   = "format"
	formatPrefix = "driftwood data format "

	// blockSize is what common file systems round a file up to.
	blockSize = 4 << 10
)

var (
	// ErrOlderFormat and ErrNewerFormat mean that another version of Driftwood has written the folder.
	ErrOlderFormat = errors.New("it was written by an older version of Driftwood")
	ErrNewerFormat = errors.New("it was written by a newer version of Driftwood")
	// ErrFull means that a size limit, or the floor of free disk, leaves no room.
	ErrFull = errors.New("no room on this node's disk")
)

// Claim takes a folder for this process alone, until the result is closed.
// It changes nothing in a folder of a format that it cannot read, or that is somebody else's.
func Claim(fsys vfs.FS) (io.Closer, error) {
	text, err := readFormat(fsys)
	if err != nil {
		return nil, err
	}
	if !strings.Contains(string(text), "drift") { // which damage seldom takes from both lines
		if err := CheckNotForeign(fsys); err != nil {
			return nil, err
		}
	}
	lock, err := fsys.Lock()
	if vfs.Is(err, syscall.EROFS) { // nobody can change it, and its copies can be served
		return io.NopCloser(nil), nil
	} else if err != nil {
		return nil, err
	}
	if string(text) != formatText {
		// A full disk may keep the file as it is, if that still says the right thing. Or else it is written in place.
		err := vfs.WriteFile(fsys, formatFile, []byte(formatText))
		if err != nil && !vfs.IsDamage(err) && formatOf(string(text)) != Format && overwriteFormat(fsys) != nil {
			return nil, errors.Join(err, lock.Close())
		}
	}
	return lock, nil
}

// CheckFormat refuses a folder of a format that this program cannot read.
func CheckFormat(fsys vfs.FS) error {
	_, err := readFormat(fsys)
	return err
}

func readFormat(fsys vfs.FS) ([]byte, error) {
	text, err := vfs.ReadFile(fsys, formatFile, blockSize)
	if vfs.UnlessAbsent(err) != nil && !vfs.IsDamage(err) {
		return nil, err
	}
	switch version := formatOf(string(text)); {
	case version > Format:
		return nil, fmt.Errorf("%w, in format %d, and this one reads none after format %d", ErrNewerFormat, version, Format)
	case version < oldestFormat && version != 0:
		return nil, fmt.Errorf("%w, in format %d, on which no node can run: put its blobs into a new network with `driftwood import`", ErrOlderFormat, version)
	}
	return text, nil
}

// formatText has the version twice, because one flipped bit turns a 3 into a 7.
var formatText = strings.Repeat(fmt.Sprintln(formatPrefix+strconv.Itoa(Format)), 2)

// overwriteFormat needs no new block. A crash leaves each line old or new, and Claim takes either.
func overwriteFormat(fsys vfs.FS) error {
	file, err := fsys.Edit(formatFile)
	if err != nil {
		return err
	}
	_, err = file.WriteAt([]byte(formatText), 0)
	return errors.Join(err, file.Truncate(int64(len(formatText))), file.Sync(), file.Close())
}

// Reclaim is for the process that has the folder. If that was emptied meanwhile, it is marked again,
// or the next start would take what has been written since for somebody else's.
func Reclaim(fsys *vfs.Watchdog) error {
	return fsys.Save(formatFile, func() error {
		if WasClaimed(fsys) {
			return nil
		}
		return vfs.WriteFile(fsys, formatFile, []byte(formatText))
	})
}

// WasClaimed reports whether any node may have used a folder.
func WasClaimed(fsys vfs.FS) bool {
	_, err := vfs.ReadFile(fsys, formatFile, blockSize)
	return !errors.Is(err, fs.ErrNotExist)
}

// IsClaimedAt reports whether a node has used the folder that a path names. It makes no folder.
func IsClaimedAt(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, formatFile))
	return err == nil
}

// ReadMounts returns the vfs.Mount.Record in a file, or else "".
func ReadMounts(fsys vfs.FS, name string) string {
	text, _ := vfs.ReadFile(fsys, name, 2*blockSize) // a node must start even so
	return string(text)
}

// formatOf is the version that a format file states, or zero. One that cannot be read, or that has
// this program's version beside another, is damage and not news: every part checks its own bytes.
func formatOf(text string) (version int) {
	for line := range strings.Lines(text) {
		number, stated := strings.CutPrefix(strings.TrimSpace(line), formatPrefix)
		if v, err := strconv.Atoi(number); stated && err == nil && v > 0 && version != Format {
			version = v
		}
	}
	return version
}

// Limits bound one part of the folder.
type Limits struct {
	Size  int64 // the part never takes more bytes than this
	Floor int64 // nor grows if that would leave the disk fewer free bytes than this
}

// CheckFloor returns ErrFull unless the disk of the part's directory can spare that many bytes.
func (l Limits) CheckFloor(fsys vfs.FS, dir string, bytes int64) error {
	free, err := fsys.Free(dir)
	if err == nil && free-bytes < l.Floor {
		return fmt.Errorf("%w: %d bytes are free, and %d are left to the machine's owner", ErrFull, free, l.Floor)
	}
	return err
}

// Footprint is what a file of that size counts against a limit: whole blocks, and at least one,
// so that the limit holds for small blobs too and bounds their number.
func Footprint(size int64) int64 { return max(1, (size+blockSize-1)/blockSize) * blockSize }

// CopyName names the file that holds a blob's bare bytes. With the size in the name, the listing of
// a directory is its whole index, and no file has to be looked at for it.
func CopyName(key blob.Key, size int64) string {
	return key.String() + "." + strconv.FormatInt(size, 10)
}

// ParseCopyName reads what CopyName wrote, and nothing else.
func ParseCopyName(name string) (key blob.Key, size int64, ok bool) {
	keyText, sizeText, _ := strings.Cut(name, ".")
	key, keyErr := blob.ParseKey(keyText)
	size, sizeErr := strconv.ParseInt(sizeText, 10, 64)
	ok = keyErr == nil && sizeErr == nil && size >= 0 && size <= blob.MaxSize && strconv.FormatInt(size, 10) == sizeText
	return key, size, ok
}
