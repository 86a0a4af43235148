package files

import (
	"context"
	"net/http"
	"net/url"
	"regexp"
	"strings"

	"driftwood/internal/course/names"
	"driftwood/internal/gateway/api"
)

// A page can list anybody's blobs as its own files. Its scripts could time those, and so learn what the node has read.
// They therefore run only for the courses that the reader has allowed in the node's own page.

// freedom is what a published page may do.
type freedom uint8

const (
	noScripts freedom = iota
	sandboxed         // it runs scripts at the node's own address, but as a stranger with no origin
	ownOrigin         // see origins.go
)

type freedomKey struct{}

func withFreedom(r *http.Request, f freedom) *http.Request {
	return r.WithContext(context.WithValue(r.Context(), freedomKey{}, f))
}

func freedomOf(r *http.Request) freedom {
	f, _ := r.Context().Value(freedomKey{}).(freedom)
	return f
}

// consentCookie is a query that ui/static/scripts.js writes. It has the stamp of each such course, with the value "origin"
// if the browser can reach the course's own.
const consentCookie = "driftwood-scripts"

// consents are stamped by the node, since a page at any other port of this machine can read and write its cookies.
type consents struct {
	origins
	refused bool // by the node, whatever a reader allows
}

func (c consents) stamp(ref string) string { return c.server.Stamp(strings.ToLower(ref)) }

// serveStamp is a call of the API, which no page but the node's own can make.
func (c consents) serveStamp(w http.ResponseWriter, r *http.Request) error {
	ref := r.PathValue("ref")
	if bare, _ := names.CutCode(ref); !isKey(bare) {
		if _, err := names.Parse(bare); err != nil {
			return err
		}
	}
	answer := map[string]any{"stamp": c.stamp(ref), "refused": c.refused}
	if host := c.hostFor(r, ref); host != "" {
		answer["probe"] = "http://" + host + "/" + probePath
	}
	return api.WriteJSON(w, http.StatusOK, answer)
}

// given returns what the reader has allowed a course.
func (c consents) given(r *http.Request, ref string) freedom {
	cookie, err := r.Cookie(consentCookie)
	if err != nil || c.refused {
		return noScripts
	}
	courses, _ := url.ParseQuery(cookie.Value) // what cannot be read allows nothing
	switch stamp := c.stamp(ref); {
	case !courses.Has(stamp):
		return noScripts
	case courses.Get(stamp) == "origin" && c.hostFor(r, ref) != "":
		return ownOrigin
	}
	return sandboxed
}

// ownConnections is a header that keeps a page from connecting to other sites, even by a link.
const ownConnections = "Connection-Allowlist"

// confine sets the headers of a file that a browser may run as a page.
func confine(header http.Header, r *http.Request) {
	const (
		sandbox = "sandbox allow-downloads allow-popups allow-popups-to-escape-sandbox"
		home    = " http://127.0.0.1:*/files/ http://localhost:*/files/" // a form's next page too comes by way of its ticket
		inline  = " data: blob: 'unsafe-inline'"
	)
	still := sandbox
	if isFromVisitor(r) { // so that the browser tells its requests from another site's
		still += " allow-same-origin"
	}
	sources := ownFiles(r) + " https:"
	running := "default-src " + sources + inline + " 'unsafe-eval'; form-action " + sources
	header.Set("Content-Security-Policy", [...]string{
		noScripts: still + "; default-src " + ownFiles(r) + inline + "; script-src 'none'; connect-src 'none'; form-action 'none'",
		sandboxed: sandbox + " allow-scripts allow-forms allow-modals allow-pointer-lock; " + running,
		ownOrigin: running + home + "; frame-ancestors 'self'",
	}[freedomOf(r)])
	if freedomOf(r) == noScripts { // browsers connect to some sites before they ask that policy
		header.Set(ownConnections, "(response-origin); redirects=allow")
	}
	// No window may be filled from the browser's cache with a page that runs scripts, since only the node can check the consent.
	switch runs := freedomOf(r) != noScripts; {
	case runs && api.IsLink(r):
		header.Set("Cache-Control", "no-store")
	case runs:
		header.Add("Vary", "Sec-Fetch-Dest, Accept") // as IsLink reads them
	case api.IsLink(r): // by the next visit, the pass may have ended
		header.Set("Cache-Control", "private, no-cache")
	}
}

// plainHost matches the hosts that a policy can name. An IPv6 address is not among them.
var plainHost = regexp.MustCompile(`^[A-Za-z0-9.-]+(:[0-9]+)?$`)

// ownFiles is where a page's policy lets it find its course's files. At the node's own address that leaves the API out.
func ownFiles(r *http.Request) string {
	if freedomOf(r) == ownOrigin || !plainHost.MatchString(r.Host) {
		return "'self'"
	}
	return r.Host + "/files/"
}
