package enrol

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"

	"driftwood/internal/member"
	"driftwood/internal/member/authority"
	"driftwood/internal/wire"
)

// Join makes a key, and has the token's authority certify it. A final "no" is an authority.Refusal.
func Join(ctx context.Context, token Token) (member.Credential, error) {
	return apply(ctx, token.applicant(member.NewKey()), member.Doors{}, joinPath, token.Secret[:])
}

// Renew returns the credential with a later expiry, and with the authority's latest members to join.
// The first renewal by a door gives it another id.
func Renew(ctx context.Context, old member.Credential) (member.Credential, error) {
	return renew(ctx, old, member.Doors{})
}

// renew also takes what the node has heard of the doors, so that it does not turn to one that has ended.
func renew(ctx context.Context, old member.Credential, heard member.Doors) (member.Credential, error) {
	var request wire.Writer
	old.Certificate.Write(&request)
	request.Raw(old.Receipt)
	renewed, err := apply(ctx, old, heard.Merge(old.Doors.Doors()), renewPath, request)
	switch {
	case err != nil:
		return member.Credential{}, err
	case renewed.Secret != old.Secret, renewed.Door != 0 && !old.IsReader(), renewed.ID != old.ID && renewed.ID != member.DoorID(old.ID):
		return member.Credential{}, fmt.Errorf("the server at %s offers another membership than this one: tell the network's operator", old.Authority)
	case renewed.Expires < old.Expires:
		return member.Credential{}, fmt.Errorf("the authority offers a certificate that ends earlier, at %v: have the network's operator check its clock", renewed.Expires)
	}
	return renewed, nil
}

func apply(ctx context.Context, c member.Credential, known member.Doors, path string, request []byte) (member.Credential, error) {
	server, former := c.Authority, c
	var door uint8
	answer, err := post(ctx, c, path, request, func(state tls.ConnectionState) (err error) {
		door, c.Doors, err = checkServer(&state, c.Network, known)
		return err
	})
	if err != nil {
		return member.Credential{}, err
	}
	r := wire.NewReader(answer)
	r.Fill(c.Secret[:])
	c.Certificate, c.Enrolment = member.ReadCertificate(r), member.ReadEnrolment(r)
	var readerKey ed25519.PrivateKey
	if path == loginPath {
		if given := r.Bytes(); len(given) == ed25519.PrivateKeySize {
			readerKey = ed25519.NewKeyFromSeed(given[:ed25519.SeedSize])
		}
	}
	c.Authority, c.Receipt = server, r.Rest()
	c.LoginKeys = former.WithLoginKey(c.Login().Person, readerKey)
	isItsOwn := c.Door == door && door >= former.Door // and not one that it has overheard
	if !r.OK() || !isItsOwn || c.Key != member.PublicKeyOf(c.PrivateKey) || !c.Network.Admitted(c.Certificate, c.Doors.Doors()) {
		return member.Credential{}, fmt.Errorf("the authority at %s gave an answer that this version cannot use: upgrade Driftwood", server)
	}
	return c, nil
}

// checkServer returns which of the network's keys a server has, and the order that it showed.
func checkServer(state *tls.ConnectionState, network member.Network, known member.Doors) (door uint8, order member.Order, _ error) {
	key, ok := shown(state)
	if ok {
		order = shownDoors(state, network)
	}
	doors := order.Doors()
	switch doorKey, isListed := doors.Key(doors.Latest); {
	case key == member.PublicKey(network):
		return 0, order, nil
	case !isListed || key != doorKey:
		return 0, member.Order{}, fmt.Errorf("the server there is not the authority of network %s", network)
	case known.HasEnded(doors.Latest):
		return 0, member.Order{}, fmt.Errorf("the server there has door key %d, which was stolen", doors.Latest)
	}
	return doors.Latest, order, nil
}

// httpsPort is the only one that some networks pass. Tests change it.
var httpsPort = "443"

// post sends nothing until verify has accepted the server. If it meets none at the credential's port, it tries that of HTTPS.
func post(ctx context.Context, c member.Credential, path string, body []byte, verify func(tls.ConnectionState) error) ([]byte, error) {
	var hasMet atomic.Bool // so the request may have been sent, and a token spent
	meet := func(state tls.ConnectionState) error {
		hasMet.Store(true)
		return verify(state)
	}
	answer, err := postOnce(ctx, c, path, body, meet)
	host, port, _ := net.SplitHostPort(c.Authority)
	if hasMet.Load() || host == "" || port == httpsPort {
		return answer, err
	}
	var isAuthority atomic.Bool
	c.Authority = net.JoinHostPort(host, httpsPort)
	answer, secondErr := postOnce(ctx, c, path, body, func(state tls.ConnectionState) error {
		refusal := verify(state)
		isAuthority.Store(refusal == nil)
		return refusal
	})
	if !isAuthority.Load() { // it may well be a web server
		return nil, err
	}
	return answer, secondErr
}

func postOnce(ctx context.Context, c member.Credential, path string, body []byte, verify func(tls.ConnectionState) error) ([]byte, error) {
	config, err := showing(c.PrivateKey, member.Order{})
	if err != nil {
		return nil, err
	}
	config.InsecureSkipVerify, config.VerifyConnection = true, verify // The pinned key takes the place of names and chains.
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
	case response.StatusCode == http.StatusBadGateway:
		return nil, fmt.Errorf("%s: try again later, or tell the network's operator", text)
	default:
		return nil, fmt.Errorf("the authority at %s failed (%s): tell the network's operator", c.Authority, text)
	}
}
