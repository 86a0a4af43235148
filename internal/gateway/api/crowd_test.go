package api_test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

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
