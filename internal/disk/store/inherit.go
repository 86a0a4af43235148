package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math"
	"slices"
	"strings"

	"driftwood/internal/blob"
	"driftwood/internal/disk"
	"driftwood/internal/disk/spool"
	"driftwood/internal/disk/vfs"
)

// A stranded copy lies in a folder that no path names any more, so that only this process can still read it.
// It is never deleted: nothing proves that the store's file of that name is not a second view of the same one.
type stranded struct {
	fs   *vfs.Watchdog // nil if that process has ended, or the file had vanished there
	name string
	size int64
}

// strandedFile lists the keys of those copies, so that the next process knows what it lacks.
const strandedFile = "store.stranded"

// Inherit notes the copies of a store that this one takes the place of, for Rescue. Until then they count as vanished.
func (s *Store) Inherit(old *Store) {
	old.mu.Lock()
	copies, from := map[blob.Key]stranded{}, vfs.Watch(old.fs)
	for key := range old.vanished {
		copies[key] = old.stranded[key] // which may be none
	}
	for key, size := range old.aside {
		copies[key] = stranded{from, fileName(key, size), size}
	}
	for key, size := range old.sizes {
		copies[key] = stranded{from, fileName(key, int64(size)), int64(size)}
	}
	old.mu.Unlock()
	for key, c := range copies {
		if _, has := s.Size(key); !has {
			s.strand(key, c)
		}
	}
	s.saveStranded()
}

// Bequeath leaves the keys of the copies in another folder, so that a process which starts there knows what it lacks.
func (s *Store) Bequeath(to vfs.FS) {
	heir := Store{fs: to, stranded: map[blob.Key]stranded{}, vanished: map[blob.Key]bool{}}
	heir.Inherit(s)
}

func (s *Store) strand(key blob.Key, c stranded) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stranded[key], s.vanished[key] = c, true
}

// Stranded counts the copies that have yet to come from a former folder.
func (s *Store) Stranded() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.stranded)
}

// LostReach reports whether any of those was left by an earlier process, so that Rescue cannot bring it.
func (s *Store) LostReach() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.stranded {
		if c.fs == nil {
			return true
		}
	}
	return false
}

// RecallStranded reads which copies an earlier process left behind. It comes before Inherit and Rescue.
func (s *Store) RecallStranded() {
	text, _ := vfs.ReadFile(s.fs, strandedFile, math.MaxInt32) // the node serves what it has even so
	s.listed = string(text)
	s.strandAll(s.listed)
}

// TakeBequest adds the keys that Bequeath left in another folder, and reports whether they are now saved in this one.
func (s *Store) TakeBequest(from vfs.FS) bool {
	text, err := vfs.ReadFile(from, strandedFile, math.MaxInt32)
	s.strandAll(string(text))
	return s.saveStranded() && vfs.UnlessAbsent(err) == nil
}

func (s *Store) strandAll(list string) {
	for line := range strings.FieldsSeq(list) {
		key, err := blob.ParseKey(line)
		if _, has := s.Size(key); err == nil && !has && !s.IsAway(key) { // which Rescue may yet bring
			s.strand(key, stranded{})
		}
	}
}

// saveStranded may fail, for the next Rescue repeats it.
func (s *Store) saveStranded() (saved bool) {
	s.mu.Lock()
	keys := slices.Collect(maps.Keys(s.stranded))
	s.mu.Unlock()
	slices.SortFunc(keys, blob.Key.Compare)
	var text []byte
	for _, key := range keys {
		text = fmt.Appendln(text, key)
	}
	if string(text) != s.listed && vfs.WriteFile(s.fs, strandedFile, text) == nil {
		s.listed = string(text)
	}
	return string(text) == s.listed
}

// Rescue brings the stranded copies into the store, and tells of each. One that finds no room, or cannot be read, waits for the next call.
// It cannot be called off, since no later process could go on with it. Calls must not overlap.
func (s *Store) Rescue(rescued func(blob.Key)) {
	s.lookBeneath()
	s.mu.Lock()
	waiting := maps.Clone(s.stranded)
	s.mu.Unlock()
	for key, c := range waiting {
		if c.fs == nil || c.fs.Hangs() || s.fs.CheckPath() != nil {
			continue
		}
		err := s.Check(key)
		if err != nil {
			err = c.fs.Do(func() error { return s.copyIn(key, c) })
		}
		if err == nil {
			s.SetVanished(key, false)
			rescued(key)
		} else if errors.Is(err, spool.ErrCorrupt) {
			s.mu.Lock()
			delete(s.stranded, key)
			s.mu.Unlock()
		}
	}
	s.saveStranded()
}

// lookBeneath notes the copies that a volume has hidden, which was mounted at the store's own directory after they were written.
func (s *Store) lookBeneath() {
	if s.fs.CheckPath() != nil || s.beneath != nil && s.beneath.CheckPath() != vfs.ErrMoved {
		return
	}
	from := vfs.Watch(s.beneath)
	note := func(name string) {
		if key, size, ok := disk.ParseCopyName(name); ok {
			s.strand(key, stranded{from, name, size})
		}
	}
	if !vfs.IsCovered(s.beneath) || s.beneath.List(".", note) == nil {
		s.notePlace()
	}
	s.saveStranded()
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
