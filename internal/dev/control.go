package dev

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"

	"driftwood/client"
	"driftwood/internal/gateway/api"
	"driftwood/internal/localnet"
)

// The web page is served by the first node, but only this process knows the whole ring and can kill. So
// that node forwards /v1/dev/ here, from behind its guard. The way in is a secret path, which keeps
// foreign web pages and other logins from going round that guard.

// Register makes a node's API forward /v1/dev/ to control, the URL that it was started with.
func Register(server *api.Server, control *url.URL) {
	proxy := httputil.NewSingleHostReverseProxy(control)
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, err error) {
		api.WriteError(w, fmt.Errorf("`driftwood dev` does not answer: %w", err))
	}
	server.Call("/v1/dev/", func(w http.ResponseWriter, r *http.Request) error {
		proxy.ServeHTTP(w, r)
		return nil
	})
}

// picture is the answer to GET /v1/dev/network.
type picture struct {
	Members []member   `json:"members"` // in ring order
	Waits   []api.Wait `json:"waits"`   // of the gets that dev itself makes, through every node
	Blobs   []string   `json:"blobs"`   // the keys that it reads
}

type member struct {
	client.Peer
	Name     string         `json:"name"`
	AlwaysOn bool           `json:"always_on"`
	Anchor   bool           `json:"anchor"` // it serves the page, and cannot be killed
	Right    bool           `json:"right"`  // its first successor is the next member
	Status   *client.Status `json:"status"` // null if it did not answer
}

// listenForControl returns the URL for the first node. Requests wait until serveControl is called.
func (p *playground) listenForControl() (string, error) {
	var err error
	if p.control, err = net.Listen("tcp", "127.0.0.1:0"); err != nil {
		return "", err
	}
	p.secret = "/" + rand.Text()
	return "http://" + p.control.Addr().String() + p.secret, nil
}

// serveControl answers until ctx ends.
func (p *playground) serveControl(ctx context.Context) {
	mux := http.NewServeMux()
	call := func(method, path string, answer func(*http.Request) (any, error)) {
		mux.HandleFunc(method+" "+p.secret+"/v1/dev"+path, func(w http.ResponseWriter, r *http.Request) {
			value, err := answer(r)
			if err == nil {
				err = api.WriteJSON(w, http.StatusOK, value)
			}
			if err != nil {
				api.WriteError(w, err)
			}
		})
	}
	call("GET", "/network", func(r *http.Request) (any, error) { return p.picture(r.Context()), nil })
	call("POST", "/nodes", func(*http.Request) (any, error) { return struct{}{}, p.welcome(ctx) })
	call("DELETE", "/nodes/{id}", p.withNode(func(_ *http.Request, node *localnet.Node) (any, error) {
		return struct{}{}, p.banish(node)
	}))
	call("GET", "/nodes/{id}/lookup/{key}", p.withNode(func(r *http.Request, node *localnet.Node) (any, error) {
		return node.Client.Lookup(r.Context(), r.PathValue("key"))
	}))

	server := &http.Server{Handler: mux}
	context.AfterFunc(ctx, func() { server.Close() })
	_ = server.Serve(p.control) // it ends by being closed
}

func (p *playground) withNode(answer func(*http.Request, *localnet.Node) (any, error)) func(*http.Request) (any, error) {
	return func(r *http.Request) (any, error) {
		node := p.network.Node(r.PathValue("id"))
		if node == nil {
			return nil, api.Errorf(client.ErrGone, "that node is not running: choose another")
		}
		return answer(r, node)
	}
}

func (p *playground) picture(ctx context.Context) picture {
	whole := picture{Waits: p.waits.Recent(), Blobs: append([]string{}, p.keys...)}
	for _, report := range p.network.Survey(ctx) {
		node := report.Node
		m := member{
			Peer: client.Peer{ID: node.ID, Addr: node.Addr, Campus: node.Campus},
			Name: node.Name, AlwaysOn: node.AlwaysOn, Anchor: node == p.anchor, Right: report.Right,
		}
		if report.Status.ID != "" {
			m.Status = &report.Status
		}
		whole.Members = append(whole.Members, m)
	}
	return whole
}
