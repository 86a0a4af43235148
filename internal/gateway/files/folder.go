package files

import (
	"cmp"
	"html/template"
	"net/http"
	"net/url"
	"strings"

	"github.com/dustin/go-humanize"

	"driftwood/internal/course/names"
	"driftwood/internal/gateway/api"
)

// indexPage is for wget, and for whoever shortens an address. The node's own page is the way to browse.
var indexPage = template.Must(template.New("").Funcs(template.FuncMap{
	"escape": escapeName,
	"size":   func(size int64) string { return humanize.Bytes(uint64(size)) },
}).Parse(`<!doctype html>
<html lang="en"><meta name="viewport" content="width=device-width"><meta name="color-scheme" content="light dark">
<title>{{.Title}}</title>
<style>body{font:1rem/1.6 system-ui;max-width:48rem;margin:2rem auto;padding:0 1rem;overflow-wrap:anywhere}table{width:100%}td+td{text-align:right;white-space:nowrap}</style>
<h1>{{.Title}}</h1>
{{if .ForPerson}}<p><a href="?zip{{with .Pin}}&edition={{.}}{{end}}">Download this folder as a zip</a></p>{{end}}
<table>
{{range .Entries}}<tr><td><a href="{{escape .Name}}{{if .IsFolder}}/{{end}}{{with $.Pin}}?edition={{.}}{{end}}">{{.Name}}{{if .IsFolder}}/{{end}}</a><td>{{size .Size}}
{{end}}</table>
`))

// escapeName makes a relative link that needs neither "./" before a colon nor HTML's escapes. Tools such as fsspec understand neither.
func escapeName(name string) string { return alsoEscaped.Replace(url.PathEscape(name)) }

var alsoEscaped = strings.NewReplacer(":", "%3A", "&", "%26", "+", "%2B")

// serveFolder answers with a folder's own index.html, or else with a list of its entries. A person follows one link
// at a time, so may browse by name. A program that copies a folder takes even an index.html for its listing.
func (c *Courses) serveFolder(w http.ResponseWriter, r *http.Request, folder Found) {
	w.Header().Add("Vary", "Sec-Fetch-Dest, Upgrade-Insecure-Requests, Accept")
	entries, err := c.List(r.Context(), folder)
	index, hasIndex := entries.Find("index.html")
	hasIndex = hasIndex && !index.IsFolder()
	if err == nil && !api.IsShown(r) && !(hasIndex && wantsPage(r)) {
		err = c.CheckListable(r, folder)
	}
	if err != nil {
		api.WriteError(w, err)
		return
	}
	if hasIndex {
		c.serveByAddress(w, r, folder.Child(index))
		return
	}
	folder.MarkConfirmed(w)
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.Header().Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'")
	w.Header().Set("Cache-Control", "private, no-cache")
	page := map[string]any{"Title": cmp.Or(folder.Name, r.PathValue("ref")), "Entries": entries, "ForPerson": api.IsShown(r), "Pin": r.URL.Query().Get("edition")}
	if _, isShadowed := entries.Find(names.EditionsFolder); isShadowed && folder.FollowsName() && folder.path == "" {
		page["Pin"] = folder.Edition.ID()
	}
	_ = indexPage.Execute(w, page) // it fails only if the client has left
}

// wantsPage knows a page's own scripts and prefetches, and the crawlers and link previews that ask for HTML.
func wantsPage(r *http.Request) bool { return r.Header.Get("Sec-Fetch-Dest") != "" || api.IsLink(r) }
