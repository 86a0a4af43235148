package files_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/gateway/files/filestest"
	"driftwood/internal/gateway/lfs"
	"driftwood/internal/gateway/webdav"
)

func TestRangesAndConditions(t *testing.T) {
	g := filestest.Start(t)
	lecture := g.Store.AddFile([]byte("0123456789"), []byte("012"), []byte("3456"), []byte("789"))
	lecture.Name = "week 1.mp4"
	path := "/files/" + g.Store.AddFolder("", lecture).Key.String() + "/week%201.mp4"
	etag := `"` + lecture.Key.String() + `"`
	for _, c := range []struct {
		headers []string
		status  int
		body    string
	}{
		{nil, 200, "0123456789"},
		{[]string{"Range", "bytes=2-7"}, 206, "234567"},
		{[]string{"Range", "bytes=-2"}, 206, "89"},
		{[]string{"Range", "bytes=0-0,9-9"}, 200, "0123456789"},
		{[]string{"Range", "bytes=8-", "If-Range", etag}, 206, "89"},
		{[]string{"Range", "bytes=8-", "If-Range", `"an older edition"`}, 200, "0123456789"},
		{[]string{"If-None-Match", etag}, 304, ""},
	} {
		got := g.Do("GET", path, "", c.headers...)
		if got.StatusCode != c.status || got.Text != c.body || got.Header.Get("ETag") != etag {
			t.Errorf("%q: %d %q %v", c.headers, got.StatusCode, got.Text, got.Header)
		}
	}
	if head := g.Do("HEAD", path, ""); head.ContentLength != 10 || head.Header.Get("Content-Type") != "video/mp4" {
		t.Errorf("HEAD: %v", head.Header)
	}
	if beyond := g.Do("GET", path, "", "Range", "bytes=10-"); beyond.StatusCode != 416 {
		t.Errorf("past the end: %d", beyond.StatusCode)
	}
}

func TestRefusals(t *testing.T) {
	g := filestest.Start(t)
	notes := g.Store.AddSmallFile("notes.txt", "right")
	g.Store.Corrupt(notes.Key, []byte("wrong"))
	root := g.Store.AddFolder("", notes).Key.String()
	for path, want := range map[string]int{
		root + "/notes.txt":   503,
		root + "/absent":      404,
		root + "/notes.txt/x": 404,
		blob.Key{}.String():   404,
		"no-such-course/x":    404,
		"No%20Name":           400,
		g.Store.AddFolder("", g.Store.AddFolder("..")).Key.String(): 422,
	} {
		got := g.Do("GET", "/files/"+path, "")
		if got.StatusCode != want || !strings.HasPrefix(got.Text, `{"error":`) || got.Header.Get("Cache-Control") != "no-store" {
			t.Errorf("%s: %d %q, want %d", path, got.StatusCode, got.Text, want)
		}
	}
}

func TestALaterBadPartBreaksTheAnswerOff(t *testing.T) {
	g := filestest.Start(t)
	first := coursetest.Random(1, 100_000)
	file := g.Store.AddFile(nil, first, []byte("right"))
	g.Store.Corrupt(blob.KeyOf([]byte("right")), []byte("wrong"))
	response, err := g.Client.Do(t.Context(), "GET", "/files/"+file.Key.String(), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if got, err := io.ReadAll(response.Body); err == nil || !bytes.Equal(got, first) {
		t.Errorf("read %d bytes, %v", len(got), err)
	}
}

func TestWhateverMayRunIsSandboxed(t *testing.T) {
	g := filestest.Start(t)
	const script = "<html><script>fetch('/v1/status')</script>"
	for name, sandboxed := range map[string]bool{"index.html": true, "a.svg": true, "a.xml": true, "bare": true, "a.mp4": false, "a.pdf": false} {
		path := "/files/" + g.Store.AddFolder("", g.Store.AddSmallFile(name, script)).Key.String() + "/" + strings.TrimPrefix(name, "index.html")
		got := g.Do("GET", path, "")
		policy := got.Header.Get("Content-Security-Policy")
		if got.Text != script || strings.HasPrefix(policy, "sandbox ") != sandboxed || strings.Contains(policy, "allow-same-origin") ||
			got.Header.Get("X-Content-Type-Options") != "nosniff" {
			t.Errorf("%s: %v", name, got.Header)
		}
	}
	index := g.Do("GET", "/files/"+g.Store.AddFolder("", g.Store.AddSmallFile("javascript:<script>", "")).Key.String(), "")
	if strings.Contains(index.Text, "<script>") || !strings.Contains(index.Text, `href="javascript%3A%3Cscript%3E"`) {
		t.Errorf("a listing trusts a name: %s", index.Text)
	}
}

func TestDropAFileAndNameIt(t *testing.T) {
	g, ctx := filestest.Start(t), t.Context()
	for n, content := range []string{"first", "second"} {
		var folder, listed client.Item
		posted := g.Do("POST", "/v1/files?filename=notes.md", content)
		if err := json.Unmarshal([]byte(posted.Text), &folder); err != nil || posted.StatusCode != http.StatusCreated {
			t.Fatal(posted.Text)
		}
		edition, err := g.Client.SetCourse(ctx, "algebra", folder.Key)
		if err != nil || int(edition.Number) != n+1 {
			t.Fatal(edition, err)
		}
		for _, ref := range []string{"algebra", "algebra@" + edition.Publisher, folder.Key} {
			got := g.Do("GET", "/files/"+ref+"/notes.md", "")
			if got.Text != content || strings.Contains(got.Header.Get("Cache-Control"), "immutable") != (ref == folder.Key) {
				t.Errorf("%s: %q %v", ref, got.Text, got.Header)
			}
		}
		json.Unmarshal([]byte(g.Do("GET", "/v1/files/algebra", "").Text), &listed)
		if listed.Edition == nil || *listed.Edition != edition || len(listed.Entries) != 1 || listed.Entries[0].SHA256 != client.KeyOf([]byte(content)) {
			t.Errorf("listed %+v", listed)
		}
	}
	if _, err := g.Client.SetCourse(ctx, "algebra", blob.Key{}.String()); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("naming a key of nothing: %v", err)
	}
	if got := g.Do("POST", "/v1/files?filename=..", "x"); got.StatusCode != http.StatusBadRequest {
		t.Errorf("a bad name: %d", got.StatusCode)
	}
}

func TestAFalseHintIsNeverServed(t *testing.T) {
	g, truth := filestest.Start(t), []byte("the real lecture")
	course.PostHint(t.Context(), g.Store, g.Store.AddFile(truth, []byte("a virus")))
	if got := g.Do("GET", "/files/"+client.KeyOf(truth), "", "Range", "bytes=0-3"); got.StatusCode != http.StatusNotFound {
		t.Errorf("%d %q", got.StatusCode, got.Text)
	}
}

func TestWhatIsServedWithoutAQuorumSaysSo(t *testing.T) {
	for _, confirmed := range []bool{true, false} {
		g := filestest.Start(t, webdav.Register)
		if _, err := g.Client.SetCourse(t.Context(), "algebra", g.Store.AddFolder("", g.Store.AddSmallFile("a.txt", "a")).Key.String()); err != nil {
			t.Fatal(err)
		}
		if !confirmed {
			g.Store.Outage()
		}
		if edition, err := g.Client.Course(t.Context(), "algebra"); err != nil || edition.Confirmed != confirmed {
			t.Errorf("%+v, %v", edition, err)
		}
		for _, call := range []string{"GET /files/algebra/a.txt", "GET /files/algebra/", "GET /v1/files/algebra", "GET /dav/algebra/a.txt", "PROPFIND /dav/algebra/@editions/"} {
			method, path, _ := strings.Cut(call, " ")
			if got := g.Do(method, path, "", "Depth", "1", "Upgrade-Insecure-Requests", "1"); method == "PROPFIND" && !confirmed {
				if got.StatusCode != http.StatusServiceUnavailable {
					t.Errorf("%s: %d", call, got.StatusCode)
				}
			} else if got.StatusCode >= 300 || got.Header.Get(client.ConfirmedHeader) != fmt.Sprint(confirmed) {
				t.Errorf("%s: %d %v", call, got.StatusCode, got.Header)
			}
		}
		if got := g.Do("GET", "/files/algebra/new.txt", ""); (got.StatusCode == http.StatusNotFound) != confirmed {
			t.Errorf("a path that only a newer edition could have: %d, with confirmed %v", got.StatusCode, confirmed)
		}
	}
}

func TestAFileTakenDownByItsSumIsGoneByEveryRoute(t *testing.T) {
	g := filestest.Start(t, webdav.Register, lfs.Register)
	film := g.Store.AddFile([]byte("the film"), []byte("the "), []byte("film"))
	course.PostHint(t.Context(), g.Store, film)
	film.Name = "film.mp4"
	path := g.Store.AddFolder("", film).Key.String() + "/film.mp4"
	for _, want := range []int{http.StatusOK, http.StatusGone} { // the first round warms every cache
		for _, route := range []string{"/files/" + path, "/dav/" + path, "/files/" + film.Key.String(), "/files/" + film.Sum.String(), "/lfs/objects/" + film.Sum.String()} {
			for _, method := range []string{"GET", "HEAD"} {
				if got := g.Do(method, route, ""); got.StatusCode != want {
					t.Errorf("%s %s: %d, want %d", method, route, got.StatusCode, want)
				}
			}
		}
		g.Store.TakeDown(film.Sum)
	}
}
