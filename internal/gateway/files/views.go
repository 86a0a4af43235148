package files

import (
	"bytes"
	"cmp"
	"html/template"
	"io"
	"net/http"
	"net/url"
	"path"
	"regexp"
	"strconv"
	"strings"

	"golang.org/x/net/html"

	"driftwood/internal/gateway/api"
	"driftwood/internal/room"
)

// A view is a file as a person wants to see it. Programs, ranges and downloads get its bytes.
type view struct {
	// unasked says that a browser's window gets it without ?view.
	unasked bool
	// serve returns false, having written nothing, if the file is to be sent as it is.
	serve func(c *Courses, w http.ResponseWriter, r *http.Request, file Found) (served bool, _ error)
}

func viewOf(name string) (view, bool) {
	switch strings.ToLower(path.Ext(name)) {
	case ".md", ".markdown":
		return view{true, (*Courses).serveMarkdown}, true
	case ".html", ".htm":
		return view{true, (*Courses).serveStillPage}, true
	case ".srt", ".vtt":
		return view{false, (*Courses).serveCaptions}, true
	}
	return view{}, false
}

// serveView reports whether it has answered.
func (c *Courses) serveView(w http.ResponseWriter, r *http.Request, file Found) bool {
	v, exists := viewOf(file.Name)
	if !exists {
		return false
	}
	w.Header().Add("Vary", "Sec-Fetch-Dest, Upgrade-Insecure-Requests")
	query := r.URL.Query()
	wantsBytes := query.Has("raw") || query.Has("download") || r.Header.Get("Range") != ""
	wantsView := query.Has("view") || v.unasked && api.IsShown(r)
	if wantsBytes || !wantsView {
		return false
	}
	file.MarkConfirmed(w)
	served, err := v.serve(c, w, r, file)
	if err != nil {
		api.WriteError(w, err)
	}
	return served || err != nil
}

// maxConverted is the longest text that is made into another: some 300 printed pages.
const maxConverted = 1 << 20

// readText returns a file as UTF-8, with room for what is made of it.
func (c *Courses) readText(r *http.Request, file Found) ([]byte, error) {
	const growth = 4
	if err := room.Take(r.Context(), growth*file.Size); err != nil {
		return nil, err
	}
	reader := c.Library.NewReader(r.Context(), file.Entry)
	defer reader.Close()
	text, err := io.ReadAll(reader)
	if err != nil {
		return nil, err
	}
	return toUTF8(text)
}

func beginView(header http.Header, contentType string, size int64) {
	header.Set("Content-Type", contentType)
	header.Set("Content-Length", strconv.FormatInt(size, 10))
	header.Set("Cache-Control", "private, no-cache")
}

// subRipTimes matches the line with a caption's times. WebVTT differs from SubRip only in its heading, and in a point for the comma.
var subRipTimes = regexp.MustCompile(`(\d+:\d\d:\d\d),(\d{3} *--> *\d+:\d\d:\d\d),`)

// serveCaptions answers with the one format and charset that browsers take.
func (c *Courses) serveCaptions(w http.ResponseWriter, r *http.Request, file Found) (bool, error) {
	if file.Size > maxConverted {
		return false, nil
	}
	text, err := c.readText(r, file)
	if err != nil {
		return false, err
	}
	if !bytes.HasPrefix(text, []byte("WEBVTT")) {
		text = append([]byte("WEBVTT\n\n"), subRipTimes.ReplaceAll(text, []byte("$1.$2."))...)
	}
	beginView(w.Header(), "text/vtt; charset=utf-8", int64(len(text)))
	_, _ = w.Write(text) // a client that has left needs no answer
	return true, nil
}

// scriptsNotice follows the end of a page, where browsers take it for the last part of the body.
var scriptsNotice = template.Must(template.New("").Parse(`
<p id="driftwood-notice" role="status" lang="en" style="all:initial;display:block;position:sticky;bottom:0;z-index:2147483647;padding:10px 16px;` +
	`background:#fff3cd;color:#1d2a2e;font:15px/1.4 system-ui;text-align:center">This page has scripts, which are switched off, so parts of it may not work.
<a href="{{.}}" target="_blank" style="all:unset;color:#0b5c56;text-decoration:underline;cursor:pointer;outline:revert">Allow them for this course</a></p>
`))

// serveStillPage adds a notice to a page whose scripts will not run.
func (c *Courses) serveStillPage(w http.ResponseWriter, r *http.Request, file Found) (bool, error) {
	if freedomOf(r) != noScripts || !api.IsShown(r) {
		return false, nil
	}
	reader := c.Library.NewReader(r.Context(), file.Entry)
	defer reader.Close()
	contentType, err := typeOf(r, file, reader)
	if err != nil || !hasScripts(reader) {
		return false, cmp.Or(err, reader.Err())
	}
	var notice bytes.Buffer
	_ = scriptsNotice.Execute(&notice, api.BaseURL(r)+"/#/course/"+placeOf(r, file)) // a buffer takes all
	beginView(w.Header(), contentType, file.Size+int64(notice.Len()))
	confine(w.Header(), r)
	held := &heldStatus{ResponseWriter: w, call: r.Context()}
	_, _ = reader.Seek(0, io.SeekStart)
	_, _ = io.Copy(held, io.MultiReader(reader, &notice)) // the reader keeps its own failure
	held.finish(reader.Err())
	return true, nil
}

// hasScripts looks as far into a page as a text is converted. One that is longer has them, as a rule.
func hasScripts(page io.Reader) bool {
	head := &io.LimitedReader{R: page, N: maxConverted}
	for tags := html.NewTokenizer(head); tags.Next() != html.ErrorToken; {
		name, more := tags.TagName()
		if string(name) == "script" {
			return true
		}
		for more {
			name, _, more = tags.TagAttr()
			if bytes.HasPrefix(name, []byte("on")) {
				return true
			}
		}
	}
	return head.N == 0
}

// placeOf is a file's ref and path, as the node's own page has them in its address.
func placeOf(r *http.Request, file Found) string {
	folder, _ := path.Split(r.PathValue("path"))
	return (&url.URL{Path: r.PathValue("ref") + "/" + folder + file.Name}).EscapedPath()
}
