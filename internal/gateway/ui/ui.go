// Package ui is the web page that is built into every node: courses to open and publish, and a live view
// of the ring. It is plain HTML, CSS and JavaScript modules, served as they are written, and it uses only
// the node's public API.
package ui

import (
	"embed"
	"net/http"
	"path"

	"driftwood/client"
	"driftwood/internal/gateway/api"
)

//go:embed static
var files embed.FS

// policy has the browser enforce two rules: the page makes no outside request, and it runs no inline
// code. No other page may frame it, since a click in it can publish.
const policy = "default-src 'self'; object-src 'none'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; connect-src 'self' http://*.localhost:*"

// Register adds the page to server, at "/". It may also call the node's api.AccountPort.
func Register(server *api.Server) { register(server, "index.html", policy+" http://127.0.0.1:*") }

// RegisterPublic adds the page for visitors, which only opens courses.
func RegisterPublic(server *api.Server) { register(server, "public.html", policy) }

// RegisterWelcome adds the page of a machine that has not joined a network.
func RegisterWelcome(server *api.Server) { register(server, "welcome.html", policy) }

func register(server *api.Server, start, policy string) {
	server.Call("GET /{$}", func(w http.ResponseWriter, _ *http.Request) error { return serve(w, start, policy) })
	server.Call("GET /ui/{name}", func(w http.ResponseWriter, r *http.Request) error { return serve(w, r.PathValue("name"), policy) })
}

// types are fixed here because Go would take them from the Windows registry, where .js may be text/plain.
var types = map[string]string{
	".html": "text/html; charset=utf-8",
	".css":  "text/css; charset=utf-8",
	".js":   "text/javascript; charset=utf-8",
	".svg":  "image/svg+xml",
}

func serve(w http.ResponseWriter, name, policy string) error {
	content, err := files.ReadFile("static/" + name)
	if err != nil {
		return api.Errorf(client.ErrNotFound, "the page has no file %.100q: reload it", name)
	}
	w.Header().Set("Content-Type", types[path.Ext(name)])
	w.Header().Set("Content-Security-Policy", policy)
	w.Header().Set("Cache-Control", "no-cache") // so that an upgraded node never meets its old scripts
	_, _ = w.Write(content)                     // a client that has left needs no answer
	return nil
}
