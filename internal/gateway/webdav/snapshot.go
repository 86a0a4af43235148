package webdav

import (
	"cmp"
	"context"
	"io/fs"
	"os"
	"path"
	"time"

	"golang.org/x/net/webdav"

	"driftwood/internal/course/manifest"
	"driftwood/internal/gateway/files"
)

// snapshot is the webdav.FileSystem of one PROPFIND: the entry at path, and the entries in it.
type snapshot struct {
	path     string
	entry    manifest.Entry
	entries  manifest.Folder
	modified time.Time // of the edition, if it was asked for by name
}

func (s snapshot) open(name string) (*item, error) {
	if path.Clean(name) == path.Clean(s.path) {
		return &item{entry: s.entry, entries: s.entries, modified: s.modified}, nil
	}
	if entry, found := s.entries.Find(path.Base(name)); found {
		return &item{entry: entry, modified: s.modified}, nil
	}
	return nil, fs.ErrNotExist
}

func (s snapshot) Stat(_ context.Context, name string) (fs.FileInfo, error) { return s.open(name) }

func (s snapshot) OpenFile(_ context.Context, name string, _ int, _ fs.FileMode) (webdav.File, error) {
	return s.open(name)
}

func (snapshot) Mkdir(context.Context, string, fs.FileMode) error { return fs.ErrPermission }
func (snapshot) RemoveAll(context.Context, string) error          { return fs.ErrPermission }
func (snapshot) Rename(context.Context, string, string) error     { return fs.ErrPermission }

// item is an entry as both a webdav.File and its fs.FileInfo. It has properties and no content.
type item struct {
	entry    manifest.Entry
	entries  manifest.Folder
	modified time.Time
}

func (i *item) Name() string { return i.entry.Name }
func (i *item) Size() int64  { return i.entry.Size }
func (i *item) IsDir() bool  { return i.entry.IsFolder() }
func (i *item) Sys() any     { return nil }

// timeless is the earliest date of what is asked for by key, since manifests hold none. Some clients take 1970
// for "unknown", and FAT cannot go back so far.
var timeless = time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)

// ModTime must change with the bytes, for a client that syncs goes by date and size. With no edition, the key picks a second out of 17 years.
func (i *item) ModTime() time.Time {
	if i.modified.IsZero() {
		return timeless.Add(time.Duration(i.entry.Key.Position()>>35) * time.Second)
	}
	return i.modified
}

func (i *item) Mode() fs.FileMode {
	if i.IsDir() {
		return fs.ModeDir | 0o555
	}
	return 0o444
}

func (i *item) ETag(context.Context) (string, error) { return `"` + i.entry.Key.String() + `"`, nil }

// ContentType goes by the name alone, or listing a folder would fetch a part of every file.
func (i *item) ContentType(context.Context) (string, error) {
	return cmp.Or(files.TypeByName(i.entry.Name), "application/octet-stream"), nil
}

func (i *item) Readdir(int) ([]fs.FileInfo, error) {
	infos := make([]fs.FileInfo, len(i.entries))
	for n, entry := range i.entries {
		infos[n] = &item{entry: entry, modified: i.modified}
	}
	return infos, nil
}

func (i *item) Stat() (fs.FileInfo, error)   { return i, nil }
func (*item) Close() error                   { return nil }
func (*item) Read([]byte) (int, error)       { return 0, os.ErrInvalid }
func (*item) Seek(int64, int) (int64, error) { return 0, os.ErrInvalid }
func (*item) Write([]byte) (int, error)      { return 0, fs.ErrPermission }
