package api_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"driftwood/client"
	"driftwood/internal/gateway/api"
)

func TestIdleConnectionsMakeWayAndBusyOnesAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, listener, stopped := api.New(newFakeNode(), token), make(pipes), make(chan error)
		server.Mount("GET /slow", http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-t.Context().Done() }))
		go func() { stopped <- server.Serve(t.Context(), listener) }()
		t.Cleanup(func() { <-stopped })
		dial := func(path string) net.Conn {
			client, conn := net.Pipe()
			t.Cleanup(func() { client.Close() })
			if listener <- conn; path != "" {
				go fmt.Fprint(client, "GET ", path, " HTTP/1.1\r\nHost: localhost\r\n\r\n")
			}
			return client
		}
		for _, crowd := range []struct {
			path string
			want int
		}{{"", http.StatusOK}, {"/slow", http.StatusServiceUnavailable}} {
			for range 2100 {
				dial(crowd.path)
			}
			synctest.Wait()
			if answer, err := http.ReadResponse(bufio.NewReader(dial("/readyz")), nil); err != nil || answer.StatusCode != crowd.want {
				t.Errorf("behind a crowd at %q: %+v, %v", crowd.path, answer, err)
			}
		}
		own := dial("")
		go fmt.Fprint(own, "GET /readyz HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer ", token, "\r\n\r\n")
		if answer, err := http.ReadResponse(bufio.NewReader(own), nil); err != nil || answer.StatusCode != http.StatusOK {
			t.Errorf("the node's own user is shut out: %+v, %v", answer, err)
		}
	})
}

func TestAProxysClientIsNotLocalWhateverHostItNames(t *testing.T) {
	request, answer := httptest.NewRequest("GET", "http://localhost/v1/status", nil), httptest.NewRecorder()
	request.RemoteAddr = loopback.String()
	request.Header.Set("X-Forwarded-For", "127.0.0.1, 192.0.2.1")
	if api.New(newFakeNode(), token).ServeHTTP(answer, request); answer.Code != http.StatusUnauthorized {
		t.Errorf("got %d", answer.Code)
	}
}

func TestLinksFollowAProxysScheme(t *testing.T) {
	for name, value := range map[string]string{"X-Forwarded-Proto": "https", "Forwarded": `for=192.0.2.1;proto="https"`} {
		request := httptest.NewRequest("POST", "http://lab.example/lfs/objects/batch", nil)
		if request.Header.Set(name, value); api.BaseURL(request) != "https://lab.example" {
			t.Errorf("with %s it is %s", name, api.BaseURL(request))
		}
	}
}

// Each name takes a hundred bytes of memory, however short it is.
func TestAHeaderOfManyLinesIsRefusedBeforeItEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, listener, stopped := api.New(newFakeNode(), token), make(pipes), make(chan error)
		go func() { stopped <- server.Serve(t.Context(), listener) }()
		t.Cleanup(func() { <-stopped })
		client, conn := net.Pipe()
		defer client.Close()
		listener <- conn
		answers, lines := bufio.NewReader(client), strings.Repeat("a:\n", 2000)
		for range 2 { // the lines of a body do not count
			go fmt.Fprintf(client, "GET /readyz HTTP/1.1\r\nHost: localhost\r\n%sContent-Length: %d\r\n\r\n%s", lines[:3*90], len(lines), lines)
			answer, err := http.ReadResponse(answers, nil)
			if err != nil || answer.StatusCode != http.StatusOK {
				t.Fatalf("%+v, %v", answer, err)
			}
			answer.Body.Close()
		}
		go fmt.Fprint(client, "GET /readyz HTTP/1.1\r\n", lines)
		began := time.Now()
		if _, _ = io.Copy(io.Discard, answers); time.Since(began) > time.Second {
			t.Errorf("the header was kept for %v", time.Since(began))
		}
	})
}

func TestARequestThatAnnouncesTrailersIsRefused(t *testing.T) {
	request, answer := httptest.NewRequest("GET", "http://localhost/v1/status", nil), httptest.NewRecorder()
	request.RemoteAddr, request.Trailer = loopback.String(), http.Header{}
	for i := range 3000 {
		request.Trailer[fmt.Sprint(i)] = nil
	}
	if api.New(newFakeNode(), token).ServeHTTP(answer, request); answer.Code != http.StatusBadRequest || len(request.Trailer) > 0 {
		t.Errorf("got %d, and %d names are kept", answer.Code, len(request.Trailer))
	}
}

// Trailers need no announcement, and would be kept for as long as the answer takes.
func TestNoTrailersAreKeptWhileAnAnswerWaits(t *testing.T) {
	for _, call := range []string{"GET /", "HEAD /", "PROPFIND /", "PROPFIND /?read"} {
		synctest.Test(t, func(t *testing.T) {
			server, listener, requests := api.New(newFakeNode(), token), make(pipes), make(chan *http.Request, 1)
			server.Mount("/", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Query().Has("read") {
					_, _ = io.Copy(io.Discard, r.Body)
				}
			}))
			front := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				server.ServeHTTP(w, r)
				requests <- r
			})}
			go front.Serve(listener)
			defer front.Close()
			client, conn := net.Pipe()
			defer client.Close()
			listener <- conn
			go fmt.Fprint(client, call, " HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer ", token, "\r\nTransfer-Encoding: chunked\r\n\r\n0\r\nA: b\r\n\r\n")
			r := <-requests
			if synctest.Wait(); len(r.Trailer) > 0 {
				t.Errorf("%s keeps %v", call, r.Trailer)
			}
		})
	}
}

// longBook is a node whose list of orders takes all the room that there is for such lists.
type longBook struct {
	api.Operated
	listed atomic.Int32
}

func (*longBook) CountOrders() int { return 100_000 }

func (b *longBook) Orders() []client.Order {
	b.listed.Add(1)
	time.Sleep(time.Minute)
	return nil
}

func TestOrdersAreListedOnlyOnceThereIsRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, book := api.New(newFakeNode(), token), &longBook{}
		api.RegisterOperator(server, book)
		var calls sync.WaitGroup
		for range 20 {
			request := httptest.NewRequest("GET", "http://localhost/v1/orders", nil)
			request.RemoteAddr = loopback.String()
			calls.Go(func() { server.ServeHTTP(httptest.NewRecorder(), request) })
		}
		if calls.Wait(); book.listed.Load() != 1 {
			t.Errorf("%d lists were made at once", book.listed.Load())
		}
	})
}
