package enrol

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"driftwood/internal/member"
	"driftwood/internal/member/authority"
	"driftwood/internal/member/signin"
)

// ErrNoLogin is for a member that came by a token or a file.
var ErrNoLogin = errors.New("this machine did not join by signing in, so it has no login to repeat: to join that way, run `driftwood join TOKEN --replace` with your university's public token")

// loginRequest is the body of both calls of a login. The first has no code.
type loginRequest struct {
	Public authority.Secret `json:"public"`
	Code   signin.Code      `json:"code,omitzero"`
}

// A Login waits for a person to sign in. The caller sends a browser to its URL, and must call Await.
type Login struct {
	loopback  *signin.Loopback
	applicant member.Credential
	public    authority.Secret
	known     member.Doors
}

// JoinByLogin begins the login that a public token asks for, to have a key certified.
func JoinByLogin(ctx context.Context, token Token, key ed25519.PrivateKey) (*Login, error) {
	return begin(ctx, &Login{applicant: token.applicant(key), public: token.Secret})
}

// JoinAgain is JoinByLogin for a machine that has had a login, perhaps at another server. It keeps its key, and its person's reader keys.
func JoinAgain(ctx context.Context, token Token, old member.Credential) (*Login, error) {
	applicant := token.applicant(old.PrivateKey)
	applicant.Receipt, applicant.LoginKeys = old.Receipt, old.LoginKeys
	return begin(ctx, &Login{applicant: applicant, public: token.Secret})
}

// LoginAgain begins a login for a machine that has had one, and keeps its key. heard is what its node knows of the doors, if that runs.
func LoginAgain(ctx context.Context, old member.Credential, heard member.Doors) (*Login, error) {
	if !old.Login().Exists() {
		return nil, ErrNoLogin
	}
	return begin(ctx, &Login{applicant: old, public: authority.PublicSecret(old.Campus), known: heard.Merge(old.Doors.Doors())})
}

// TermsOf asks a public token's server where its people sign in, and begins nothing.
func TermsOf(ctx context.Context, token Token) (terms signin.Terms, err error) {
	err = ask(ctx, token.applicant(member.NewKey()), member.Doors{}, termsPath, loginRequest{Public: token.Secret}, &terms)
	return terms, err
}

func begin(ctx context.Context, l *Login) (*Login, error) {
	var terms signin.Terms
	err := ask(ctx, l.applicant, l.known, termsPath, loginRequest{Public: l.public}, &terms)
	if err == nil {
		l.loopback, err = signin.Listen(terms, member.PublicKeyOf(l.applicant.PrivateKey))
	}
	return l, err
}

// URL is the provider's page, for a browser on this machine.
func (l *Login) URL() string { return l.loopback.URL }

// Await passes the new credential to keep, and only then tells the browser that all is well. The page there links to next, unless that is empty.
// A final "no" is an authority.Refusal or a signin.Refusal.
func (l *Login) Await(ctx context.Context, next string, keep func(member.Credential) error) error {
	return l.loopback.Await(ctx, next, func(code signin.Code) (string, error) {
		request, _ := json.Marshal(loginRequest{l.public, code}) // texts and bytes always encode
		c, err := apply(ctx, l.applicant, l.known, loginPath, request)
		if err != nil {
			return "", err
		}
		return Welcome(c.Login()), keep(c)
	})
}

// Welcome tells a person what their login has done.
func Welcome(login member.Login) string {
	text := fmt.Sprintf("Signed in as %s. This machine is a member until %s.", login.Name, login.Until.Local().Format(time.DateOnly))
	if !login.Displaced.IsZero() {
		text += fmt.Sprintf(" You may have %d machines, so the one that was last heard from on %s is signed out.", authority.MaxMachines, login.Displaced.Local().Format(time.DateOnly))
	}
	return text
}

// Bar has the door at an address bar a person. The root shows its own key for that, as a member does.
func Bar(ctx context.Context, root member.Signer, known member.Doors, server, name string) (bar authority.Bar, err error) {
	caller := Token{Network: root.Network, Server: server}.applicant(root.Key)
	err = ask(ctx, caller, known, barPath, name, &bar)
	return bar, err
}

// ask makes a call that grants nothing, in JSON.
func ask(ctx context.Context, c member.Credential, known member.Doors, path string, request, answer any) error {
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	body, err = post(ctx, c, path, body, verifier(c.Network, known))
	if err != nil {
		return err
	}
	return json.Unmarshal(body, answer)
}

func verifier(network member.Network, known member.Doors) func(tls.ConnectionState) error {
	return func(state tls.ConnectionState) error {
		_, _, err := checkServer(&state, network, known)
		return err
	}
}
