// Package call makes the lab's HTTP calls to one node and sorts the answers by
// what the API allows. It shares no code with the node or its Go client, so
// that a mistake in them cannot hide itself.
package call

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"driftwood/internal/lab/record"
)

const (
	// patience is well past the promised ten seconds, so that a late answer is
	// still seen and judged.
	patience = 30 * time.Second
	// maxJSON bounds every answer but a blob or the metrics.
	maxJSON = 1 << 20
)

// A Key names a blob.
type Key = [sha256.Size]byte

// An Answer is what came back, in the terms of a record.Entry.
type Answer struct {
	Outcome record.Outcome
	N       int64
	IDs     [3]record.ID
	Text    string
	Guest   bool
}

// A Client calls one run of one node.
type Client struct {
	base string
	http http.Client
}

// New returns a client for the API at addr.
func New(addr string) *Client {
	// Few idle connections, for a lab has thousands of clients.
	transport := &http.Transport{MaxIdleConnsPerHost: 3, IdleConnTimeout: 20 * time.Second, DisableCompression: true}
	return &Client{"http://" + addr, http.Client{Transport: transport, Timeout: patience}}
}

// Close drops the idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// do sorts out failures, and leaves a success to parse.
func (c *Client) do(ctx context.Context, method, path string, body []byte, parse func(*http.Response) Answer) Answer {
	request, err := http.NewRequestWithContext(ctx, method, c.base+path, bytes.NewReader(body))
	if err != nil {
		return silence(err)
	}
	r, err := c.http.Do(request)
	if err != nil {
		return silence(err)
	}
	defer r.Body.Close()
	if r.StatusCode == http.StatusOK || r.StatusCode == http.StatusCreated && method == http.MethodPut {
		return parse(r)
	}
	var failure struct{ Error string }
	a := decode(r, &failure)
	isBlob := strings.Contains(path, "/blobs/")
	switch {
	case r.StatusCode == http.StatusNotFound && isBlob && method == http.MethodGet:
		return Answer{Outcome: record.NotFound} // a client acts on it, whatever follows
	case a.Outcome != record.OK:
		return a
	case failure.Error == "":
		return malformed("%d without an error's words", r.StatusCode)
	case r.StatusCode == http.StatusServiceUnavailable && (!isBlob || r.Header.Get("Retry-After") != ""):
		return Answer{Outcome: record.RetryLater, Text: failure.Error}
	}
	return malformed("%d: %s", r.StatusCode, failure.Error)
}

func silence(err error) Answer { return Answer{Outcome: record.Silence, Text: err.Error()} }

func malformed(format string, args ...any) Answer {
	return Answer{Outcome: record.Malformed, Text: fmt.Sprintf(format, args...)}
}

func decode(r *http.Response, into any) Answer {
	text, err := io.ReadAll(io.LimitReader(r.Body, maxJSON))
	if err != nil {
		return silence(err)
	}
	if json.Unmarshal(text, into) != nil {
		return malformed("%d with the body %q", r.StatusCode, text)
	}
	return Answer{}
}

// parseID returns zero for what is not an id.
func parseID(text string) record.ID {
	if len(text) < 16 || text != strings.ToLower(text) {
		return 0
	}
	id, _ := strconv.ParseUint(text[:16], 16, 64)
	return record.ID(id)
}

var buffers = sync.Pool{New: func() any { return new([64 << 10]byte) }}

func verify(r *http.Response, key Key) Answer {
	buffer := buffers.Get().(*[64 << 10]byte)
	defer buffers.Put(buffer)
	hash := sha256.New()
	size, err := io.CopyBuffer(hash, r.Body, buffer[:])
	if err != nil {
		return silence(err)
	}
	if sum := Key(hash.Sum(nil)); sum != key {
		return Answer{Outcome: record.WrongBytes, Text: fmt.Sprintf("%d bytes with the hash %x", size, sum)}
	}
	return Answer{}
}

// Get reads a blob through the network. N is the hops, and IDs the stages.
func (c *Client) Get(ctx context.Context, key Key) Answer {
	return c.do(ctx, http.MethodGet, fmt.Sprintf("/v1/blobs/%x", key), nil, func(r *http.Response) Answer {
		if a := verify(r, key); a.Outcome != record.OK {
			return a
		}
		hops, err := strconv.ParseUint(r.Header.Get("Driftwood-Hops"), 10, 16)
		if err != nil {
			return malformed("Driftwood-Hops: %v", err)
		}
		return Answer{N: int64(hops), IDs: parseTiming(r.Header.Values("Server-Timing"))}
	})
}

// Local reads a blob from the node's own durable store.
func (c *Client) Local(ctx context.Context, key Key) Answer {
	return c.do(ctx, http.MethodGet, fmt.Sprintf("/v1/local/blobs/%x", key), nil, func(r *http.Response) Answer {
		return verify(r, key)
	})
}

// Put stores a blob. N is the distinct holders named, and IDs the first three.
func (c *Client) Put(ctx context.Context, key Key, body []byte) Answer {
	return c.do(ctx, http.MethodPut, fmt.Sprintf("/v1/blobs/%x", key), body, func(r *http.Response) Answer {
		var receipt struct {
			Key     string
			Size    int
			Holders []string
		}
		a := decode(r, &receipt)
		if a.Outcome != record.OK {
			return a
		}
		if receipt.Key != fmt.Sprintf("%x", key) || receipt.Size != len(body) {
			return malformed("a receipt for %d bytes of %s", receipt.Size, receipt.Key)
		}
		var holders []record.ID
		for _, text := range receipt.Holders {
			if id := parseID(text); id != 0 && !slices.Contains(holders, id) {
				holders = append(holders, id)
			}
		}
		a.N = int64(len(holders))
		copy(a.IDs[:], holders)
		return a
	})
}

// Lookup asks who owns a key. N is the hops, and IDs[0] the owner.
func (c *Client) Lookup(ctx context.Context, key Key) Answer {
	return c.do(ctx, http.MethodGet, fmt.Sprintf("/v1/lookup/%x", key), nil, func(r *http.Response) Answer {
		var found struct {
			Owner struct{ ID string }
			Hops  int64
		}
		a := decode(r, &found)
		a.N, a.IDs[0] = found.Hops, parseID(found.Owner.ID)
		if a.Outcome == record.OK && a.IDs[0] == 0 {
			return malformed("the owner's id is %q", found.Owner.ID)
		}
		return a
	})
}

// Status reads the node's view. N is round_ms, IDs[0] its first successor and IDs[1] itself.
func (c *Client) Status(ctx context.Context) Answer {
	return c.do(ctx, http.MethodGet, "/v1/status", nil, func(r *http.Response) Answer {
		var status struct {
			ID         string
			RoundMS    int64 `json:"round_ms"`
			Guest      bool
			Successors []struct{ ID string }
		}
		a := decode(r, &status)
		a.N, a.Guest, a.IDs[1] = status.RoundMS, status.Guest, parseID(status.ID)
		if len(status.Successors) > 0 {
			a.IDs[0] = parseID(status.Successors[0].ID)
		}
		return a
	})
}

// Ready says whether the node can route.
func (c *Client) Ready(ctx context.Context) bool {
	return c.do(ctx, http.MethodGet, "/readyz", nil, func(*http.Response) Answer { return Answer{} }).Outcome == record.OK
}
