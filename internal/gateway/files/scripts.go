package files

import (
	"net/http"
	"net/url"
	"slices"

	"driftwood/internal/gateway/api"
)

// A page can list anybody's blobs as its own files. Its scripts could time those, and so learn what the node has read.
// They therefore run only for the courses that the reader has allowed in the node's own page.

// consentCookie lists those courses, as ui/static/scripts.js writes it. No published page can set a cookie, since it has no origin.
const consentCookie = "driftwood-scripts"

// scriptsKey is the key of a bool in a request's context: whether its pass lets scripts run.
type scriptsKey struct{}

// hasConsent reports whether ref is the name of a course that the reader has allowed, or the key of the edition that they last saw.
func hasConsent(r *http.Request, ref string) bool {
	cookie, err := r.Cookie(consentCookie)
	if err != nil {
		return false
	}
	courses, _ := url.ParseQuery(cookie.Value) // what cannot be read allows nothing
	for name, keys := range courses {
		if name == ref || slices.Contains(keys, ref) {
			return true
		}
	}
	return false
}

// confine sets the headers of a file that a browser may run as a page.
func (c *Courses) confine(header http.Header, r *http.Request) {
	withScripts, _ := r.Context().Value(scriptsKey{}).(bool)
	header.Set("Content-Security-Policy", sandbox(r, withScripts && !c.Private))
	if api.IsLink(r) { // by the next visit, the consent or the pass may have ended
		header.Set("Cache-Control", "private, no-cache")
	}
}
