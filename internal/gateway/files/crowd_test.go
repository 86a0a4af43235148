package files_test

import (
	"archive/zip"
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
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
)

func serverOf(store course.Store) *api.Server {
	server := api.New(nil, "token")
	files.Register(server, files.NewCourses(names.Config{Store: store}))
	return server
}

// pacedClient calls pause before it takes each piece of an answer.
type pacedClient struct {
	*httptest.ResponseRecorder
	pause func()
}

func (c pacedClient) Write(p []byte) (int, error) {
	c.pause()
	return c.ResponseRecorder.Write(p)
}

// visit gives an answer that was broken off the code 0.
func visit(server *api.Server, folder manifest.Entry, rest string, pause func()) (answer *httptest.ResponseRecorder) {
	request := httptest.NewRequestWithContext(context.Background(), "GET", "http://localhost/files/"+folder.Key.String()+"/"+rest, nil)
	request.RemoteAddr, answer = "127.0.0.1:1", httptest.NewRecorder()
	defer func() {
		if recover() != nil {
			answer.Code = 0
		}
	}()
	server.ServeHTTP(pacedClient{answer, pause}, request)
	return answer
}

// copiesOf is a folder that has an entry so many times.
func copiesOf(store *coursetest.Store, count int, entry manifest.Entry) manifest.Entry {
	var entries []manifest.Entry
	for i := range count {
		entry.Name = fmt.Sprintf("%04d", i)
		entries = append(entries, entry)
	}
	return store.AddFolder("", entries...)
}

func TestAClassThatFillsTheNodesRoomIsServedInTurn(t *testing.T) {
	for rest, class := range map[string]int{"?zip": 48, "notes.md?view": 24} {
		t.Run(rest, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store, long := coursetest.NewStore(), strings.Repeat("a", 500_000)
				entries := []manifest.Entry{store.AddSmallFile("notes.md", long)}
				for i := range 2000 {
					entries = append(entries, store.AddSmallFile(fmt.Sprintf("z%04d", i), ""))
				}
				entries = append(entries, store.AddSmallFile("zz", "last"))
				folder, server, began := store.AddFolder("", entries...), serverOf(store), time.Now()
				store.Before(func(coursetest.Call) error { time.Sleep(10 * time.Millisecond); return nil })
				var students sync.WaitGroup
				for range class {
					students.Go(func() {
						if answer := visit(server, folder, rest, func() {}); answer.Code != http.StatusOK || time.Since(began) > time.Second {
							t.Errorf("%d after %v", answer.Code, time.Since(began))
						}
					})
				}
				students.Wait()
			})
		})
	}
}

func TestZipsWhoseClientsPauseShareOneBoundOnWhatIsAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := coursetest.NewStore()
		folder, server := copiesOf(store, 100, store.AddSmallFile("", strings.Repeat("a", 120_000))), serverOf(store)
		var students sync.WaitGroup
		for range 12 {
			students.Go(func() { visit(server, folder, "?zip", func() { time.Sleep(time.Second) }) })
		}
		time.Sleep(5 * time.Second)
		if got := store.Served(); got > 32<<20 {
			t.Errorf("%d MB were got for clients that have taken about 4", got>>20)
		}
		store.Before(func(coursetest.Call) error { return client.ErrNotFound }) // which ends them
		students.Wait()
	})
}

// The link carries one get at a time. One whose turn does not come in eight seconds fails.
func TestAZipCrossesASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, link := coursetest.NewStore(), make(chan struct{}, 1)
		folder := copiesOf(store, 40, store.AddSmallFile("", strings.Repeat("a", 100_000)))
		store.Before(func(coursetest.Call) error {
			select {
			case link <- struct{}{}:
				time.Sleep(time.Second / 2)
				<-link
				return nil
			case <-time.After(8 * time.Second):
				return client.ErrRetryLater
			}
		})
		if answer := visit(serverOf(store), folder, "?zip", func() {}); answer.Code != http.StatusOK {
			t.Error(answer.Code)
		}
	})
}

// heapWatcher is a client that keeps nothing, and notes the most memory in use at every fourth megabyte.
type heapWatcher struct {
	*httptest.ResponseRecorder
	got  int
	peak uint64
}

func heapInUse() uint64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return stats.HeapAlloc
}

func (c *heapWatcher) Write(p []byte) (int, error) {
	if c.got += len(p); c.got%(4<<20) < len(p) {
		c.peak = max(c.peak, heapInUse())
	}
	return len(p), nil
}

func TestAZipOfSixtyMegabytesOfPathsDoesNotHoldThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := coursetest.NewStore()
		folder := copiesOf(store, 4000, store.AddSmallFile("", ""))
		for range 60 {
			folder.Name = strings.Repeat("a", 250)
			folder = store.AddFolder("", folder)
		}
		request := httptest.NewRequest("GET", "http://localhost/files/"+folder.Key.String()+"/?zip", nil)
		request.RemoteAddr = "127.0.0.1:1"
		before, answer := heapInUse(), &heapWatcher{ResponseRecorder: httptest.NewRecorder()}
		serverOf(store).ServeHTTP(answer, request)
		if answer.Code != http.StatusOK || answer.got < 120e6 || answer.peak > before+10<<20 {
			t.Errorf("%d with %d bytes, and the heap went from %d to %d", answer.Code, answer.got, before, answer.peak)
		}
	})
}

func TestAZipOfLongPathsDoesNotBreakOffOverASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := coursetest.NewStore()
		folder := copiesOf(store, 4000, store.AddSmallFile("", ""))
		for range 60 {
			folder.Name = strings.Repeat("a", 250)
			folder = store.AddFolder("", folder)
		}
		store.Before(func(coursetest.Call) error { time.Sleep(200 * time.Millisecond); return nil })
		if visit(serverOf(store), folder, "?zip", func() {}).Code == 0 {
			t.Error("it was broken off")
		}
	})
}

// The film has as many parts as one of some gigabytes.
func TestZipsThatHaveBegunFindRoomForAHugeFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, content := coursetest.NewStore(), make([]byte, 4000)
		film := store.AddFile(content, slices.Collect(slices.Chunk(content, 1))...)
		film.Name = "b"
		entries := []manifest.Entry{store.AddSmallFile("a", strings.Repeat("a", 70_000)), film}
		for i := range 500 {
			entries = append(entries, store.AddSmallFile(fmt.Sprintf("c%04d", i), ""))
		}
		folder, server := store.AddFolder("", entries...), serverOf(store)
		ended := make(chan struct{})
		store.Before(func(call coursetest.Call) error {
			if call.Key == blob.KeyOf(content[:1]) {
				<-ended
				return client.ErrNotFound
			}
			return nil
		})
		var students sync.WaitGroup
		var broken atomic.Bool
		for range 160 {
			students.Go(func() {
				if visit(server, folder, "?zip", func() { time.Sleep(time.Second) }).Code == 0 {
					broken.Store(true)
				}
			})
		}
		time.Sleep(5 * time.Second)
		if broken.Load() {
			t.Error("a zip was broken off")
		}
		close(ended)
		students.Wait()
	})
}

// A reader of a stream cannot find the end of an entry that is stored, and whose size only follows it.
func TestAZipCanBeReadAsAStream(t *testing.T) {
	store := coursetest.NewStore()
	body := visit(serverOf(store), store.AddFolder("", store.AddSmallFile("a", "text")), "?zip", func() {}).Body.Bytes()
	archive, err := zip.NewReader(bytes.NewReader(body), int64(len(body)))
	if err != nil {
		t.Fatal(err)
	}
	for _, file := range archive.File {
		if sizeFollows := file.Flags&8 != 0; sizeFollows && file.Method == zip.Store {
			t.Error(file.Name)
		}
	}
}

func TestPagesThatWaitForRoomAreNotKeptMeanwhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, read := coursetest.NewStore(), make(chan struct{})
		text := "[a]: /?" + strings.Repeat("'", 1000) + "\n\n" + strings.Repeat("[a].", 1000) // which makes 5 MB
		folder, server := store.AddFolder("", store.AddSmallFile("notes.md", text)), serverOf(store)
		var before, after runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&before)
		var visitors sync.WaitGroup
		for range 20 {
			visitors.Go(func() { visit(server, folder, "notes.md?view", func() { <-read }) })
		}
		synctest.Wait()
		runtime.GC()
		if runtime.ReadMemStats(&after); after.HeapAlloc > before.HeapAlloc+70<<20 {
			t.Errorf("they hold %d MB", (after.HeapAlloc-before.HeapAlloc)>>20)
		}
		time.Sleep(time.Minute)
		close(read)
		visitors.Wait()
	})
}
