package lfs_test

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"driftwood/client"
	"driftwood/internal/course"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/gateway/api"
	"driftwood/internal/gateway/files"
	"driftwood/internal/gateway/files/filestest"
	"driftwood/internal/gateway/lfs"
)

var (
	large    = coursetest.Random(1, 17<<20)
	largeURL = "/lfs/objects/" + client.KeyOf(large)
)

// hint says that content has the sum of large.
func hint(t *testing.T, store *coursetest.Store, content []byte) {
	if err := course.PostHint(t.Context(), store, store.AddFile(large, slices.Collect(slices.Chunk(content, 2<<20))...)); err != nil {
		t.Fatal(err)
	}
}

// roomyDisk says what is free, whatever this machine has.
type roomyDisk struct {
	vfs.FS
	free int64
}

func (d roomyDisk) Free(string) (int64, error) { return d.free, nil }

func TestALargeObjectCrossesTheNetworkOnce(t *testing.T) {
	for name, c := range map[string]struct {
		afterBatch      bool
		free, crossings int64
	}{"by its address": {false, 0, 1}, "in a pull": {true, 1 << 40, 1}, "in a pull on a full disk": {true, 1 << 30, 2}} {
		scratch, err := vfs.OS(t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		g := filestest.Start(t, func(_ *api.Server, courses *files.Courses) { courses.Scratch = roomyDisk{scratch, c.free} }, lfs.Register)
		hint(t, g.Store, large)
		if c.afterBatch && !strings.Contains(askAbout(g, "download", large).Text, "href") {
			t.Errorf("%s: it is not offered", name)
		}
		got := g.Do("GET", largeURL, "")
		if crossings := g.Store.Served() / int64(len(large)); got.Text != string(large) || crossings != c.crossings {
			t.Errorf("%s: %d bytes after %d crossings", name, len(got.Text), crossings)
		}
		scratch.List(".", func(left string) { t.Errorf("%s: it has left %s", name, left) })
	}
}

func TestALargeLieNeverEndsAndIsThenForgotten(t *testing.T) {
	g := filestest.Start(t, lfs.Register)
	hint(t, g.Store, make([]byte, len(large)))
	answer, err := http.Get(g.Client.URL(largeURL))
	if err != nil {
		t.Fatal(err)
	}
	defer answer.Body.Close()
	if n, err := io.Copy(io.Discard, answer.Body); err == nil {
		t.Errorf("%d, and all its %d bytes", answer.StatusCode, n)
	}
	if again := g.Do("GET", largeURL, ""); again.StatusCode != http.StatusNotFound {
		t.Errorf("the second time: %d", again.StatusCode)
	}
}

func TestALargeLieIsNotOfferedAndAnswersNoRangeOrHead(t *testing.T) {
	for name, isBelieved := range map[string]func(filestest.Gateway) bool{
		"batch": func(g filestest.Gateway) bool { return strings.Contains(askAbout(g, "download", large).Text, "href") },
		"range": func(g filestest.Gateway) bool {
			return g.Do("GET", largeURL, "", "Range", "bytes=0-9").StatusCode != 404
		},
		"head": func(g filestest.Gateway) bool { return g.Do("HEAD", largeURL, "").StatusCode != 404 },
	} {
		g := filestest.Start(t, lfs.Register)
		if hint(t, g.Store, make([]byte, len(large))); isBelieved(g) {
			t.Errorf("a %s believes it", name)
		}
	}
}

func TestALargeLieBesideTheTruthYieldsNoByte(t *testing.T) {
	g := filestest.Start(t, lfs.Register)
	hint(t, g.Store.As(1), make([]byte, len(large)-1))
	hint(t, g.Store.As(2), large)
	if got := g.Do("GET", largeURL, ""); got.Text != string(large) {
		t.Errorf("%d, and %d other bytes", got.StatusCode, len(got.Text))
	}
}
