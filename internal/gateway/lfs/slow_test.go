package lfs_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"driftwood/client"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/course/names"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/gateway/api"
	"driftwood/internal/gateway/files"
	"driftwood/internal/gateway/lfs"
)

// pipes is a listener in memory.
type pipes chan net.Conn

func (p pipes) Addr() net.Addr { return &net.TCPAddr{} }
func (p pipes) Close() error   { close(p); return nil }
func (p pipes) Accept() (net.Conn, error) {
	if conn, ok := <-p; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

// hasty hangs up as git-lfs does.
type hasty struct{ net.Conn }

func (c hasty) Read(p []byte) (int, error) {
	c.SetDeadline(time.Now().Add(30 * time.Second))
	return c.Conn.Read(p)
}

// slowNode returns the way to a node each of whose puts takes so long, and then ends in outcome.
func slowNode(t *testing.T, takes time.Duration, outcome error) *http.Transport {
	store, listener, server := coursetest.NewStore(), make(pipes), api.New(nil, "sesame")
	store.Before(func(call coursetest.Call) error {
		if call.Method != "Put" {
			return nil
		}
		time.Sleep(takes)
		return outcome
	})
	courses := files.NewCourses(names.Config{Store: store})
	scratch, err := vfs.OS(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	courses.Scratch, courses.MayPublish = roomyDisk{scratch, 1 << 40}, true
	lfs.Register(server, courses)
	var serving sync.WaitGroup
	serving.Go(func() { server.Serve(t.Context(), listener) })
	transport := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		listener <- far
		return hasty{near}, nil
	}}
	t.Cleanup(func() {
		transport.CloseIdleConnections()
		serving.Wait()
		time.Sleep(time.Hour)
	})
	return transport
}

// slowPush uploads two objects on one connection, each of whose puts takes so long and then ends in outcome.
// Like a git-lfs that was built with Go 1.22 or older, it takes five interim answers at most.
func slowPush(t *testing.T, takes time.Duration, outcome error, header http.Header) (status, interim int) {
	ctx, transport := t.Context(), slowNode(t, takes, outcome)
	for _, object := range []string{"one", "two"} {
		interim = 0
		request, _ := http.NewRequestWithContext(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got1xxResponse: func(int, textproto.MIMEHeader) error {
			if interim++; interim > 5 {
				return errors.New("too many interim answers")
			}
			return nil
		}}), "PUT", "http://localhost/lfs/objects/"+client.KeyOf([]byte(object)), strings.NewReader(object))
		request.Header = header
		request.SetBasicAuth("", "sesame")
		answer, err := transport.RoundTrip(request)
		if err != nil {
			t.Fatalf("it has hung up: %v", err)
		}
		answer.Body.Close()
		status = answer.StatusCode
	}
	return status, interim
}

func TestGitLFSWaitsForAnUploadThatTakesTwentyMinutes(t *testing.T) {
	for outcome, want := range map[error]int{nil: http.StatusOK, client.ErrRetryLater: http.StatusTooManyRequests} {
		synctest.Test(t, func(t *testing.T) {
			if status, _ := slowPush(t, 20*time.Minute, outcome, http.Header{"User-Agent": {"git-lfs/3.3.0"}}); status != want {
				t.Errorf("got %d, want %d", status, want)
			}
		})
	}
}

// Many programs and proxies take an interim answer for the last.
func TestOnlyGitLFSItselfGetsAnInterimAnswer(t *testing.T) {
	for _, header := range []http.Header{
		{"User-Agent": {"Python-urllib/3.11"}},
		{"User-Agent": {"git-lfs/3.3.0"}, "X-Forwarded-For": {"192.0.2.1"}},
		{"User-Agent": {"git-lfs/3.3.0"}, "Connection": {"close"}},
	} {
		synctest.Test(t, func(t *testing.T) {
			if status, interim := slowPush(t, 25*time.Second, nil, header); status != http.StatusOK || interim > 0 {
				t.Errorf("%v: %d after %d interim answers", header, status, interim)
			}
		})
	}
}

// git-lfs hangs up on the upload, and begins its next try with a batch.
func TestGitLFSWaitsForASlowUploadThroughAProxy(t *testing.T) {
	for _, outcome := range []error{nil, client.ErrRetryLater} {
		synctest.Test(t, func(t *testing.T) {
			transport, oid := slowNode(t, 20*time.Minute, outcome), client.KeyOf([]byte("one"))
			send := func(method, path, body string) (string, error) {
				request, _ := http.NewRequest(method, "http://localhost/lfs/objects/"+path, strings.NewReader(body))
				request.Header = http.Header{"User-Agent": {"git-lfs/3.3.0"}, "X-Forwarded-For": {"192.0.2.1"}}
				request.SetBasicAuth("", "sesame")
				answer, err := transport.RoundTrip(request)
				if err != nil {
					return "", err
				}
				defer answer.Body.Close()
				text, err := io.ReadAll(answer.Body)
				return string(text), err
			}
			if text, err := send("PUT", oid, "one"); err == nil {
				t.Fatalf("it is answered before its put has ended: %q", text)
			}
			text, err := send("POST", "batch", fmt.Sprintf(`{"operation":"upload","objects":[{"oid":%q,"size":3}]}`, oid))
			if err != nil || !strings.Contains(text, oid) || strings.Contains(text, "error") || strings.Contains(text, "href") != (outcome != nil) {
				t.Errorf("after a put that ends in %v: %s, %v", outcome, strings.TrimSpace(text), err)
			}
		})
	}
}
