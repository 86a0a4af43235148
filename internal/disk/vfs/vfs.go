// Package vfs is the little of a file system that Driftwood needs, so that everything above it can be
// tested against one that crashes and fails (Mem) as well as run on a real one (OS).
package vfs

import (
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"path"
	"runtime"
	"syscall"

	"driftwood/internal/host/fileid"
	"driftwood/internal/host/filelock"
)

// ErrLocked means that another process has the folder.
var ErrLocked = filelock.ErrLocked

// ErrLink means that a directory is a symbolic link which leads out of the folder, or nowhere.
var ErrLink = errors.New("it is a symbolic link, which a node does not follow: mount the other disk there, or move the whole data folder")

// ErrMoved means that a folder's path no longer names the folder that was opened, so that no later start would find what is written to it.
var ErrMoved = errors.New("the folder has been moved, deleted, unmounted or mounted over")

// FS is a folder and what lies below it. Names are relative and separated by slashes; "." is the folder.
// A file's bytes survive a power cut only after File.Sync, and its name only after SyncDir.
type FS interface {
	// Create makes an empty file, in place of any of that name.
	Create(name string) (File, error)
	// Open opens a file to read, which a disk that has turned read-only still allows.
	Open(name string) (File, error)
	// Edit opens a file that exists, to read and write.
	Edit(name string) (File, error)
	// Rename replaces to in one step. Both names are in one directory.
	Rename(from, to string) error
	Remove(name string) error
	// Mkdir makes a directory unless it exists.
	Mkdir(dir string) error
	// List visits the names in a directory in no order, without holding them all in memory.
	List(dir string, visit func(name string)) error
	// SyncDir succeeds only if CheckPath does after it.
	SyncDir(dir string) error
	// CheckPath returns nil if the folder's path still names it, ErrMoved if not, and another error if it cannot tell.
	CheckPath() error
	// Free is how many more bytes the disk of a directory will take. That may be a volume of its own.
	Free(dir string) (int64, error)
	// Lock claims the folder until the result is closed or the process ends, or returns ErrLocked.
	Lock() (io.Closer, error)
}

// File is an open file. It stays readable when its name is removed.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	// Identity tells the file from every copy of it.
	Identity() (fileid.ID, error)
	Truncate(size int64) error
	// Sync makes the bytes durable. If it fails, what was written since the last one may be lost
	// even though a later Sync succeeds.
	Sync() error
}

// TempSuffix ends the name of a file that is still being written, and is rubbish after a restart.
const TempSuffix = ".tmp"

// Replace gives name the bytes that write produces, durably. After a crash or an error the file is
// either wholly old or wholly new.
func Replace(fsys FS, name string, write func(io.Writer) error) error {
	temp := name + TempSuffix
	file, err := fsys.Create(temp)
	if err != nil {
		return err
	}
	if err := write(io.NewOffsetWriter(file, 0)); err != nil {
		return errors.Join(err, file.Close(), fsys.Remove(temp))
	}
	return Publish(fsys, file, temp, name)
}

// Publish closes a file that was written as temp, and makes it durable under name.
// The order matters: a name that survives a crash must never lead to bytes that did not.
func Publish(fsys FS, file File, temp, name string) error {
	err := errors.Join(file.Sync(), file.Close())
	if err == nil {
		err = fsys.Rename(temp, name)
	}
	if err != nil {
		return errors.Join(err, fsys.Remove(temp))
	}
	return fsys.SyncDir(path.Dir(name))
}

// WriteFile is Replace for bytes at hand.
func WriteFile(fsys FS, name string, data []byte) error {
	return Replace(fsys, name, func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	})
}

// ReadFile returns the first limit bytes of a file, or all if it is shorter.
func ReadFile(fsys FS, name string, limit int64) ([]byte, error) {
	file, err := fsys.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.NewSectionReader(file, 0, limit))
}

// Identify returns the identity of the file that has a name now.
func Identify(fsys FS, name string) (fileid.ID, error) {
	file, err := fsys.Open(name)
	if err != nil {
		return "", err
	}
	defer file.Close()
	return file.Identity()
}

// CreateAnyway is Create for a disposable file, whose directory somebody may have deleted.
func CreateAnyway(fsys FS, name string) (File, error) {
	file, err := fsys.Create(name)
	if errors.Is(err, fs.ErrNotExist) && fsys.Mkdir(path.Dir(name)) == nil {
		return fsys.Create(name)
	}
	return file, err
}

// IsDamage reports whether an error says that the disk cannot give back what was written there.
func IsDamage(err error) bool {
	const badMetadata = syscall.Errno(117) // EUCLEAN, which only Linux has
	return Is(err, syscall.EIO, syscall.EBADMSG) || runtime.GOOS == "linux" && errors.Is(err, badMetadata)
}

// ListAnyway lists a directory of disposable files, which it makes if need be. A damaged one is renamed and made anew.
// A node can do without it, so the only error is ErrLink, which the operator must hear of.
func ListAnyway(fsys FS, dir string, visit func(name string)) error {
	err := fsys.Mkdir(dir)
	if errors.Is(err, ErrLink) {
		return err
	}
	if IsDamage(fsys.List(dir, visit)) && fsys.Rename(dir, dir+".damaged-"+rand.Text()) == nil {
		_ = fsys.Mkdir(dir) // or else CreateAnyway does
	}
	return nil
}

// RemoveIfThere removes a file that may be gone already.
func RemoveIfThere(fsys FS, name string) error {
	return UnlessAbsent(fsys.Remove(name))
}

// UnlessAbsent returns an error, unless that only says that a file does not exist.
func UnlessAbsent(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
