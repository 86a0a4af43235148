package node

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/gateway/api"
	"driftwood/internal/peer"
	"driftwood/internal/storage/env"
)

func TestANotFoundFromBeforeThePutIsNotPassedOn(t *testing.T) {
	f, data := newFleet(t).grow(3), randomBlob(100)
	config := f.config()
	config.StoreSize = 0
	reader, key := f.start(config), blob.KeyOf(data)

	early := &search{done: make(chan struct{}), err: env.ErrNotFound}
	reader.loop.enter(func(peer.Time) { reader.searches[key] = early })
	f.put(f.nodes[0], data)
	outcome := make(chan error)
	go func() { outcome <- getOnce(reader, key) }()
	f.eventually(func() (err error) {
		reader.loop.enter(func(peer.Time) {
			if early.waiters == 0 {
				err = errors.New("the get has not joined the early search")
				return
			}
			delete(reader.searches, key)
			close(early.done)
		})
		return err
	})
	if err := <-outcome; err != nil && !isRetryLater(err) {
		t.Errorf("a get after the acknowledgement: %v", err)
	}
}

// Waiting for the orders, for an earlier search and for its own, a get could add up to 18 s.
func TestAGetIsAnsweredHoweverLongItsSearchesTake(t *testing.T) {
	f := newFleet(t).grow(1)
	reader, key := f.nodes[0], blob.KeyOf(nil)
	reader.loop.enter(func(peer.Time) { reader.searches[key] = &search{done: make(chan struct{})} })
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	if _, err := reader.Get(ctx, key); !isRetryLater(err) || ctx.Err() != nil {
		t.Errorf("got %v", err)
	}
}

func TestAnotherLoginsDownloadsLeaveRoomForTheOwners(t *testing.T) {
	n := newFleet(t).grow(1).nodes[0]
	for size := int64(1 << 20); size > 0; size /= 2 { // from here on every body lies in a file
		for used, _ := n.folder.spool.InUse(); used+size <= spoolMemory; used, _ = n.folder.spool.InUse() {
			w, err := n.folder.spool.Create(size)
			if err != nil {
				t.Fatal(err)
			}
			defer w.Abort()
		}
	}
	server := api.New(n, "sesame")
	server.Call("GET /hold/{text}", func(_ http.ResponseWriter, r *http.Request) error {
		body, err := n.spoolUpload(strings.NewReader(r.PathValue("text")), int64(len(r.PathValue("text"))))
		if err != nil {
			return err
		}
		held, err := n.serveAs(r.Context(), body.Sum(), body, body, body)
		if err == nil {
			t.Cleanup(func() { held.Close() })
		}
		return err
	})
	hold := func(i int, token string) bool {
		request, answer := httptest.NewRequest("GET", fmt.Sprint("http://localhost/hold/", i), nil), httptest.NewRecorder()
		request.RemoteAddr = "127.0.0.1:1"
		request.SetBasicAuth("", token)
		server.ServeHTTP(answer, request)
		return answer.Code == http.StatusOK
	}
	for i := range 256 {
		hold(i, "")
	}
	if !hold(256, "sesame") {
		t.Error("the owner is refused")
	}
}
