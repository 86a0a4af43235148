package enrol

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"strings"
	"time"

	"driftwood/internal/member"
	"driftwood/internal/member/authority"
	"driftwood/internal/member/keyfile"
	"driftwood/internal/wire"
)

// Join makes a key, and has the token's authority certify it. A final "no" is an authority.Refusal.
func Join(ctx context.Context, token Token) (member.Credential, error) {
	applicant := member.Credential{Network: token.Network, PrivateKey: member.NewKey()}
	applicant.Authority = token.Server
	return apply(ctx, applicant, joinPath, token.Secret[:])
}

// Renew returns the credential with a later expiry, and with the authority's latest members to join.
func Renew(ctx context.Context, old member.Credential) (member.Credential, error) {
	var request wire.Writer
	old.Certificate.Write(&request)
	request.Raw(old.Receipt)
	renewed, err := apply(ctx, old, renewPath, request)
	if err == nil && renewed.Expires < old.Expires {
		return member.Credential{}, fmt.Errorf("the authority offers a certificate that ends earlier, at %v: have the network's operator check its clock", renewed.Expires)
	}
	return renewed, err
}

func apply(ctx context.Context, c member.Credential, path string, request []byte) (member.Credential, error) {
	server := c.Authority
	answer, err := post(ctx, c, path, request)
	if err != nil {
		return member.Credential{}, err
	}
	r := wire.NewReader(answer)
	r.Fill(c.Secret[:])
	c.Certificate, c.Enrolment = member.ReadCertificate(r), member.ReadEnrolment(r)
	c.Authority, c.Receipt = server, r.Rest()
	if !r.OK() || c.Key != member.PublicKeyOf(c.PrivateKey) || !c.Network.Certified(c.Certificate) {
		return member.Credential{}, fmt.Errorf("the authority at %s gave an answer that this version cannot use: upgrade Driftwood", server)
	}
	return c, nil
}

func post(ctx context.Context, c member.Credential, path string, body []byte) ([]byte, error) {
	config, err := showing(c.PrivateKey)
	if err != nil {
		return nil, err
	}
	config.InsecureSkipVerify = true // The pinned key takes the place of names and chains.
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if key, _ := shown(&state); key != member.PublicKey(c.Network) {
			return fmt.Errorf("the server there is not the authority of network %s", c.Network)
		}
		return nil
	}
	client := http.Client{Timeout: answerPatience, Transport: &http.Transport{
		DialContext: (&net.Dialer{Timeout: requestTimeout}).DialContext, TLSHandshakeTimeout: requestTimeout,
		TLSClientConfig: config, Proxy: http.ProxyFromEnvironment, DisableKeepAlives: true,
	}}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+c.Authority+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, fmt.Errorf("cannot reach the authority at %s (%w): try again later, or tell the network's operator", c.Authority, errors.Unwrap(err))
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(io.LimitReader(response.Body, maxBody))
	switch text := strings.TrimSpace(string(answer)); {
	case err != nil || response.StatusCode == http.StatusOK:
		return answer, err
	case response.StatusCode == http.StatusForbidden:
		return nil, authority.Refusal(text)
	default:
		return nil, fmt.Errorf("the authority at %s failed (%s): tell the network's operator", c.Authority, text)
	}
}

const (
	// Renewal is tried ever less often while it fails, from firstRetry up to lastRetry apart.
	firstRetry = time.Second
	lastRetry  = time.Hour
	// clockCheck bounds a wait, since a timer does not count the time that a laptop sleeps.
	clockCheck = time.Minute
)

// KeepRenewed renews the credential in the file at path whenever it falls due, until ctx ends, and
// passes each new certificate to use. It returns at once if the credential is not of the kind that renews.
func KeepRenewed(ctx context.Context, path string, c member.Credential, log *slog.Logger, use func(member.Certificate)) {
	if c.Authority == "" {
		return
	}
	due, retry := c.RenewAfter.Time(), firstRetry
	for sleepUntil(ctx, due) {
		renewed, err := Renew(ctx, c)
		if err == nil {
			c, err = renewed, saveOver(path, renewed)
			use(renewed.Certificate)
		}
		if err != nil && ctx.Err() == nil && (retry == firstRetry || retry == lastRetry) {
			log.Warn("cannot renew the credential", "expires", c.Expires.String(), "error", err)
		}
		// A clock that is ahead makes even a new credential due, and must not make us hammer the authority.
		if due = c.RenewAfter.Time(); err == nil && time.Until(due) > 0 {
			retry = firstRetry
		} else {
			due, retry = time.Now().Round(0).Add(retry+rand.N(retry/2)), min(2*retry, lastRetry)
		}
	}
}

// saveOver spares another member's credential, such as `join --replace` leaves while the node runs.
func saveOver(path string, renewed member.Credential) error {
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return keyfile.SaveNew(path, renewed)
	}
	if there, err := keyfile.Load(path); err != nil { // it may be a new one, which root has written
		return err
	} else if there.ID != renewed.ID {
		return fmt.Errorf("%s is now the credential of %v: restart the node to use it", path, there.ID)
	}
	return keyfile.Save(path, renewed)
}

// sleepUntil goes by the wall clock, and reports false if ctx ended.
func sleepUntil(ctx context.Context, due time.Time) bool {
	for time.Until(due) > 0 && ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-time.After(min(time.Until(due), clockCheck)):
		}
	}
	return ctx.Err() == nil
}
