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
	"driftwood/internal/room"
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
	contentType, err := c.typeOf(r, file, reader)
	if err != nil {
		return false, err
	}
	if err := room.Take(r.Context(), 3*min(file.Size, maxConverted)); err != nil {
		return false, err
	}
	head, err := io.ReadAll(io.LimitReader(reader, maxConverted))
	if err != nil {
		return false, err
	}
	isLong := file.Size > maxConverted // and so has scripts, as a rule
	hasScripts, isClean := sift(head, r.Host)
	var notice bytes.Buffer
	if hasScripts || isLong {
		_ = scriptsNotice.Execute(&notice, "//"+r.Host+"/#/course/"+placeOf(r, file)) // a buffer takes all
	}
	beginView(w.Header(), contentType, file.Size+int64(notice.Len()))
	if confine(w.Header(), r); isClean && !isLong {
		w.Header().Del(ownConnections)
	}
	held := &heldStatus{ResponseWriter: w, call: r.Context()}
	_, _ = io.Copy(held, io.MultiReader(bytes.NewReader(head), reader, &notice)) // the reader keeps its own failure
	held.finish(reader.Err())
	return true, nil
}

// earlyTag matches the tags whose site a browser connects to before it asks the page's policy.
var earlyTag = regexp.MustCompile(`(?i)<(?:i?frame|embed|object|link|base)[\s/>]`)

// sift blanks the attributes of each earlyTag that names another site. The page is clean if no such tag can be left,
// however a browser parses it.
func sift(page []byte, ownHost string) (hasScripts, isClean bool) {
	unsure := len(earlyTag.FindAllIndex(page, -1))
	rest := page
	for tags := html.NewTokenizer(bytes.NewReader(page)); tags.Next() != html.ErrorToken; {
		raw := rest[:len(tags.Raw())]
		rest = rest[len(raw):]
		tag := tags.Token()
		if tag.Type != html.StartTagToken && tag.Type != html.SelfClosingTagToken {
			continue
		}
		if tag.Data == "noscript" {
			tags.NextIsNotRawText()
		}
		hasScripts = hasScripts || tag.Data == "script" || slices.ContainsFunc(tag.Attr, func(a html.Attribute) bool { return strings.HasPrefix(a.Key, "on") })
		if !earlyTag.MatchString("<" + tag.DataAtom.String() + ">") {
			continue
		}
		isForeign, isUnsure := leadsAway(tag, ownHost)
		if attributes := raw[len("<"+tag.Data) : len(raw)-len(">")]; isForeign {
			copy(attributes, bytes.Repeat([]byte(" "), len(attributes)))
		}
		if isForeign || !isUnsure {
			unsure--
		}
	}
	return hasScripts, unsure == 0 && !bytes.ContainsAny(page, "\x00\x1b") // UTF-16 and ISO-2022 spell tags otherwise
}

// leadsAway reports whether a tag names another site, and whether it may lead to one in some other way.
func leadsAway(tag html.Token, ownHost string) (isForeign, isUnsure bool) {
	for _, a := range tag.Attr {
		switch link, err := url.Parse(strings.ReplaceAll(strings.TrimSpace(a.Val), `\`, "/")); {
		case !slices.Contains([]string{"src", "href", "data"}, a.Key):
			isUnsure = isUnsure || a.Key == "srcdoc"
		case tag.Data == "link" && strings.HasPrefix(a.Val, "data:"):
		case err == nil && link.Host != "":
			isForeign = isForeign || !strings.EqualFold(link.Host, ownHost)
		default:
			isUnsure = isUnsure || err != nil || link.Scheme != "" || strings.HasPrefix(link.Path, "//")
		}
	}
	return isForeign, isUnsure
}

// placeOf is a file's ref and path, as the node's own page has them in its address.
func placeOf(r *http.Request, file Found) string {
	folder, _ := path.Split(r.PathValue("path"))
	return (&url.URL{Path: r.PathValue("ref") + "/" + folder + file.Name}).EscapedPath()
}
