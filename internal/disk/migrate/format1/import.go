package format1

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/manifest"
)

// Report is what an import came to.
type Report struct {
	Blobs int   `json:"blobs"`
	Bytes int64 `json:"bytes"`
	// TakenDown counts the copies that were left out on the order of either network's authority.
	TakenDown int `json:"taken_down"`
	// Takedowns are the keys that the old authority had taken down. Its orders do not bind the new network.
	Takedowns []string `json:"takedowns"`
	// Unreadable are the keys of which none of the folders has a sound copy.
	Unreadable []string `json:"unreadable"`
	// Courses has the newest edition of each. Their names belonged to credentials of the old network, so they are not carried over.
	Courses []Edition `json:"courses"`
}

// Progress hears of the bytes that have been dealt with.
type Progress interface {
	Begin(total int64)
	Advance(bytes int64, reused bool)
}

// Import puts each blob of the folders once. It may be repeated.
func Import(ctx context.Context, store course.Store, folders []*Folder, progress Progress) (Report, error) {
	i := &importer{store: store, courses: map[string]Edition{}}
	holders := map[blob.Key][]*Folder{}
	for _, f := range folders {
		for key := range f.sizes {
			holders[key] = append(holders[key], f)
		}
	}
	found := len(holders)
	for _, f := range folders {
		for _, key := range f.takenDown { // of which a node that was off may still have a copy
			delete(holders, key)
			i.report.Takedowns = append(i.report.Takedowns, key.String())
		}
	}
	slices.Sort(i.report.Takedowns)
	i.report.Takedowns = slices.Compact(i.report.Takedowns)
	i.report.TakenDown = found - len(holders)

	var total int64
	for key, from := range holders {
		total += from[0].sizes[key]
	}
	progress.Begin(total)
	window, ctx := course.NewWindow(ctx)
	for key, from := range holders {
		size := from[0].sizes[key]
		err := window.Go(size, func() error {
			defer progress.Advance(size, false)
			return i.carry(ctx, key, from)
		})
		if err != nil {
			break
		}
	}
	err := window.Close(nil)
	slices.Sort(i.report.Unreadable)
	i.report.Courses = slices.SortedFunc(maps.Values(i.courses), func(a, b Edition) int { return cmp.Compare(a.Name, b.Name) })
	return i.report, err
}

type importer struct {
	store course.Store

	mu      sync.Mutex
	report  Report
	courses map[string]Edition
}

// carry takes over the first sound copy.
func (i *importer) carry(ctx context.Context, key blob.Key, holders []*Folder) error {
	for _, f := range holders {
		body, isNote, err := f.read(key)
		if err != nil {
			continue
		}
		if isNote {
			i.noteEdition(body)
			return nil
		}
		return i.put(ctx, key, body)
	}
	i.mu.Lock()
	defer i.mu.Unlock()
	i.report.Unreadable = append(i.report.Unreadable, key.String())
	return nil
}

func (i *importer) noteEdition(text []byte) {
	edition, ok := parseEdition(text)
	i.mu.Lock()
	defer i.mu.Unlock()
	if ok && edition.Number > i.courses[edition.Name].Number {
		i.courses[edition.Name] = edition
	}
}

// put also posts the hint by which a large file is found under its sha256sum.
func (i *importer) put(ctx context.Context, key blob.Key, body []byte) error {
	err := i.store.Put(ctx, key, body)
	if file, notAFile := manifest.ParseFile(body); err == nil && notAFile == nil {
		err = course.PostHint(ctx, i.store, manifest.Entry{Key: key, Sum: file.Sum, Size: file.Parts.Size()})
	}
	i.mu.Lock()
	defer i.mu.Unlock()
	switch {
	case err == nil:
		i.report.Blobs++
		i.report.Bytes += int64(len(body))
	case errors.Is(err, client.ErrGone):
		i.report.TakenDown++
	default:
		return err
	}
	return nil
}
