package files

import (
	"net/http"
	"strings"

	"driftwood/internal/gateway/api"
)

// A page can list anybody's blobs as its own files. Its scripts could time those, and so learn what the node has read.
// They therefore run only for the courses that the reader has allowed in the node's own page.

// consentCookie has the stamps of those courses, as ui/static/scripts.js writes it.
const consentCookie = "driftwood-scripts"

// scriptsKey is the key of a bool in a request's context: whether its pass lets scripts run.
type scriptsKey struct{}

// consents are stamped by the node, since a page at any other port of this machine can read and write its cookies.
type consents struct{ server *api.Server }

// serveStamp is a call of the API, which no page but the node's own can make.
func (c consents) serveStamp(w http.ResponseWriter, r *http.Request) error {
	return api.WriteJSON(w, http.StatusOK, map[string]string{"stamp": c.server.Stamp(r.PathValue("ref"))})
}

// allow reports whether ref is the name of a course that the reader has allowed, or the key of the edition that they last saw.
func (c consents) allow(r *http.Request, ref string) bool {
	cookie, err := r.Cookie(consentCookie)
	if err != nil {
		return false
	}
	return strings.Contains(cookie.Value, c.server.Stamp(ref))
}

// confine sets the headers of a file that a browser may run as a page.
func (c *Courses) confine(header http.Header, r *http.Request) {
	withScripts, _ := r.Context().Value(scriptsKey{}).(bool)
	header.Set("Content-Security-Policy", sandbox(r, withScripts && !c.Private))
	if api.IsLink(r) { // by the next visit, the consent or the pass may have ended
		header.Set("Cache-Control", "private, no-cache")
	}
}
