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
const maxLastFiles, lastFileLifetime = 1024, 10 * time.Second

// lastFiles has the files that each caller has lately asked after in a folder.
type lastFiles struct {
	mu    *sync.Mutex
	table *memo.Table[visit, manifest.Folder]
}

type visit struct{ caller, folder string }

// visitOf tells callers apart by their connections. A proxy's are its own, so behind one all at an address count as one.
func visitOf(r *http.Request, folder string) visit {
	return visit{cmp.Or(r.Header.Get("X-Forwarded-For"), r.RemoteAddr), folder}
}

func newLastFiles() lastFiles {
	return lastFiles{new(sync.Mutex), memo.New[visit, manifest.Folder](maxLastFiles, lastFileLifetime)}
}

func (l lastFiles) note(r *http.Request, file manifest.Entry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	here := visitOf(r, path.Dir(r.URL.Path))
	files, _ := l.table.Get(here)
	others := slices.DeleteFunc(slices.Clone(files), func(e manifest.Entry) bool { return e.Name == file.Name })
	l.table.Put(here, append(others, file), len(others)+1)
}

// take returns the files, if any, for the folder that r lists. It forgets them, unless another at that address may need them.
func (l lastFiles) take(r *http.Request) manifest.Folder {
	here := visitOf(r, path.Clean(r.URL.Path))
	files, _ := l.table.Get(here)
	if here.caller == r.RemoteAddr {
		l.table.Forget(here)
	}
	return files
}
