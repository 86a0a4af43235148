package public

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"driftwood/internal/gateway/api"
)

// A Site is a web origin, spelt as browsers do.
type Site string

var sitePattern = regexp.MustCompile(`^https?://([a-z0-9.-]+|\[[0-9a-f:]+\])(:[0-9]{1,5})?$`)

// UnmarshalText forgives capitals, a last slash and a port that goes without saying.
func (s *Site) UnmarshalText(text []byte) error {
	origin := strings.TrimSuffix(strings.ToLower(strings.TrimSpace(string(text))), "/")
	if !sitePattern.MatchString(origin) {
		return fmt.Errorf("%q is not a site's address without a path or a *, such as https://learn.example.edu", text)
	}
	usualPort := ":80"
	if strings.HasPrefix(origin, "https:") {
		usualPort = ":443"
	}
	*s = Site(strings.TrimSuffix(origin, usualPort))
	return nil
}

// askingSite is the site whose page made a request, if the browser says.
func askingSite(r *http.Request) *url.URL {
	page, err := url.Parse(cmp.Or(r.Header.Get("Origin"), r.Referer()))
	if err != nil {
		return &url.URL{}
	}
	return &url.URL{Scheme: page.Scheme, Host: page.Host}
}

// isEmbeddedElsewhere catches a site that has copied an address with a pass, which here anybody can get.
func isEmbeddedElsewhere(r *http.Request) bool {
	host := askingSite(r).Host
	isForeign := host != "" && !strings.EqualFold(host, r.Host)
	return isForeign && api.IsFromAnotherSite(r) && !api.IsLink(r)
}

func isForFiles(r *http.Request) bool { return strings.HasPrefix(r.URL.Path, "/files/") }

type embedders []Site

// admit returns the embedder that made a request, if one did, and has the gateways take the request for one of this site's own page.
func (e embedders) admit(r *http.Request) Site {
	site := Site(askingSite(r).String())
	if !isForFiles(r) || !slices.Contains(e, site) {
		return ""
	}
	r.Header.Set("Sec-Fetch-Site", "same-origin")
	if slices.Contains([]string{"iframe", "frame", "embed", "object"}, r.Header.Get("Sec-Fetch-Dest")) {
		r.Header.Set("Sec-Fetch-Dest", "document") // so that a page is led to the pass for its pictures
	}
	return site
}

// permit tells the browser who may show a file. Frames go by the whole list, since a link within one names no embedder.
func (e embedders) permit(header http.Header, r *http.Request, asking Site) {
	if !isForFiles(r) {
		return
	}
	ancestors := "frame-ancestors 'self'"
	for _, site := range e {
		ancestors += " " + string(site)
	}
	// A published page has no origin, so no list could let it frame its own files. The gateway admits those by their pass.
	if header.Get("X-Frame-Options") != "" {
		header.Del("X-Frame-Options")
		header.Add("Content-Security-Policy", ancestors)
	}
	header.Add("Vary", "Origin, Referer, Sec-Fetch-Site") // sites of one domain share the browser's cache
	if asking != "" {
		header.Set("Cross-Origin-Resource-Policy", "cross-origin")
		header.Set("Access-Control-Allow-Origin", string(asking))
		header.Set("Access-Control-Expose-Headers", "*")
	}
}

// answerPreflight lets an embedder's player send Range and its conditions.
func answerPreflight(w http.ResponseWriter) {
	w.Header().Set("Access-Control-Allow-Headers", "*")
	w.WriteHeader(http.StatusNoContent)
}
