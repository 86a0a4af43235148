package lfs_test

import (
	"bytes"
	"fmt"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/course/manifest"
	"driftwood/internal/course/names"
	"driftwood/internal/gateway/api"
	"driftwood/internal/gateway/files"
	"driftwood/internal/gateway/lfs"
	"driftwood/internal/member"
)

// listener hears only what is flushed.
type listener struct {
	*httptest.ResponseRecorder
	t     *testing.T
	heard time.Time
}

func (l *listener) Flush() {
	if silence := time.Since(l.heard); silence > 30*time.Second {
		l.t.Fatalf("silent for %v of simulated time", silence)
	}
	l.heard = time.Now()
}

// git-lfs hangs up after 30 s of silence, and tries eight times more. Version 3.3 heeds Retry-After only on a batch.
func TestGitLFSGetsAnObjectWhoseProofTakesTwentyMinutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Hour)
		store, data := coursetest.NewStore(), coursetest.Random(1, 240*64<<10)
		file := store.AddFile(data, slices.Collect(slices.Chunk(data, 64<<10))...)
		course.PostHint(t.Context(), store, file)
		link := make(chan struct{}, 1)
		store.Before(func(call coursetest.Call) error {
			if call.Method == "Get" && call.Key != file.Key && call.Key != file.Sum {
				link <- struct{}{}
				time.Sleep(5 * time.Second)
				<-link
			}
			return nil
		})
		server := api.New(nil, "")
		lfs.Register(server, files.NewCourses(names.Config{Store: store}))
		call := func(method, path, body string) *httptest.ResponseRecorder {
			request := httptest.NewRequest(method, "http://localhost/lfs/objects/"+path, strings.NewReader(body))
			request.RemoteAddr = "127.0.0.1:1"
			request.Header.Set("User-Agent", "git-lfs/3.3.0")
			request.Header.Set("Range", "bytes=0-9")
			answer := &listener{httptest.NewRecorder(), t, time.Now()}
			server.ServeHTTP(answer, request)
			answer.Flush()
			return answer.ResponseRecorder
		}
		for range 9 {
			batch := call("POST", "batch", fmt.Sprintf(`{"operation":"download","objects":[{"oid":"%s","size":%d}]}`, file.Sum, file.Size))
			if seconds, err := strconv.Atoi(batch.Header().Get("Retry-After")); err == nil {
				time.Sleep(time.Duration(seconds) * time.Second)
			} else if strings.Contains(batch.Body.String(), "href") && bytes.Equal(call("GET", file.Sum.String(), "").Body.Bytes(), data[:10]) {
				return
			}
		}
		t.Error("it has given up")
	})
}

func TestManyBatchesAtOnceMakeFewCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, sum := coursetest.NewStore(), blob.KeyOf([]byte("lied about"))
		for i := range 31 {
			course.PostHint(t.Context(), store, manifest.Entry{Sum: sum, Key: blob.Key{byte(i)}, Size: 5 << 20})
		}
		var calls atomic.Int64
		stuck := make(chan struct{})
		store.Before(func(call coursetest.Call) error {
			if call.Method != "Notes" {
				calls.Add(1)
				<-stuck
			}
			return nil
		})
		server := api.New(nil, "")
		lfs.Register(server, files.NewCourses(names.Config{Store: store}))
		var batches sync.WaitGroup
		for i := range 80 {
			object := fmt.Sprintf(`{"oid":"%s","size":%d}`, sum, i%2*5<<20)
			request := httptest.NewRequest("POST", "http://localhost/lfs/objects/batch", strings.NewReader(`{"operation":"download","objects":[`+strings.Repeat(object+",", 63)+object+"]}"))
			request.RemoteAddr = "127.0.0.1:1"
			batches.Go(func() { server.ServeHTTP(httptest.NewRecorder(), request) })
		}
		if synctest.Wait(); calls.Load() > 1500 {
			t.Errorf("%d calls at once", calls.Load())
		}
		close(stuck)
		batches.Wait()
	})
}

func TestABatchRidesOutALinkThatDropsDuringItsProofs(t *testing.T) {
	if got, _ := batchAcrossADrop(t, "download", 3*time.Minute); !strings.Contains(got, "href") {
		t.Errorf("got %s", got)
	}
}

func TestAPushTriesAStoredObjectTwiceAndThenAsksForIt(t *testing.T) {
	if got, _ := batchAcrossADrop(t, "upload", 20*time.Second); strings.Contains(got, "href") || !strings.Contains(got, "oid") {
		t.Errorf("after a short drop: %s", got)
	}
	if got, took := batchAcrossADrop(t, "upload", time.Hour); !strings.Contains(got, "href") || took > time.Minute {
		t.Errorf("with a part out of reach, after %v: %s", took, got)
	}
}

func batchAcrossADrop(t *testing.T, operation string, drop time.Duration) (text string, took time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		store, data := coursetest.NewStore(), coursetest.Random(1, 5<<20)
		file, back := store.AddFile(data, data[:3<<20], data[3<<20:]), time.Now().Add(drop)
		course.PostHint(t.Context(), store, file)
		store.Before(func(call coursetest.Call) error {
			if call.Key == blob.KeyOf(data[3<<20:]) && time.Now().Before(back) {
				return client.ErrRetryLater
			}
			return nil
		})
		server, answer := api.New(nil, "token"), httptest.NewRecorder()
		lfs.Register(server, files.NewCourses(names.Config{Store: store, Self: member.Credential{Certificate: member.Certificate{Terms: member.Terms{MayPublish: true}}}}))
		request := httptest.NewRequest("POST", "http://localhost/lfs/objects/batch", strings.NewReader(fmt.Sprintf(`{"operation":%q,"objects":[{"oid":"%s","size":%d}]}`, operation, file.Sum, file.Size)))
		request.RemoteAddr = "127.0.0.1:1"
		request.Header.Set("Authorization", "Bearer token")
		server.ServeHTTP(answer, request)
		text, took = answer.Body.String(), time.Since(back.Add(-drop))
		time.Sleep(time.Hour)
	})
	return text, took
}
