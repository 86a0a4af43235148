// Package welcome is what a machine serves before it is a member: a page that takes a network's link, says whose it is, and joins.
package welcome

import (
	"context"
	"net/http"
	"net/url"
	"regexp"
	"sync/atomic"
	"time"

	"driftwood/client"
	"driftwood/internal/gateway/api"
	"driftwood/internal/gateway/logins"
	"driftwood/internal/gateway/ui"
	"driftwood/internal/member"
	"driftwood/internal/member/enrol"
)

const (
	// maxRequest has room for a whole letter with a link in it.
	maxRequest = 16 << 10
	// lookPatience keeps the API's promise of an answer within ten seconds.
	lookPatience = 8 * time.Second
)

// Keep saves the first credential, and returns once a node serves the page in its place.
type Keep func(credential member.Credential, atEveryLogin bool) error

// New returns the server. Only the account that runs it can join, and only from its own page. No login outlasts ctx.
func New(ctx context.Context, keep Keep) *api.Server {
	server, wishes := api.NewBare(), &wishes{}
	ui.RegisterWelcome(server)
	server.Call("POST /v1/link", look)
	server.Call("POST /v1/join", func(w http.ResponseWriter, r *http.Request) error { return join(w, r, keep) })
	desk := &logins.Desk{
		Begin: wishes.begin,
		Keep:  func(c member.Credential) error { return keep(c, wishes.atEveryLogin.Load()) },
	}
	desk.Register(ctx, server)
	server.Query("/", func(_ http.ResponseWriter, r *http.Request) error {
		return api.Errorf(client.ErrRetryLater, "this machine has not joined a network yet: open %s/ in a browser", api.BaseURL(r))
	})
	return server
}

// request is the body of each of the page's calls.
type request struct {
	Link         string `json:"link"`
	AtEveryLogin bool   `json:"at_every_login"`
}

// tokenInLink leaves out what a page or a letter puts around a token.
var tokenInLink = regexp.MustCompile(`dw1_[\w\s-]*`)

func read(r *http.Request) (asked request, _ enrol.Token, _ error) {
	if err := api.ReadJSON(http.MaxBytesReader(nil, r.Body, maxRequest), &asked); err != nil {
		return asked, enrol.Token{}, api.Errorf(client.ErrInvalid, "cannot read the request: %v", err)
	}
	text := tokenInLink.FindString(asked.Link)
	if text == "" {
		return asked, enrol.Token{}, api.Errorf(client.ErrInvalid, "that is no link to a Driftwood network: the right one has dw1_ and about a hundred letters in it")
	}
	token, err := enrol.ParseToken(text)
	for end := len(text) - 1; err != nil && end > 0; end-- { // mail may have wrapped it, so only its checksum tells where it ends
		if shorter, shorterErr := enrol.ParseToken(text[:end]); shorterErr == nil {
			token, err = shorter, nil
		}
	}
	if err != nil {
		return asked, token, api.Errorf(client.ErrInvalid, "%w", err)
	}
	return asked, token, nil
}

// owner is what the page shows before anybody joins. A link that signs nobody in has no campus or provider to show.
type owner struct {
	Server   string `json:"server"`
	Network  string `json:"network"`
	Campus   string `json:"campus,omitempty"`
	Provider string `json:"provider,omitempty"` // the host that will ask for the password
}

func look(w http.ResponseWriter, r *http.Request) error {
	_, token, err := read(r)
	if err != nil {
		return err
	}
	whose := owner{Server: token.Server, Network: token.Network.String()}
	if token.Secret.IsPublic() {
		ctx, cancel := context.WithTimeout(r.Context(), lookPatience)
		defer cancel()
		terms, err := enrol.TermsOf(ctx, token)
		if err != nil {
			return logins.Refusal(err)
		}
		page, err := url.Parse(terms.AuthURL)
		if err != nil {
			return logins.Refusal(err)
		}
		whose.Campus, whose.Provider = terms.Campus, page.Host
	}
	return api.WriteJSON(w, http.StatusOK, whose)
}

// join spends a secret token.
func join(w http.ResponseWriter, r *http.Request, keep Keep) error {
	asked, token, err := read(r)
	if err != nil {
		return err
	}
	credential, err := enrol.Join(context.WithoutCancel(r.Context()), token) // a tab that is closed must not lose the token's one use
	if err != nil {
		return logins.Refusal(err)
	}
	if err := keep(credential, asked.AtEveryLogin); err != nil {
		return api.Errorf(client.ErrForbidden, "%w", err)
	}
	return api.WriteJSON(w, http.StatusOK, map[string]string{"url": api.BaseURL(r) + "/"})
}

// wishes are those of the one login that is under way.
type wishes struct{ atEveryLogin atomic.Bool }

func (w *wishes) begin(r *http.Request) (*enrol.Login, error) {
	asked, token, err := read(r)
	if err != nil {
		return nil, err
	}
	w.atEveryLogin.Store(asked.AtEveryLogin)
	return enrol.JoinByLogin(r.Context(), token, member.NewKey())
}
