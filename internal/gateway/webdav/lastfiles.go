package webdav

import (
	"net/http"
	"path"
	"time"

	"driftwood/internal/course/manifest"
	"driftwood/internal/course/memo"
)

// To print or hash one file, rclone asks after it, and then on the same connection picks it out of its folder's listing.
// If that had only the edition's folder, it would print nothing and exit with 0. So that one listing has the file too.

// These are ample, since the listing follows at once.
const maxLastFiles, lastFileLifetime = 1024, time.Minute

// lastFiles has the file that each connection has last asked after in a folder.
type lastFiles struct {
	table *memo.Table[visit, manifest.Entry]
}

type visit struct{ connection, folder string }

func newLastFiles() lastFiles {
	return lastFiles{memo.New[visit, manifest.Entry](maxLastFiles, lastFileLifetime)}
}

func (l lastFiles) note(r *http.Request, file manifest.Entry) {
	l.table.Put(visit{r.RemoteAddr, path.Dir(r.URL.Path)}, file, 1)
}

// take returns the file, if any, for the folder that r lists, and forgets it.
func (l lastFiles) take(r *http.Request) manifest.Folder {
	here := visit{r.RemoteAddr, path.Clean(r.URL.Path)}
	file, found := l.table.Get(here)
	if !found {
		return nil
	}
	l.table.Forget(here)
	return manifest.Folder{file}
}
