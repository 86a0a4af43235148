package client_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"driftwood/client"
)

type roundTrip func(*http.Request) (*http.Response, error)

func (f roundTrip) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

func TestACallGivesUpOnAPausedNodeAndNotOnASlowOne(t *testing.T) {
	for _, paused := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			node := client.New("localhost")
			node.HTTP.Transport = roundTrip(func(r *http.Request) (*http.Response, error) {
				if paused || r.URL.Path != "/readyz" {
					select {
					case <-time.After(time.Hour):
					case <-r.Context().Done():
						return nil, context.Cause(r.Context())
					}
				}
				return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("hello"))}, nil
			})
			began := time.Now()
			_, err := node.Get(t.Context(), helloKey)
			if gaveUp := errors.Is(err, client.ErrRetryLater) && time.Since(began) < time.Minute; gaveUp != paused || !paused && err != nil {
				t.Errorf("paused is %v, and after %v the get says %v", paused, time.Since(began), err)
			}
		})
	}
}

func TestAWrongPathIsNotNotFound(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/proxied/v1/status" {
			io.WriteString(w, `{"id":"a"}`)
		} else {
			http.Error(w, `{"error":"no such thing"}`, http.StatusNotFound)
		}
	}))
	defer server.Close()
	for path, want := range map[string]error{"/v1": client.ErrUnreachable, "/proxied": client.ErrNotFound} {
		if _, err := client.New(server.URL+path).Get(t.Context(), helloKey); !errors.Is(err, want) {
			t.Errorf("below %s: %v", path, err)
		}
	}
}

func TestOnlyAReceiptAcknowledgesAWrite(t *testing.T) {
	node := answering(t, 200, `{"key":"`+helloKey+`"}`)
	redirecting := answering(t, http.StatusMovedPermanently, "", "Location", node.URL("/"))
	if _, err := redirecting.SetCourse(t.Context(), "algebra", helloKey); err == nil {
		t.Error("a GET has passed for a PUT")
	}
	if _, err := answering(t, 200, "{}").Put(t.Context(), []byte("hello")); err == nil {
		t.Error("any answer has passed for a receipt")
	}
	if _, err := answering(t, http.StatusPermanentRedirect, "", "Location", node.URL("/")).Put(t.Context(), []byte("hello")); err != nil {
		t.Error("a redirect that keeps the method:", err)
	}
}
