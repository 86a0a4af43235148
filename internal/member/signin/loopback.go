package signin

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"fmt"
	"html/template"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"driftwood/internal/member"
)

const (
	// DefaultRedirect has no port, since a provider should take any on loopback (RFC 8252).
	DefaultRedirect = "http://127.0.0.1/callback"
	// personPatience leaves time to find a phone, or to reset a password.
	personPatience = 15 * time.Minute
	// browserPatience is for a request to arrive, and for the last page to leave.
	browserPatience = 2 * time.Second
)

var errNobodyCame = errors.New("nobody has signed in for a quarter of an hour: begin again")

// A Code is what the browser has brought back, with what it takes to redeem it.
type Code struct {
	Code     string `json:"code"`
	Verifier string `json:"verifier"`
	Redirect string `json:"redirect"`
}

// A Loopback is a port that waits for the browser to come back from one login.
type Loopback struct {
	// URL is where to send the browser.
	URL string

	listener      net.Listener
	issuer, state string
	code          Code
}

func parseRedirect(address string) (*url.URL, error) {
	u, err := url.Parse(address)
	if err != nil || !isLoopbackHTTP(u) || u.Fragment != "" {
		return nil, fmt.Errorf("%.200q cannot take the browser back: it must be on the student's own machine, such as %s or http://localhost:7473/callback", address, DefaultRedirect)
	}
	return u, nil
}

// Listen begins a login for the machine that has a key. The caller must call Await, which frees the port.
func Listen(terms Terms, key member.PublicKey) (*Loopback, error) {
	back, err := parseRedirect(terms.Redirect)
	if err := cmp.Or(err, checkSecure(terms.AuthURL)); err != nil {
		return nil, err
	}
	ip := strings.Replace(back.Hostname(), "localhost", "127.0.0.1", 1)
	listener, err := net.Listen("tcp", net.JoinHostPort(ip, cmp.Or(back.Port(), "0")))
	if err != nil {
		return nil, fmt.Errorf("cannot wait for the browser (%w): finish or stop any other login on this machine, and try again", err)
	}
	back.Host = net.JoinHostPort(back.Hostname(), fmt.Sprint(listener.Addr().(*net.TCPAddr).Port))
	l := &Loopback{listener: listener, issuer: terms.Issuer, state: rand.Text(), code: Code{Verifier: oauth2.GenerateVerifier(), Redirect: back.String()}}
	config := oauth2.Config{ClientID: terms.Client, Scopes: terms.Scopes, RedirectURL: l.code.Redirect, Endpoint: oauth2.Endpoint{AuthURL: terms.AuthURL}}
	l.URL = config.AuthCodeURL(l.state, oidc.Nonce(nonceOf(key)), oauth2.S256ChallengeOption(l.code.Verifier))
	return l, nil
}

// Await passes the code to redeem, once, and shows the person what that returns. Their page links to next, unless that is empty.
// A request that lacks this login's state changes nothing, since any page or program on the machine can send one.
func (l *Loopback) Await(ctx context.Context, next string, redeem func(Code) (news string, _ error)) error {
	var once sync.Once
	var news string
	var outcome error
	done := make(chan struct{})
	server := &http.Server{ReadHeaderTimeout: browserPatience, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		query := r.URL.Query()
		if subtle.ConstantTimeCompare([]byte(query.Get("state")), []byte(l.state)) != 1 {
			show(w, http.StatusBadRequest, lastPage{"This login is not the latest", "Use the newest address that Driftwood gave you, or begin again.", ""})
			return
		}
		once.Do(func() {
			defer close(done)
			if outcome = l.take(query); outcome == nil {
				news, outcome = redeem(l.code)
			}
		})
		if outcome != nil {
			show(w, http.StatusForbidden, lastPage{"You are not signed in", outcome.Error(), next})
		} else {
			show(w, http.StatusOK, lastPage{"You are signed in", news, next})
		}
	})}
	go func() { _ = server.Serve(l.listener) }() // if it fails, nobody comes
	waiting, stop := context.WithTimeoutCause(ctx, personPatience, errNobodyCame)
	defer stop()
	select {
	case <-done:
	case <-waiting.Done():
		once.Do(func() { outcome = context.Cause(waiting) }) // or wait for the code that is being redeemed
	}
	leaving, cancel := context.WithTimeout(context.WithoutCancel(ctx), browserPatience)
	defer cancel()
	_, _, _ = server.Shutdown(leaving), server.Close(), l.listener.Close() // the outcome stands, even if the browser misses it
	return outcome
}

// take reads the provider's answer.
func (l *Loopback) take(query url.Values) error {
	switch l.code.Code = query.Get("code"); {
	case query.Has("iss") && query.Get("iss") != l.issuer: // RFC 9207: its code must not go to ours
		return Refusal(fmt.Sprintf("the answer came from another provider, %.100q: tell the network's operator", query.Get("iss")))
	case l.code.Code == "":
		return Refusal(fmt.Sprintf("the provider did not sign you in (%.300q): try again, or ask the network's operator",
			strings.TrimSpace(query.Get("error")+" "+query.Get("error_description"))))
	}
	return nil
}

type lastPage struct{ Heading, Text, Next string }

func show(w http.ResponseWriter, status int, page lastPage) {
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.Header().Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'none'")
	w.Header().Set("Referrer-Policy", "no-referrer")
	w.Header().Set("Cache-Control", "no-store")
	w.WriteHeader(status)
	_ = pageTemplate.Execute(w, page) // a browser that has left needs no answer
}

var pageTemplate = template.Must(template.New("").Parse(`<!doctype html>
<html lang="en"><meta name="viewport" content="width=device-width"><meta name="color-scheme" content="light dark">
<title>{{.Heading}} · Driftwood</title>
<style>main{font:1rem/1.6 system-ui;max-width:34rem;margin:15vh auto;padding:0 1rem;overflow-wrap:anywhere}h1{line-height:1.2}p::first-letter{text-transform:uppercase}</style>
<main><h1>{{.Heading}}</h1><p>{{.Text}}</p>
<p>{{with .Next}}<a href="{{.}}">Back to Driftwood</a>{{else}}You can close this tab.{{end}}</p></main>
`))
