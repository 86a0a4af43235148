package store

import (
	"errors"
	"path"
	"strconv"
	"strings"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/disk"
	"driftwood/internal/disk/vfs"
)

// To list a large directory takes a spinning disk minutes. So a store may begin with the copies that the node's log tells of,
// and leave the listing to its first Audit. It is then no surer of its files than a running store is between two audits.

// A stage is how well the store knows its folder.
type stage int32

const (
	listed   stage = iota
	unread         // it knows of no copy yet
	recalled       // it has the log's word for them
)

const (
	// A listing that would take over longestListing is put off.
	longestListing = 2 * time.Second
	// ext4 lists about namesPerOpen names in the time that it takes to open a file, if neither is in memory.
	namesPerOpen = 70
	// So many copies are looked for, which shows how fast the disk is, and nearly always whether much has been deleted.
	sampled = 16
	// The sizes of one copy in mostUnknown may be missing. Others will replace those copies before they are found.
	mostUnknown = 100
)

// Recall ends what OpenUnread has begun. It is told which copies the log has, and how many. If that is not enough to go by, it lists the folder.
func (s *Store) Recall(isLogged func(blob.Key) bool, logged int) error {
	if !s.isAt(unread) {
		return nil
	}
	entries := s.readSizes(func(key blob.Key, size int64) {
		if isLogged(key) {
			s.index(key, size, 0)
		}
	})
	known, _ := s.Usage()
	if logged-known > logged/mostUnknown || !s.listingCanWait(known) {
		return s.List()
	}
	s.stage.Store(int32(recalled))
	s.missed.Store(true)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.saved = savedSizes{sound: true, entries: entries}
	return nil
}

// listingCanWait reports whether the listing would be slow, and a few of the copies are all there.
func (s *Store) listingCanWait(copies int) bool {
	var names []string
	seen := 0
	for key, size := range s.All() {
		if seen++; seen*sampled/copies > len(names) {
			names = append(names, fileName(key, size))
		}
	}
	began := time.Now()
	for _, name := range names {
		file, err := s.fs.Open(name)
		if err != nil || file.Close() != nil {
			return false
		}
	}
	return time.Since(began)/sampled*time.Duration(copies/namesPerOpen) > longestListing
}

// List ends what OpenUnread has begun, by finding the copies by their names alone. It clears away unfinished ones.
func (s *Store) List() error {
	if !s.isAt(unread) {
		return nil
	}
	s.mu.Lock()
	s.sizes, s.used = disk.Index{}, 0
	s.mu.Unlock()
	err := s.fs.List(dir, func(name string) {
		if key, size, ok := disk.ParseCopyName(name); ok {
			s.index(key, size, 0)
		} else if name == probeFile+vfs.TempSuffix || s.isLeftOver(name) {
			_ = s.fs.Remove(path.Join(dir, name)) // else at the next start
		}
	})
	if err == nil {
		s.stage.Store(int32(listed))
	}
	return err
}

// isLeftOver reports whether a name is that of a copy which an earlier process did not finish.
func (s *Store) isLeftOver(name string) bool {
	stem, _, _ := strings.Cut(name, ".")
	if !strings.HasSuffix(name, vfs.TempSuffix) || !disk.IsSerial(stem) {
		return false
	}
	serial, _ := strconv.ParseUint(stem, 10, 64)
	s.mu.Lock()
	defer s.mu.Unlock()
	return serial <= s.firstSerial || serial > s.serial
}

// IsListed reports whether the store has seen its folder's names. Until then it may lack a few copies that it counts, and have others.
func (s *Store) IsListed() bool { return s.isAt(listed) }

func (s *Store) isAt(at stage) bool { return stage(s.stage.Load()) == at }

var errUnlisted = errors.New("the folder has yet to be listed")
