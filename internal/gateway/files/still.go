package files

import (
	"bytes"
	"html/template"
	"io"
	"net/http"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/net/html"

	"driftwood/internal/gateway/api"
)

// scriptsNotice follows the end of a page, where browsers take it for the last part of the body.
var scriptsNotice = template.Must(template.New("").Parse(`
<p id="driftwood-notice" role="status" lang="en" style="all:initial;display:block;position:sticky;bottom:0;z-index:2147483647;padding:10px 16px;` +
	`background:#fff3cd;color:#1d2a2e;font:15px/1.4 system-ui;text-align:center">This page has scripts, which are switched off, so parts of it may not work.
<a href="{{.}}" target="_blank" style="all:unset;color:#0b5c56;text-decoration:underline;cursor:pointer;outline:revert">Allow them for this course</a></p>
`))

// serveStillPage adds a notice to a page whose scripts will not run, and keeps it from calling other sites.
func (c *Courses) serveStillPage(w http.ResponseWriter, r *http.Request, file Found) (bool, error) {
	if freedomOf(r) != noScripts || !api.IsShown(r) {
		return false, nil
	}
	reader := c.Library.NewReader(r.Context(), file.Entry)
	defer reader.Close()
	contentType, err := typeOf(r, file, reader)
	if err != nil {
		return false, err
	}
	hasScripts, calls := scanPage(reader, r.Host)
	if !hasScripts && len(calls) == 0 {
		return false, reader.Err()
	}
	var notice bytes.Buffer
	if hasScripts {
		_ = scriptsNotice.Execute(&notice, api.BaseURL(r)+"/#/course/"+placeOf(r, file)) // a buffer takes all
	}
	beginView(w.Header(), contentType, file.Size+int64(notice.Len()))
	confine(w.Header(), r)
	held := &heldStatus{ResponseWriter: w, call: r.Context()}
	_, _ = reader.Seek(0, io.SeekStart)
	var at int64
	for _, call := range calls {
		if _, err := io.CopyN(held, reader, call.from-at); err != nil {
			held.finish(reader.Err())
			return true, nil
		}
		_, _ = held.Write(bytes.Repeat([]byte(" "), int(call.to-call.from)))
		at, _ = reader.Seek(call.to, io.SeekStart)
	}
	_, _ = io.Copy(held, io.MultiReader(reader, &notice)) // the reader keeps its own failure
	held.finish(reader.Err())
	return true, nil
}

// An earlyCall is the bytes of a tag's attributes, which name another site. Browsers connect to that before they ask the page's policy.
type earlyCall struct{ from, to int64 }

var hostInLink = regexp.MustCompile(`^\s*(?i:https?:)?//([^/?#\s]+)`)

// scanPage looks as far into a page as a text is converted. One that is longer has scripts, as a rule.
func scanPage(page io.Reader, ownHost string) (hasScripts bool, calls []earlyCall) {
	head := &io.LimitedReader{R: page, N: maxConverted}
	var start, end int64
	for tags := html.NewTokenizer(head); tags.Next() != html.ErrorToken; start = end {
		end = start + int64(len(tags.Raw()))
		name, more := tags.TagName()
		tag, isForeign := string(name), false
		if tag == "noscript" {
			tags.NextIsNotRawText()
		}
		hasScripts = hasScripts || tag == "script"
		for more {
			var value []byte
			name, value, more = tags.TagAttr()
			host := hostInLink.FindSubmatch(value)
			hasScripts = hasScripts || bytes.HasPrefix(name, []byte("on"))
			isForeign = isForeign || host != nil && !strings.EqualFold(string(host[1]), ownHost) && slices.Contains([]string{"src", "href", "data"}, string(name))
		}
		if isForeign && slices.Contains([]string{"iframe", "frame", "embed", "object", "link"}, tag) {
			calls = append(calls, earlyCall{start + int64(len("<"+tag)), end - int64(len(">"))})
		}
	}
	return hasScripts || head.N == 0, calls
}

// placeOf is a file's ref and path, as the node's own page has them in its address.
func placeOf(r *http.Request, file Found) string {
	folder, _ := path.Split(r.PathValue("path"))
	return (&url.URL{Path: r.PathValue("ref") + "/" + folder + file.Name}).EscapedPath()
}
