// Package webdav serves published trees as read-only WebDAV (RFC 4918, class 1), so that a course can
// be mounted in a file manager or copied with rclone.
package webdav

import (
	"io"
	"net/http"

	"driftwood/client"
	"driftwood/internal/course/manifest"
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
	server.Mount("OPTIONS /{$}", g) // Windows asks the parents of an address before it mounts it
	server.Mount("/dav", g)
	server.Mount("/dav/{$}", g)
	server.Mount("/dav/{ref}", g)
	server.Mount("/dav/{ref}/{path...}", g)
}

type gateway struct{ courses *files.Courses }

func (g gateway) find(r *http.Request) (files.Found, error) {
	if r.URL.Query().Has("edition") {
		return files.Found{}, files.ErrNoPin
	}
	return g.courses.FindAddress(r.Context(), r.PathValue("ref"), r.PathValue("path"))
}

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
	found, err := g.find(r)
	if err != nil {
		return err
	}
	if found.IsFolder() {
		http.Redirect(w, r, "/files"+r.URL.EscapedPath()[len("/dav"):], http.StatusFound)
	} else {
		g.courses.ServeUnjoined(w, r, found)
	}
	return nil
}

// propfind asks the network for all that the answer needs before it begins. A client that syncs would take
// entries that are left out for deleted.
func (g gateway) propfind(w http.ResponseWriter, r *http.Request) error {
	if err := api.TakeRoomForBody(r, maxRequest); err != nil {
		return err
	}
	q, err := readQuery(http.MaxBytesReader(w, r.Body, maxRequest))
	if err != nil {
		return err
	}
	depth := r.Header.Get("Depth")
	if r.PathValue("ref") == "" {
		return describeTop(w, q, depth)
	}
	found, err := g.find(r)
	if err == nil {
		err = g.courses.Library.CheckTakedown(r.Context(), found.Entry)
	}
	if err != nil {
		return err
	}

	var entries manifest.Folder
	switch {
	case !found.IsFolder(): // rclone keeps its copy of a file that is described with the same size
		found, err = g.courses.CheckUnchanged(r, found)
	case depth == "0": // this names no file, and file managers ask it of each parent of what they mount
	case depth != "1":
		refuseDepth(w)
		return nil
	default:
		if err = g.courses.CheckListable(r, found); err == nil {
			entries, err = g.courses.List(r.Context(), found)
		}
	}
	if err != nil {
		return err
	}
	found.MarkConfirmed(w)
	q.answer(w, r.URL.Path, found, entries)
	return nil
}

// describeTop does not list /dav/ as empty, since a client that syncs it would erase its own copies.
func describeTop(w http.ResponseWriter, q query, depth string) error {
	if depth != "0" {
		return api.Errorf(client.ErrForbidden, "the courses cannot be listed here: use /dav/NAME/@editions/")
	}
	q.answer(w, "/dav", files.Found{Entry: manifest.Entry{Kind: manifest.KindFolder}}, nil)
	return nil
}

// refuseDepth tells a client to list one folder at a time, in the words of RFC 4918.
func refuseDepth(w http.ResponseWriter) {
	beginXML(w, http.StatusForbidden)
	_, _ = io.WriteString(w, `<D:error xmlns:D="DAV:"><D:propfind-finite-depth/></D:error>`+"\n") // a client that has left needs no answer
}
