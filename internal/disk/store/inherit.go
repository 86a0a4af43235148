package store

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/disk/spool"
	"driftwood/internal/disk/vfs"
)

// A stranded copy lies in a folder that the path no longer names.
// Its rescue does not delete it: nothing proves that the store's file of that name is not a second view of the same one.
type stranded struct {
	fs     *vfs.Watchdog
	name   string
	size   int64
	served bool // it could not be fetched, and counts as a copy where it lies
}

// Inherit notes the copies of a store that this one takes the place of, for Rescue. Until then they count as vanished.
func (s *Store) Inherit(old *Store) {
	from := vfs.Watch(old.fs)
	covered := vfs.IsCovered(from.FS)
	old.mu.Lock()
	defer old.mu.Unlock()
	if s.listLater(old.unlisted...); vfs.IsCovered(old.held) { // a volume may have covered it just before the folder was
		s.listLater(old.held)
	}
	for key := range old.vanished {
		s.SetVanished(key, true)
	}
	for key, c := range old.stranded {
		c.served = false
		s.strand(key, c, false)
	}
	for key, files := range old.buried {
		for _, c := range files {
			s.strand(key, c, true)
		}
	}
	own := func(key blob.Key, size int64) {
		if !old.stranded[key].served {
			s.strand(key, stranded{fs: from, name: fileName(key, size), size: size}, covered)
		}
	}
	for key, size := range old.aside {
		own(key, size)
	}
	for key, size := range old.sizes.From(blob.Key{}) {
		own(key, int64(size))
	}
}

// strand has a file rescued, unless the store has the blob.
func (s *Store) strand(key blob.Key, c stranded, buried bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if buried {
		s.buried[key] = append(s.buried[key], c)
	}
	if !s.sizes.Has(key) {
		s.stranded[key], s.vanished[key] = c, true
	}
}

// Stranded counts the copies that have yet to come from a former folder.
func (s *Store) Stranded() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.stranded)
}

// Rescue brings the stranded copies into the store, and tells of each. One that finds no room, or cannot be read, waits for the next call.
// If it is buried, it is served meanwhile.
// It cannot be called off, since a later process may be unable to go on with it. Calls must not overlap.
func (s *Store) Rescue(rescued func(blob.Key)) {
	s.followMounts()
	s.noteBuried()
	s.mu.Lock()
	waiting := maps.Clone(s.stranded)
	s.mu.Unlock()
	for key, c := range waiting {
		if s.rescue(key, c) {
			rescued(key)
		}
	}
}

// rescue reports whether the blob has become a copy. If its file is gone or corrupt, those that were found buried before it have their turns.
func (s *Store) rescue(key blob.Key, c stranded) bool {
	if c.fs.Hangs() || s.fs.CheckPath() != nil {
		return false
	}
	var err error
	if c.served || s.Check(key) != nil {
		err = c.fs.Do(func() error { return s.copyIn(key, c) })
	}
	if err == nil {
		s.SetVanished(key, false)
		return true
	} else if !errors.Is(err, spool.ErrCorrupt) {
		return s.serveBuried(key)
	}
	next, isLeft := s.passOver(key, c)
	return isLeft && s.rescue(key, next)
}

// passOver gives up on one file of a stranded copy, and returns the next.
func (s *Store) passOver(key blob.Key, bad stranded) (next stranded, isLeft bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	files := s.buried[key]
	if i := slices.IndexFunc(files, func(c stranded) bool { return c.fs == bad.fs && c.name == bad.name }); i >= 0 {
		files = files[:i]
	}
	if _, waits := s.stranded[key]; !waits || len(files) == 0 {
		delete(s.stranded, key)
		return stranded{}, false
	}
	s.stranded[key] = files[len(files)-1]
	return s.stranded[key], true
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
