package vfs

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"driftwood/internal/host/fileid"
	"driftwood/internal/host/filelock"
)

const (
	// LockFile is what Lock locks.
	LockFile = "lock"
	// listBatch is the names of a few blocks, which even a busy spinning disk reads well within Patience.
	listBatch = 128
)

// OS returns the real folder at dir, which it makes if need be.
func OS(dir string) (FS, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	if err := mkdirDurably(dir); err != nil {
		return nil, err
	}
	// Files opened through a Root can be removed and renamed while open, on Windows too.
	root, err := os.OpenRoot(dir)
	if err != nil {
		return nil, err
	}
	return rooted(root)
}

func rooted(root *os.Root) (FS, error) {
	self, err := root.Open(".")
	if err != nil {
		return nil, errors.Join(err, root.Close())
	}
	opened, err := self.Stat()
	if err != nil {
		return nil, errors.Join(err, self.Close(), root.Close())
	}
	return osFS{root, self, opened, whereIs(self), newPeeker(self)}, nil
}

// mkdirDurably syncs the parent of each directory that it makes: else a power cut could take away
// the whole data folder, with every copy that was synced inside it.
func mkdirDurably(dir string) error {
	parent := filepath.Dir(dir)
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) || parent == dir {
		return err
	}
	if err := mkdirDurably(parent); err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	above, err := os.OpenRoot(parent)
	if err != nil {
		return err
	}
	defer above.Close()
	return syncDir(above, ".")
}

type osFS struct {
	root   *os.Root
	self   *os.File
	opened fs.FileInfo
	place  string // see whereIs
	peeker
}

func (o osFS) CheckPath() error {
	named, err := os.Stat(o.root.Name())
	if errors.Is(err, fs.ErrNotExist) || err == nil && !os.SameFile(named, o.opened) {
		return ErrMoved
	}
	return err
}

// IsCovered reports whether a folder is known to be where it was, beneath something that has been mounted since.
func IsCovered(fsys FS) bool {
	o, isReal := Watch(fsys).FS.(osFS)
	return isReal && o.CheckPath() == ErrMoved && o.place != "" && whereIs(o.self) == o.place
}

// Hold opens a directory so that it stays in reach if a volume is mounted over it. It returns nil if it cannot.
// A directory that is a volume already is busy while it is held, so that is left to Beneath if possible.
func (w *Watchdog) Hold(dir string) FS {
	defer w.lookups.end(w.lookups.begin(""))
	o, isReal := w.FS.(osFS)
	if !isReal || o.place == "" || mayBeVolume(o.self, dir) && SeesBeneath() {
		return nil
	}
	return o.part(dir)
}

// part opens a directory of the folder, or returns nil.
func (o osFS) part(dir string) FS {
	root, err := o.root.OpenRoot(dir)
	if err != nil {
		return nil
	}
	held, _ := rooted(root)
	return held
}

// maxPeek takes some tens of microseconds to read and hash, which is what handing the work to another thread costs.
const maxPeek = 32 << 10

// Peek returns the first size bytes of a file if they are few, and can be had without waiting for the disk.
// So it needs no Await, and may be called under a lock. Its failure says nothing about the file.
func (w *Watchdog) Peek(name string, size int64) ([]byte, bool) {
	if size > maxPeek || w.reads.longest() >= Patience {
		return nil, false
	}
	file, ok := w.openCached(name, size, underLock)
	if !ok {
		return nil, false
	}
	defer file.Close()
	bytes := make([]byte, size)
	_, err := io.ReadFull(file, bytes)
	return bytes, err == nil
}

// OpenCached opens a file of that size if it is all in memory. A read fails where it would have to wait for the disk. Close it once.
func (w *Watchdog) OpenCached(name string, size int64) (io.ReadCloser, bool) {
	if int(w.glances.Add(1)) <= threadsOfAKind() { // on a busy machine even these calls take long enough to hold a thread each
		if file, ok := w.openCached(name, size, atLeisure); ok {
			return glanced{file, w}, true
		}
	}
	w.glances.Add(-1)
	return nil, false
}

type glanced struct {
	io.ReadCloser
	w *Watchdog
}

func (g glanced) Close() error {
	defer g.w.glances.Add(-1)
	return g.ReadCloser.Close()
}

// haste is how a file in memory is read. The kernel may evict a page between the look and the read, which then waits for a disk whose queue is full.
type haste bool

const (
	// atLeisure holds up only its caller then.
	atLeisure haste = false
	// underLock makes raw calls, which wake no other thread and so save a quarter of a small get (journal/decisions/one-way-to-the-disk.md).
	// One that waits stops the process, so it is only for a caller whose lock would stop the node anyway.
	underLock haste = true
)

func (w *Watchdog) openCached(name string, size int64, how haste) (io.ReadCloser, bool) {
	if folder, isReal := w.FS.(osFS); isReal {
		return folder.peeker.open(name, size, how)
	}
	return nil, false
}

// IsCached reports whether a file of that size can be read without the disk. It does not block.
func (w *Watchdog) IsCached(name string, size int64) bool {
	file, ok := w.OpenCached(name, size)
	return ok && file.Close() == nil
}

func (o osFS) Create(name string) (File, error) {
	return o.open(name, os.O_RDWR|os.O_CREATE|os.O_TRUNC)
}

func (o osFS) Open(name string) (File, error) { return o.open(name, os.O_RDONLY) }
func (o osFS) Edit(name string) (File, error) { return o.open(name, os.O_RDWR) }
func (o osFS) Rename(from, to string) error   { return o.root.Rename(from, to) }
func (o osFS) Remove(name string) error       { return o.root.Remove(name) }

func (o osFS) SyncDir(dir string) error {
	if err := syncDir(o.root, dir); err != nil {
		return err
	}
	return o.CheckPath()
}

func (o osFS) Mkdir(dir string) error {
	mkdirApart(o.root, dir)
	err := o.root.MkdirAll(dir, 0o700)
	if _, notLink := o.root.Readlink(dir); err != nil && notLink == nil {
		return fmt.Errorf("%s: %w", dir, ErrLink)
	}
	return err
}

func (o osFS) Free(dir string) (int64, error) {
	free, err := freeBytes(o.root, dir)
	if err != nil { // a write will make it again, or show what is wrong with it
		return freeBytes(o.root, ".")
	}
	return free, err
}

func (o osFS) open(name string, flags int) (File, error) {
	file, err := o.root.OpenFile(name, flags, 0o600)
	if err != nil {
		return nil, err
	}
	return osFile{file}, nil
}

func (o osFS) List(dir string, visit func(string)) error {
	file, err := o.root.Open(dir)
	if err != nil {
		return err
	}
	defer file.Close()
	for {
		names, err := file.Readdirnames(listBatch)
		for _, name := range names {
			visit(name)
		}
		if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
	}
}

func (o osFS) Lock() (io.Closer, error) {
	file, err := o.root.OpenFile(LockFile, os.O_RDWR|os.O_CREATE, 0o600)
	if Is(err, syscall.EROFS) {
		if readOnly, failed := o.root.Open(LockFile); failed == nil {
			file, err = readOnly, nil
		}
	} else if IsDamage(err) { // as it is for any other process
		file, err = o.root.Open(".")
	}
	if err != nil {
		return nil, err
	}
	if err := filelock.Lock(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

type osFile struct{ *os.File }

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f osFile) Identity() (fileid.ID, error) { return fileid.Of(f.File) }
