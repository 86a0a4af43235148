package api_test

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/iotest"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/gateway/api"
)

const (
	stored = "<script>0123456789</script>"
	token  = "sesame"
)

var (
	storedKey = client.KeyOf([]byte(stored))
	absentKey = client.KeyOf([]byte("absent"))
)

type headers = map[string]string

// exchange is a request, and what its answer must have.
type exchange struct {
	name, call string // call is "METHOD /path"
	from, host string // loopback, unless given
	send       headers
	body       io.Reader

	status int
	want   headers
	text   string // a part of the body
}

func (e exchange) check(t *testing.T, server http.Handler) {
	t.Helper()
	method, path, _ := strings.Cut(e.call, " ")
	request := httptest.NewRequest(method, path, e.body)
	conn := ownConnection(t)
	request = request.WithContext(context.WithValue(t.Context(), http.LocalAddrContextKey, conn.RemoteAddr()))
	request.RemoteAddr, request.Host = cmp.Or(e.from, conn.LocalAddr().String()), cmp.Or(e.host, "127.0.0.1:7470")
	for name, value := range e.send {
		request.Header.Set(name, value)
	}
	answer := httptest.NewRecorder()
	server.ServeHTTP(answer, request)

	if answer.Code != e.status || !strings.Contains(answer.Body.String(), e.text) {
		t.Errorf("%s: got %d %.200q, want %d with %q", e.name, answer.Code, answer.Body, e.status, e.text)
	}
	for name, want := range e.want {
		if got := answer.Header().Get(name); got != want {
			t.Errorf("%s: %s is %q, want %q", e.name, name, got, want)
		}
	}
	var refusal client.Error
	if answer.Code >= 400 && (json.Unmarshal(answer.Body.Bytes(), &refusal) != nil || refusal.Message == "") {
		t.Errorf("%s: the refusal %q is not JSON with an error", e.name, answer.Body)
	}
}

// ownConnection returns a connection of this user's on loopback, for a request to seem to come by.
func ownConnection(t *testing.T) net.Conn {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn
}

func checkAll(t *testing.T, server http.Handler, exchanges []exchange) {
	t.Helper()
	for _, e := range exchanges {
		e.check(t, server)
	}
}

type zeros struct{}

func (zeros) Read(p []byte) (int, error) { clear(p); return len(p), nil }

func TestReads(t *testing.T) {
	get := "GET /v1/blobs/" + storedKey
	checkAll(t, api.New(newFakeNode(stored), token), []exchange{
		{name: "whole", call: get, status: 200, text: stored, want: headers{"Driftwood-Hops": "3", "Server-Timing": "lookup;dur=1.5"}},
		{name: "never a page", call: get, status: 200, want: headers{
			"Content-Type": "application/octet-stream", "X-Content-Type-Options": "nosniff", "Content-Security-Policy": "sandbox"}},
		{name: "head", call: "HEAD /v1/blobs/" + storedKey, status: 200, want: headers{"Content-Length": "27"}},
		{name: "range", call: get, send: headers{"Range": "bytes=10-12"}, status: 206, text: "234", want: headers{"Content-Range": "bytes 10-12/27"}},
		{name: "range past the end", call: get, send: headers{"Range": "bytes=27-"}, status: 416, want: headers{"Content-Range": "bytes */27"}},
		{name: "unchanged", call: get, send: headers{"If-None-Match": `"` + storedKey + `"`}, status: 304},
		{name: "absent", call: "GET /v1/blobs/" + absentKey, status: 404},
		{name: "upper-case key", call: "GET /v1/blobs/" + strings.ToUpper(storedKey), status: 400},
		{name: "local", call: "GET /v1/local/blobs/" + storedKey, status: 200, text: stored},
		{name: "lookup", call: "GET /v1/lookup/" + absentKey, status: 200, text: `{"owner":{"id":"a","addr":"192.0.2.1:1"},"hops":2}`},
		{name: "where", call: "GET /v1/where/" + storedKey, status: 200, text: `"campus":"reef"`},
		{name: "alone", call: "GET /v1/status", status: 200, text: `"successors":[]`},
		{name: "ready", call: "GET /readyz", status: 200},
		{name: "ready, but without its votes", call: "GET /readyz?voting", status: 503, text: "votes"},
		{name: "the node's metrics", call: "GET /metrics", status: 200, text: "driftwood_round 7\n"},
		{name: "the API's metrics", call: "GET /metrics", status: 200, text: `driftwood_api_get_seconds_count{status="404"} 1`},
		{name: "waits", call: "GET /v1/waits", status: 200, text: `"hops":3,"status":404}]`},
		{name: "no such call", call: "GET /v2/blobs", status: 404},
		{name: "no such method", call: "DELETE /v1/blobs/" + storedKey, status: 405, want: headers{"Allow": "GET, HEAD, PUT"}},
	})
}

func TestWrites(t *testing.T) {
	checkAll(t, api.New(newFakeNode(), token), []exchange{
		{name: "put", call: "PUT /v1/blobs/" + storedKey, body: strings.NewReader(stored), status: 201, text: `"size":27,"holders":["a","b","c"]`},
		{name: "post", call: "POST /v1/blobs", body: strings.NewReader(stored), status: 201, want: headers{"Location": "/v1/blobs/" + storedKey}},
		{name: "another's key", call: "PUT /v1/blobs/" + absentKey, body: strings.NewReader(stored), status: 400},
		{name: "broken off", call: "POST /v1/blobs", body: iotest.ErrReader(io.ErrUnexpectedEOF), status: 400},
		{name: "largest", call: "POST /v1/blobs", body: io.LimitReader(zeros{}, blob.MaxSize), status: 201},
		{name: "a byte more", call: "POST /v1/blobs", body: io.LimitReader(zeros{}, blob.MaxSize+1), status: 413},
		{name: "no notes", call: "GET /v1/notes/a%2Fb", status: 200, text: `{"keys":[],"complete":true}`},
		{name: "note", call: "POST /v1/notes/a%2Fb?serial=7", body: strings.NewReader("hi!"), status: 201},
		{name: "notes", call: "GET /v1/notes/a%2Fb", status: 200, text: `{"keys":["` + noteKey + `"],"complete":true}`},
		{name: "lower serials", call: "GET /v1/notes/a%2Fb?from=0000000000000001&serial=6", status: 200, text: `{"keys":[],"complete":true}`},
		{name: "later authors", call: "GET /v1/notes/a%2Fb?from=0000000000000002", status: 200, text: `{"keys":[],"complete":true}`},
		{name: "text", call: "GET /v1/note/" + noteKey, status: 200, text: `{"text":"aGkh"}`},
		{name: "bad serial", call: "POST /v1/notes/a?serial=-1", status: 400},
		{name: "long note", call: "POST /v1/notes/a", body: io.LimitReader(zeros{}, blob.MaxNoteSize), status: 413},
	})
}

var noteKey = blob.NoteKey(blob.NewNote(blob.LabelFor("a/b"), 1, 7, []byte("hi!"))).String()

func TestDoubtIsNeverNotFound(t *testing.T) {
	for _, failure := range []error{client.ErrRetryLater, errors.New("of no known kind")} {
		node := newFakeNode()
		node.failure = failure
		for _, call := range []string{"GET /v1/blobs/" + absentKey, "POST /v1/blobs", "GET /v1/lookup/" + absentKey,
			"GET /v1/where/" + absentKey, "GET /v1/notes/a", "POST /v1/notes/a", "GET /readyz"} {
			exchange{name: call, call: call, status: 503, want: headers{"Retry-After": "1"}}.check(t, api.New(node, token))
		}
	}
}

func TestGuard(t *testing.T) {
	const status, remote, unknown = "GET /v1/status", "192.0.2.9:50000", "127.0.0.1:1"
	link := headers{"Sec-Fetch-Site": "cross-site", "Sec-Fetch-Dest": "document"}
	embedded := headers{"Sec-Fetch-Site": "cross-site", "Sec-Fetch-Dest": "image"}
	server := api.New(newFakeNode(), token)
	for _, pattern := range []string{"/gateway/", "GET /{$}"} {
		server.Mount(pattern, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	}
	checkAll(t, server, []exchange{
		{name: "localhost", call: status, host: "LocalHost:7470", status: 200},
		{name: "IPv6", call: status, from: "[::1]:50000", host: "[::1]:7470", status: 200},
		{name: "own page", call: "POST /v1/blobs", send: headers{"Origin": "http://127.0.0.1:7470", "Sec-Fetch-Site": "same-origin"}, status: 201},
		{name: "DNS rebinding", call: status, host: "evil.example:7470", status: 403},
		{name: "look-alike host", call: status, host: "127.0.0.1.evil.example", status: 403},
		{name: "foreign page", call: "POST /v1/blobs", send: headers{"Origin": "https://evil.example"}, status: 403},
		{name: "page on another port", call: status, send: headers{"Origin": "http://127.0.0.1:8080"}, status: 403},
		{name: "sandboxed page", call: status, send: headers{"Origin": "null"}, status: 403},
		{name: "embedded call", call: status, send: embedded, status: 403},
		{name: "link to the page", call: "GET /", send: link, status: 200},
		{name: "pop-up on a call", call: status, send: link, status: 403},
		{name: "embedded gateway", call: "GET /gateway/", send: embedded, status: 403},
		{name: "a browser that does not say", call: status, status: 200, want: headers{"Cross-Origin-Resource-Policy": "same-origin"}},

		{name: "an unknown login reads", call: status, from: unknown, status: 200},
		{name: "an unknown login puts", call: "POST /v1/blobs", from: unknown, status: 401},
		{name: "an unknown login at a gateway", call: "PUT /gateway/", from: unknown, status: 401},
		{name: "an unknown login with the token", call: "POST /v1/blobs", from: unknown, send: headers{"Authorization": "Bearer sesame"}, status: 201},

		{name: "stranger", call: status, from: remote, status: 401},
		{name: "stranger at a gateway", call: "GET /gateway/", from: remote, status: 401},
		{name: "wrong token", call: status, from: remote, send: headers{"Authorization": "Bearer sesamE"}, status: 401},
		{name: "the scheme in lower case", call: status, from: remote, send: headers{"Authorization": "bearer sesame"}, status: 200},
		{name: "token", call: status, from: remote, host: "lab.example", send: headers{"Authorization": "Bearer sesame"}, status: 200},
		{name: "password", call: status, from: remote, send: headers{"Authorization": "Basic OnNlc2FtZQ=="}, status: 200},
		{name: "foreign page with a remembered password", call: "POST /v1/blobs", from: remote,
			send: headers{"Authorization": "Basic OnNlc2FtZQ==", "Origin": "https://evil.example"}, status: 403},
	})
	exchange{name: "no token is not the empty token", call: status, from: remote, status: 401}.check(t, api.New(newFakeNode(), ""))
}

func TestTokenLasts(t *testing.T) {
	dir := t.TempDir()
	first, err1 := api.LoadToken(dir)
	again, err2 := api.LoadToken(dir)
	other, err3 := api.LoadToken(t.TempDir())
	if err := errors.Join(err1, err2, err3); err != nil || first != again || first == other {
		t.Fatalf("tokens %q, then %q, and elsewhere %q (%v)", first, again, other, err)
	}
}

// FuzzGuard checks that no headers let a stranger in without the token.
func FuzzGuard(f *testing.F) {
	f.Add("localhost", "http://localhost", "Basic Og==")
	f.Add("[::1]:1", "", "Bearer ")
	server := api.New(newFakeNode(), "K5XQ2ZJ7M4TB6WNC3HRD7YFLAV")
	f.Fuzz(func(t *testing.T, host, origin, authorization string) {
		request := httptest.NewRequest("GET", "/v1/status", nil)
		request.Host, request.Header = host, http.Header{"Origin": {origin}, "Authorization": {authorization}}
		answer := httptest.NewRecorder()
		server.ServeHTTP(answer, request)
		if answer.Code != http.StatusUnauthorized && answer.Code != http.StatusForbidden {
			t.Fatalf("a stranger got %d", answer.Code)
		}
	})
}
