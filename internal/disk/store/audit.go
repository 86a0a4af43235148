package store

import (
	"errors"
	"hash/maphash"
	"io/fs"
	"maps"
	"path"
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/disk"
	"driftwood/internal/disk/spool"
	"driftwood/internal/disk/vfs"
)

// Suspect reports whether an Audit is called for now. Files seldom go one at a time.
func (s *Store) Suspect() bool { return s.missed.Load() }

// Audit compares the index with the folder. It returns the copies whose files are gone, which it has dropped,
// and those that can be read again: after they were set aside, after their volume was away, or after they could not be deleted.
func (s *Store) Audit() (gone, back []blob.Key) {
	defer func() { s.missed.Store(!s.IsListed()) }()
	wasAway := s.checkMount() != nil
	unseen, strays, err := s.compare()
	if spool.Passes(err) {
		return nil, nil
	}
	defer func() { s.away.Store(wasAway || s.checkMount() != nil) }()
	for key, size := range strays {
		s.adopt(key, size)
	}
	s.takeBackUnwanted()
	s.mu.Lock()
	aside := maps.Clone(s.aside)
	s.mu.Unlock()
	for _, key := range unseen { // a listing may miss a file that is replaced meanwhile, so each is looked for
		if err := s.inspect(key, func(file vfs.File, _ int64) error { return file.Close() }); errors.Is(err, spool.ErrCorrupt) {
			gone = append(gone, key)
		}
	}
	for key, size := range aside {
		if s.recover(key, size) {
			back = append(back, key)
		}
	}
	s.denied.Store(s.IsDenied())
	s.stage.CompareAndSwap(int32(recalled), int32(listed))
	return gone, back
}

// compare returns the copies that the folder does not list, and the files that are no copies.
// It keeps eight bytes for each name, since a second index would take tens of megabytes.
func (s *Store) compare() (unseen []blob.Key, strays map[blob.Key]int64, err error) {
	copies, _ := s.Usage()
	seen, seed, strays := make([]uint64, 0, copies), maphash.MakeSeed(), map[blob.Key]int64{}
	err = s.fs.List(dir, func(name string) {
		key, size, ok := disk.ParseCopyName(name)
		if _, known := s.Size(key); ok && known {
			seen = append(seen, maphash.Comparable(seed, key))
		} else if ok {
			strays[key] = size
		} else if !s.IsListed() && s.isLeftOver(name) {
			_ = s.fs.Remove(path.Join(dir, name)) // else at the next start
		}
	})
	slices.Sort(seen)
	for key := range s.All() {
		if _, found := slices.BinarySearch(seen, maphash.Comparable(seed, key)); !found {
			unseen = append(unseen, key)
		}
	}
	return unseen, strays, err
}

// CheckIndexed returns nil if the folder has no copy that the store has yet to find, as one that was just put there by hand.
// Otherwise an Audit is called for.
func (s *Store) CheckIndexed() error {
	if !s.IsListed() {
		return errUnlisted
	}
	_, strays, err := s.compare()
	for key := range strays {
		s.lockName(key)() // a copy that is being committed is listed a moment before it is indexed
		if _, known := s.Size(key); !known && !s.HasRemains(key) {
			s.missed.Store(true)
			return errors.New("the folder has files that have not been checked")
		}
	}
	return vfs.UnlessAbsent(err)
}

// adopt sets a file that the index lacks aside, from where it may recover.
func (s *Store) adopt(key blob.Key, size int64) {
	defer s.lockName(key)()
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, stuck := s.stuck[key]; !s.sizes.Has(key) && !stuck {
		s.aside[key] = size
	}
}

// takeBackUnwanted sets aside the files that could not be deleted, once the disk takes changes again. Each may be a last copy by now.
func (s *Store) takeBackUnwanted() {
	s.mu.Lock()
	unwanted := maps.Clone(s.unwanted)
	s.mu.Unlock()
	if len(unwanted) == 0 || s.tryFile(0) != nil {
		return
	}
	for key := range unwanted {
		unlock := s.lockName(key)
		s.mu.Lock()
		if size, stuck := s.stuck[key]; stuck {
			s.unstick(key)
			s.aside[key], s.retaken[key] = size, true
		}
		s.mu.Unlock()
		unlock()
	}
}

// errShort keeps a file that somebody may still be copying in. It could be a blob's last copy.
var errShort = errors.New("the file is shorter than its name says")

// A respite keeps the audit away from a file that was slow to fail, as one on a bad sector is. Each such read stalls the whole disk.
type respite struct {
	length time.Duration
	until  time.Time
}

// The first respite is respiteFactor times what the read took, and each further one at least twice the last.
const respiteFactor, longestRespite = 20, 24 * time.Hour

var errSpared = errors.New("the file is not to be read again yet")

// spare is told of a read that has failed.
func (s *Store) spare(key blob.Key, began time.Time) {
	if took := time.Since(began); took >= vfs.Patience {
		s.mu.Lock()
		defer s.mu.Unlock()
		length := min(max(respiteFactor*took, 2*s.slow[key].length), longestRespite)
		s.slow[key] = respite{length, time.Now().Add(length)}
	}
}

func (s *Store) recover(key blob.Key, size int64) bool {
	defer s.lockName(key)()
	if _, replaced := s.Size(key); replaced {
		return false
	}
	s.mu.Lock()
	began, sparedUntil := time.Now(), s.slow[key].until
	s.mu.Unlock()
	err := s.look(key, size, func(file vfs.File, size int64) error {
		if began.Before(sparedUntil) {
			return errors.Join(errSpared, file.Close())
		}
		if length, err := file.Size(); err != nil || length < size {
			return errors.Join(err, errShort, file.Close())
		}
		_ = file.Sync() // whoever put it there may not have; a read-only volume may refuse
		return hashCheck(key)(file, size)
	})
	if err == nil {
		_ = s.fs.SyncDir(dir)
		s.index(key, size, 0)
	} else if errors.Is(err, spool.ErrCorrupt) {
		_ = s.drop(key, err) // else the next start counts it, until it is read
	} else {
		s.spare(key, began)
	}
	return err == nil
}

// Vanished lists the blobs whose files have gone, and that are not known to be safe without them.
func (s *Store) Vanished() []blob.Key {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.vanished))
}

// Unaccounted counts those.
func (s *Store) Unaccounted() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.vanished)
}

// SetVanished puts a blob on that list, unless the store has it, or takes it off.
func (s *Store) SetVanished(key blob.Key, vanished bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.vanished[key] = true; s.sizes.Has(key) || !vanished {
		delete(s.vanished, key)
		delete(s.stranded, key)
	}
}

// IsAway reports whether a copy is only out of reach: its file cannot be read, its volume is not mounted or is covered, or Rescue has yet to bring it. It does not touch the disk.
func (s *Store) IsAway(key blob.Key) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.isAway(key)
}

// Away lists those copies, some of them twice.
func (s *Store) Away() []blob.Key {
	s.mu.Lock()
	defer s.mu.Unlock()
	keys := slices.AppendSeq(slices.Collect(maps.Keys(s.aside)), maps.Keys(s.vanished))
	return slices.DeleteFunc(keys, func(key blob.Key) bool { return !s.isAway(key) })
}

func (s *Store) isAway(key blob.Key) bool {
	_, unreadable := s.aside[key]
	return unreadable || s.vanished[key] && (s.away.Load() || s.hides.Load()) || s.stranded[key].fs != nil
}

// IsDenied reports whether files are set aside, and some for want of the right to read them, as when root has copied them in.
func (s *Store) IsDenied() bool { return s.denied.Load() && s.Unreadable() > 0 }

// Writable reports whether the disk takes copies, without touching it. Once it has refused one, only Probe says yes again.
func (s *Store) Writable() bool { return !s.refusing.Load() }

// Probe tries a small file on a disk that has refused a copy.
func (s *Store) Probe() {
	if !s.Writable() && s.checkMount() == nil {
		s.refusing.Store(s.insist(func() error { return s.tryFile(disk.Footprint(0)) }) != nil)
	}
}

// tryFile writes a file, and deletes it.
func (s *Store) tryFile(size int64) error {
	s.probing.Lock()
	defer s.probing.Unlock()
	name := path.Join(dir, probeFile+vfs.TempSuffix)
	err := vfs.WriteFile(s.fs, name, make([]byte, size))
	if errors.Is(err, fs.ErrNotExist) {
		_ = s.fs.Mkdir(dir) // it was deleted with its files
	} else if err == nil {
		err = s.fs.SyncDir(".") // it may have been made again, and a power cut would take it with every new copy
	}
	return errors.Join(err, vfs.RemoveIfThere(s.fs, name))
}

// noteWrite takes the outcome of a write to the disk, and returns it.
func (s *Store) noteWrite(err error) error {
	if err != nil && !spool.Passes(err) {
		s.refusing.Store(true)
	}
	return err
}
