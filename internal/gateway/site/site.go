// Package site lets a node that reaches no other read through the consortium's public site, by HTTPS.
//
// A member signs each request, so the site opens nothing more to strangers. The site's node signs each answer, so nothing
// between the two can say that a key is, or is not, taken down. Bytes are checked against their keys all the same.
// The site never proves that something is absent, or that a listing is whole. See journal/decisions/reading-through-the-site.md.
package site

import (
	"encoding/base64"
	"fmt"
	"net/http"

	"driftwood/internal/blob"
	"driftwood/internal/member"
)

// A call is the path of a request, before its key.
type call string

const (
	// bodyCall answers with a blob or a note.
	bodyCall call = "/v1/members/bodies/"
	// notesCall answers with a page of notes' keys, end to end.
	notesCall call = "/v1/members/notes/"
	// standingCall answers with nothing, unless the key is taken down.
	standingCall call = "/v1/members/standing/"

	// signatureHeader leaves Authorization to a proxy's own login.
	signatureHeader               = "Driftwood-Signature"
	requestPurpose, answerPurpose = "site request 1", "site answer 1"
)

// A question is what both sides sign. The nonce is the asker's, so an old answer is no good for a new question.
type question struct {
	call  call
	key   blob.Key
	nonce string
}

func (q question) path() string { return fmt.Sprintf("%s%s?nonce=%s", q.call, q.key, q.nonce) }

// answered is what the site signs. A body need not be signed, since its key is.
func (q question) answered(status int, text []byte) []byte {
	return append(fmt.Appendf(nil, "%d %s\n", status, q.path()), text...)
}

func sign(header http.Header, self member.Credential, purpose string, record []byte) {
	header.Set(signatureHeader, base64.StdEncoding.EncodeToString(self.Sign(purpose, record)))
}

// A Judge is a node, as far as this package needs it on both sides.
type Judge interface {
	// Credential is the node's own, as last renewed.
	Credential() member.Credential
	// Refuses says why a genuine certificate is no good any more, by the orders that the node has, or returns nil.
	Refuses(member.Certificate) error
}

// signer returns the member that has signed a record.
func signer(header http.Header, node Judge, purpose string, record []byte) (member.Certificate, error) {
	proof, _ := base64.StdEncoding.DecodeString(header.Get(signatureHeader)) // what is left will not verify
	return node.Credential().Network.Verify(purpose, record, proof)
}
