package files_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/course/names"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/gateway/api"
	"driftwood/internal/gateway/files"
	"driftwood/internal/gateway/files/filestest"
	"driftwood/internal/member"
)

func putEdition(g filestest.Gateway, text string, headers ...string) filestest.Answer {
	return g.Do("PUT", "/v1/courses/c", fmt.Sprintf(`{"key":"%s"}`, g.Store.Add([]byte(text))), headers...)
}

func TestAnEditionIsSignedOnlyIfItsConditionsHold(t *testing.T) {
	g := filestest.Start(t)
	if got := putEdition(g, "0", "If-Match", "*"); got.StatusCode != 412 || len(g.Store.Keys()) != 1 {
		t.Errorf("If-Match of no course: %d, and %d notes", got.StatusCode, len(g.Store.Keys())-1)
	}
	first := putEdition(g, "1", "If-None-Match", "*").Header.Get("ETag")
	for i, c := range []struct {
		field, value string
		want         int
	}{
		{"If-Match", `"other"`, 412}, {"If-Match", "W/NEWEST", 412}, {"If-None-Match", "*", 412}, {"If-None-Match", "NEWEST", 412},
		{"If-Unmodified-Since", "Sat, 01 Jan 2000 00:00:00 GMT", 412},
		{"If-Match", first, 200}, {"If-Match", first, 412}, {"If-Match", `"other", NEWEST`, 200}, {"If-Match", "*", 200}, {"If-None-Match", first, 200},
	} {
		newest := g.Do("GET", "/v1/courses/c", "").Header.Get("ETag")
		got := putEdition(g, fmt.Sprint("try ", i), c.field, strings.ReplaceAll(c.value, "NEWEST", newest))
		unchanged := g.Do("GET", "/v1/courses/c", "", "If-None-Match", newest).StatusCode == http.StatusNotModified
		if got.StatusCode != c.want || unchanged != (c.want == 412) {
			t.Errorf("%+v: %d %s, and unchanged is %v", c, got.StatusCode, got.Text, unchanged)
		}
	}
}

func TestOfManyPutsThatMatchOneEditionOneIsTaken(t *testing.T) {
	g := filestest.Start(t)
	tag := putEdition(g, "first").Header.Get("ETag")
	var taken atomic.Int32
	var puts sync.WaitGroup
	for i := range 8 {
		puts.Go(func() {
			if putEdition(g, fmt.Sprint(i), "If-Match", tag).StatusCode == http.StatusOK {
				taken.Add(1)
			}
		})
	}
	puts.Wait()
	if taken.Load() != 1 {
		t.Errorf("%d were taken", taken.Load())
	}
}

func TestOnlyTheNewestEditionsOwnDateSaysThatAFileIsUnchanged(t *testing.T) {
	g := filestest.Start(t)
	var dates []string
	for _, text := range []string{"exam at 10", "exam at 11"} {
		g.Publish("c", g.Store.AddSmallFile("news", text))
		dates = append(dates, g.Do("HEAD", "/files/c/news", "").Header.Get("Last-Modified"))
	}
	for date, want := range map[string]int{dates[0]: 200, dates[1]: 304, "Fri, 01 Jan 2100 00:00:00 GMT": 200} {
		if got := g.Do("GET", "/files/c/news", "", "If-Modified-Since", date); got.StatusCode != want || dates[0] == dates[1] {
			t.Errorf("since %q of %q: %d", date, dates, got.StatusCode)
		}
	}
}

func TestADownloadHasAPlainNameBesideItsOwn(t *testing.T) {
	g := filestest.Start(t)
	g.Publish("c", g.Store.AddSmallFile(`é"水.txt`, "x"))
	const want = `attachment; filename="e__.txt"; filename*=utf-8''%C3%A9%22%E6%B0%B4.txt`
	if got := g.Do("GET", `/files/c/é"水.txt?download`, "").Header.Get("Content-Disposition"); got != want {
		t.Errorf("got %s", got)
	}
}

func TestADownloadsNameIsNotUnescapedTwice(t *testing.T) {
	g := filestest.Start(t)
	g.Publish("c", g.Store.AddSmallFile("%41 b.txt", "x"))
	const want = `attachment; filename="_41 b.txt"; filename*=utf-8''%2541%20b.txt`
	if got := g.Do("GET", "/files/c/%2541%20b.txt?download", "").Header.Get("Content-Disposition"); got != want {
		t.Errorf("got %s", got)
	}
}

func TestAnAssistantsEditionIsNeverCalledUnmodified(t *testing.T) {
	issuer, store, server := member.NewIssuer(), coursetest.NewStore(), api.New(nil, "")
	publisher := func() *files.Courses {
		self := issuer.Issue(member.Terms{Campus: "north", MayPublish: true})
		return files.NewCourses(names.Config{Store: store.As(self.ID), Node: store, Self: self, Disk: vfs.SmallFiles{FS: vfs.NewMem(1 << 20), Dir: "editions"}})
	}
	owner, assistant, name := publisher(), publisher().Names(), names.Name{Title: "c"}
	files.Register(server, owner)
	revalidate := func(edition names.Resolved, err error) int {
		if err != nil {
			t.Fatal(err)
		}
		request, answer := httptest.NewRequest("GET", "http://localhost/v1/courses/c", nil), httptest.NewRecorder()
		request.RemoteAddr = "127.0.0.1:1"
		request.Header.Set("If-None-Match", `"`+edition.ID()+`"`)
		server.ServeHTTP(answer, request)
		return answer.Code
	}
	got := [...]int{
		revalidate(owner.Names().Publish(t.Context(), name, blob.Key{1})),
		revalidate(owner.Names().Share(t.Context(), name, assistant.Self.ID, nil)),
		revalidate(assistant.Publish(t.Context(), name, blob.Key{2})),
	}
	if got != [...]int{304, 304, 200} {
		t.Error(got)
	}
}
