package lfs_test

import (
	"context"
	"errors"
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
	"driftwood/internal/gateway/api"
	"driftwood/internal/gateway/files"
	"driftwood/internal/gateway/lfs"
	"driftwood/internal/known"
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

// slowPush uploads two objects on one connection, each of whose puts takes so long and then ends in outcome.
// Like a git-lfs that was built with Go 1.22 or older, it takes five interim answers at most.
func slowPush(t *testing.T, takes time.Duration, outcome error, header http.Header) (status, interim int) {
	store, listener, server := coursetest.NewStore(), make(pipes), api.New(nil, "sesame")
	store.Before(func(coursetest.Call) error {
		time.Sleep(takes)
		return outcome
	})
	lfs.Register(server, files.NewCourses(names.Config{Store: store}))
	ctx, stop := context.WithCancel(t.Context())
	var serving sync.WaitGroup
	serving.Go(func() { server.Serve(ctx, listener) })
	defer time.Sleep(time.Hour)
	defer serving.Wait()
	defer stop()
	transport := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		listener <- far
		return hasty{near}, nil
	}}
	defer transport.CloseIdleConnections()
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

func TestGitLFSWaitsForASlowUploadThroughAProxy(t *testing.T) {
	known.Issue(t, "it has hung up")
	synctest.Test(t, func(t *testing.T) {
		slowPush(t, time.Minute, nil, http.Header{"User-Agent": {"git-lfs/3.3.0"}, "X-Forwarded-For": {"192.0.2.1"}})
	})
}
