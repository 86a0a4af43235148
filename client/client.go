// Package client talks to a Driftwood node's HTTP API.
//
// Each call is one attempt; wrap it in [Retry] to ride out [ErrRetryLater]. It gives up on a node that has stopped answering. A blob's bytes are checked
// against its key here as well as in the node, so a faulty node or proxy cannot pass off wrong ones.
package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
)

// DefaultAddr is where a node serves its API unless it is told otherwise.
const DefaultAddr = "127.0.0.1:7470"

const (
	// maxAnswer bounds a JSON answer. The largest is the list of orders.
	maxAnswer = 32 << 20
	// idleConnections lets parallel transfers reuse their connections; Go's default keeps two.
	idleConnections = 320
)

// Client is safe for concurrent use. Set its fields before the first call.
type Client struct {
	Token string // needed by a node that is not on loopback
	HTTP  *http.Client

	base string
}

var transport = &http.Transport{
	Proxy:               http.ProxyFromEnvironment,
	MaxIdleConnsPerHost: idleConnections,
	IdleConnTimeout:     time.Minute,
	DisableCompression:  true,
}

// New returns a client of the node at addr, which is HOST:PORT or a URL.
func New(addr string) *Client {
	if !strings.Contains(addr, "://") {
		addr = "http://" + addr
	}
	return &Client{HTTP: &http.Client{Transport: transport}, base: strings.TrimSuffix(addr, "/")}
}

// URL is the address of a path of the API, such as "/v1/status".
func (c *Client) URL(path string) string { return c.base + path }

// Status describes the node.
func (c *Client) Status(ctx context.Context) (Status, error) {
	return call[Status](ctx, c, http.MethodGet, "/v1/status", nil)
}

// Ready returns nil once the node can route lookups.
func (c *Client) Ready(ctx context.Context) error {
	_, err := call[struct{}](ctx, c, http.MethodGet, "/readyz", nil)
	return err
}

// Lookup finds the node that owns key's position on the ring. It moves no blob.
func (c *Client) Lookup(ctx context.Context, key string) (Route, error) {
	return call[Route](ctx, c, http.MethodGet, "/v1/lookup/"+url.PathEscape(key), nil)
}

// Where finds the nodes that hold a blob's durable copies.
func (c *Client) Where(ctx context.Context, key string) (Placement, error) {
	return call[Placement](ctx, c, http.MethodGet, "/v1/where/"+url.PathEscape(key), nil)
}

// PostNote files a small text under a label, as durably as a blob.
func (c *Client) PostNote(ctx context.Context, label string, serial uint32, text []byte) error {
	_, err := call[Receipt](ctx, c, http.MethodPost, fmt.Sprintf("/v1/notes/%s?serial=%d", url.PathEscape(label), serial), bytes.NewReader(text))
	return err
}

// Notes lists a page of a label's notes: by author from the id from on, which may be empty, and each
// author's highest serial first.
func (c *Client) Notes(ctx context.Context, label, from string) (Notes, error) {
	return c.NotesBelow(ctx, label, from, math.MaxUint32)
}

// NotesBelow is Notes, but leaves out the notes of the author from that have a higher serial.
func (c *Client) NotesBelow(ctx context.Context, label, from string, serial uint32) (Notes, error) {
	return call[Notes](ctx, c, http.MethodGet, fmt.Sprintf("/v1/notes/%s?from=%s&serial=%d", url.PathEscape(label), url.QueryEscape(from), serial), nil)
}

// ReadNote returns the text of the note with this key.
func (c *Client) ReadNote(ctx context.Context, key string) ([]byte, error) {
	note, err := call[Note](ctx, c, http.MethodGet, "/v1/note/"+url.PathEscape(key), nil)
	return note.Text, err
}

// Drain has the node hand its durable copies over. It is done when Status shows an empty store.
func (c *Client) Drain(ctx context.Context) error {
	_, err := call[struct{}](ctx, c, http.MethodPost, "/v1/drain", nil)
	return err
}

// Do sends a request, for the calls that this package does not wrap. A refusal is returned as an
// [*Error]. Otherwise the caller closes the answer's body.
func (c *Client) Do(ctx context.Context, method, path string, body io.Reader) (*http.Response, error) {
	watched, stop := c.watch(ctx)
	response, err := c.send(watched, method, path, body)
	if err != nil {
		stop()
		return nil, err
	}
	if response.Body = (watchedBody{response.Body, stop}); response.StatusCode < http.StatusMultipleChoices {
		return response, nil
	}
	defer response.Body.Close()
	if err = refusal(response); errors.Is(err, ErrNotFound) {
		return nil, cmp.Or(c.checkBase(watched), err)
	}
	return nil, err
}

// checkBase makes sure that a 404 is about what was asked for. Below a wrong path, a node finds nothing at all.
func (c *Client) checkBase(ctx context.Context) error {
	if base, err := url.Parse(c.base); err != nil || base.Path == "" && base.RawQuery == "" && base.Fragment == "" {
		return err
	}
	response, err := c.send(ctx, http.MethodGet, "/v1/status", nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	var status Status
	if json.NewDecoder(io.LimitReader(response.Body, maxAnswer)).Decode(&status) != nil || status.ID == "" {
		return fmt.Errorf("%w at %s: give its address without a path", ErrUnreachable, c.base)
	}
	return nil
}

func (c *Client) send(ctx context.Context, method, path string, body io.Reader) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.URL(path), body)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if c.Token != "" {
		request.Header.Set("Authorization", "Bearer "+c.Token)
	}
	if IsBeyondQuota(ctx) {
		request.Header.Set(BeyondQuotaHeader, "1")
	}
	if tag := TagOf(ctx); tag != "" {
		request.Header.Set(TagHeader, tag)
	}
	response, err := c.HTTP.Do(request)
	if err != nil {
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
		if errors.Is(err, ErrForbidden) { // by the caller's own transport
			return nil, errors.Unwrap(err)
		}
		return nil, fmt.Errorf("%w at %s: %w", ErrUnreachable, c.base, errors.Unwrap(err))
	}
	// Most redirects turn a write into a GET, whose answer must not pass for the write's.
	if got := response.Request; got != nil && got.Method != method {
		response.Body.Close()
		return nil, fmt.Errorf("%s sends its clients on to %s://%s: use that address", c.base, got.URL.Scheme, got.URL.Host)
	}
	return response, nil
}

func call[Answer any](ctx context.Context, c *Client, method, path string, body io.Reader) (answer Answer, err error) {
	response, err := c.Do(ctx, method, path, body)
	if err != nil {
		return answer, err
	}
	defer response.Body.Close()
	if err := json.NewDecoder(io.LimitReader(response.Body, maxAnswer)).Decode(&answer); err != nil {
		return answer, fmt.Errorf("%s did not answer as a Driftwood node does: %w", c.base, err)
	}
	return answer, nil
}

func refusal(response *http.Response) error {
	refused := &Error{Status: response.StatusCode}
	if json.NewDecoder(io.LimitReader(response.Body, maxAnswer)).Decode(refused) != nil || refused.Message == "" {
		// Not a node's word, so its 404 proves nothing about any blob.
		return fmt.Errorf("%s answered %q, and not as a Driftwood node does", response.Request.URL.Host, response.Status)
	}
	if seconds, err := strconv.ParseUint(response.Header.Get("Retry-After"), 10, 16); err == nil {
		refused.RetryAfter = time.Duration(seconds) * time.Second
	}
	return refused
}
