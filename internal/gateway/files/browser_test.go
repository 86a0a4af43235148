package files_test

import (
	"context"
	"net/http"
	"os/exec"
	"strings"
	"testing"
	"time"

	"driftwood/internal/gateway/api"
	"driftwood/internal/gateway/files"
	"driftwood/internal/gateway/files/filestest"
)

// hostileScript tries each way to reach /private, and writes down when all have come to their end.
const hostileScript = `
const embed = tag => new Promise(done => document.body.append(
	Object.assign(document.createElement(tag), {src: "/private?" + tag, onload: done, onerror: done})));
Promise.allSettled([
	fetch("/private?fetch", {mode: "no-cors"}),
	embed("img"), embed("script"), embed("iframe"),
]).then(() => document.body.append("ran with the origin " + origin));`

// The API's guard would refuse these requests too. /private has less of a guard, so this tests the sandbox alone.
func TestChromiumConfinesAPublishedPage(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a browser")
	}
	g := filestest.Start(t, func(server *api.Server, _ *files.Courses) {
		server.MountPages("/private", http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { t.Errorf("the page reached %s", r.URL) }))
		server.Call("GET /allow/{key}", func(w http.ResponseWriter, r *http.Request) error {
			http.SetCookie(w, &http.Cookie{Name: "driftwood-scripts", Value: server.Stamp(r.PathValue("key")), Path: "/"})
			http.Redirect(w, r, "/files/"+r.PathValue("key")+"/", http.StatusFound)
			return nil
		})
	})
	site := g.Store.AddFolder("",
		g.Store.AddSmallFile("index.html", `<!doctype html><body><script src="page.js"></script>`),
		g.Store.AddSmallFile("page.js", hostileScript))

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	page, err := exec.CommandContext(ctx, "chromium", "--headless", "--no-sandbox", "--user-data-dir="+t.TempDir(),
		"--disable-background-networking", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
		"--virtual-time-budget=10000", "--dump-dom", g.Client.URL("/allow/"+site.Key.String())).Output()
	if err != nil || !strings.Contains(string(page), "ran with the origin null") {
		t.Errorf("%v: %s", err, page)
	}
}
