package files

import (
	"crypto/hmac"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"driftwood/client"
	"driftwood/internal/course/manifest"
	"driftwood/internal/course/memo"
	"driftwood/internal/gateway/api"
)

// A course whose scripts are allowed is a site of its own, http://REF.STAMP.localhost:PORT/, so the browser keeps it apart
// from the API and from other courses as it would any site. The stamp keeps other sites from guessing the name.
//
// The reader's consent is a cookie at the node's own address. So each page that a window opens is first sent there,
// and is shown only when it comes back with a ticket.

const (
	// probePath is no course's file. The node's page asks for it, to see whether the browser knows such names.
	probePath = manifest.ReservedPrefix + "probe"
	// A ticket is for one redirect.
	maxTickets, ticketLife = 1024, 10 * time.Second
	// maxLabel is what DNS allows between two dots.
	maxLabel = 63
)

// homeNames are those by which a browser may know the node's own page. Each has cookies of its own.
var homeNames = []string{"127.0.0.1", "localhost", "[::1]"}

var (
	toLabels   = strings.NewReplacer("_", "_u", ".", "_d", "@", "_a", "~", "_t")
	fromLabels = strings.NewReplacer("_u", "_", "_d", ".", "_a", "@", "_t", "~")
)

type origins struct {
	server  *api.Server
	tickets *memo.Table[ticket, struct{}]
}

type ticket struct{ host, path string }

func newOrigins(server *api.Server) origins {
	return origins{server, memo.New[ticket, struct{}](maxTickets, ticketLife)}
}

// splitHost leaves the port its colon, and an IPv6 address its brackets.
func splitHost(host string) (name, port string) {
	if port = (&url.URL{Host: host}).Port(); port != "" {
		port = ":" + port
	}
	return strings.TrimSuffix(host, port), port
}

// hostFor returns the host of a course's own origin, or "" if the browser that made a request to the node could not reach it.
func (o origins) hostFor(r *http.Request, ref string) string {
	home, port := splitHost(r.Host)
	if !o.server.ReachesSubdomains(r) || !slices.Contains(homeNames, home) {
		return ""
	}
	return o.subdomain(home, strings.ToLower(ref)) + ".localhost" + port
}

func (o origins) subdomain(home, ref string) string {
	var name strings.Builder
	for label := range slices.Chunk([]byte(toLabels.Replace(ref)), maxLabel) {
		name.WriteString(string(label) + ".")
	}
	return name.String() + o.server.Stamp("origin "+home+" "+ref)
}

// courseOf returns whose origin a request has come to, and the host of the node's own page.
func (o origins) courseOf(r *http.Request) (ref, homeHost string, found bool) {
	name := api.Subdomain(r)
	labels := strings.Split(name, ".")
	ref = fromLabels.Replace(strings.Join(labels[:len(labels)-1], ""))
	for _, home := range homeNames {
		if hmac.Equal([]byte(name), []byte(o.subdomain(home, ref))) {
			_, port := splitHost(r.Host)
			return ref, home + port, true
		}
	}
	return "", "", false
}

// sendTo leads a window to the same file at its course's own origin.
func (o origins) sendTo(w http.ResponseWriter, r *http.Request, host string) {
	path := r.PathValue("path")
	o.tickets.Put(ticket{host, path}, struct{}{}, 1)
	redirect(w, r, (&url.URL{Scheme: "http", Host: host, Path: "/" + path, RawQuery: r.URL.RawQuery}).String())
}

func (o origins) takeTicket(r *http.Request) bool {
	t := ticket{r.Host, r.PathValue("path")}
	_, isThere := o.tickets.Get(t)
	o.tickets.Forget(t)
	return isThere
}

func redirect(w http.ResponseWriter, r *http.Request, address string) {
	w.Header().Set("Cache-Control", "no-store")
	http.Redirect(w, r, address, http.StatusFound)
}

// serveOrigin answers every request to a course's own origin.
func (p passes) serveOrigin(w http.ResponseWriter, r *http.Request) {
	ref, home, found := p.origins.courseOf(r)
	if !found || p.consents.refused {
		api.WriteError(w, api.Errorf(client.ErrForbidden, "this node has given no course this address: open the course from the node's own page"))
		return
	}
	r.SetPathValue("ref", ref)
	switch {
	case r.PathValue("path") == probePath:
		w.WriteHeader(http.StatusNoContent)
	case !api.IsLink(r) || !api.IsShown(r):
		p.serveToOwnPages(w, withFreedom(r, ownOrigin))
	case p.origins.takeTicket(r):
		p.serve(w, withFreedom(r, ownOrigin))
	case api.IsFromAnotherSite(r): // with no pass, it is cut off from that site first
		redirect(w, r, "http://"+home+addressWith(r, ref, ""))
	default:
		redirect(w, r, "http://"+home+addressWith(r, ref, p.passFor(r, ref, true)))
	}
}
