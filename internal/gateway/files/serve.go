package files

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"mime"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"sync/atomic"
	"unicode"

	"golang.org/x/text/runes"
	"golang.org/x/text/unicode/norm"

	"driftwood/internal/course/manifest"
	"driftwood/internal/due"
	"driftwood/internal/gateway/api"
)

func (c *Courses) serve(w http.ResponseWriter, r *http.Request) {
	begun := c.headStart(r)
	if begun != nil {
		defer begun.Close()
	}
	found, err := c.findForPage(c.guessing(r))
	found.begun, w = begun, found.unkept(w)
	if r.URL.Query().Has("zip") {
		found = found.Newest()
	}
	switch {
	case err != nil:
		api.WriteError(w, err)
	case !found.IsFolder():
		c.serveByAddress(w, r, found)
	case r.URL.Query().Has("zip"):
		c.serveZip(w, r, found)
	case !strings.HasSuffix(r.URL.Path, "/"): // relative links need the slash
		http.Redirect(w, r, (&url.URL{Path: r.URL.Path + "/", RawQuery: r.URL.RawQuery}).String(), http.StatusFound)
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
	reader := file.begun
	if reader == nil || reader.file != file.Entry {
		reader = c.newReading(r, file.Entry)
		reader.Local = file.Local
		defer reader.Close()
	}
	held := &heldStatus{ResponseWriter: file.unkept(w), call: r.Context()}
	reader.answer.Store(held)
	contentType, err := c.typeOf(r, file, reader)
	var isText bool
	if err == nil && file.Edition != nil && r.Method == http.MethodGet { // another edition may have that other file here
		isText, err = isManifestsText(file.Entry, reader)
	}
	if err != nil {
		api.WriteError(w, err)
		return
	}
	header := w.Header()
	header.Set("Content-Type", contentType)
	header.Set("ETag", `"`+file.Key.String()+file.TagSuffix+`"`) // not Sum, which is only the manifest's word
	if isText {
		header.Set("ETag", `"`+file.Key.String()+`-text"`)
	}
	header.Set("Cache-Control", "private, max-age=31536000, immutable")
	if file.Edition != nil {
		header.Set("Cache-Control", "private, no-cache")
		header.Set("Last-Modified", file.Edition.Time.UTC().Format(http.TimeFormat))
	}
	if !isPassive(contentType) {
		confine(header, r)
	}
	if r.URL.Query().Has("download") {
		header.Set("Content-Disposition", attachment(cmp.Or(file.Name, file.Sum.String())))
	}
	// A server may ignore Range. Many ranges of one byte would each cost a whole part.
	if strings.Contains(r.Header.Get("Range"), ",") {
		r = r.Clone(r.Context())
		r.Header.Del("Range")
	}
	api.AllowPause(r, reader.Rest)
	api.ServeContent(held, r, reader)
	held.finish(reader.Err())
}

// isManifestsText reports whether a file's own bytes are a manifest, so that its key also stands for another file.
func isManifestsText(file manifest.Entry, r io.ReadSeeker) (bool, error) {
	if file.IsCut() {
		return false, nil
	}
	head := make([]byte, min(file.Size, 64))
	_, _ = r.Seek(0, io.SeekStart)
	_, err := io.ReadFull(r, head)
	return manifest.Is(head), err
}

// notPlain is what some client or other misreads in a quoted file name.
var notPlain = regexp.MustCompile(`[^ -~]|["%\\]`)

// attachment gives a name that may be misread in plain letters too, for clients such as curl (RFC 6266, appendix D).
func attachment(name string) string {
	if !notPlain.MatchString(name) {
		return mime.FormatMediaType("attachment", map[string]string{"filename": name})
	}
	encoded := "utf-8''" + strings.ReplaceAll(url.QueryEscape(name), "+", "%20")
	unaccented := runes.Remove(runes.In(unicode.Mn)).String(norm.NFD.String(name))
	return fmt.Sprintf(`attachment; filename="%s"; filename*=%s`, notPlain.ReplaceAllString(unaccented, "_"), encoded)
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
		for _, name := range []string{"Content-Length", "Content-Range", "Content-Disposition", "ETag", "Last-Modified"} {
			w.Header().Del(name)
		}
		api.WriteError(w.ResponseWriter, err)
		return
	}
	w.ResponseWriter.WriteHeader(cmp.Or(w.status, http.StatusOK))
}
