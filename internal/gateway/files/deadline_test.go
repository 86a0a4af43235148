package files_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/course/names"
	"driftwood/internal/due"
	"driftwood/internal/gateway/api"
	"driftwood/internal/gateway/files"
	"driftwood/internal/gateway/files/filestest"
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
			answer, took := askCutOff(after, httptest.NewRequest("GET", "http://localhost/files/"+blob.KeyOf(nil).String(), nil))
			if answer.Code != http.StatusServiceUnavailable || took > 10*time.Second {
				t.Errorf("with gets that fail after %v: %d after %v", after, answer.Code, took)
			}
		})
	}
}

func (cutOff) List(context.Context, blob.Key) (api.Page, error) {
	return api.Page{}, client.ErrRetryLater
}

func (n cutOff) Put(context.Context, io.Reader, int64, *blob.Key) (client.Receipt, error) {
	time.Sleep(n.after)
	return client.Receipt{}, client.ErrRetryLater
}

func TestASmallFileThatCannotBeStoredIsRefusedInTenSeconds(t *testing.T) {
	for _, after := range []time.Duration{0, 3 * time.Second, 7 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			answer, took := askCutOff(after, httptest.NewRequest("POST", "http://localhost/v1/files", strings.NewReader("small")))
			if answer.Code != http.StatusServiceUnavailable || took > 10*time.Second {
				t.Errorf("with puts that fail after %v: %d after %v", after, answer.Code, took)
			}
		})
	}
}

func askCutOff(after time.Duration, request *http.Request) (*httptest.ResponseRecorder, time.Duration) {
	node := cutOff{after: after}
	server := api.New(node, "token")
	files.Register(server, files.NewCourses(names.Config{Store: files.InProcess(node, node)}))
	return askServer(server, request)
}

func (cutOff) TakenDown(context.Context, blob.Key) (bool, error) { return false, nil }

// uploadBehindALargeFile returns after how long the large file was refused, and the small one.
func uploadBehindALargeFile(t *testing.T) (large, small time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		node := cutOff{after: 7 * time.Second}
		server := api.New(node, "token")
		files.Register(server, files.NewCourses(names.Config{Store: files.InProcess(node, node)}))
		var calls sync.WaitGroup
		calls.Go(func() {
			_, large = askServer(server, httptest.NewRequest("POST", "http://localhost/v1/files", bytes.NewReader(coursetest.Random(1, 26<<20))))
		})
		synctest.Wait()
		_, small = askServer(server, httptest.NewRequest("POST", "http://localhost/v1/files?filename=a", bytes.NewReader(make([]byte, 4<<20))))
		calls.Wait()
	})
	return large, small
}

func TestASmallFileWaitsBehindNoLargeOne(t *testing.T) {
	if _, small := uploadBehindALargeFile(t); small > 10*time.Second {
		t.Errorf("it was refused after %v", small)
	}
}

func TestALargeFileThatCannotBeStoredIsRefusedInTenSeconds(t *testing.T) {
	if large, _ := uploadBehindALargeFile(t); large > 10*time.Second {
		t.Errorf("it was refused after %.1f s", large.Seconds())
	}
}

func askServer(server *api.Server, request *http.Request) (*httptest.ResponseRecorder, time.Duration) {
	request.RemoteAddr = "127.0.0.1:1"
	request.Header.Set("Authorization", "Bearer token")
	answer, began := httptest.NewRecorder(), time.Now()
	server.ServeHTTP(answer, request)
	return answer, time.Since(began)
}

func TestAFileThatWaitedForItsTurnIsRefusedInTenSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := cutOff{after: 7 * time.Second}
		server := serverOf(files.InProcess(node, node))
		var calls sync.WaitGroup
		for range 9 {
			calls.Go(func() {
				unsized := io.MultiReader(strings.NewReader("small"))
				if answer, took := askServer(server, httptest.NewRequest("POST", "http://localhost/v1/files", unsized)); took > 10*time.Second {
					t.Errorf("%d after %v", answer.Code, took)
				}
			})
		}
		calls.Wait()
	})
}

func TestALargeFileRidesOutAPutThatFailsWhileOthersSucceed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := coursetest.NewStore()
		var puts atomic.Int64
		store.Before(func(call coursetest.Call) error {
			if call.Method != "Put" {
				return nil
			}
			if time.Sleep(6 * time.Second); puts.Add(1) > 1 {
				return nil
			}
			time.Sleep(time.Second)
			return client.ErrRetryLater
		})
		answer, _ := askServer(serverOf(store), httptest.NewRequest("POST", "http://localhost/v1/files", bytes.NewReader(coursetest.Random(1, 9<<20))))
		if answer.Code != http.StatusCreated {
			t.Error(answer.Code, answer.Body)
		}
	})
}

func TestStepsThatFailInTurnShareOneDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, ctx, began := files.InProcess(cutOff{after: time.Minute}, nil), due.Start(t.Context()), time.Now()
		for range 5 {
			_, _ = store.Get(ctx, blob.Key{}, 1)
		}
		if took := time.Since(began); took > 10*time.Second {
			t.Error("they took", took)
		}
	})
}

func TestAPinnedEditionNeedsNothingOfTheNewest(t *testing.T) {
	g := filestest.Start(t)
	old, newest := g.Publish("c", g.Store.AddSmallFile("a", "old")), g.Publish("c", g.Store.AddFolder("a", g.Store.AddSmallFile("b", "new")))
	g.Store.Before(func(call coursetest.Call) error {
		if call.Method == "Get" && call.Key.String() != old.Key {
			t.Errorf("it got %v, of edition %d", call.Key, newest.Number)
		}
		return nil
	})
	if got := g.Do("GET", "/files/c/a/b?edition=1-"+old.Key[:12], ""); got.StatusCode != http.StatusNotFound {
		t.Error(got.StatusCode, got.Text)
	}
}
