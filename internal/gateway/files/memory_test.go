package files_test

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"runtime"
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/course/names"
	"driftwood/internal/gateway/api"
	"driftwood/internal/gateway/files"
)

// oneBlob is a node that has a single blob.
type oneBlob struct {
	api.Node
	body []byte
}

type lentBody struct{ *bytes.Reader }

func (lentBody) Close() error { return nil }

func (n oneBlob) Get(context.Context, blob.Key) (api.Fetched, error) {
	return api.Fetched{Body: lentBody{bytes.NewReader(n.body)}}, nil
}

func (oneBlob) TakenDown(context.Context, blob.Key) (bool, error) { return false, nil }

func TestAReaderTakesNoCopyOfItsBlob(t *testing.T) {
	node := oneBlob{body: make([]byte, blob.MaxSize)}
	server := api.New(node, "")
	files.Register(server, files.NewCourses(names.Config{Store: files.InProcess(node, nil)}))
	request := httptest.NewRequest("GET", "http://localhost/files/"+blob.KeyOf(node.body).String(), nil)
	request.RemoteAddr = "127.0.0.1:1"
	request.Header.Set("Range", "bytes=0-9")
	answer := httptest.NewRecorder()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	server.ServeHTTP(answer, request)
	runtime.ReadMemStats(&after)
	if took := after.TotalAlloc - before.TotalAlloc; answer.Code != http.StatusPartialContent || took > blob.MaxSize/4 {
		t.Errorf("the answer %d took %d bytes of memory", answer.Code, took)
	}
}
