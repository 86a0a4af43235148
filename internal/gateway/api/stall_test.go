package api_test

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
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
)

// pipes is a listener whose connections have no buffers, and follow a test's clock.
type pipes chan net.Conn

type fromLoopback struct{ net.Conn }

var loopback = &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 50000}

func (fromLoopback) RemoteAddr() net.Addr { return loopback }
func (p pipes) Addr() net.Addr            { return loopback }
func (p pipes) Close() error              { close(p); return nil }

func (p pipes) Accept() (net.Conn, error) {
	if conn, ok := <-p; ok {
		return fromLoopback{conn}, nil
	}
	return nil, net.ErrClosed
}

// connect serves one client until the test ends, and then waits for the server to stop. A stopping server
// polls its connections on a timer, and a bubble's clock stands still once its test has returned.
func connect(t *testing.T, server *api.Server) net.Conn {
	listener, stopped := make(pipes), make(chan error)
	go func() { stopped <- server.Serve(t.Context(), listener) }()
	client, conn := net.Pipe()
	listener <- conn
	t.Cleanup(func() {
		client.Close()
		if err := <-stopped; err != nil {
			t.Error("stopping the server:", err)
		}
	})
	return client
}

func TestAClientThatStopsReadingIsDroppedAndASlowOneIsNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, released := api.New(nil, ""), make(chan bool, 1)
		server.Mount("GET /large", http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Write(make([]byte, 1<<20))
			released <- true
		}))
		client := connect(t, server)
		fmt.Fprint(client, "GET /large HTTP/1.1\r\nHost: localhost\r\n\r\n")
		for range 100 {
			time.Sleep(20 * time.Second)
			if _, err := io.ReadFull(client, make([]byte, 100)); err != nil {
				t.Fatal("a slow client was dropped:", err)
			}
		}
		if time.Sleep(10 * time.Minute); len(released) == 0 {
			t.Error("the answer still waits for a client that reads nothing")
		}
	})
}

// lender counts the bodies that are out on loan.
type lender struct {
	*coursetest.Store
	lent atomic.Int64
}

type loan struct {
	*bytes.Reader
	lent *atomic.Int64
}

func (l loan) Close() error { l.lent.Add(-1); return nil }

func (s *lender) Lend(ctx context.Context, key blob.Key, limit int64) (course.Body, error) {
	body, err := s.Get(ctx, key, limit)
	if err != nil {
		return course.Body{}, err
	}
	s.lent.Add(1)
	return course.Body{ReadSeekCloser: loan{bytes.NewReader(body), &s.lent}, Size: int64(len(body))}, nil
}

func TestAPausedPlayerHoldsNoPartAndGetsTheRestHoursLater(t *testing.T) {
	content := coursetest.Random(1, 3<<20)
	for _, claimed := range [][]byte{content, coursetest.Random(2, 3<<20)} {
		for _, pauseAt := range []int{100, 1<<20 - 100, 1<<20 + 100, 5 << 19} {
			synctest.Test(t, func(t *testing.T) {
				store, server := &lender{Store: coursetest.NewStore()}, api.New(nil, "")
				files.Register(server, files.NewCourses(names.Config{Store: store}))
				file := store.AddFile(claimed, content[:1<<20], content[1<<20:2<<20], content[2<<20:])
				player := connect(t, server)
				fmt.Fprint(player, "GET /files/", file.Key, " HTTP/1.1\r\nHost: localhost\r\n\r\n")
				answer, err := http.ReadResponse(bufio.NewReader(player), nil)
				if err != nil {
					t.Fatal(err)
				}
				start, _ := io.ReadAll(io.LimitReader(answer.Body, int64(pauseAt)))
				if time.Sleep(8 * time.Hour); store.lent.Load() != 0 {
					t.Errorf("a pause at %d holds %d parts", pauseAt, store.lent.Load())
				}
				rest, err := io.ReadAll(answer.Body)
				if isTrue := bytes.Equal(claimed, content); isTrue != bytes.Equal(append(start, rest...), content) {
					t.Errorf("the file's sum is true: %v; after a pause at %d came %d bytes, and %v", isTrue, pauseAt, len(rest), err)
				}
			})
		}
	}
}

func TestAnUploadThatStallsIsRefusedByEveryGateway(t *testing.T) {
	for _, call := range []string{"POST /v1/blobs", "POST /v1/files", "PUT /lfs/objects/" + strings.Repeat("0", 64)} {
		synctest.Test(t, func(t *testing.T) {
			server := api.New(newFakeNode(), token) // a pipe is no user's socket
			courses := files.NewCourses(names.Config{Store: coursetest.NewStore()})
			files.Register(server, courses)
			lfs.Register(server, courses)
			for shown, isAdmitted := range map[string]bool{token: true, "wrong": false} {
				client := connect(t, server)
				fmt.Fprint(client, call, " HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer ", shown, "\r\nContent-Length: 1000\r\n\r\nthe start")
				client.SetReadDeadline(time.Now().Add(10 * time.Minute))
				answer, err := http.ReadResponse(bufio.NewReader(client), nil)
				if err != nil || answer.StatusCode < http.StatusBadRequest || isAdmitted == (answer.StatusCode == http.StatusUnauthorized) {
					t.Errorf("%s with the token %q: got %+v, %v", call, shown, answer, err)
				}
			}
		})
	}
}

// net/http waits for a body that was announced before it answers, and the answer's blob is held meanwhile.
func TestABodyThatNeverComesHoldsNoAnswerUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		body := strings.Repeat("x", 1<<20)
		client := connect(t, api.New(newFakeNode(body), ""))
		fmt.Fprint(client, "GET /v1/blobs/", blob.KeyOf([]byte(body)), " HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1\r\n\r\n")
		client.SetReadDeadline(time.Now().Add(10 * time.Second))
		if _, err := http.ReadResponse(bufio.NewReader(client), nil); err != nil {
			t.Error(err)
		}
	})
}

// The silence may be the node's own, if it was paused.
func TestASilenceIsNoFaultOfTheBody(t *testing.T) {
	for silence, want := range map[time.Duration]int{30*time.Second + time.Millisecond: http.StatusCreated, time.Minute: http.StatusServiceUnavailable} {
		synctest.Test(t, func(t *testing.T) {
			client := connect(t, api.New(newFakeNode(), token))
			fmt.Fprint(client, "POST /v1/blobs HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer ", token, "\r\nContent-Length: 2\r\n\r\n1")
			defer time.AfterFunc(silence, func() { fmt.Fprint(client, "2") }).Stop()
			if answer, err := http.ReadResponse(bufio.NewReader(client), nil); err != nil || answer.StatusCode != want {
				t.Errorf("after %v: got %+v, %v", silence, answer, err)
			}
		})
	}
}

func TestOnlyEightFilesAreCutAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := api.New(newFakeNode(), token)
		files.Register(server, files.NewCourses(names.Config{Store: coursetest.NewStore()}))
		var last net.Conn
		for range 9 {
			last = connect(t, server)
			fmt.Fprint(last, "POST /v1/files HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer ", token, "\r\nContent-Length: 99999999\r\n\r\n")
			synctest.Wait()
		}
		last.SetReadDeadline(time.Now().Add(10 * time.Second))
		if answer, err := http.ReadResponse(bufio.NewReader(last), nil); err != nil || answer.StatusCode != http.StatusServiceUnavailable {
			t.Errorf("the ninth got %+v, %v", answer, err)
		}
		time.Sleep(10 * time.Minute) // for the rest to be dropped
	})
}

func TestAPausedZipHoldsNoPartAndIsWholeHoursLater(t *testing.T) {
	for _, pauseAt := range []int64{100, 300_000, 2 << 20, 3<<20 + 150_000} {
		synctest.Test(t, func(t *testing.T) {
			store, server := &lender{Store: coursetest.NewStore()}, api.New(nil, "")
			files.Register(server, files.NewCourses(names.Config{Store: store}))
			var entries []manifest.Entry
			for i, size := range []int{100_000, 100_000, 3 << 20, 100_000, 100_000} {
				content := coursetest.Random(byte(i), size)
				entries = append(entries, store.AddFile(content, slices.Collect(slices.Chunk(content, 1<<20))...))
				entries[i].Name = fmt.Sprint(i)
			}
			folder := store.AddFolder("", entries...)
			download := func(pause time.Duration) []byte {
				browser := connect(t, server)
				fmt.Fprint(browser, "GET /files/", folder.Key, "/?zip HTTP/1.1\r\nHost: localhost\r\n\r\n")
				answer, err := http.ReadResponse(bufio.NewReader(browser), nil)
				if err != nil {
					t.Fatal(err)
				}
				start, _ := io.ReadAll(io.LimitReader(answer.Body, pauseAt))
				if time.Sleep(pause); pause > 0 && store.lent.Load() != 0 {
					t.Errorf("a pause at %d holds %d parts", pauseAt, store.lent.Load())
				}
				rest, _ := io.ReadAll(answer.Body)
				return append(start, rest...)
			}
			if want, got := download(0), download(8*time.Hour); len(want) < 3<<20 || !bytes.Equal(got, want) {
				t.Errorf("after a pause at %d came %d bytes of %d", pauseAt, len(got), len(want))
			}
		})
	}
}

func TestASeekInAGapIsAnsweredThoughTheFilesTypeIsNotKnown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, server, began := coursetest.NewStore(), api.New(nil, ""), time.Now()
		files.Register(server, files.NewCourses(names.Config{Store: store, Node: store}))
		content := coursetest.Random(1, 2<<20)
		file := store.AddFile(content, content[:1<<20], content[1<<20:])
		store.CutOff(true)
		store.Before(func(call coursetest.Call) error {
			if call.Method == "Get" && call.Key != file.Key && time.Since(began) < 10*time.Minute {
				return client.ErrRetryLater
			}
			return nil
		})
		player := connect(t, server)
		fmt.Fprint(player, "GET /files/", file.Key, " HTTP/1.1\r\nHost: localhost\r\nIcy-MetaData: 1\r\nRange: bytes=1500000-\r\n\r\n")
		answer, err := http.ReadResponse(bufio.NewReader(player), nil)
		if err != nil || time.Since(began) > 10*time.Second {
			t.Fatal(err, time.Since(began))
		}
		if got, _ := io.ReadAll(answer.Body); !bytes.Equal(got, content[1_500_000:]) {
			t.Errorf("it got %d, and %d bytes", answer.StatusCode, len(got))
		}
	})
}

func TestASeekInAGapIsAnsweredInTimeAndGetsItsBytesAfterIt(t *testing.T) {
	const ffmpeg, vlc = "Icy-MetaData: 1", "If-Match: *"
	for _, c := range []struct {
		header   string
		isCutOff bool
		waits    bool
	}{{ffmpeg, true, true}, {vlc, true, true}, {ffmpeg, false, false}, {"Accept: */*", true, false}} {
		synctest.Test(t, func(t *testing.T) {
			store, server, began := coursetest.NewStore(), api.New(nil, ""), time.Now()
			files.Register(server, files.NewCourses(names.Config{Store: store, Node: store}))
			content := coursetest.Random(1, 2<<20)
			file := store.AddFile(content, content[:1<<20], content[1<<20:])
			file.Name = "lecture.mp4"
			folder := store.AddFolder("", file)
			store.CutOff(c.isCutOff)
			store.Before(func(call coursetest.Call) error {
				if call.Method == "Get" && call.Key == blob.KeyOf(content[1<<20:]) && time.Since(began) < 10*time.Minute {
					return client.ErrRetryLater
				}
				return nil
			})
			player := connect(t, server)
			fmt.Fprint(player, "GET /files/", folder.Key, "/lecture.mp4 HTTP/1.1\r\nHost: localhost\r\n", c.header, "\r\nRange: bytes=1500000-\r\n\r\n")
			answer, err := http.ReadResponse(bufio.NewReader(player), nil)
			if err != nil || time.Since(began) > 10*time.Second {
				t.Fatal(err, time.Since(began))
			}
			got, _ := io.ReadAll(answer.Body)
			if c.waits && !bytes.Equal(got, content[1_500_000:]) || !c.waits && answer.StatusCode != http.StatusServiceUnavailable {
				t.Errorf("%+v: it got %d, and %d bytes", c, answer.StatusCode, len(got))
			}
		})
	}
}
