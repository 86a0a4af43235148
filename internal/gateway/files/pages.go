package files

import (
	"context"
	"net/http"
	"path"
	"slices"
	"strings"
	"time"

	"driftwood/internal/course/names"
	"driftwood/internal/gateway/api"
)

// A page resolves its course's name once. A window that opens it is sent to /files/NAME~PASS~ID/PATH, where ID is the edition's.
// The page's relative links inherit that, so its files are all of one edition, and wait for no lookup.
// A window that asks for such an address always has the name looked up, so a reload or a bookmark leads on to the newest edition.
//
// At a course's own origin the paths are the course's own, and a cookie carries the ID. journal/decisions/pages.md has the other designs.

const (
	// The path values that passes sets: the pass that a request's address has, if it is good, and the ID after it.
	passValue, openedValue = "pass", "opened"
	openedCookie           = "driftwood-opened"
	// All of an origin's windows share the cookie, so it lasts only while a page loads. What its scripts fetch later goes by the name.
	loadingSeconds = 10
)

// openedIn returns the ID of the edition whose page has made a request, or "".
func openedIn(r *http.Request) (id string, isInAddress bool) {
	if api.IsLink(r) || r.URL.Query().Has("edition") || isKey(r.PathValue("ref")) {
		return "", false
	}
	if freedomOf(r) != ownOrigin {
		return r.PathValue(openedValue), true
	}
	// Another window may change the cookie between two ranges.
	if cookie, err := r.Cookie(openedCookie); err == nil && r.Header.Get("Range") == "" {
		return cookie.Value, false
	}
	return "", false
}

// findForPage is findAsked for /files/. A page's files may outlast a withdrawal that this node has not heard of for as long as the page loads,
// and so may a player that has just been sent to its edition. Its seeks may for minutes, as its answer would if it played on. A lookup fills a link of 1 Mbit/s for up to half a second.
func (c *Courses) findForPage(r *http.Request) (Found, error) {
	at := r.PathValue("path")
	id, isInAddress := openedIn(r)
	within := loadingSeconds * time.Second
	if pins := r.URL.Query()["edition"]; len(pins) == 1 && isPlayer(r) && !isKey(r.PathValue("ref")) && !strings.HasPrefix(at, names.EditionsFolder) {
		if id, isInAddress = pins[0], true; isSeek(r) {
			within = names.LatelyLifetime
		}
	}
	if !names.IsID(id) || strings.TrimSuffix(at, "/") == names.EditionsFolder {
		return c.findAsked(r, c.FindAddress)
	}
	if own, rest, isInEdition := names.EditionIn(at); isInEdition {
		id, at, isInAddress = own, rest, true
	}
	lately := func(ctx context.Context, name names.Name) (names.Resolved, error) {
		return c.registry.Lately(ctx, name, id, within)
	}
	found, err := c.findInEdition(r.Context(), lately, r.PathValue("ref"), id, at)
	found.held, found.isOfPage = isInAddress, true
	return found, err
}

// openPage comes before a file is sent to a window. It reports whether it has answered.
func (c *Courses) openPage(w http.ResponseWriter, r *http.Request, file Found) bool {
	isPage := api.IsShown(r) && !isDownload(r) && isPageName(file.Name)
	if isPage {
		c.warmFolderOf(r.Context(), file)
	}
	if file.Edition == nil || !api.IsLink(r) {
		return false
	}
	id, pass, opened := file.Edition.ID(), r.PathValue(passValue), r.PathValue(openedValue)
	switch {
	case freedomOf(r) == ownOrigin:
		http.SetCookie(w, &http.Cookie{Name: openedCookie, Value: id, Path: "/", MaxAge: loadingSeconds, HttpOnly: true})
	case opened != id && (opened != "" || isPage && pass != ""): // a viewer's ranges go by the address too
		file.MarkConfirmed(w)
		redirect(w, r, addressWith(r, r.PathValue("ref"), pass+"~"+id))
		return true
	}
	return false
}

func (c *Courses) warmFolderOf(ctx context.Context, page Found) {
	if page.root.IsFolder() {
		if folder, err := c.Library.Descend(ctx, page.root, path.Dir("/"+page.path)); err == nil { // it has just been listed
			c.Library.Warm(ctx, folder, func(name string) bool { return name == page.Name || isPartOfPages(name) }) // a redirect may come first
		}
	}
}

func isPageName(name string) bool {
	return slices.Contains([]string{".html", ".htm", ".xhtml", ".md", ".markdown"}, strings.ToLower(path.Ext(name)))
}

// partsOfPages are what a browser loads with a page, unasked.
var partsOfPages = strings.Fields(".css .js .mjs .json .wasm .woff .woff2 .ttf .otf .svg .png .jpg .jpeg .gif .webp .avif .ico")

func isPartOfPages(name string) bool {
	return slices.Contains(partsOfPages, strings.ToLower(path.Ext(name)))
}
