package pinned

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/disk"
	"driftwood/internal/disk/spool"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/login"
)

const stateFile, maxState = "state", 4 << 20

// Set is some blobs on the disk. Any number may read it, while one user changes it.
type Set struct {
	folder *Folder
	dir    string

	mu    sync.Mutex
	sizes map[blob.Key]int64
	used  int64
	aside map[blob.Key]int64 // the sizes of files that could not be read. They may be sound, so they stay until they are replaced
}

func (f *Folder) set(dir string) *Set {

	return &Set{aside: map[blob.Key]int64{}, folder: f, dir: path.Join(top, dir), sizes: map[blob.Key]int64{}}
}

// Name is the one that it was created with.
func (s *Set) Name() string { return path.Base(s.dir)[tagLength+1:] }

// State returns what was last saved, or an error if that has rotted.
func (s *Set) State() ([]byte, error) {
	text, err := vfs.ReadFile(s.folder.fs, path.Join(s.dir, stateFile), maxState)
	sum, state, _ := bytes.Cut(text, []byte("\n"))
	if err == nil && string(sum) != blob.KeyOf(state).String() {
		return nil, spool.ErrCorrupt
	}
	return state, err
}

// Save makes every blob so far durable, and then replaces the state.
func (s *Set) Save(state []byte) error {
	if err := s.folder.fs.SyncDir(s.dir); err != nil {
		return explain(err)
	}
	return explain(vfs.WriteFile(s.folder.fs, path.Join(s.dir, stateFile), fmt.Appendf(nil, "%s\n%s", blob.KeyOf(state), state)))
}

// Has reports whether a blob is there, without touching the disk.
func (s *Set) Has(key blob.Key) bool {
	_, ok := s.size(key)
	return ok
}

// Keys lists the blobs, in no order.
func (s *Set) Keys() []blob.Key {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.sizes))
}

// Used is what the blobs take of the disk.
func (s *Set) Used() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.used
}

// Room is how many more bytes the disk can spare.
func (s *Set) Room() (int64, error) {
	free, err := s.folder.fs.Free(s.dir)
	return max(0, free-floor), explain(err)
}

// Open returns a blob that has been checked against its key. One that cannot be read, or has rotted, no longer counts as there.
func (s *Set) Open(ctx context.Context, key blob.Key) (io.ReadSeekCloser, error) {
	size, ok := s.size(key)
	if !ok {
		return nil, fs.ErrNotExist
	}
	if body := s.glance(key, size); body != nil {
		return lend(ctx, body)
	}
	body, err := s.folder.Queue.ReadInTurn(ctx, size, func() (*spool.Body, error) { return s.load(key, s.folder.spool) })
	if err != nil {
		return nil, explain(err)
	}
	return lend(ctx, body)
}

// glance returns a sound body that the system has in memory, or nil.
func (s *Set) glance(key blob.Key, size int64) *spool.Body {
	file, ok := s.folder.fs.OpenCached(s.fileName(key, size), size)
	if !ok {
		return nil
	}
	defer file.Close()
	return s.folder.spool.Glance(file, key, size, false)
}

// explain marks an error that says nothing against the disk's contents or its room.
func explain(err error) error {
	if spool.Passes(err) {
		return fmt.Errorf("%w: %w", client.ErrRetryLater, err)
	}
	return err
}

func (s *Set) load(key blob.Key, into *spool.Spool) (*spool.Body, error) {
	size, ok := s.size(key)
	if !ok {
		return nil, fs.ErrNotExist
	}
	var body *spool.Body
	file, err := s.folder.fs.Open(s.fileName(key, size))
	if err == nil {
		body, err = into.Load(file, key, size)
	}
	switch {
	case err == nil:
		return body, nil
	case spool.Passes(err):
		return nil, err
	case errors.Is(err, spool.ErrCorrupt):
		return nil, errors.Join(err, s.Delete(key))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unindex(key)
	s.aside[key] = size
	return nil, err
}

// lend keeps other logins and visitors from holding all the bodies that may be open at once.
func lend(ctx context.Context, body *spool.Body) (io.ReadSeekCloser, error) {
	giveBack, err := body.LendToAnybody()
	if err != nil && login.IsOwn(ctx) {
		giveBack, err = body.Lend()
	}
	if err != nil {
		return nil, errors.Join(err, body.Close())
	}
	return loan{io.NewSectionReader(body, 0, body.Size()), body, sync.OnceValue(func() error {
		giveBack()
		return body.Close()
	})}, nil
}

type loan struct {
	*io.SectionReader
	body *spool.Body
	end  func() error
}

// Proof implements course.Proven.
func (l loan) Proof() blob.Proof { return l.body.Proof() }

// InMemory reports whether reading it waits for no disk.
func (l loan) InMemory() bool { return l.body.InMemory() }

func (l loan) Close() error { return l.end() }

// Put adds a blob. Several may be put at once, if their keys differ.
func (s *Set) Put(key blob.Key, body []byte) error {
	return explain(s.folder.Queue.WriteInTurn(int64(len(body)), func() error { return s.put(key, body) }))
}

func (s *Set) put(key blob.Key, body []byte) error {
	fsys, size := s.folder.fs, int64(len(body))
	if err := s.folder.limits.CheckFloor(fsys, s.dir, disk.Footprint(size)); err != nil {
		return err
	}
	name := s.fileName(key, size)
	temp := name + vfs.TempSuffix
	file, err := fsys.Create(temp)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(body, 0)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = fsys.Rename(temp, name) // Save syncs the directory, once for all
	}
	if err != nil {
		return errors.Join(err, fsys.Remove(temp))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unindex(key)
	delete(s.aside, key)
	s.sizes[key], s.used = size, s.used+disk.Footprint(size)
	return nil
}

// Delete drops a blob, if it is there or was set aside. It may run beside any other call.
func (s *Set) Delete(key blob.Key) error {
	s.mu.Lock()
	size, ok := s.sizes[key]
	if !ok {
		size, ok = s.aside[key]
		delete(s.aside, key)
	}
	s.mu.Unlock()
	if !ok {
		return nil
	}
	err := vfs.RemoveIfThere(s.folder.fs, s.fileName(key, size))
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unindex(key)
	return err
}

// Recount finds the blobs by their names, and clears away unfinished ones. No Put may be under way.
func (s *Set) Recount() error {
	sizes, used := map[blob.Key]int64{}, int64(0)
	err := s.folder.fs.List(s.dir, func(name string) {
		if key, size, ok := disk.ParseCopyName(name); ok {
			sizes[key], used = size, used+disk.Footprint(size)
		} else if strings.HasSuffix(name, vfs.TempSuffix) {
			_ = s.folder.fs.Remove(path.Join(s.dir, name)) // else the next time
		}
	})
	if errors.Is(err, fs.ErrNotExist) { // somebody has deleted it
		err = s.makeDir()
	}
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sizes, s.used = sizes, used
	for key := range s.aside {
		s.unindex(key)
	}
	return nil
}

// Abandon ends the set for good. Its files stay until Erase, or the next Open.
func (s *Set) Abandon() error {
	err := s.folder.fs.Remove(path.Join(s.dir, stateFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return errors.Join(err, s.folder.fs.SyncDir(s.dir))
}

// Erase frees the room of a set that was abandoned. What it cannot remove is tried again at the next Open.
func (s *Set) Erase() {
	s.folder.forget(s)
	_ = s.folder.fs.List(s.dir, func(name string) { _ = s.folder.fs.Remove(path.Join(s.dir, name)) })
	_ = s.folder.fs.Remove(s.dir)
}

func (s *Set) makeDir() error {
	fsys := s.folder.fs
	return cmp.Or(fsys.Mkdir(top), fsys.Mkdir(s.dir), fsys.SyncDir(top), fsys.SyncDir("."))
}

func (s *Set) size(key blob.Key) (int64, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	size, ok := s.sizes[key]
	return size, ok
}

func (s *Set) unindex(key blob.Key) {
	if size, ok := s.sizes[key]; ok {
		s.used -= disk.Footprint(size)
		delete(s.sizes, key)
	}
}

func (s *Set) fileName(key blob.Key, size int64) string {
	return path.Join(s.dir, disk.CopyName(key, size))
}
