package pinned

import (
	"errors"
	"slices"
	"time"

	"driftwood/internal/disk/vfs"
)

// carryLimit bounds the wait of a node that is starting. A set's user fetches the blobs that did not make it anew.
const carryLimit = 15 * time.Second

// Carry copies the sets of one data folder into another that lacks their names. Nobody may be using either.
func Carry(from, to vfs.FS) error {
	deadline := time.Now().Add(carryLimit)
	_, sets, err := Open(from)
	if len(sets) == 0 {
		return err
	}
	folder, present, err := Open(to)
	if err != nil {
		return err
	}
	var failures error
	for _, set := range sets {
		if !slices.ContainsFunc(present, func(s *Set) bool { return s.Name() == set.Name() }) {
			failures = errors.Join(failures, set.copyTo(folder, deadline))
		}
	}
	return failures
}

func (s *Set) copyTo(folder *Folder, deadline time.Time) error {
	state, err := s.State()
	if err != nil {
		return err
	}
	twin, err := folder.Create(s.Name())
	if err != nil {
		return err
	}
	for key, size := range s.sizes {
		body, err := vfs.ReadFile(s.folder.fs, s.fileName(key, size), size)
		if time.Now().After(deadline) || err == nil && twin.Put(key, body) != nil {
			break
		}
	}
	return twin.Save(state)
}
