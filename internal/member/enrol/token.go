// Package enrol lets a machine become a member with a token, and stay one, without its private key
// ever leaving it.
//
// It is a few HTTP calls over TLS 1.3, in which each side shows a bare Ed25519 key: the client its own, and the server the
// root, which the token pins, or a door key from the root's list, which it shows too. No certificate authority is involved.
package enrol

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"hash/crc32"
	"net/url"
	"strings"

	"driftwood/internal/member"
	"driftwood/internal/member/authority"
	"driftwood/internal/wire"
)

const (
	tokenPrefix = "dw1_"
	doorsScheme = "driftwood-doors"

	joinPath    = "/v1/join"
	renewPath   = "/v1/renew"
	termsPath   = "/v1/login/terms"
	loginPath   = "/v1/login"
	readersPath = "/v1/readers"
	barPath     = "/v1/bar"
	// maxBody is far more than any request or answer.
	maxBody = 32 << 10
)

// Token is all that a newcomer needs, but for a login if its Secret is public.
type Token struct {
	Network member.Network
	Secret  authority.Secret
	Server  string // HOST:PORT
}

// String is one word, that survives a shell and an e-mail.
func (t Token) String() string {
	var w wire.Writer
	w.Raw(t.Network[:])
	w.Raw(t.Secret[:])
	w.Bytes([]byte(t.Server))
	w.U32(crc32.ChecksumIEEE(w))
	return tokenPrefix + base64.RawURLEncoding.EncodeToString(w)
}

// applicant knows which server to show a key to.
func (t Token) applicant(key ed25519.PrivateKey) member.Credential {
	return member.Credential{Network: t.Network, PrivateKey: key, Enrolment: member.Enrolment{Authority: t.Server}}
}

// ParseToken reads what String wrote.
func ParseToken(text string) (t Token, err error) {
	text = strings.Join(strings.Fields(strings.TrimPrefix(text, "\uFEFF")), "") // mail wraps long lines, and Notepad starts with that mark
	raw, _ := base64.RawURLEncoding.DecodeString(strings.TrimPrefix(text, tokenPrefix))
	r := wire.NewReader(raw)
	r.Fill(t.Network[:])
	r.Fill(t.Secret[:])
	t.Server = string(r.Bytes())
	if t.String() != text {
		return Token{}, errors.New("that is not a whole token: copy all of it, from " + tokenPrefix + " to its end")
	}
	return t, nil
}

// showing returns a TLS configuration that proves possession of key. X.509 is only its envelope, and that of the list of door keys.
func showing(key ed25519.PrivateKey, doors member.Order) (*tls.Config, error) {
	var blank x509.Certificate
	if doors.Kind == member.Door {
		blank.URIs = []*url.URL{{Scheme: doorsScheme, Opaque: hex.EncodeToString(doors.Marshal())}}
	}
	der, err := x509.CreateCertificate(rand.Reader, &blank, &blank, key.Public(), key)
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}},
	}, err
}

// shown returns the key that the other side has proved to hold.
func shown(state *tls.ConnectionState) (member.PublicKey, bool) {
	if state != nil && len(state.PeerCertificates) > 0 {
		if key, ok := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey); ok {
			return member.PublicKey(key), true
		}
	}
	return member.PublicKey{}, false
}

// shownDoors returns the network's order that a server has shown with its key, or none.
func shownDoors(state *tls.ConnectionState, network member.Network) member.Order {
	for _, uri := range state.PeerCertificates[0].URIs {
		text, _ := hex.DecodeString(uri.Opaque) // what is damaged does not parse
		if order, ok := network.ParseOrder(text); ok && uri.Scheme == doorsScheme && order.Kind == member.Door {
			return order
		}
	}
	return member.Order{}
}
