package store

import (
	"errors"
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/disk"
	"driftwood/internal/disk/vfs"
)

// A volume that has once been mounted at the store belongs there, and no copy is taken without it.
// A copy that a mount has covered is buried. It is still the node's: the store fetches it if it lacks the blob, and deletes it when it gives the blob up.

// MountsFile has the vfs.Mount of the store's directory.
const MountsFile = "store.mounts"

// noteMounts takes note of the directory as it is now. It returns the one that it held before.
func (s *Store) noteMounts() (former vfs.FS) {
	s.seen = vfs.MountOf(s.fs, dir)
	held := vfs.Watch(s.fs).Hold(dir)
	s.mu.Lock()
	former, s.held = s.held, held
	s.mu.Unlock()
	if s.seen != (vfs.Mount{}) {
		s.saveMounts()
	}
	return former
}

func (s *Store) saveMounts() {
	saved := disk.ReadMounts(s.fs, MountsFile)
	due := s.seen.Expecting(saved).Expecting(s.mount.Load().Record())
	s.mount.Store(&due)
	if due.Record() == saved || s.fs.CheckPath() != nil {
		return
	}
	_ = vfs.WriteFile(s.fs, MountsFile, []byte(due.Record())) // or else only this process knows
	if mark := dir + "/" + vfs.MountMark; s.seen.IsStacked() {
		_ = vfs.WriteFile(s.fs, mark, []byte(s.seen.Record())) // or else the disk beneath is missed when it goes
	} else {
		_ = vfs.RemoveIfThere(s.fs, mark)
	}
}

// LookBeneath has the store find the copies that were buried before it was opened, in the data folders that isOwn accepts.
// That takes the right to mount, or another view of their disk. It comes before the store is used.
func (s *Store) LookBeneath(isOwn func(folder vfs.FS) bool) {
	s.beneath = func() []vfs.FS { return vfs.Watch(s.fs).Beneath(dir, isOwn) }
	s.listLater(s.beneath()...)
	s.noteBuried()
}

// followMounts takes up a mount or an unmount at the store's own directory. It comes before each new copy, since the next mount may cover that.
func (s *Store) followMounts() {
	s.following.Lock()
	defer s.following.Unlock()
	if !s.seen.Changed() || s.fs.CheckPath() != nil {
		return
	}
	if former := s.noteMounts(); vfs.IsCovered(former) {
		s.listLater(former)
	} else if s.seen.Record() != "" && s.beneath != nil {
		s.listLater(s.beneath()...)
	}
}

func (s *Store) listLater(covered ...vfs.FS) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unlisted = append(s.unlisted, covered...)
}

// noteBuried lists the covered directories. Those that cannot be listed wait for the next Rescue.
func (s *Store) noteBuried() {
	s.mu.Lock()
	covered := s.unlisted
	s.unlisted = nil
	s.mu.Unlock()
	s.listLater(slices.DeleteFunc(covered, func(fsys vfs.FS) bool {
		from := vfs.Watch(fsys)
		return from.List(".", func(name string) {
			if key, size, ok := disk.ParseCopyName(name); ok {
				_ = s.List()     // or else the next call fails too
				_ = s.Touch(key) // the index may still count the file that has been covered
				s.strand(key, stranded{fs: from, name: name, size: size}, true)
			}
		}) == nil
	})...)
}

// IsBuried reports whether a blob has a file beneath a mount.
func (s *Store) IsBuried(key blob.Key) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.buried[key]) > 0
}

// serveBuried counts a copy where it lies, so that readers and repair can have it. It reports whether that is news.
func (s *Store) serveBuried(key blob.Key) bool {
	defer s.lockName(key)()
	s.mu.Lock()
	c, waits := s.stranded[key]
	isNews := waits && !c.served && len(s.buried[key]) > 0
	if c.served = true; isNews {
		s.stranded[key] = c
	}
	s.mu.Unlock()
	if isNews {
		s.index(key, c.size, 0)
	}
	return isNews
}

// ServesBuried reports whether any copy is served so. A later process may be unable to, so the node must hand it over.
func (s *Store) ServesBuried() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for key, c := range s.stranded {
		if s.sizes.Has(key) && c.served {
			return true
		}
	}
	return false
}

// open opens a copy's file, wherever it is served from.
func (s *Store) open(key blob.Key, size int64) (vfs.File, error) {
	s.mu.Lock()
	c := s.stranded[key]
	s.mu.Unlock()
	if c.served {
		return c.fs.Open(c.name)
	}
	return s.fs.Open(fileName(key, size))
}

// deleteBuried needs the name locked, since a buried file may be a second view of the store's own.
func (s *Store) deleteBuried(key blob.Key) (err error) {
	s.mu.Lock()
	files := s.buried[key]
	s.mu.Unlock()
	for _, c := range files {
		if c.fs.Hangs() {
			return vfs.ErrHung
		}
		err = errors.Join(err, vfs.RemoveIfThere(c.fs, c.name))
	}
	if err == nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.buried, key)
	}
	return err
}

// IsUnmounted reports whether the store's volume was missing at the last look. It does not touch the disk.
func (s *Store) IsUnmounted() bool { return s.away.Load() }

// checkMount is vfs.Mount.Check. Only an Audit, which finds the files again, ends what it notes.
func (s *Store) checkMount() error {
	mount := *s.mount.Load()
	err := mount.Check()
	if err == vfs.ErrUnmounted {
		s.away.Store(true)
	} else if mount.Record() != "" && mount.Changed() {
		mount = vfs.MountOf(s.fs, dir)
	}
	s.hides.Store(mount.IsStacked() && !vfs.SeesBeneath())
	return err
}
