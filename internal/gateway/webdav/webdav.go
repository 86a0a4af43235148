// Package webdav serves published trees as read-only WebDAV (RFC 4918, class 1), so that a course can
// be mounted in a file manager or copied with rclone.
package webdav

import (
	"net/http"

	"golang.org/x/net/webdav"

	"driftwood/client"
	"driftwood/internal/gateway/api"
	"driftwood/internal/gateway/files"
)

const (
	allowed = "OPTIONS, GET, HEAD, PROPFIND"
	// maxRequest is ample for a list of the properties wanted.
	maxRequest = 64 << 10
)

// Register adds /dav/ to server.
func Register(server *api.Server, courses *files.Courses) {
	g := gateway{courses}
	server.Mount("/dav/{ref}", g)
	server.Mount("/dav/{ref}/{path...}", g)
}

type gateway struct{ courses *files.Courses }

func (g gateway) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var err error
	switch r.Method {
	case http.MethodOptions:
		w.Header().Set("Allow", allowed)
		w.Header().Set("DAV", "1") // without class 2, locking, macOS mounts it read-only
	case http.MethodGet, http.MethodHead:
		err = g.get(w, r)
	case "PROPFIND":
		err = g.propfind(w, r)
	default:
		w.Header().Set("Allow", allowed)
		err = api.WriteJSON(w, http.StatusMethodNotAllowed, client.Error{Message: "a course is read-only: publish a new edition instead"})
	}
	if err != nil {
		api.WriteError(w, err)
	}
}

func (g gateway) get(w http.ResponseWriter, r *http.Request) error {
	found, err := g.courses.Find(r.Context(), r.PathValue("ref"), r.PathValue("path"))
	if err != nil {
		return err
	}
	if found.IsFolder() {
		http.Redirect(w, r, "/files"+r.URL.EscapedPath()[len("/dav"):], http.StatusFound)
	} else {
		g.courses.ServeFile(w, r, found)
	}
	return nil
}

// propfind asks the network for all that the answer needs before it begins. The webdav package passes
// over entries that fail, and a client that syncs would take those for deleted.
func (g gateway) propfind(w http.ResponseWriter, r *http.Request) error {
	depth := r.Header.Get("Depth")
	if depth != "0" && depth != "1" {
		return api.Errorf(client.ErrForbidden, "list one folder at a time: send Depth 0 or 1")
	}
	if err := api.TakeRoomForBody(r, maxRequest); err != nil {
		return err
	}
	found, err := g.courses.Find(r.Context(), r.PathValue("ref"), r.PathValue("path"))
	if err == nil {
		err = g.courses.Library.CheckTakedown(r.Context(), found.Entry)
	}
	if err != nil {
		return err
	}
	found.MarkConfirmed(w)
	view := snapshot{path: r.URL.Path, entry: found.Entry}
	if found.Edition != nil {
		view.modified = found.Edition.Time
	}
	if depth == "1" {
		if view.entries, err = g.courses.List(r.Context(), found); err != nil {
			return err
		}
	}
	r.Body = http.MaxBytesReader(w, r.Body, maxRequest)
	handler := webdav.Handler{FileSystem: view, LockSystem: webdav.NewMemLS()}
	handler.ServeHTTP(w, r)
	return nil
}
