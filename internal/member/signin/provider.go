// Package signin is OpenID Connect's code flow, with PKCE and a loopback redirect, in its two halves.
// A member's machine sends the browser to the provider, and catches the code. The enrolment server redeems that code, and checks who signed in.
// So a client secret never leaves the server, and no token reaches the machine. journal/decisions/logins.md has the reasons.
package signin

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"driftwood/internal/member"
)

const (
	// providerPatience bounds each call to a provider, with its wait for a connection.
	providerPatience = 30 * time.Second
	// providerConnections keeps a crowd from flooding the provider, and carries 8,000 logins a minute at 400 ms each.
	providerConnections = 64
	// maxAge is the longest that OAuth advises a code to last.
	maxAge = 10 * time.Minute
)

// Settings are what the operator has agreed with a provider.
type Settings struct {
	Issuer string   `json:"issuer"`
	Client string   `json:"client"`
	Secret string   `json:"client_secret,omitempty"`
	Scopes []string `json:"scopes"`
	// Redirect is on loopback. Without a port, each login takes a free one.
	Redirect string `json:"redirect"`
	// Require has the values that admit a person. They need one of them for each claim.
	Require map[string][]string `json:"require,omitempty"`
	// NameClaim holds a person's login name. If it is empty, the first of the usual claims does.
	NameClaim string `json:"name_claim,omitempty"`
}

// A Person is an issuer and a subject. The name is only how people call them, and may change.
type Person struct {
	Issuer  string `json:"issuer"`
	Subject string `json:"subject"`
	Name    string `json:"name"`
}

// Proof is a provider's word that a person has signed in.
type Proof struct {
	Person
	Issued time.Time // by the provider's clock
	Digest string    // of the ID token, to know it again
}

// Refusal says why a login does not count, in words for the person.
type Refusal string

func (r Refusal) Error() string { return string(r) }

// ErrUnavailable means that the provider has said neither yes nor no.
var ErrUnavailable = errors.New("the login provider does not answer as it should")

// A Provider checks logins. It is safe for concurrent use.
type Provider struct {
	settings Settings
	http     *http.Client
	found    *oidc.Provider
	oauth    *oauth2.Config
}

// Discover asks the issuer for its endpoints.
func Discover(ctx context.Context, s Settings) (*Provider, error) {
	if _, err := parseRedirect(s.Redirect); err != nil {
		return nil, err
	}
	if err := checkSecure(s.Issuer); err != nil {
		return nil, err
	}
	p := &Provider{settings: s, http: &http.Client{Timeout: providerPatience, Transport: &http.Transport{
		Proxy: http.ProxyFromEnvironment, MaxConnsPerHost: providerConnections, MaxIdleConnsPerHost: providerConnections, IdleConnTimeout: time.Minute,
	}}}
	var err error
	if p.found, err = oidc.NewProvider(oidc.ClientContext(ctx, p.http), s.Issuer); err != nil {
		return nil, unavailable(err)
	}
	p.oauth = &oauth2.Config{ClientID: s.Client, ClientSecret: s.Secret, Endpoint: p.found.Endpoint()}
	if s.Secret == "" { // with one, the library finds out where the provider wants it
		p.oauth.Endpoint.AuthStyle = oauth2.AuthStyleInParams
	}
	return p, errors.Join(checkSecure(p.oauth.Endpoint.AuthURL), checkSecure(p.oauth.Endpoint.TokenURL))
}

func unavailable(err error) error { return fmt.Errorf("%w (%.300v)", ErrUnavailable, err) }

// Terms are all that a machine needs to begin a login, and are no secret.
type Terms struct {
	Issuer   string   `json:"issuer"`
	AuthURL  string   `json:"auth_url"`
	Client   string   `json:"client"`
	Scopes   []string `json:"scopes"`
	Redirect string   `json:"redirect"`
	Campus   string   `json:"campus,omitempty"` // only to show
}

// Terms are for Listen.
func (p *Provider) Terms() Terms {
	return Terms{Issuer: p.settings.Issuer, AuthURL: p.oauth.Endpoint.AuthURL, Client: p.settings.Client, Scopes: p.settings.Scopes, Redirect: p.settings.Redirect}
}

// nonceOf ties a login to the machine's key, so that it admits no other.
func nonceOf(key member.PublicKey) string {
	sum := sha256.Sum256(key[:])
	return base64.RawURLEncoding.EncodeToString(sum[:])
}

// Redeem returns who has signed in, if that was just now, for this client and this key, and they have the required claims.
// Its error is a Refusal or ErrUnavailable.
func (p *Provider) Redeem(ctx context.Context, code Code, key member.PublicKey, now time.Time) (Proof, error) {
	ctx = oidc.ClientContext(ctx, p.http)
	tokens, err := p.oauth.Exchange(ctx, code.Code, oauth2.VerifierOption(code.Verifier), oauth2.SetAuthURLParam("redirect_uri", code.Redirect))
	if err != nil {
		return Proof{}, explainExchange(err)
	}
	raw, _ := tokens.Extra("id_token").(string)
	token, err := p.verify(ctx, raw, key, now)
	if err != nil {
		return Proof{}, err
	}
	known, err := p.claimsOf(ctx, token, tokens)
	if err != nil {
		return Proof{}, err
	}
	name, err := known.admit(p.settings)
	digest := sha256.Sum256([]byte(raw))
	return Proof{Person{p.settings.Issuer, token.Subject, name}, token.IssuedAt, fmt.Sprintf("%x", digest[:16])}, err
}

// explainExchange repeats only the provider's code for an error, since its other words may quote the secret.
func explainExchange(err error) error {
	answer, isAnswer := errors.AsType[*oauth2.RetrieveError](err)
	switch {
	case !isAnswer:
		return unavailable(err)
	case answer.ErrorCode == "", answer.Response.StatusCode >= http.StatusTooManyRequests:
		return unavailable(errors.New(answer.Response.Status))
	case answer.ErrorCode == "invalid_grant":
		return Refusal("this login has expired or was used already, says the provider: sign in again")
	}
	return Refusal(fmt.Sprintf("the provider turns the network's server away (%.60q): ask the network's operator to check its client and its secret", answer.ErrorCode))
}

func (p *Provider) verify(ctx context.Context, raw string, key member.PublicKey, now time.Time) (*oidc.IDToken, error) {
	token, err := p.found.Verifier(&oidc.Config{ClientID: p.settings.Client, Now: func() time.Time { return now }}).Verify(ctx, raw)
	if errors.As(err, new(*oidc.TokenExpiredError)) || err == nil && now.Sub(token.IssuedAt) > maxAge {
		return nil, Refusal("this login has expired: sign in again, and if that fails too, ask the network's operator to check the server's clock")
	}
	if err != nil {
		return nil, Refusal(fmt.Sprintf("this login cannot be shown to be from this network's provider, and for this network (%.300v): sign in again, or tell the network's operator", err))
	}
	if token.IssuedAt.Sub(now) > maxAge { // it would make every later one look like a replay
		return nil, Refusal("this login is dated in the future: ask the network's operator to check the server's clock, and the provider's")
	}
	var party struct {
		Authorized string `json:"azp"`
	}
	switch {
	case token.Claims(&party) != nil, party.Authorized != "" && party.Authorized != p.settings.Client:
		return nil, Refusal("this login was made for another program: sign in again")
	case token.Nonce != nonceOf(key):
		return nil, Refusal("this login was made for another machine: sign in again, on this one")
	case token.Subject == "":
		return nil, Refusal("the provider does not say who signed in: tell the network's operator")
	}
	return token, nil
}

// claimsOf asks for those that the ID token lacks. Some providers put none but the subject there.
func (p *Provider) claimsOf(ctx context.Context, token *oidc.IDToken, tokens *oauth2.Token) (claims, error) {
	var known claims
	if err := token.Claims(&known); err != nil {
		return nil, unavailable(err)
	}
	if known.suffice(p.settings) && !known.leaveEmailOpen(p.settings) || p.found.UserInfoEndpoint() == "" {
		return known, nil
	}
	more, err := p.userInfo(ctx, tokens)
	switch {
	case errors.Is(err, errNoUserInfo) && known.suffice(p.settings): // like a provider that has none
		return known, nil
	case err != nil:
		return nil, unavailable(err)
	case more["sub"] != token.Subject:
		return nil, Refusal("the provider has described another person than the one who signed in: tell the network's operator")
	}
	return more.under(known), nil
}

var errNoUserInfo = errors.New("it gives this client no userinfo")

// userInfo takes the claims as they come. The library's call refuses an answer whose email is a list.
func (p *Provider) userInfo(ctx context.Context, tokens *oauth2.Token) (info claims, _ error) {
	const maxAnswer = 1 << 20
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, p.found.UserInfoEndpoint(), nil)
	if err != nil {
		return nil, err
	}
	tokens.SetAuthHeader(request)
	answer, err := p.http.Do(request)
	if err != nil {
		return nil, err
	}
	defer answer.Body.Close()
	body, err := io.ReadAll(io.LimitReader(answer.Body, maxAnswer))
	switch {
	case err != nil:
		return nil, err
	case answer.StatusCode == http.StatusUnauthorized, answer.StatusCode == http.StatusForbidden:
		return nil, fmt.Errorf("%w: %s", errNoUserInfo, answer.Status)
	case answer.StatusCode != http.StatusOK:
		return nil, errors.New(answer.Status)
	case !strings.HasPrefix(answer.Header.Get("Content-Type"), "application/jwt"):
		err = json.Unmarshal(body, &info)
		return info, err
	}
	signed, err := p.found.Verifier(&oidc.Config{SkipClientIDCheck: true, SkipExpiryCheck: true, SkipIssuerCheck: true}).Verify(ctx, string(body))
	if err != nil {
		return nil, err
	}
	err = signed.Claims(&info)
	return info, err
}

// checkSecure takes plain HTTP only on loopback.
func checkSecure(address string) error {
	if u, err := url.Parse(address); err != nil || u.Host == "" || u.Scheme != "https" && !isLoopbackHTTP(u) {
		return fmt.Errorf("%.200q cannot be a login provider's address: it must begin with https://", address)
	}
	return nil
}

func isLoopbackHTTP(u *url.URL) bool {
	addr, _ := netip.ParseAddr(u.Hostname())
	return u.Scheme == "http" && (addr.IsLoopback() || u.Hostname() == "localhost")
}
