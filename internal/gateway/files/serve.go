package files

import (
	"cmp"
	"context"
	"mime"
	"net/http"
	"strings"
	"sync/atomic"

	"driftwood/internal/due"
	"driftwood/internal/gateway/api"
)

func (c *Courses) serve(w http.ResponseWriter, r *http.Request) {
	found, err := c.Find(r.Context(), r.PathValue("ref"), r.PathValue("path"))
	switch {
	case err != nil:
		api.WriteError(w, err)
	case !found.IsFolder():
		c.ServeFile(w, r, found)
	case !strings.HasSuffix(r.URL.Path, "/"): // relative links need the slash
		http.Redirect(w, r, r.URL.EscapedPath()+"/", http.StatusFound)
	default:
		c.serveFolder(w, r, found)
	}
}

// ServeFile answers a GET or HEAD with a file, as HTTP says for ranges and conditions.
func (c *Courses) ServeFile(w http.ResponseWriter, r *http.Request, file Found) {
	if err := c.Library.CheckTakedown(r.Context(), file.Entry); err != nil { // a HEAD or a 304 reads no part
		api.WriteError(w, err)
		return
	}
	file.MarkConfirmed(w)
	// A player that asks for a later part of the file has begun too.
	part := r.Header.Get("Range")
	held := &heldStatus{ResponseWriter: w, call: r.Context()}
	reader := c.Library.NewReader(api.WithStreaming(r.Context(), func() bool {
		return held.sent.Load() || part != "" && !strings.HasPrefix(part, "bytes=0-")
	}), file.Entry)
	defer reader.Close()
	contentType, err := typeOf(r, file.Entry, reader)
	if err != nil {
		api.WriteError(w, err)
		return
	}
	header := w.Header()
	header.Set("Content-Type", contentType)
	header.Set("ETag", `"`+file.Key.String()+`"`)                                                 // not Sum, which is only the manifest's word
	if file.Edition != nil && r.Method == http.MethodGet && isManifestsText(file.Entry, reader) { // another edition may have that other file here
		header.Set("ETag", `"`+file.Key.String()+`-text"`)
	}
	header.Set("Cache-Control", "private, max-age=31536000, immutable")
	if file.Edition != nil {
		header.Set("Cache-Control", "private, no-cache")
	}
	if !isPassive(contentType) {
		c.confine(header, r)
	}
	if r.URL.Query().Has("download") {
		header.Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": cmp.Or(file.Name, file.Sum.String())}))
	}
	// A server may ignore Range. Many ranges of one byte would each cost a whole part.
	if strings.Contains(r.Header.Get("Range"), ",") {
		r = r.Clone(r.Context())
		r.Header.Del("Range")
	}
	checked := &checkedReader{Reader: reader, file: file.Entry}
	api.ServeContent(held, r, checked)
	held.finish(cmp.Or(checked.err, reader.Err()))
}

// heldStatus keeps the status back until there is a byte to send, so that a first part that cannot be
// had is a proper refusal. A later failure ends the answer short of its Content-Length.
type heldStatus struct {
	http.ResponseWriter
	call   context.Context
	status int
	sent   atomic.Bool
}

func (w *heldStatus) WriteHeader(status int) { w.status = status }

func (w *heldStatus) Write(p []byte) (int, error) {
	w.finish(nil)
	return w.ResponseWriter.Write(p)
}

func (w *heldStatus) finish(err error) {
	if w.sent.Swap(true) {
		return
	}
	due.Met(w.call)
	if err != nil {
		for _, name := range []string{"Content-Length", "Content-Range", "Content-Disposition", "ETag"} {
			w.Header().Del(name)
		}
		api.WriteError(w.ResponseWriter, err)
		return
	}
	w.ResponseWriter.WriteHeader(cmp.Or(w.status, http.StatusOK))
}
