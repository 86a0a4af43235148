package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"driftwood/client"
)

func Example() {
	ctx, node := context.Background(), client.New(client.DefaultAddr)
	receipt, err := client.Retry(ctx, time.Minute, func() (client.Receipt, error) { return node.Put(ctx, []byte("hello")) })
	if err != nil {
		log.Fatal(err)
	}
	got, err := node.Get(ctx, receipt.Key)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%s, after %d hops\n", got.Data, got.Hops)
}

// answering returns a client of a server that gives every request the same answer.
func answering(t *testing.T, status int, body string, header ...string) *client.Client {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		for i := 0; i < len(header); i += 2 {
			w.Header().Set(header[i], header[i+1])
		}
		w.WriteHeader(status)
		io.WriteString(w, body)
	}))
	t.Cleanup(server.Close)
	return client.New(server.URL)
}

var helloKey = client.KeyOf([]byte("hello"))

func TestGet(t *testing.T) {
	got, err := answering(t, 200, "hello", client.HopsHeader, "4").Get(t.Context(), helloKey)
	if err != nil || string(got.Data) != "hello" || got.Hops != 4 {
		t.Fatalf("got %+v, %v", got, err)
	}
}

func TestFailuresHaveTheirKind(t *testing.T) {
	const refusal = `{"error":"no"}`
	for kind, node := range map[error]*client.Client{
		client.ErrWrongHash:    answering(t, 200, "jello"),
		client.ErrRetryLater:   answering(t, 200, "hel", "Content-Length", "5"),
		client.ErrInvalid:      answering(t, 400, refusal),
		client.ErrUnauthorized: answering(t, 401, refusal),
		client.ErrForbidden:    answering(t, 403, refusal),
		client.ErrNotFound:     answering(t, 404, refusal),
		client.ErrGone:         answering(t, 410, refusal),
		client.ErrTooLarge:     answering(t, 413, refusal),
		client.ErrUnreachable:  client.New("127.0.0.1:0"),
	} {
		if got, err := node.Get(t.Context(), helloKey); !errors.Is(err, kind) || got.Data != nil {
			t.Errorf("got %q and %v, want %v", got.Data, err, kind)
		}
	}
}

func TestAnotherServersNotFoundProvesNothing(t *testing.T) {
	if _, err := answering(t, 404, "<h1>Not Found</h1>").Get(t.Context(), helloKey); err == nil || errors.Is(err, client.ErrNotFound) {
		t.Fatalf("got %v", err)
	}
}

func TestRetry(t *testing.T) {
	_, busy := answering(t, 503, `{"error":"busy"}`, "Retry-After", "10").Get(t.Context(), helloKey)
	for _, c := range []struct {
		name     string
		patience time.Duration
		outcomes []error // of the attempts that must be made
	}{
		{"until it works", time.Minute, []error{busy, busy, nil}},
		{"not after a certain answer", time.Minute, []error{busy, client.ErrNotFound}},
		{"not sooner than the node asks", 19 * time.Second, []error{busy, busy}},
		{"once without patience", 0, []error{busy}},
	} {
		synctest.Test(t, func(t *testing.T) {
			attempts := 0
			_, err := client.Retry(t.Context(), c.patience, func() (int, error) {
				attempts++
				return 0, c.outcomes[min(attempts, len(c.outcomes))-1]
			})
			if attempts != len(c.outcomes) || err != c.outcomes[attempts-1] {
				t.Errorf("%s: %v after %d attempts", c.name, err, attempts)
			}
		})
	}
}
