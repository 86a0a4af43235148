package client

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"net/url"
)

// Restriction says in what the next edition of a restricted course differs from the last. What is left out stays as it is.
type Restriction struct {
	Readers []string `json:"readers,omitempty"` // login names, each NAME or CAMPUS/NAME, and machines' reader keys
	Sealed  *bool    `json:"sealed,omitempty"`
	Door    string   `json:"door,omitempty"` // HOST:PORT of the login server, or a public token
	// FilesOf is the key of an edition whose files it is to have. Without it, the caller encrypts and stores new ones.
	FilesOf string `json:"files_of,omitempty"`
	// SameFiles is FilesOf for the newest edition.
	SameFiles bool `json:"same_files,omitempty"`
	// NotBefore is a Unix time until which, by the clocks of the node's peers, the answer is "retry later".
	NotBefore int64 `json:"not_before,omitempty"`
}

// Enclosure is a restricted edition in the making. It has secrets.
type Enclosure struct {
	Roster json.RawMessage `json:"roster"`
	Top    string          `json:"top,omitempty"`    // the entry of the encrypted tree, as in a folder's manifest
	Index  string          `json:"index,omitempty"`  // that of the folder of its ciphertexts
	Newest string          `json:"newest,omitempty"` // the key of an edition to repeat, if it says the same
}

// Target is the course that a name means to a node that is to change it.
type Target struct {
	Course string `json:"course"`           // its full name
	Tag    string `json:"tag"`              // the TagHeader for the blobs of its next edition
	Newest string `json:"newest,omitempty"` // the key of its newest edition, if it has one
	IsNew  bool   `json:"new,omitempty"`    // it is proved to have none, and never to have had one
	IsOpen bool   `json:"open,omitempty"`   // it has not been restricted so far
}

// Prepared is the answer to a Restriction.
type Prepared struct {
	Target
	Restricted bool      `json:"restricted"` // or else the course is proved open, nothing was asked for, and what follows is empty
	Enclosure  Enclosure `json:"enclosure,omitzero"`
	Secret     []byte    `json:"secret,omitempty"`  // to encrypt new files with
	Follows    *uint32   `json:"follows,omitempty"` // for the Revision that names the edition
	Readers    int       `json:"readers,omitempty"`
	Sealed     bool      `json:"sealed,omitempty"`
	// Strangers are the names under which nobody has signed in yet. They may be mistyped.
	Strangers []string `json:"strangers,omitempty"`
	// Unasked says why the login server gave no keys, if the names have their keys of the last edition.
	Unasked string `json:"unasked,omitempty"`
	// LeftOut is the id of the course's other publisher, if its present key is not known. It cannot open the edition.
	LeftOut string `json:"left_out,omitempty"`
}

// Enclosed is a restricted edition that is stored, and has yet to be named.
type Enclosed struct {
	Key  string `json:"key"`
	Code string `json:"code"`
}

// Class is what a publisher may know of a restricted course.
type Class struct {
	Readers []string `json:"readers"`
	Sealed  bool     `json:"sealed"`
	Code    string   `json:"code"` // which opens the newest edition for anybody
}

// Reader is who a node's own user is, to a restricted course.
type Reader struct {
	Key  string `json:"key"`            // this machine's
	Name string `json:"name,omitempty"` // the login name, if that opens courses too
}

// PrepareRestriction finds the course that a name means, and checks the readers of its next edition. It changes nothing.
func (c *Client) PrepareRestriction(ctx context.Context, name string, to Restriction) (Prepared, error) {
	body, _ := json.Marshal(to) // strings always encode
	return call[Prepared](ctx, c, http.MethodPost, coursePath(name)+"/restriction", bytes.NewReader(body))
}

// Enclose stores the openers and the root of a restricted edition.
func (c *Client) Enclose(ctx context.Context, name string, what Enclosure) (Enclosed, error) {
	body, err := json.Marshal(what)
	if err != nil {
		return Enclosed{}, err
	}
	return call[Enclosed](ctx, c, http.MethodPost, coursePath(name)+"/enclosure", bytes.NewReader(body))
}

// Class is for a node that has published the course.
func (c *Client) Class(ctx context.Context, name string) (Class, error) {
	return call[Class](ctx, c, http.MethodGet, coursePath(name)+"/readers", nil)
}

// Reader is for the node's own user.
func (c *Client) Reader(ctx context.Context) (Reader, error) {
	return call[Reader](ctx, c, http.MethodGet, "/v1/reader", nil)
}

// Unlock returns the entry of the tree within a restricted edition, which is given as KEY or KEY~CODE.
func (c *Client) Unlock(ctx context.Context, edition string) (string, error) {
	answer, err := call[Enclosure](ctx, c, http.MethodGet, "/v1/unlocked/"+url.PathEscape(edition), nil)
	return answer.Top, err
}
