package store

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"strconv"

	"driftwood/internal/blob"
	"driftwood/internal/disk"
	"driftwood/internal/disk/spool"
	"driftwood/internal/disk/vfs"
)

// Writer streams one copy to the disk. End it with Commit or Abort.
type Writer struct {
	store         *Store
	key           blob.Key
	size, written int64
	hasher        *blob.Hasher
	temp          string
	file          vfs.File // nil once ended
	rescues       bool     // a stranded copy, whose own volume may be mounted at the store at any moment
}

// Create reserves room for a copy, or returns disk.ErrFull.
func (s *Store) Create(key blob.Key, size int64) (*Writer, error) {
	if size < 0 || size > blob.MaxSize {
		return nil, spool.ErrTooLarge
	}
	s.followMounts()
	if err := s.noteWrite(s.checkMount()); err != nil {
		return nil, err
	}
	w := &Writer{store: s, key: key, size: size, hasher: blob.NewHasher()}
	reserved, err := s.reserve(w)
	if err != nil {
		return nil, err
	}
	if err = s.makeRoom(reserved); err == nil {
		err = s.noteWrite(s.insist(func() (err error) {
			w.file, err = s.fs.Create(w.temp)
			return err
		}))
	}
	if err != nil {
		s.release(w)
		return nil, err
	}
	return w, nil
}

// reserve counts w against the limit and names its file. It returns what all Writers have reserved.
func (s *Store) reserve(w *Writer) (int64, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.used+s.reserved+disk.Footprint(w.size) > s.limits.Size {
		return 0, fmt.Errorf("%w: the store has reached its limit of %d bytes", disk.ErrFull, s.limits.Size)
	}
	s.reserved += disk.Footprint(w.size)
	s.serial++
	w.temp = path.Join(dir, strconv.FormatUint(s.serial, 10)+vfs.TempSuffix)
	return s.reserved, nil
}

func (s *Store) release(w *Writer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reserved -= disk.Footprint(w.size)
}

// Write takes the next bytes.
func (w *Writer) Write(p []byte) (int, error) {
	if w.written+int64(len(p)) > w.size {
		return 0, spool.ErrTooLarge
	}
	n, err := w.file.WriteAt(p, w.written)
	w.hasher.Write(p[:n])
	w.written += int64(n)
	return n, w.store.noteWrite(err)
}

// Commit returns nil only if the bytes are the key's, and file and directory are both synced.
func (w *Writer) Commit() error {
	if w.written != w.size || !w.hasher.Matches(w.key) {
		w.Abort()
		return spool.ErrCorrupt
	}
	return w.publish()
}

func (w *Writer) publish() error {
	s, file, name := w.store, w.file, fileName(w.key, w.size)
	w.file = nil
	defer s.lockName(w.key)()
	if err := s.noteWrite(cmp.Or(vfs.Publish(&s.committing, file, w.temp, name), s.checkMount())); err != nil {
		if !w.rescues && !s.hasFile(w.key) {
			err = errors.Join(err, vfs.RemoveIfThere(s.fs, name))
		}
		s.release(w)
		return err
	}
	s.SetVanished(w.key, false)
	s.index(w.key, w.size, disk.Footprint(w.size))
	return nil
}

// hasFile reports whether there is a copy, or a file that was set aside and may yet prove sound.
func (s *Store) hasFile(key blob.Key) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, aside := s.aside[key]
	return s.sizes.Has(key) || aside
}

// Abort throws the bytes away. After Commit it does nothing.
func (w *Writer) Abort() {
	if w.file != nil {
		_, _ = w.file.Close(), w.store.fs.Remove(w.temp) // else at the next start
		w.store.release(w)
		w.file = nil
	}
}

// Put makes a durable copy of a body at hand.
func (s *Store) Put(key blob.Key, body *spool.Body) error {
	w, err := s.Create(key, body.Size())
	if err != nil {
		return err
	}
	defer w.Abort()
	if _, err := body.Save(w); err != nil {
		return err
	}
	return w.Commit()
}
