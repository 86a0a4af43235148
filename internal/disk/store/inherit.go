package store

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"

	"driftwood/internal/blob"
	"driftwood/internal/disk"
	"driftwood/internal/disk/spool"
	"driftwood/internal/disk/vfs"
)

// A stranded copy lies in a folder that no path names any more, so that only this process can still read it.
// It is never deleted: nothing proves that the store's file of that name is not a second view of the same one.
type stranded struct {
	fs   vfs.FS
	name string
	size int64
}

// Inherit notes the copies of a store that this one takes the place of, for Rescue. Until then they count as vanished.
func (s *Store) Inherit(old *Store) {
	old.mu.Lock()
	defer old.mu.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.Copy(s.stranded, old.stranded)
	for key, size := range old.aside {
		s.stranded[key] = stranded{old.fs, fileName(key, size), size}
	}
	for key, size := range old.sizes {
		s.stranded[key] = stranded{old.fs, fileName(key, int64(size)), int64(size)}
	}
	for key := range s.stranded {
		if _, has := s.sizes[key]; !has {
			s.vanished[key] = true
		} else {
			delete(s.stranded, key)
		}
	}
}

// Rescue brings the stranded copies into the store, and tells of each. One that finds no room, or cannot be read, waits for the next call.
// Calls must not overlap.
func (s *Store) Rescue(ctx context.Context, rescued func(blob.Key)) {
	s.lookBeneath()
	s.mu.Lock()
	waiting := maps.Clone(s.stranded)
	s.mu.Unlock()
	for key, c := range waiting {
		if ctx.Err() != nil {
			return
		}
		err := s.Check(key)
		if err != nil {
			err = s.copyIn(key, c)
		}
		if err == nil {
			rescued(key)
		} else if !errors.Is(err, spool.ErrCorrupt) {
			continue
		}
		s.mu.Lock()
		delete(s.stranded, key)
		s.mu.Unlock()
	}
}

// lookBeneath notes the copies that a volume has hidden, which was mounted at the store's own directory after they were written.
func (s *Store) lookBeneath() {
	if s.beneath != nil && s.beneath.CheckPath() != vfs.ErrMoved || s.fs.CheckPath() != nil {
		return
	}
	note := func(name string) {
		if key, size, ok := disk.ParseCopyName(name); ok {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.stranded[key] = stranded{fs: s.beneath, name: name, size: size}
		}
	}
	if !vfs.IsCovered(s.beneath) || s.beneath.List(".", note) == nil {
		s.beneath = vfs.Watch(s.fs).Hold(dir)
	}
}

func (s *Store) copyIn(key blob.Key, c stranded) error {
	file, err := c.fs.Open(c.name)
	if errors.Is(err, fs.ErrNotExist) {
		return errGone
	} else if err != nil {
		return err
	}
	defer file.Close()
	w, err := s.Create(key, c.size)
	if err != nil {
		return err
	}
	defer w.Abort()
	w.rescues = true
	if _, err := io.Copy(w, io.NewSectionReader(file, 0, c.size)); err != nil {
		return err
	}
	return w.Commit()
}
