package webdav

import (
	"cmp"
	"net/http"
	"path"
	"slices"
	"sync"
	"time"

	"driftwood/internal/course/manifest"
	"driftwood/internal/course/memo"
)

// To print or hash one file, rclone asks after it, and then on the same connection picks it out of its folder's listing.
// If that had only the edition's folder, it would print nothing and exit with 0. So that one listing has the file too.

// These are ample, since the listing follows at once.
const maxLastFiles, lastFileLifetime = 1024, 15 * time.Second

// lastFiles has the files that each caller has lately asked after in a folder.
type lastFiles struct {
	mu    *sync.Mutex
	table *memo.Table[visit, asked]
}

type visit struct{ caller, folder string }

// visitOf tells callers apart by their connections. A proxy's are its own, so behind one all at an address count as one.
func visitOf(r *http.Request, folder string) visit {
	return visit{cmp.Or(r.Header.Get("X-Forwarded-For"), r.RemoteAddr), folder}
}

type asked struct {
	files    manifest.Folder
	listings int // that are still to come
}

func newLastFiles() lastFiles {
	return lastFiles{new(sync.Mutex), memo.New[visit, asked](maxLastFiles, lastFileLifetime)}
}

func (l lastFiles) note(r *http.Request, file manifest.Entry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	here := visitOf(r, path.Dir(r.URL.Path))
	was, _ := l.table.Get(here)
	others := slices.DeleteFunc(slices.Clone(was.files), func(e manifest.Entry) bool { return e.Name == file.Name })
	l.table.Put(here, asked{append(others, file), was.listings + 1}, len(others)+1)
}

// take returns the files, if any, for the folder that r lists.
func (l lastFiles) take(r *http.Request) manifest.Folder {
	l.mu.Lock()
	defer l.mu.Unlock()
	here := visitOf(r, path.Clean(r.URL.Path))
	was, _ := l.table.Get(here)
	if l.table.Forget(here); was.listings > 1 {
		l.table.Put(here, asked{was.files, was.listings - 1}, len(was.files))
	}
	return was.files
}
