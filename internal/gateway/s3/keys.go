package s3

import (
	"context"
	"errors"
	"iter"
	"slices"
	"strings"

	"driftwood/client"
	"driftwood/internal/course"
	"driftwood/internal/course/manifest"
)

// An object is a file or an empty folder, under its whole path.
type object struct {
	key   string
	entry manifest.Entry
}

// A seeker finds objects in the byte order of their keys. Each costs a search of the folders on its path, wherever in the tree it lies.
type seeker struct {
	library *course.Library
	top     string // the key of the folder that it searches
	// isClosed picks folders that need not be opened, by their keys. They are found as if they were empty.
	isClosed func(key string) bool
}

// first returns the first object beneath folder whose key is from or later. Its key is "" if there is none.
func (s seeker) first(ctx context.Context, folder object, from string) (object, error) {
	var entries manifest.Folder
	var err error
	if strings.Count(folder.key[len(s.top):], "/") > manifest.MaxDepth {
		return object{}, manifest.Malformed("its folders are over %d deep", manifest.MaxDepth)
	}
	if folder.entry.Count > 0 && !s.isClosed(folder.key) {
		entries, err = s.library.List(ctx, folder.entry)
	}
	isTakenDown := errors.Is(err, client.ErrGone) && folder.key != s.top
	if err != nil && !isTakenDown {
		return object{}, err
	}
	if len(entries) == 0 && folder.key >= from {
		return folder, nil
	}
	within, isWithin := strings.CutPrefix(from, folder.key)
	if !isWithin {
		within = ""
	}
	for entry := range inKeyOrder(entries, within) {
		if !entry.IsFolder() {
			return object{folder.key + entry.Name, entry}, nil
		}
		found, err := s.first(ctx, object{folder.key + entry.Name + "/", entry}, from)
		if err != nil || found.key != "" {
			return found, err
		}
	}
	return object{}, nil
}

// inKeyOrder yields the entries that can have a key of from or later. A manifest has the folder "a" before the file "a.txt",
// but the key "a/b" comes after that. So a folder waits until the names that go before its slash have passed.
func inKeyOrder(entries manifest.Folder, from string) iter.Seq[manifest.Entry] {
	search := func(name string) (int, bool) {
		return slices.BinarySearchFunc(entries, name, func(e manifest.Entry, name string) int { return strings.Compare(e.Name, name) })
	}
	return func(yield func(manifest.Entry) bool) {
		var waiting []manifest.Entry // each name begins the next, so the last goes first
		for i := range len(from) {
			if from[i] > '/' {
				continue
			}
			if at, found := search(from[:i]); found && entries[at].IsFolder() {
				waiting = append(waiting, entries[at])
			}
		}
		next, _ := search(from)
		for next < len(entries) || len(waiting) > 0 {
			var entry manifest.Entry
			last := len(waiting) - 1
			switch {
			case next == len(entries), last >= 0 && waiting[last].Name+"/" < entries[next].Name:
				entry, waiting = waiting[last], waiting[:last]
			case entries[next].IsFolder():
				waiting, next = append(waiting, entries[next]), next+1
				continue
			default:
				entry, next = entries[next], next+1
			}
			if !yield(entry) {
				return
			}
		}
	}
}
