package site

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/due"
	"driftwood/internal/gateway/api"
	"driftwood/internal/lru"
)

const (
	// standsFor is how long the site's word that a key is not taken down is believed. A node that is cut off takes as long to notice.
	standsFor = 30 * time.Second
	// maxStanding is the keys of a large page, many times over.
	maxStanding = 1 << 14
	// inReachFor is how long one answer counts as a sign that the next will come.
	inReachFor = 10 * time.Minute
	// A site that is not in reach is tried again probePause after the last call has failed. Readers wait for the first probePatience of that try.
	probePause, probePatience = 3 * time.Second, time.Second
	// maxText is more than any answer but a body.
	maxText = 4 << 10
	// idleConnections is a download's window, for a site that speaks no HTTP/2.
	idleConnections = 64
)

var errSilent = errors.New("it does not answer in time")

// Takedowns remembers the keys that the site has said are taken down.
type Takedowns interface {
	Add(blob.Key)
	Has(blob.Key) bool
}

// Client asks one site. Its errors are client.ErrGone, or else client.ErrRetryLater. It is safe for concurrent use.
type Client struct {
	URL  string
	node Judge
	down Takedowns
	http *http.Client

	mu         sync.Mutex
	standing   lru.Cache[blob.Key, time.Time] // these times have no monotonic reading, which a sleep would stop
	answeredAt time.Time                      // zero if the last call got no answer
	failure    error                          // of the last call that ended
	failedAt   time.Time
	probe      context.Context // of the probe that is under way, or nil. It is done when readers are to wait no longer.
}

// NewClient goes through the proxy that HTTPS_PROXY names, if any.
func NewClient(url string, node Judge, down Takedowns) *Client {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConnsPerHost = idleConnections
	transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: due.Limit, PingTimeout: due.Limit} // or a connection from the last network would take every call
	stay := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }   // a portal's login page is no answer
	return &Client{URL: url, node: node, down: down, http: &http.Client{Transport: transport, CheckRedirect: stay}}
}

// InReach reports whether the site has answered the last call, and lately. If it was asked in vain, it also says why.
func (c *Client) InReach() (bool, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Since(c.answeredAt) < inReachFor, c.failure
}

// Probe asks a site that is not in reach about a key, so that InReach is up to date. It waits briefly, and the call goes on until life ends.
func (c *Client) Probe(life context.Context, key blob.Key) {
	c.mu.Lock()
	if c.probe == nil && time.Since(c.failedAt).Abs() >= probePause {
		var end context.CancelFunc
		c.probe, end = context.WithTimeout(life, probePatience)
		go func() {
			defer end()
			_ = c.ask(life, standingCall, key, ignore) // which notes the outcome
			c.mu.Lock()
			defer c.mu.Unlock()
			c.probe = nil
		}()
	}
	probe := c.probe
	c.mu.Unlock()
	if probe != nil {
		<-probe.Done()
	}
}

func ignore(io.Reader, int64) error { return nil }

// Body gives a blob or a note to take, which must check it against the key.
func (c *Client) Body(ctx context.Context, key blob.Key, take func(body io.Reader, size int64) error) error {
	if c.SaidIsDown(key) {
		return errDown(key)
	}
	return c.ask(ctx, bodyCall, key, take)
}

// Notes returns the keys that the site knows from one on, under that one's label.
func (c *Client) Notes(ctx context.Context, from blob.Key) (keys []blob.Key, err error) {
	err = c.ask(ctx, notesCall, from, func(body io.Reader, _ int64) error {
		text, err := io.ReadAll(body)
		for key := range slices.Chunk(text[:len(text)-len(text)%len(from)], len(from)) {
			keys = append(keys, blob.Key(key))
		}
		return err
	})
	return blob.NotesPage(from, keys), err
}

// Check returns client.ErrGone if a key is taken down.
func (c *Client) Check(ctx context.Context, key blob.Key) error {
	c.mu.Lock()
	at, _ := c.standing.Get(key)
	c.mu.Unlock()
	if c.SaidIsDown(key) {
		return errDown(key)
	} else if time.Since(at).Abs() < standsFor {
		return nil
	}
	return c.ask(ctx, standingCall, key, ignore)
}

// SaidIsDown reports whether the site has said that a key is taken down. It asks nobody.
func (c *Client) SaidIsDown(key blob.Key) bool { return c.down.Has(key) }

func errDown(key blob.Key) error {
	return api.Errorf(client.ErrGone, "%s was taken down by the network's authority", key)
}

// ask gives up when the answer has not begun by the call's deadline, or has stalled.
func (c *Client) ask(caller context.Context, what call, key blob.Key, take func(io.Reader, int64) error) error {
	ctx, cancel := context.WithCancelCause(caller)
	defer cancel(nil)
	watchdog := time.AfterFunc(due.Step(ctx), func() { cancel(errSilent) })
	defer watchdog.Stop()
	asked := time.Now().Round(0)
	answer, err := c.exchange(ctx, question{what, key, rand.Text()})
	if caller.Err() == nil {
		c.note(asked, err)
	}
	if err == nil {
		defer answer.Body.Close()
		if answer.StatusCode == http.StatusGone {
			c.down.Add(key)
			return errDown(key)
		}
		watchdog.Reset(due.Limit)
		err = take(moving{answer.Body, watchdog}, answer.ContentLength)
	}
	if err == client.ErrFreed {
		return err
	} else if err != nil {
		return api.Errorf(client.ErrRetryLater, "this node reaches no other, and cannot read through %s: %v", c.URL, err)
	}
	if what != notesCall {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.standing.Put(key, asked, maxStanding)
	}
	return nil
}

// errNotThere is the site's word on one key, and says nothing against the site.
var errNotThere = errors.New("the site has not found it, which is no proof that it is absent")

func (c *Client) note(asked time.Time, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case err == nil:
		c.answeredAt, c.failure = asked, nil
	case err != errNotThere && err != client.ErrFreed:
		c.answeredAt, c.failure, c.failedAt = time.Time{}, err, time.Now().Round(0)
	}
}

// exchange returns a 200 or a 410 that a member has signed.
func (c *Client) exchange(ctx context.Context, q question) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.URL+q.path(), nil)
	if err != nil {
		return nil, err
	}
	sign(request.Header, c.node.Credential(), requestPurpose, []byte(q.path()))
	answer, err := c.http.Do(request)
	if err != nil {
		return nil, errors.Unwrap(err) // a url.Error, whose address says nothing to a person
	}
	var text []byte
	if q.call != bodyCall || answer.StatusCode != http.StatusOK {
		text, _ = io.ReadAll(io.LimitReader(answer.Body, maxText)) // one that is short will not verify
		answer.Body.Close()
		answer.Body = io.NopCloser(bytes.NewReader(text))
	}
	if err := c.judge(q, answer, text); err != nil {
		answer.Body.Close()
		return nil, err
	}
	return answer, nil
}

func (c *Client) judge(q question, answer *http.Response, text []byte) error {
	var refusal client.Error
	switch status := answer.StatusCode; {
	case status == http.StatusOK || status == http.StatusGone:
	case q.call == bodyCall && status == http.StatusServiceUnavailable && json.Unmarshal(text, &refusal) == nil && refusal.Freed:
		return client.ErrFreed // it is unsigned, but only ends the retries, and nothing remembers it
	case q.call == bodyCall && (status == http.StatusNotFound || status == http.StatusServiceUnavailable):
		return errNotThere
	case json.Unmarshal(text, &refusal) == nil:
		return fmt.Errorf("it answers %d, %.300q", status, refusal.Message)
	default:
		return fmt.Errorf("it answers %d: sign in to this network if it asks for that, or check public-url", status)
	}
	host, err := signer(answer.Header, c.node, answerPurpose, q.answered(answer.StatusCode, text))
	switch {
	case err != nil:
		return errors.New("the answer is not from a member: sign in to this network if it asks for that, or check public-url")
	case !host.MayStore:
		return errors.New("the site's node has no right to store, and so is not believed: tell the network's operator")
	case c.node.Refuses(host) != nil:
		return errors.New("the credential of the site's node has ended: check this machine's clock, or tell the network's operator")
	}
	return nil
}

// moving puts a watchdog off whenever bytes come.
type moving struct {
	io.Reader
	watchdog *time.Timer
}

func (r moving) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	r.watchdog.Reset(due.Limit)
	return n, err
}
