package files_test

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"driftwood/client"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/course/names"
	"driftwood/internal/gateway/api"
	"driftwood/internal/gateway/files"
)

// A node that hears others, and still cannot get a part, must not keep its client waiting.
func TestABegunAnswerOutlastsAGapInTheNetworkAndNoOtherFailure(t *testing.T) {
	for _, isCutOff := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			store, server := coursetest.NewStore(), api.New(nil, "token")
			files.Register(server, files.NewCourses(names.Config{Store: store, Node: store}))
			content := coursetest.Random(1, 3<<20)
			file := store.AddFile(content, content[:1<<20], content[1<<20:2<<20], content[2<<20:])
			var gapEnds atomic.Pointer[time.Time]
			store.Before(func(call coursetest.Call) error {
				if end := gapEnds.Load(); call.Method == "Get" && end != nil && time.Now().Before(*end) {
					return client.ErrRetryLater
				}
				return nil
			})
			store.CutOff(isCutOff)
			request := httptest.NewRequest("GET", "http://localhost/files/"+file.Key.String(), nil)
			request.RemoteAddr = "127.0.0.1:1"
			request.Header.Set("Range", "bytes=0-")
			player, began := pacedClient{httptest.NewRecorder(), func() { gapEnds.CompareAndSwap(nil, new(time.Now().Add(10*time.Minute))) }}, time.Now()
			server.ServeHTTP(player, request)
			if isWhole := bytes.Equal(player.Body.Bytes(), content); isWhole != isCutOff || !isWhole && time.Since(began) > time.Minute {
				t.Errorf("cut off: %v; %d bytes came in %v", isCutOff, player.Body.Len(), time.Since(began))
			}

			gapEnds.Store(new(time.Now().Add(10 * time.Minute)))
			if answer, took := askServer(server, request); answer.Code != http.StatusServiceUnavailable || took > 10*time.Second {
				t.Errorf("a request within the gap got %d after %v", answer.Code, took)
			}
		})
	}
}
