package files_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course/names"
	"driftwood/internal/due"
	"driftwood/internal/gateway/api"
	"driftwood/internal/gateway/files"
)

// cutOff is a node whose gets fail, after a while or when their time is up.
type cutOff struct {
	oneBlob
	after time.Duration
}

func (n cutOff) Get(ctx context.Context, _ blob.Key) (api.Fetched, error) {
	time.Sleep(min(n.after, due.Step(ctx)))
	return api.Fetched{}, client.ErrRetryLater
}

func TestAFileThatCannotBeHadIsRefusedInTenSeconds(t *testing.T) {
	for _, after := range []time.Duration{0, 3 * time.Second, 7 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			node := cutOff{after: after}
			server := api.New(node, "")
			files.Register(server, files.NewCourses(names.Config{Store: files.InProcess(node, node)}))
			request := httptest.NewRequest("GET", "http://localhost/files/"+blob.KeyOf(nil).String(), nil)
			request.RemoteAddr = "127.0.0.1:1"
			answer, began := httptest.NewRecorder(), time.Now()
			if server.ServeHTTP(answer, request); answer.Code != http.StatusServiceUnavailable || time.Since(began) > 10*time.Second {
				t.Errorf("with gets that fail after %v: %d after %v", after, answer.Code, time.Since(began))
			}
		})
	}
}

func (cutOff) List(context.Context, blob.Key) (api.Page, error) {
	return api.Page{}, client.ErrRetryLater
}
