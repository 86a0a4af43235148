package pinned

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"driftwood/internal/disk/vfs"
)

// carryLimit bounds the wait of a node that is starting. A set's user fetches the blobs that did not make it anew.
const carryLimit = 15 * time.Second

// carriedFile lists the directories of the sets that have been carried into a folder. One of them that is no longer there was abandoned.
const carriedFile = top + ".carried"

// Carry copies the sets of one data folder into another that lacks them, or whose states they are ahead of. Nobody may be using either.
func Carry(from, to vfs.FS, isAhead func(state, other []byte) bool) error {
	deadline := time.Now().Add(carryLimit)
	_, sets, err := Open(from)
	if len(sets) == 0 {
		return err
	}
	folder, present, err := Open(to)
	if err != nil {
		return err
	}
	carried, err := vfs.ReadFile(to, carriedFile, maxState)
	failures := vfs.UnlessAbsent(err)
	for _, set := range sets {
		var twin *Set
		var other []byte
		if i := slices.IndexFunc(present, func(s *Set) bool { return s.Name() == set.Name() }); i >= 0 {
			twin = present[i]
			other, _ = twin.State() // any state is ahead of one that cannot be read
		}
		wasCarried := slices.Contains(strings.Split(string(carried), "\n"), set.dir)
		if wasCarried && twin == nil {
			failures = errors.Join(failures, set.Abandon())
			set.Erase()
			continue
		}
		state, err := set.State()
		if err == nil && twin == nil {
			twin, err = folder.Create(set.Name())
		}
		if err == nil && isAhead(state, other) {
			set.copyBlobs(twin, deadline)
			err = twin.Save(state)
		}
		if err == nil && !wasCarried {
			carried = fmt.Appendln(carried, set.dir)
			err = vfs.WriteFile(to, carriedFile, carried)
		}
		if err == nil && twin.dir != set.dir && vfs.IsCovered(from) { // no takedown would reach these, and they cannot be the twin's own files
			for _, key := range twin.Keys() {
				err = errors.Join(err, set.Delete(key))
			}
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

func (s *Set) copyBlobs(twin *Set, deadline time.Time) {
	for key, size := range s.sizes {
		if twin.Has(key) {
			continue
		}
		body, err := vfs.ReadFile(s.folder.fs, s.fileName(key, size), size)
		if time.Now().After(deadline) || err == nil && twin.Put(key, body) != nil {
			return
		}
	}
}
