package files

import (
	"bytes"
	"html"
	"io"
	"net/http"
	"path"
	"regexp"
	"strconv"
	"strings"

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

// subRipTimes matches the line with a caption's times. WebVTT has a point for the comma.
var subRipTimes = regexp.MustCompile(`(\d+:\d\d:\d\d),(\d{3} *--> *\d+:\d\d:\d\d),`)

// subRipMarks matches times and SubRip's tags, and else a "<" or an arrow, at which WebVTT would end a caption's text.
var subRipMarks = regexp.MustCompile(`(?i):\d\d[,.]\d+[ \t]*-->|</?(?:[bius]|font)>|<font\s[^<>\n]*>|<|-->`)

func escapeInCaption(mark []byte) []byte {
	if text := string(mark); text == "<" || text == "-->" {
		return []byte(html.EscapeString(text))
	}
	return mark
}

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
		text = subRipMarks.ReplaceAllFunc(text, escapeInCaption)
		text = append([]byte("WEBVTT\n\n"), subRipTimes.ReplaceAll(text, []byte("$1.$2."))...)
	}
	beginView(w.Header(), "text/vtt; charset=utf-8", int64(len(text)))
	_, _ = w.Write(text) // a client that has left needs no answer
	return true, nil
}
