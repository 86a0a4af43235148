// Package logins lets the node's page sign its user in, with no terminal.
package logins

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"driftwood/client"
	"driftwood/internal/gateway/api"
	"driftwood/internal/member"
	"driftwood/internal/member/authority"
	"driftwood/internal/member/enrol"
)

// Desk has one login under way at most, since a provider may allow only one port. A new one ends the last.
type Desk struct {
	Begin func(*http.Request) (*enrol.Login, error)
	Keep  func(member.Credential) error

	mu     sync.Mutex
	cancel func() // returns once the port is free
}

// Register adds POST /v1/login, which answers with the address to send the browser to. No login outlasts ctx.
func (d *Desk) Register(ctx context.Context, server *api.Server) {
	server.Call("POST /v1/login", func(w http.ResponseWriter, r *http.Request) error {
		address, err := d.start(ctx, r)
		if err != nil {
			return Refusal(err)
		}
		return api.WriteJSON(w, http.StatusOK, map[string]string{"url": address})
	})
}

// Refusal gives a failure of package enrol its status.
func Refusal(err error) error {
	switch {
	case errors.Is(err, client.ErrInvalid):
		return err
	case errors.Is(err, enrol.ErrNoLogin), errors.As(err, new(authority.Refusal)):
		return api.Errorf(client.ErrForbidden, "%w", err)
	}
	return api.Errorf(client.ErrRetryLater, "%w", err)
}

// beginPatience keeps the API's promise of an answer within ten seconds.
const beginPatience = 8 * time.Second

func (d *Desk) start(ctx context.Context, r *http.Request) (string, error) {
	asking, stopAsking := context.WithTimeout(r.Context(), beginPatience)
	defer stopAsking()
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.cancel != nil {
		d.cancel()
	}
	login, err := d.Begin(r.WithContext(asking))
	if err != nil {
		return "", err
	}
	ctx, cancel := context.WithCancel(ctx)
	page, ended := api.BaseURL(r)+"/", make(chan struct{})
	d.cancel = func() { cancel(); <-ended }
	go func() {
		defer close(ended)
		_ = login.Await(ctx, page, d.Keep) // the browser is told
	}()
	return login.URL(), nil
}
