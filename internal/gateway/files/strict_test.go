package files_test

import (
	"strings"
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/gateway/files/filestest"
	"driftwood/internal/gateway/s3"
	"driftwood/internal/gateway/webdav"
)

func TestAPinIsHonouredOrRefused(t *testing.T) {
	g := filestest.Start(t, webdav.Register, s3.Register)
	pin := "?edition=1-" + g.Publish("c", g.Store.AddSmallFile("a", "first")).Key[:12]
	second := g.Publish("c", g.Store.AddSmallFile("a", "second"))
	for path, want := range map[string]string{
		"/files/c/a": "first", "/files/c/": `href="a` + pin, "/v1/files/c/a": blob.KeyOf([]byte("first")).String(),
	} {
		if got := g.Do("GET", path+pin, ""); !strings.Contains(got.Text, want) {
			t.Errorf("%s: %s", path, got.Text)
		}
	}
	for _, path := range []string{"/files/c/a?edition=1", "/files/c/a?edition=", "/files/c/a" + pin + ".", "/files/" + second.Key + "/a" + pin, "/dav/c/a" + pin, "/s3/c/a" + pin} {
		if got := g.Do("GET", path, ""); got.StatusCode != 400 {
			t.Errorf("%s: %s", path, got.Status)
		}
	}
}

func TestJSONIsHonouredWholeOrRefused(t *testing.T) {
	g := filestest.Start(t)
	g.Publish("c", g.Store.AddSmallFile("a", "first"))
	for body, want := range map[string]int{
		`{"title":"A","unlistd":true}`: 400, `{"title":"A"} {"unlisted":true}`: 400, `{"title":"A"}, "unlisted":true}`: 400,
		"{\"title\":\"\xdcbung\"}": 400, "\uFEFF{\"title\":\"A\"}\r\n": 200,
	} {
		if got := g.Do("PUT", "/v1/courses/c", body); got.StatusCode != want {
			t.Errorf("%q: %s", body, got.Text)
		}
	}
}

func TestACaptionsTextStaysText(t *testing.T) {
	g := filestest.Start(t)
	g.Publish("c", g.Store.AddSmallFile("a.srt", "1\n00:00:01,000 --> 00:00:02,000\n<i>if</i> x<3 and a<b, <font color=red>List<T></font> --> 0\n"))
	if got := g.Do("GET", "/files/c/a.srt?view", "").Text; got != "WEBVTT\n\n1\n00:00:01.000 --> 00:00:02.000\n<i>if</i> x&lt;3 and a&lt;b, <font color=red>List&lt;T></font> --&gt; 0\n" {
		t.Error(got)
	}
}
