package files

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"html/template"
	"net/http"
	"net/netip"
	"net/url"
	"strings"

	"driftwood/client"
	"driftwood/internal/gateway/api"
)

// passes keeps other web sites from embedding /files/, and from timing it to learn what this node has read.
//
// A published page runs in a sandbox, so to the browser it is another site too, even when it asks for its
// own pictures. What tells it apart is a pass in its address, /files/REF~PASS/..., which relative links
// inherit. A pass is good for one ref, until the node restarts, so a page that leaks it gives away only itself.
// Each ref has a second pass, under which its scripts run. A browser is led to that only with its reader's consent.
//
// On the public site anybody can get a pass. So there a page without scripts keeps its origin, and its pass admits only links.
// The pass for scripts is good at one visitor's address.
type passes struct {
	secret string
	consents
	serve http.HandlerFunc
}

type visitorKey struct{}

// FromVisitor marks a request as made to the public site from that address.
func FromVisitor(r *http.Request, visitor netip.Addr) *http.Request {
	return r.WithContext(context.WithValue(r.Context(), visitorKey{}, visitor))
}

func isFromVisitor(r *http.Request) bool { return r.Context().Value(visitorKey{}) != nil }

func (p passes) passFor(r *http.Request, ref string, withScripts bool) string {
	mac := hmac.New(sha256.New, []byte(p.secret))
	fmt.Fprintf(mac, "%t %s", withScripts, ref)
	if withScripts {
		fmt.Fprint(mac, "/", r.Context().Value(visitorKey{}))
	}
	return hex.EncodeToString(mac.Sum(nil)[:8])
}

func (p passes) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	ref, shown, _ := strings.Cut(r.PathValue("ref"), "~")
	if code, rest, _ := strings.Cut(shown, "~"); isCode(code) { // which stays with its ref
		ref, shown = ref+"~"+code, rest
	}
	shown, opened, _ := strings.Cut(shown, "~") // see pages.go
	r.SetPathValue("ref", ref)
	// A page's frames go by the pass that they inherit, since browsers send no cookie for them.
	allowed := noScripts
	if api.IsLink(r) {
		allowed = p.given(r, ref)
	} else if hmac.Equal([]byte(shown), []byte(p.passFor(r, ref, true))) {
		allowed = sandboxed
	}
	pass := p.passFor(r, ref, allowed != noScripts)
	hasPass := hmac.Equal([]byte(shown), []byte(pass))
	if hasPass {
		r.SetPathValue(passValue, pass)
		r.SetPathValue(openedValue, opened)
	}
	switch {
	case hasPass && allowed == ownOrigin:
		p.sendTo(w, r, p.hostFor(r, ref))
	case hasPass && allowed == noScripts && isFromVisitor(r):
		if api.IsLink(r) {
			r.Header.Del("Sec-Fetch-Site") // any site may link to it
		}
		p.serveToOwnPages(w, r)
	case hasPass:
		w.Header().Set("Access-Control-Allow-Origin", "null") // for its modules, its fonts and what its scripts fetch
		p.serve(w, withFreedom(r, allowed))
	case api.IsLink(r) && api.IsFromAnotherSite(r):
		forward(w, addressWith(r, ref, pass))
	case api.IsLink(r) && !isDownload(r) && !isPassive(TypeByName(r.PathValue("path"))):
		http.Redirect(w, r, addressWith(r, ref, pass), http.StatusFound) // it may be a page
	default:
		p.serveToOwnPages(w, r)
	}
}

func isDownload(r *http.Request) bool {
	return r.URL.Query().Has("download") || r.URL.Query().Has("zip")
}

func (p passes) serveToOwnPages(w http.ResponseWriter, r *http.Request) {
	err := api.RefuseEmbedding(w, r)
	if r.Header.Get("Service-Worker") != "" {
		err = api.Errorf(client.ErrForbidden, "a course may not install a service worker, which would outlast its reader's consent")
	}
	if err != nil {
		api.WriteError(w, err)
		return
	}
	p.serve(w, r)
}

// addressWith is the request's own address, with a pass.
func addressWith(r *http.Request, ref, pass string) string {
	address := url.URL{Path: "/files/" + ref + "~" + pass, RawQuery: r.URL.RawQuery}
	if path := r.PathValue("path"); path != "" || strings.HasSuffix(r.URL.Path, "/") {
		address.Path += "/" + path
	}
	return address.String()
}

var forwardPage = template.Must(template.New("").Parse(`<!doctype html>
<title>Driftwood</title><a href="{{.}}">Open the file</a>
<script>location.replace(document.links[0].href + location.hash)</script>
`))

// forward follows a link from another site. Its page comes at once, whatever the node has, and cuts that
// site off from the window. With a redirect, the site could time how long the file takes to come.
func forward(w http.ResponseWriter, address string) {
	header := w.Header()
	header.Set("Content-Type", "text/html; charset=utf-8")
	header.Set("Cache-Control", "no-store")
	header.Set("Cross-Origin-Opener-Policy", "same-origin")
	header.Set("Content-Security-Policy", "default-src 'none'; script-src 'unsafe-inline'; frame-ancestors 'none'")
	_ = forwardPage.Execute(w, address) // it fails only if the client has left
}
