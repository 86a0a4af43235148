package api_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"

	"driftwood/client"
	"driftwood/internal/gateway/api"
)

// It must not be parallel, since the limit is the whole process's.
func TestANodeThatIsOutOfDescriptorsAsksForNoToken(t *testing.T) {
	ctx := context.WithValue(t.Context(), http.LocalAddrContextKey, &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 1})
	server, request := api.New(nil, "token"), httptest.NewRequestWithContext(ctx, "POST", "/v1/blobs", nil)
	request.RemoteAddr = "127.0.0.1:2"
	var usual syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual); err != nil {
		t.Fatal(err)
	}
	syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: usual.Max})
	err := server.AdmitChange(request)
	syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual)
	if !errors.Is(err, client.ErrRetryLater) {
		t.Error(err)
	}
}
