package api_test

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"testing"
	"testing/synctest"

	"driftwood/internal/gateway/api"
)

func TestAServerThatStopsAnswersAConnectionThatItHasAccepted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, listener, stopped := api.New(nil, ""), make(pipes), make(chan error)
		server.Mount("GET /page", http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
		ctx, stop := context.WithCancel(t.Context())
		go func() { stopped <- server.Serve(ctx, listener) }()
		client, conn := net.Pipe()
		defer client.Close()
		listener <- conn
		stop()
		synctest.Wait()
		fmt.Fprint(client, "GET /page HTTP/1.1\r\nHost: localhost\r\n\r\n")
		if answer, err := http.ReadResponse(bufio.NewReader(client), nil); err != nil || answer.StatusCode != http.StatusOK {
			t.Error(answer, err)
		}
		if err := <-stopped; err != nil {
			t.Error(err)
		}
	})
}
